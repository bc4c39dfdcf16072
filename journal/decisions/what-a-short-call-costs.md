# What a short call costs

**The problem.** Half of a saturated call's processor time was our own code and its allocations. Among hosts that all call each other, a call cost 1.3 to 2 times what it costs the lab's TCP.

**Method.** All figures here are from an AMD EPYC VM whose other cores were busy, and whose speed drifted twofold within minutes. Variants took turns. Trust only differences within one table.

- *The mesh* is `lanebreak mesh busy` on ten cores: five hosts, so nine calls of a step share a peer.
- *The loop* is one process on one core, which makes steps of 36 calls to itself, back to back. Variants took turns of 30 ms, and a figure is the median of 40 or 60 turns.

## The cost is cache misses, not instructions

The same call takes 3 us of user time in the loop, 11 in the mesh, and about 90 among 64 processes on four cores. Each profile is flat, and no function in user space has over 7%. In the last, even libc's stub
for `epoll_wait` takes 3 us a call: after each switch of process, all that is touched is cold. There, turning address randomisation off cut a call from 242 to 184 us and left TCP's at 102, and huge pages for the heap changed nothing.
So it pays to touch fewer cache lines, and to wake less often. The loop misleads, since it shows neither.

## Memory for messages

| In the mesh, four runs each (0348bf0f) | Processor time a call, us | Median |
|---|---|---|
| A buffer for each message, by size, most recently freed first | 19.3, 22.0, 22.3, 23.6 | 22.2 |
| and the next buffer prefetched | 19.5, 20.7, 21.0, 22.2 | 20.9 |
| or a pool for each thread, not each partition | 19.8, 20.8, 20.8, 20.9 | 20.8 |
| or unique requests copied too, so that they are freed where they were allocated | 14.8, 20.5, 22.3, 23.1 | 21.4 |
| No pool, only `malloc` | 18.4, 20.9, 22.2, 22.6 | 21.6 |
| **Slabs of 16 KiB** | 17.2, 18.2, 18.7, 18.9 | **18.5** |
| and both a pool for each thread and copied requests | 13.4, 17.9, 20.0, 20.8 | 19.0 |
| TCP | 12.5, 13.8, 13.9, 14.2 | 13.9 |

**The wrong guess** was that the first pool was slow only because it went round all its buffers in order. Lending the most recently freed one, which keeps each message apart, was built first, and is no better than `malloc`.

A kept message pins its slab, so a store of 100 B values could hold 160 times what it counts, and a peer could do the same with saved answers. Charging slabs to sessions would not cover the application.
So **a pool has at most 64 slabs**, and falls back on `malloc` while all are pinned. The waste is at most 1 MiB a pool, and the fallback costs what the old pool did. The table's slabs had no such bound, and were freed rather than reused.
As built, and with other changes of the same hour, a call took 18.4 to 19.1 us, against 19.0 to 20.7 before and TCP's 13.2 to 15.0.

## Smaller changes

| In the loop, each added to those above; us a call | 12 peers | One peer | 12 peers, 16 steps open |
|---|---|---|---|
| Before | 6.52 | 3.64 | 5.62 |
| The most recent buffer first, and no clone in `guard_message` | 6.53 | 3.63 | 5.68 |
| A session's latest 64 calls in a ring, not in two B-trees | 6.44 | 3.42 | 5.27 |
| Pieces and numbers that come in order are appended | 6.32 | 3.52 | 5.28 |

Not measured alone: a quick handler's first poll no longer boxes its job, a peer's address is hashed once for a run of its requests, and queues that run empty rewind.

## The regression since 416700f

| In the loop, 12 peers; the calling thread's us a call | Warm | Caches flushed before each step (a quicker minute) |
|---|---|---|
| 416700f | 11.25 | 8.42 |
| 53e1c4b5, which puts a session's calls in B-trees | 11.45 | 8.66 |
| c247b6d6, which copies shared messages and watches each deadline | 11.94 | 8.97 |
| 694d3396 | 12.58 | 9.26 |
| 9b7c84e1 | 12.83 | 9.37 |
| b143e33b: the smaller changes, but also roles and timings, and no slabs yet | 13.33 | 9.38 |

User time rose 37% from the first row to 694d3396. No one commit did it: a fifth came by the trees, a third by c247b6d6, and the rest in later commits, which were not split further. New features then spent what the smaller changes had saved.

## Cheaper when behind

`lanebreak mesh crowded --rate N`, two runs of each variant (0348bf0f, 6d267248, 4079fbdf).

- **Looking past 1,024 frames for company**, not 64, was kept. At 120,000 calls a second, 57,000 and 137,000 calls failed, against 143,000 and 180,000. That is weak evidence, for a change that costs nothing unless the host is behind.
- **Longer holds** (rule W9 for requests of up to 2,800 B, for three queue lengths, up to 120 ms) were not kept. At 150,000 they failed in the minutes when the default did, and passed when it did. They would also multiply any jitter.
- No congestion window, a timeout of 500 ms, no takeover, and a 32 times greater budget for a reader that is behind did not prevent the failures either. TCP failed, or was late, in the same minutes.

**Beyond the limit there is still a cliff.** At 230,000 calls a second about 50,000 were answered. Once calls expire, the background thread, the watchdog and its worker take over half of the cores.

## Where the aims stand

At 5c5235db, on an idle VM of 32 cores. All are missed. [The guide](../runs/figures-from-the-guides.md#the-mesh) has the meshes' figures. The first three rows are from `lanebreak figures default fifo push busy --quick --runs 2`.

| Over TCP's | Aim | Measured |
|---|---|---|
| Flood P99 over `tcp-careful`'s: with priorities; without | 0.4 | 0.75; 0.59 |
| over `tcp-dscp`'s quiet P99 | 0.9 | 0.98; 1.02 |
| over `tcp-careful`'s: when the caller pushes; on busy cores | 0.6; 1 | 3.06; 5.58 |
| The crowded mesh's highest rate | 1 | 0.65 |
| Its processor time; step P50 | 1; 1 | 1.53; 1.67 |
| Busy hosts' processor time; step P50 | 0.7; 0.7 | 1.18; 1.67 |
| Their step P50 when polling | 0.5 | 1.25, and polling TCP 0.75 |

The third row was 0.8 to 1.6, and 1.4, at 694d3396 in another series. That looks like a regression, and has not been traced. The highest rate is set by a few stragglers: 33 calls failed at 128,000 a second, and 10 at 140,000.

## Python, streams and tonic

`crates/python/bench/calls.py` and `tokens.py`, two runs each, over the rival's figure in the same run. *Before* is 9b7c84e1. *After* also has the driver without a tick, and the new controller.

| | P50 before | after | Processor time before | after |
|---|---|---|---|---|
| Blocking calls 1 ms apart, over pyzmq | 0.40, 0.52 | 0.77, 0.59 | 1.06, 1.09 | 1.17, 0.98 |
| back to back | 0.20, 0.24 | 0.24, 0.21 | 0.39, 0.48 | 0.44, 0.42 |
| asyncio calls 1 ms apart | 0.49, 0.49 | 0.73, 0.50 | 0.60, 0.60 | 0.76, 0.55 |
| back to back | 0.50, 0.45 | 0.51, 0.50 | 0.49, 0.39 | 0.51, 0.53 |
| A stream's tokens, over grpcio | 0.79, 0.56 | 0.66, 0.64 | 1.07, 0.76 | 0.78, 0.72 |
| with asyncio | 0.56, 0.76 | 0.60, 0.63 | 0.83, 1.26 | 0.85, 0.88 |

**The worst gap was a stream's first token**, which came later than grpcio's. A Python stream that found no other open started a thread and a Tokio runtime, and the new driver made a new runtime dearer.
Streams of one item, back to back, took 487 to 591 us before, 1,143 to 1,248 after, and **352 to 445** once a runtime lasted for at least 20 ms. A stream after a longer pause still pays. A lasting runtime would read the replies of plain calls too, and cost each a hand-over.

tonic's unary calls (`lanebreak mesh busy --transport grpc-lanebreak,grpc`) cost 116 us each in steps of 36, against 128 over HTTP/2 and 31 for plain calls. Each leaves by itself, and spawns five tasks.
Leaving out the two that only check for a shutdown gained nothing that could be measured.
