# One stall of half a second

## The problem

The first timed run of the release's `steps` had a flood P99 of 634 ms. No call failed, and nothing was dropped. Only its report was kept. That shows about a tenth of the calls
waiting from 5.37 s to 6.03 s, in two stalls of 438 and about 220 ms, and enough spared probes for one session. So one server fell silent, or its caller did to it. The issuer was up to 39 ms late in the same run.

## What it was not, as far as we can tell

- **The new session window**, shrunk by a pause. That was the first guess. We paused the caller, the hottest server and all hosts for 40 ms, in the simulator and the lab, before and after that change. The P99.9 was 38 to 42 ms in all twelve runs.
- **The scheduler, punishing a thread that yields** for time that it had lost. Nine threads took turns on a core, and one then ran for 40 ms. Its next turn came within 52 us.

## What it may have been

This VM drops pages of files that have not been used for a while, and reads them back 8 MB at a time. `perf record -e major-faults` shows lanes waiting for the disk, when they first take a rare path, such as
that after a pause. And the run began just as an audit had finished writing its records.

The lab now locks its program in memory, if it may. With the program's pages dropped on purpose, the disk busy and a pause inflicted, lanes took 8, 8 and 8 major faults before, and 2, 0 and 0 after.
But no fault in those runs was long. **So the stall was not reproduced, and a bug in the protocol is not ruled out.** It did not come again in the twelve runs of `steps` and its kin that followed, one of which had a quiet P99.9 of 33 ms. Nor in thirty on another machine, half of them without the lock, whose longest stall was 75 ms.

Whatever it was, a host that cares for its tail should lock its code in memory too.
