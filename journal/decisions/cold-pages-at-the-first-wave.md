# Cold pages at the first wave

## The problem

`incast` met its P99 targets, but its P99.9 under flood was 0.1 to 20 ms, against about 85 us without the flood. That matters more than it seems:
a step's P99 is a call's P99.97. One run of `steps` had a P99.9 of 34 ms.

The slow calls were nearly all in the first 40 ms of a run's first wave. They came from every caller, and waited before their handler
started. Runs made back to back were much better than runs made after a pause.

## The cause

    perf record -a -g -e page-faults/period=1/ -e cs/period=1/

showed no context switch on host 0's express thread, but about 130 page faults just then. Fifty new sessions and their announcements grew its heap.
This VM gives free memory back to its hypervisor within seconds, and a first touch is then very slow, the more so while the bulk lane is faulting in shard buffers.
It fed itself: the calls that queued meanwhile needed more buffers.

The first guess had been the process's memory-map lock, held by a thread faulting in huge pages. The absence of context switches ruled that out.

## The change

A lane that never sleeps touches its receive buffers and 4 MB of its heap when it starts (256 KB if it shares its core). A switch's polling threads touch their first frames.
A lane that sleeps does neither, so an ordinary endpoint costs what it did.

| Flood P99.9 of the worst size and rack, us | three runs |
|---|---|
| `incast` before (ffd45d0) | 11,878; 648; 119 |
| `incast-pull` before | 3,436; 619; 19,666 |
| `incast` after (b772d35) | 179; 260; 603 |
| `incast-pull` after | 451; 664; 548 |

## What is left

At the start of every wave, a few dozen calls still wait 300 to 900 us, mostly on some paths and not others. That is about one call in a thousand. The likely cause is
the software switch: fifty sleeping hosts are woken at once, and on loopback each waking is paid for by the switch's thread that delivers the packet. That has not been confirmed.
