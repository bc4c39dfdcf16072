# Congestion without marks

All figures are simulated. With ECN, `uplink` and `neighbours` worked at the first try. With `--no-ecn`, `uplink` carried
13 of 18.7 Gbit/s and `neighbours` dropped 28% of its packets. A trace of one receiver's rounds showed two causes.

**Receivers climbed over the queue that they should have felt.** Lost chunks, and messages short of time, rode the top
scheduled level. There they saw no delay and filled the link, while the lower level's chunks stayed in the shared buffer
for good. So the port was always full, which lost more chunks, which rode the top level.

**A queue was taken for distance.** A path first measured through the neighbours' queue had a base round trip of 490 µs
instead of 17, and its receiver saw no delay either.

| `neighbours --no-ecn`, each on top of the last | Drops |
|---|---|
| Everything rides the top level once credit is taken back from a starved one | 228,000 |
| Lost chunks keep their level, and a level must be starved for 5 ms before it is left | 286,000 |
| A path starts at most 100 µs above its session's least round trip; silence at a level cuts the budget | 158,000 |
| Messages short of time keep their level too (tried with two levels) | 370 |

One receiver that climbs is enough to start it, which is why the steps before the last looked useless. I did not go
back to see which of them could be spared. Raising a message only once it had used an eighth of its time still dropped
81,000 with one lane thread. So instead the messages *behind* an urgent one are lowered, which no neighbour feels.

A base that is too low would hold the budget down for ever, so it is learned anew when the least budget does not lower
the delay. After 8 such rounds that fired in real queues and ratcheted them up. After 32 it did again, once the budget had
a higher floor: 23,000 drops. It now also needs a delay a quarter over the goal: 250 to 640 on three seeds.

I also cut the tolerated delay on long paths to an eighth of a round trip. That was wrong: the simulator has no jitter,
and on real machines it took an incast down to 0.12 Gbit/s. It was undone.

## An unlucky start

Later, 7 seeds of 16 dropped 38,000 to 136,000 packets, and the rest under 300. I suspected that a queue was again taken for
distance. A log of the rounds showed the opposite: delays of 150 µs, budgets of 18 KB, and loss all the time. The port was
full of chunks at a level that was never served.

A wave's first grants overflow the port. A lane that lost all of its own heard nothing for 5 ms, took its level for starved, and
climbed. That did starve the others, who followed. Now a message must be 15 ms old before its silence counts, and all 16 seeds
drop under 300. Waiting 15 ms for every message did as well there, but `mixed` at a twentieth of its rate once had five errors with it.
Nobody climbs any more: see [down, not up](down-not-up.md).

## Still weak

- A shared port at 100 Gbit/s is full before its delay counts, and drops 5%. A delay target scaled to the link, with a
  cut for any two losses, got 0.9%, but would leave real hosts little room for being late, so I left it out.
- A sender that does not know its rate cannot keep its NIC's queue short. In `scatter --no-link-rate` that queue
  overflowed (44,000 drops) and receivers alone did not stop it, since even hellos wait in it. The library's small send
  buffer does stop it on a real NIC, so the simulator now models that. Short calls still wait 400 µs.
- At 100 Gbit/s and 5 ms with no rate, an incast filled 8% of the link and calls failed: lumps of credit were marked in an
  idle port, and the ceiling then followed the measured rate. Letting the ceiling look a quarter higher gave 22%, and
  lumps of 64 KB gave 56%. Small lumps helped at 500 µs too (64 to 76%), but need punctual timers, so they start at 2 ms.
