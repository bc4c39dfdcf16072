# A host that pushes to many peers fills a queue that it cannot see

Found as: the main job on separate machines

Kind: Waits of over 500 ms, and queues

Users see: If a host pushes long messages to dozens of peers at once, through a hop that is slower than its interface and has no priorities or ECN, such as a VM's tunnel, its short calls wait tens to hundreds of milliseconds. Pulls do not have this. Setting `link_gbps` to that hop's rate prevents it.

## How it showed

On 51 VMs, the caller of [the main job](../../runs/where-the-time-goes.md) pushed its shards of 2 MB. Its tunnel carries about 1.1 Gbit/s. Each figure is one run, and the hypervisor took 0.5 to 2 of the caller's eight cores.

| | Flood P50, ms | P99 | Lost chunks of 280,000 | The last shard ends, ms |
|---|---|---|---|---|
| Pulled | 10 | 49 | 122 | 987 |
| **Pushed** | 130; 241; 68 | 512; 666; 398 | 51,578; 44,785; 34,341 | 876; 1,036; 870 |
| Pushed, with `link_gbps(1.1)` | 14 | 108 | 484 | 939 |
| Pushed over `tcp-careful`, two at a time | 9 | 63 | | 1,743 |

In a second run with `link_gbps(1.1)` the hypervisor took 4.3 cores, so the tunnel carried far less than was stated. Its P50 was 391 ms, and two shards failed.

## Cause

The time is on the way out: the handlers of the typical step of 130 ms had all begun only after 116. A TUN device takes every packet at once, so the sender's queue limit (G8) is never reached.
That leaves the 50 receivers, each with its own controller. Their least credit alone, 64 KiB each (B4), is 24 ms of this link. By reading, each takes the rest of the queue for ambient delay (B2), since its own cut hardly shortens it. Their states were not traced.

## What was tried

Nothing in the code. A cure needs a controller at the sender, or a limit on how many messages it serves at once. Either would trade against slow and distant receivers, and must be judged on the whole scoreboard.

## Test

An expected failure in `lab/sim/tests/sim/sender.rs`. Short calls have a P90 of 75 ms beside pushes, and of 5.6 ms beside pulls.

    cargo test -p lanebreak-sim --test sim through_a_tunnel

## Cost

None yet.
