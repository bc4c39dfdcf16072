# The cost of a byte

## The problem

On 32 cores of an AMD EPYC (Zen 3) VM the lab carried 7 to 8 Gbit/s of its 10, and `starve` refused half its calls. On a Xeon `incast-25g`
gave 17. It was no one thing. Each fix moved the limit elsewhere, and several that had been tried alone before had shown nothing.

We timed each bulk thread's reading, opening and sending, and took `perf` profiles and scheduler traces. Unless said, figures are single runs of the first
two rounds of a scenario, on the EPYC. Its host was sometimes short of cores. Runs in which the VM waited for them for over 1% of its time gave 5 to 8 Gbit/s with
any design, and are left out of the comparisons.

## 1. The cipher

Opening took two thirds of a receiving thread's time. aws-lc uses the wide AES instructions only with AVX-512, which Zen 3 lacks.

| ns for one packet | EPYC, 1,436 B into cold memory | 16 B | Xeon, 1,436 B into cold memory | 16 B |
|---|---|---|---|---|
| AES-128-GCM, aws-lc | 523 | 138 | 382; 285 with prefetch | 83 |
| AES-128-GCM, ring, with a copy | 347 | 92 | 460 | 84 |
| **AEGIS-128L**, with a copy | 199; **189** with prefetch | **41** | 461; **293** with prefetch | **39** |
| AEGIS-128X2, the same | 183; 169 | 74 | 456; 271 | 77 |

The Xeon waits for memory whatever the cipher, and only the prefetch helps it. Two GCM libraries, chosen by processor, would have kept
the wire as it was, for half the gain. AEGIS-128L (RFC 10032) is quick on both, halves the cost of a short packet, and has no key schedule, so a key is 32
bytes to keep in the cache. The price: it is newer than GCM, and not approved under FIPS 140. Its library's out-of-place calls were slower than a copy and an in-place one.

One 64 MB message went from 9.7 to 15.4 Gbit/s. **`incast` hardly moved: 7.7 to 8.0.**

## 2. Senders on one core

A sender waited for a core for over half as long as it ran, with ten idle. This kernel wakes light threads on cores that are already busy, and a thread that
sends one shard a second looks light. So did the lab's checker, which then kept a sender out for milliseconds. And a sender slept between lumps of grants, so a
switch's thread had to wake it for nearly every other one.

| Tried | Gbit/s |
|---|---|
| `incast` as it was | 8.0, 8.0 |
| A lane sleeps rather than yields, to be placed afresh | 7.6, 7.8 |
| Each sender fixed to one core | 8.2, 8.4 |
| `steps`, with that and 3 and 4 below | 8.1, 8.3 |
| **and a sender stays awake 400 us longer after a batch** | 8.8 |
| and its small bursts take 24 us, not 12 | 9.15 |
| or the switches have a thread more each | 9.1 |

We took bursts of 18 us, and a second thread for the far rack's switch. After that the fixed cores no longer mattered: `steps` gave 9.15 and 8.7 with them;
9.2, 9.05 and 8.6 with **checkers and senders merely kept apart**; and 8.9 with neither. Fixed cores did give 18.3 against 16.3 in `incast-25g`, but were no better on the Xeon, where one
such run stalled for 216 ms. They were taken out again.

## 3. Credit for the hosts' time

A path's base round trip is one packet's, about 120 us there. A whole grant is sealed, crosses two switches and is opened, which by our sums takes 400. The ceiling of
one product and 256 KB left the link idle, with the port empty. On the Xeon, 300 KB more took `incast-25g` from 17.4 to 19.7.

A higher ceiling for all had failed before ([four trade-offs](four-trade-offs.md)): it nearly filled a simulated port. Now the ceiling rises, by up to 240 KB, only while the budget is
spent *and the link is not full* (`slack.rs`). `incast` gave 9.1 with it, and 8.6 without. It needs to know the link's rate. The price: the fullest port is 400 to 700 KB where it
was 300 to 450, and about 4% of chunks are marked.

## 4. Fewer, larger sends

A send costs 6 to 9 us there before its first byte.

- The switch cut a full batch in three, by holding it for only 25 us. It now holds bulk for 60. Against 30 that gave 8.8 to 8.7 in `steps` and 9.1 to 9.0 in `incast`, which is within the noise.
- With two bulk threads, each sized its bursts by its share of the link, and so sent twice as often.
- Whichever thread was nearer the end of its shard took seven eighths of the link, and of four, each thought itself ahead.
- Three bulk threads at 25 Gbit/s gave 18.3 on the EPYC, where two gave 16.3. But on 32 cores they left a caller sharing a core, and the Xeon's short P99 went from 3.4x to 8x and more. It stays at two.

## 5. Nudges

In `starve` a slow machine has thousands of messages waiting, and their nudges took the thread that was to work them off. Worse, the pacer let
them out one at a time, which undid their grouping by sender.

| `starve` | Refused of 27,265 | Nudges | Longest stall, ms |
|---|---|---|---|
| with the new cipher | 9,040 | 274,000 | 669 |
| at most 30,000 a second, and the credit of 3 | none, none | 110,000 | 491, 469 |
| in bursts of 16, and one that was turned away keeps its place | none, none | 91,000, 45,000 | 243, 88 |

## 6. Both ways at once

A host that ran steps while it took 50 shards and sent 50 got 4 Gbit/s on the Xeon, and refused 25 calls. It had one bulk thread for 20 Gbit/s, and fifty cold receivers.
The lab now gives such a host two, and every receiver of bulk a share of a reserve. It gets 8.9 to 9.1 on the Xeon and 6 to 7 on the EPYC, with no errors. We did not measure the two changes apart.

## The result

Whole runs of `lanebreak lab SCENARIO --seed N` on the EPYC, seeds 1 to 3, the two commits in turn. The second also has other work, on the express lane.

| | c4ebe34 | 1144be3 |
|---|---|---|
| `incast`, Gbit/s | 7.81, 7.89, 8.13 | 9.15, 9.18, 9.12 |
| `steps`, Gbit/s | 7.24, 7.60, 7.14 | 9.05, 9.20, 9.10 |
| `starve`, calls refused | 12,157, 11,614, 14,120 | none |
| `starve`, longest stall, ms | 384, 510, 679 | 213, 150, 293 |

What is left: a receiving thread there spends 350 ms a gigabyte in the kernel's copy, 250 opening and 150 sending grants, so it is full at about 11 Gbit/s in the lab.
The copy costs a third of that between two otherwise idle threads. We think that the bytes lie in a far core's cache, but did not isolate it.

## The odd cell of `mixed`

One run had had a P99 of 3.8 ms from 8 to 16 KiB. In another, 14 calls under 300 KB, of all sizes, took 3 to 23 ms. They came in clusters about 1.05 s apart, and in half of them the lab's
*issuer* was already milliseconds late. So something else on the machine wakes each second, and takes a core that hosts share. A cell has 600 calls, and six such decide its P99. It has nothing to do with that size.
