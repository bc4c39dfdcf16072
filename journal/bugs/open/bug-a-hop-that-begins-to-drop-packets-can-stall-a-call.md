# A hop that begins to drop packets can stall a call

Found as: the swarm, on fresh seeds

Kind: Waits of over 500 ms, and queues

Users see: In simulation, if a hop begins to drop large or marked packets, one run in a thousand stalls a call for 0.5 to 0.9 s. More rarely a call is refused though its server has been back for a second.

## How it showed

Of 70,000 fresh seeds, twelve failed, all of them among the 20,000 that have such a hop. The lane of bcfcbf23 failed 6 of 15,000 others.

    lanebreak swarm --seeds 50000200000..50000210000

That range last failed five. The packets that are lost hardly matter:

| Seed | Draws of 200 that fail | How |
|---|---|---|
| 50000203793 | 198 | A stall of 505 to 508 ms |
| 50000203971 | 189 | Of 534 to 547 ms |
| 50000209240 | 200 | Of 552 to 635 ms |
| 50000209607 | 200 | Of about 870 ms, in a call of 931 B |
| 50000201314 | 197 | A suspect returns just as its link begins to drop marks, and a call 1.02 s later is refused (P40) |
| 55000208108 | 70 | Marks are dropped amid 10% of damaged packets, and a push ends *not executed* |

## Cause

It is not traced. The four stalls' seeds have few calls, so the windows and gates are unlikely to have a part. By reading, a test of the path can wait for 800 ms (`MAX_EXPLAINED`),
as [amid jitter](bug-jitter-puts-off-the-test-of-a-path.md), and a lost control costs 250 ms more. Only every second probe of a suspect goes unmarked, which may explain the refusal.

## Test

Two expected failures in `lab/sim/tests/sim/swarm.rs`.

    cargo test -p lanebreak-sim --test sim -- a_hop_that_begins a_suspect_that_returns_as
