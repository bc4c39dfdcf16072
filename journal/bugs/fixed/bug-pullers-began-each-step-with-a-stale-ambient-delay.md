# Pullers began each step with the last one's queue for ambient delay

Found as: an independent review, record-7. [Its rest is open](../open/bug-pullers-that-share-no-memory-overflow-their-port.md).

## How it showed

Eight processes with a `/dev/shm` each pulled shards through one port of 2 Gbit/s and 1 MB, which dropped 2.6 to 2.9% of the packets.

## Cause

In a simulated trace the first step lost next to nothing. At the next, each endpoint began with all of the link's rate, and with the cap and the ambient delay that it had last learned.
Together they overflowed the port at once. No one's cuts drained it, so each took the full port for ambient delay, and went back to the link's whole rate.
At 25 Gbit/s, startup also went on through losses, and took the others' queue for ambient.

## Fix

Both are in rule B2. A loss that cuts the endpoint's window ends startup, unless time is short. And for a minute after such a cut, an endpoint that has been idle for 47 ms starts again with no ambient delay and the least cap.

These are mean drops of 356,000 simulated chunks, on four to eight seeds. The last column is goodput beside TCP, as a part of what it was, on 24 or 45 loads.

| | Quiet cores | Busy cores | Beside TCP |
|---|---|---|---|
| Before | 8,183 | 9,854 | 1 |
| Loss ends startup. At 25 Gbit/s: 336 drops, for 1,314 | 8,463 | 9,691 | 0.98 |
| The restart | 1,620 | 5,720 | 0.93 |
| A restart that keeps the ambient delay | 6,145 | 9,483 | 0.98 |
| **The restart, and loss ends startup** | 1,680 | 5,410 | 0.93 |
| Those, and three packets lost in a row always cut, and hold slow start off | 1,089 | 4,700 | 0.88 |
| All that, a cut clears the ambient delay, and an undone cut returns only to the rate received | 771 | 3,678 | 0.65 |
| No restart, but runs of losses cut and slow the window's growth, even while time is short | 2,925 | 5,258 | 0.75, and 178 calls fail for 3 |

The first guess, that the windows tolerate too much loss, was thus the costly one: what yields to other pullers yields to TCP too.

On real processes and four shared cores, three runs of each build in turn dropped 2.66, 0.12 and 0.06% before, and 0.08, 0.09 and 0.28% after. Other work on those cores varies that figure more than the fix does, so these prove little.

On 230 held-out ordinary loads (`lanebreak scoreboard --lane bulk --quick --held-out`), one load fails calls, as at 44806875: 2 calls, for 1. None is unknown or stalls. The 13 rare ones fail none, for 693. That includes every other change since.

## Test

    cargo test -p lanebreak-sim --test sim -- pullers_do_not_begin drop_no_more_than_tcp

## Cost

About 7% of goodput beside TCP. For a minute after an overflow, the first long message after a pause has only 64 KiB of credit until an interval has been measured, and is not granted whole.
