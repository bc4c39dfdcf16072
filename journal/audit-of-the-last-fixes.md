# An audit of the last fixes

**Not finished.** This is an independent audit on six separate, busy VMs. So far there are only trials, of bc0cccc.

Whole and Once held in them. **Moves did not: random loss makes short calls queue at their caller.** With 2% loss, the hottest caller's median short call
took up to 1,006 ms, where TCP's took 10. With repeated and reordered packets as well, and a dead peer, that caller shed steps for 8 s, and 6,551 calls failed needlessly.
