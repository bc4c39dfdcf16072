# Who held the GIL

## The problem

The [audit](../runs/audit-of-the-first-version.md)'s Python layer twice failed `timeouts_are_kept`, which allows 50 ms. The second time, a call with a timeout
of 2 ms returned after 62, and its process recorded nothing for 32 ms and then for 22. The GIL was suspected both times. The first
mend, made on that guess, changed one of the lines below and left the others.

## How it was found

A scratch thread in C, which never takes the GIL, read the interpreter's state every 0.5 ms: who holds it, on which line, and that
thread's CPU time. These are the unbroken holds of over 2 ms, in one run each of `lab/blackbox/run.py python --seconds 45` with seeds 47 and 101.

| Held by | Holds | Over 10 ms | Longest (ms) |
|---|---|---|---|
| The audit: `buffer.count(0)` | 783 | 554 | 34 |
| The audit: making a transfer's two buffers | 418 | 46 | 24 |
| The audit: wiping them in pieces, the first mend | 585 | 0 | 6 |
| The audit: `bytearray(id) + body` | 165 | 51 | 66 |
| The audit: `into[:filled]`, a copy | 114 | 43 | 21 |
| The audit: `request[8:] = bytes(...)` | 78 | 46 | 58 |
| The audit: `bytearray(length)` for a response | 26 | 7 | 71 |
| **Any line of the package, or native code under it** | **0** | | |

The holders were on a core for 99 to 100% of that time. With no Lanebreak in the process, the count, the joining and the assignment take 12, 19 and 22 ms for 18 MB.

The failed run was not sampled, but its record fits. The silences begin as a call of 11.7 MB is cancelled. That thread's next statement is the assignment
above, and its 20 ms sleep after it began only 59 ms later, as the late call returned.

Seven calls of one step had also been recorded as ending after 2.02 s. A step returns all its results at once, and the first of the eight is stamped 1.981 s.
The audit stamps each after writing out the one before, so those seven had returned in time. That errs on the strict side, and is unchanged.

## What changed

The audit does the same to the same bytes through `memset`, `memmove` and `memcmp`, without the GIL (`lab/blackbox/clients/buffers.py`). It makes fewer temporary
copies. Its rules, limits, seeds and messages are as they were. Sampled again, no hold was over 6 ms.

Reading the package found one fault, which is not what failed the audit. A waiting thread takes the GIL every 20 ms to look for signals. If its call ended
meanwhile, it gave the GIL up again to learn so, and then waited a second time. Beside two threads that each hold the GIL for 30 ms at a time, 100 timeouts were
150, 185 and 194 ms late on average before the mend, and 96, 105 and 113 after. Beside one, 14 to 16 and 12 to 14.

## Every run

Each had 16 cores, beside another run on the other 16, and about 8,900 timeouts. All passed, the old ones too, so the tail is the evidence.
A silence is a gap in one process's record outside its own faults, which includes having nothing to do.

| Code | Seed | Past the timeout: P99.9, most (ms) | Over 10 ms | Over 25 | Silences over 20 ms | Over 30 |
|---|---|---|---|---|---|---|
| The run that failed, for comparison | 47 | 26.5, 59.6 | 42 | 11 | 257 | 22 |
| Before, sampled | 47 | 19.1, 27.0 | 21 | 4 | 211 | 13 |
| | 101 | 15.1, 26.1 | 25 | 1 | 183 | 21 |
| Before | 202 | 17.8, 38.7 | 26 | 3 | 181 | 17 |
| | 303 | 15.3, 31.4 | 24 | 2 | 213 | 14 |
| The audit mended, sampled | 47 | 10.3, 19.4 | 11 | 0 | 87 | 2 |
| | 101 | 5.3, 10.6 | 2 | 0 | 107 | 1 |
| The package too | 47 | 9.6, 14.8 | 6 | 0 | 75 | 3 |
| | 101 | 8.4, 18.9 | 2 | 0 | 75 | 4 |
| | 202 | 5.9, 9.8 | 0 | 0 | 86 | 5 |
| | 303 | 5.3, 9.8 | 0 | 0 | 92 | 6 |

In what is left, the process is busy and the GIL is free for half of the time or more, as when it passes among many threads that must each be woken.
A program that holds the GIL for long will still get its results late, whatever their timeouts.
