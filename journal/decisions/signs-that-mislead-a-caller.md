# Signs that mislead a caller

**The problem.** [The changes for hosts that are short of time](a-host-that-is-short-of-time.md) raised the held-out scoreboard's ordinary errors from 794 to 1,056, and left their own bugs open.
Each load was traced, and each candidate was put behind a switch, in the commit "Try fifteen changes". Real processes ran on four cores of a VM whose other cores were compiling, so only runs in turn are compared.

## What each change mends by itself

| Change | Load | Before | After |
|---|---|---|---|
| [A limit begins later](../bugs/fixed/bug-a-host-that-caught-up-was-limited.md) | Errors in five seeds of `paused-200` | 552 | 0 |
| [An outage proves no overload](../bugs/fixed/bug-the-backlog-of-an-outage-proved-an-overload.md) | Errors in six seeds of `packets-800` | 1,136 | 686 |
| [Losses alone are no congestion](../bugs/fixed/bug-a-path-that-narrows-and-lengthens-sheds-calls.md) | Errors on a path that narrows and lengthens | 6,560 | 0 |
| [Waiting steps hide no losses](../bugs/fixed/bug-waiting-steps-hid-a-peers-losses.md) | Unknown outcomes of paced steps to three peers | 17,958 | 20 |
| [Hellos are not taken for lost](../bugs/fixed/bug-a-busy-caller-took-its-hellos-for-lost.md) | Errors in stress-2, on real processes | 1,613 and 1,347 | 475 and 698 |
| A deep buffer is tried | Unknown outcomes behind 1 s of buffer | 21,982 | 475 |

The seeds of the first two rows were picked for their errors. For stress-2, each send of host 0 spun for 430 us, since the cost of firewall rules changed twofold between runs.
No change adds a packet or a wait to a calm caller. The main job was not measured.

## A deep buffer is tried

A buffer that fills makes each round trip a little longer than the last, while jitter adds its delay in jumps. Going by that leaves 24 seeds of 350 ms of jitter exactly as they were, which no earlier rule did.
**The wrong guess** was that such a queue is the caller's own. TCP streams fill a deep buffer just as smoothly.

| | Unknown: a port of 1 s narrows before 1, 3 and 12 peers | Failed in eight seeds, beside TCP at a port of 400 ms | 500 ms | 600 ms | 900 ms |
|---|---|---|---|---|---|
| As it was | 21,982; 19,862; 2,767 | 31 | 808 | 3,292 | 34,404 |
| No usual rate while 250 ms have built up | 0; 2,866; 438 | | | | |
| for 0.75 s, with the window's usual trial | 0; 9,567; 0 | 14,777 | | | 67,385 |
| for 3 s, from 420 ms | 484; 157; 0 | 31 | 71,898 | 72,301 | 41,736 |
| One cut decides, from 250 ms | 0; 996; 0 | 1,541 | 9,524 | 11,994 | 69,879 |
| **from 420 ms** | 475; 21; 5 | 31 | 2,147 | 10,452 | 29,031 |

**The cost** is in the columns of 500 and 600 ms, where a caller that already failed calls fails three times as many.

## A saturated host aims lower while its backlog makes calls dearer

64 processes on four cores carry 75,000 calls a second over either transport, though only just. In three runs in turn the old code failed 58,420, 0 and 0 calls, the new 3,287, 0 and 0, and TCP none.
A further run of the new code failed 4,327. These runs offered them 150,000 for 12 s.

| The limit's aim | Thousands finished in each of the last six seconds | Unknown | Expired |
|---|---|---|---|
| 1.2 s, as it was | 19 to 35; 20 to 37 | 117,625; 123,324 | 159,332; 192,454 |
| It halves when answers are overdue | 30 to 42 | 47,261 | 36,218 |
| It falls at once, and the limit halves too | 30 to 50 | 30,401 | 30,918 |
| **It falls at once, if the rate has fallen too; the limit begins at 3 s of work** | 45 to 54; 45 to 52 | 82,283; 81,112 | 14,639; 19,591 |

The third row refused a closed loop that fits, and starved a caller with dead peers. An aim that falls with the share of refusals also reached 50,000, but a loop that repeats refused calls would keep it low for good.
The limit has since been made to begin sooner if calls take over 1.2 s, since a slight overload otherwise grew to 2.8 s. It then finished 43,000 to 53,000 a second from the sixth second on, and 2,000 to 7,000 at four times the load.

TCP finished 51,000 to 88,000 a second at that load, with a median of 3 s. **So "no collapse" is not met.** The processes spend 13 us on each call even when nearly all are refused, against 52 us for one that succeeds, and that includes the load's own work.
At twice the load refusals so take about a third of the cores, and at four times all of them. A short profile of that was flat: 44% in the program, 35% in the kernel and 19% in the C library.

## What lost

| Tried | Gain | Cost |
|---|---|---|
| The losses of a peer that was gone do not count | stress-2 failed 1 and 114 calls | `meshes:15` failed 1,393, for none |
| A welcome's round trip leaves out its wait in the socket | Not measured alone | |
| A retry that replaces a waiting call needs no token | None | 47 errors in the meshes, for 16 |

## The scoreboard, held out

`lanebreak scoreboard --lane express --held-out`. The last rows' build still let a server's handshake packets take turns too, and had other changes of that day.

| Loads | Build | Errors | Bystanders | Unknown | Stalls |
|---|---|---|---|---|---|
| 611 ordinary | 44806875 | 794 | 22,277 | 52,964 | 176 |
| | 8d487d07 | 1,056 | 20,738 | 48,747 | 174 |
| | With these changes | 618 | 21,055 | 48,359 | 174 |
| 88 rare | 44806875 | 21,081 | 4,380 | 23,246 | 56 |
| | 8d487d07 | 20,466 | 4,149 | 24,669 | 60 |
| | With these changes | 20,466 | 4,002 | **24,669** | **61** |

The ordinary loads have no more of anything than 44806875. **The rare ones still have more unknown outcomes,** nearly all in `port-overloads`, **and more stalls,** three of them in `slow-peers`. Neither was traced.
The two cases that had risen were picked out of the held-out result, and then studied on other seeds.
