# Memory ahead

## The problem

`overload` finished 21 to 24 of its 50 shards, where the link has time for 32, and the last refusal took 443 to 775 ms. Just after 3 GB had been
touched and freed it finished 31. This VM gives free pages back to its hypervisor within seconds, and then takes 140 ms to fault in 64 MB:
a third of the link's rate. The receiver needs five or six such buffers before the first comes back.

## A reserve

`Builder::reserve_bytes` faults memory in during `bind` and keeps it. It has to serve any size, since an endpoint cannot know its messages
ahead. Shelves of warm blocks for each power of two would need that knowledge, and lending a large block to a small message wastes it. So the
reserve is one allocation, cut to length. `BytesMut` splits and rejoins without copying, so that takes no `unsafe` but the request for huge pages.

| `overload`, seeds 1 to 3 | Finished | Last refusal, ms | Peak resident, MiB |
|---|---|---|---|
| before (seed 1 only) | 24 | 443 | 462 |
| with 384 MiB reserved | 32, 32, 32 | 111, 111, 111 | 536, 474, 474 |

The run took 0.1 to 0.2 s longer to start. The lab gives a reserve only to hosts whose bulk thread has a core, and not after a kill, when it would lengthen the outage.

## Without one

`lanebreak lab overload --sleeping-hosts` has no reserve. Two ways to fault faster were tried, and neither is kept.

| | Finished | Short calls' worst P99.9, over the lone median |
|---|---|---|
| a worker touches one spare buffer (kept) | 23, 24, 20, 21 | 5x to 79x |
| and two workers run `MADV_POPULATE_WRITE` ahead of the lane, in the buffer that it is filling | 22, 23, 21, 22 | 2,000x to 3,000x |
| in another trial: one thread for the spare | 24, 24 | |
| four threads for the spare | 11, 24 | |

The first shard ended no sooner with any of them, so the hypervisor seems to be the limit. Populating holds the process's memory map, which is
probably what the short calls waited for; that was not traced.
