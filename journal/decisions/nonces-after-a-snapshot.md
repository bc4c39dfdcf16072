# What it would cost not to repeat nonces after a snapshot

**The problem.** [Two restored copies of a process](../bugs/open/bug-two-restored-snapshots-repeat-nonces.md) seal different packets with one key and nonce. Both cures change the wire, so they were timed before version 4 is fixed. **Neither is built.**

## Figures

Nanoseconds a packet, on one core of an AMD EPYC virtual machine, with the data in the cache. Each cell is the range of three runs. That processor gets AEGIS-128L for bulk too.
The program is at a6e6ce1d:

    cargo run --release -p lanebreak-cipher --example nonces

| Sealing | 150 B | 1,436 B, 44 to a send | 8,936 B, 7 to a send |
|---|---|---|---|
| Today: AEGIS, with the packet's number | 72 to 79 | 163 to 174 | 662 to 735 |
| With 64 bits of RDRAND for each packet | 103 to 121 | 184 to 214 | 707 to 826 |
| With 128 bits for each packet | 132 to 143 | 214 to 247 | 726 to 871 |
| With 128 bits for each send | 132 to 147 | 155 to 177 | 670 to 762 |
| AES-128-GCM-SIV, by AWS-LC, with the copy that it needs | 260 to 281 | 599 to 701 | 2,838 to 3,067 |

| Opening | 150 B | 1,436 B | 8,936 B |
|---|---|---|---|
| AEGIS, with any nonce | 66 to 77 | 150 to 185 | 673 to 733 |
| AES-128-GCM-SIV | 258 to 289 | 549 to 667 | 2,326 to 2,905 |

## Recommendation

**Draw 64 bits from the processor for each send, once its plaintext is fixed. Put them in each packet's header, and in the half of the nonce that the packet's number leaves free.**

- It adds about 35 ns to a lone short packet, and nothing that could be measured to bulk. The 8 bytes are 0.6% of a full packet.
- 64 bits are enough. The number still keeps one copy's nonces apart, so only two packets with the same key and number can collide, with odds of 2^-64.
- GCM-SIV adds about 400 ns to each short packet's two ends. Opening bulk would take 0.44 CPU-seconds a GB, for 0.12. At 100 Gbit/s that is four cores more.

What the recommendation leaves:

- A processor without such an instruction needs the kernel's generator, which is safe only if the kernel hears of the restore. Its cost was not timed.
- The protocol has no source of randomness of its own, so each pass would be handed one. A value that is drawn before the plaintext is fixed cures nothing.
- A call can still run once in each copy. That is a limit.
