# Short messages behind long ones

All figures are simulated, on the first 5 s of `mixed`: the P99 over the unloaded time, for the worst doubling of size
in each range. A doubling has about 200 messages there, so these are rough.

Once a starved level was no longer left at the first silence (`congestion-without-marks.md`), its credit stayed out
for longer, and a message of 10 KB could find the whole budget held by chunks that were going nowhere.

| With two lane threads | 8 to 128 KB | 128 KB to 4 MB |
|---|---|---|
| Leave a starved level at once (as it was) | 11x | 14x |
| Leave it after 5 ms | 46x | 29x |
| And a shorter message may overdraw against longer ones' credit | 9x | 18x |
| And wait out a silence that a sibling lane may be causing | 9x | 16x |
| And the lane with a much shorter message gets most of the link | 15x, 5x on another seed | 8x, 11x |

With one lane thread the fourth row already gave 3.5x and 3.6x, so what remained was between lanes: they shared the
link by backlog, which favours the lane with the longest message. A single level for all above 200 KB gave 13x.

The last rule at first ignored deadlines, and a 16 MB call timed out in the simulator's table of scenarios. It now holds
only while the other lane's messages have used under a tenth of their time. At three tenths, one seed in six still failed.
