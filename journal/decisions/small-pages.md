# Small pages, and no spare buffer

**The problem.** With the new bulk lane, the first wave of `steps-few` on the kernel rack stopped *every* step for 25 to 160 ms, in three runs of three, and goodput was 6.2 to 7.4 Gbit/s.
Later waves were fine. The old lane had hidden this by taking one or two messages at a time, and by a setting, `reserve_bytes`, that users do not set.

The buffers asked for huge pages. This hypervisor takes back free huge pages, so the first touch of one takes 4 to 20 ms. We believe that a second thread's `mmap` or `madvise` then waits
for that fault while it holds the process's memory lock, and everybody who allocates waits behind it. We did not trace the lock. We only tried what follows from that.

One round of `steps-few --rack kernel` with cold memory, three runs each, in turn, on a Xeon:

| Buffers | Flood P99, us | Gbit/s |
|---|---|---|
| Huge pages, and a worker keeps a spare ready | 1,840; 4,813; 13,428 | 8.02; 7.76; 7.32 |
| The same, on one bulk thread | 1,543; 22,838; 1,556 | 8.52; 7.12; 7.28 |
| Huge pages with gaps between buffers, so that their mappings never merge | 2,714; 1,628; 1,766 | 7.86; 9.20; 9.21 |
| The same, with no spare | 3,951; 1,916; 1,913 | 7.82; 8.64; 8.76 |
| Small pages, with the spare | 1,516; 2,237; 1,963 | 9.25; 9.12; 9.15 |
| **Small pages, no spare** | 1,516; 2,018; 2,194 | 9.20; 9.17; 9.16 |

Small pages cost about as much in all, but 2 us at a time, on several threads, between packets. So both mechanisms went, and with them the last reason to reserve memory.

**The wrong guess** was the first version's: that fewer, larger faults must be cheaper. It was measured as a mean, on one thread.
