# A salt in each nonce, so that a snapshot repeats none

**The problem.** [Two restored copies of a process](../bugs/fixed/bug-two-restored-snapshots-repeat-nonces.md) seal different packets with one key and nonce. Both cures change the wire, so they were timed before version 4 was fixed.

## Figures

Nanoseconds a packet, on one core of an AMD EPYC virtual machine, with the data in the cache. Each cell is the range of three runs. That processor gets AEGIS-128L for bulk too.
The program is at a6e6ce1d:

    cargo run --release -p lanebreak-cipher --example nonces

| Sealing | 150 B | 1,436 B, 44 to a send | 8,936 B, 7 to a send |
|---|---|---|---|
| Version 3: AEGIS, with the packet's number | 72 to 79 | 163 to 174 | 662 to 735 |
| With 64 bits of RDRAND for each packet | 103 to 121 | 184 to 214 | 707 to 826 |
| With 128 bits for each packet | 132 to 143 | 214 to 247 | 726 to 871 |
| With 128 bits for each send | 132 to 147 | 155 to 177 | 670 to 762 |
| AES-128-GCM-SIV, by AWS-LC, with the copy that it needs | 260 to 281 | 599 to 701 | 2,838 to 3,067 |

| Opening | 150 B | 1,436 B | 8,936 B |
|---|---|---|---|
| AEGIS, with any nonce | 66 to 77 | 150 to 185 | 673 to 733 |
| AES-128-GCM-SIV | 258 to 289 | 549 to 667 | 2,326 to 2,905 |

## Choice

**Draw 64 bits from the processor for each send, once its plaintext is fixed. Put them in each packet's header, and in the half of the nonce that the packet's number leaves free.**

- It adds about 35 ns to a lone short packet, and nothing that could be measured to bulk. The 8 bytes are 0.6% of a full packet.
- 64 bits are enough. The number still keeps one copy's nonces apart, so only two packets with the same key and number can collide, with odds of 2^-64.
- GCM-SIV adds about 400 ns to each short packet's two ends. Opening bulk would take 0.44 CPU-seconds a GB, for 0.12. At 100 Gbit/s that is four cores more.

## As built

| Question | Chosen | Rejected |
|---|---|---|
| How often the express lane draws | Once for all the sends of a pass. By then its frames are fixed, and nothing that sealing reads can change | For each send. A wide step has 32 to a pass, and gains nothing by further draws |
| How often the bulk lane draws | For each send, after its burst has been chosen | For each pass, which chooses as it goes |
| Who supplies the salt | `Salt::draw` asks the processor itself | A source in `Config`, as for the handshake's randomness. A driver could forget it, and the test would have checked a stand-in. No decision depends on a salt, so a simulated run still follows from its seed |
| A processor without RDRAND, or one that reports a failure or all ones | The kernel's generator | Arm's RNDR, which could not be tested |

The header's fields must be fixed before the draw too, and not only the plaintext: AEGIS is not safe with one nonce and two different headers.

What is left:

- The kernel's generator is safe only if the kernel hears of the restore. Its cost was not timed, nor was the salt's in a whole call.
- A chunk is sealed straight from the application's memory. If that is a file that two copies map, and it differs between them, a snapshot within that one send's few microseconds repeats its nonces.
- [A call can still run once in each copy](../bugs/open/bug-each-copy-of-a-snapshot-can-run-a-call.md). That is a limit.
