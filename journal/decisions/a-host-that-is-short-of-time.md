# A host that is short of time

**The problem.** Three kinds of collapse had outlived two rounds: a caller that lacks processor time, a server that stays behind, and a port that suddenly narrows. Each was traced, and each had a cause of its own.

Real processes ran on four cores of a VM whose other cores were compiling. Its speed changed fourfold within minutes, so only runs that were side by side are compared. The commits whose subjects begin with "Try" have the switches and the trace.

## A saturated caller refuses calls as they are made (rule R9)

In a mesh of 64 processes at twice its capacity, one host's open calls grew to 5,300, of which it answered 700 a second. Its window stayed near 1,000, and no overload was proven while the load grew, since answers came at under half their usual rate.
The heap grew from 3 to 22 MB. No function of the library had over 2% of the time, but `malloc`, `free` and copies had 15%. So a call that waits to be shed costs about what one that succeeds does, and it makes the others dearer.

With several workers there was a second cause. A pass took every command that had queued, so each pass was longer than the last. Callers then read no answer for seconds, and calls expired before they started. A pass now takes 1,024.

Four hosts call each other at twice what the one with 12% of a core carries. Each cell is one run of 8 s, beside its neighbours in the row.

| Calls that end unknown | Without the limit | With it |
|---|---|---|
| The limit aims at a delay of 0.4 s | 28,039 | 12,321 and 266 |
| **It aims at 1.2 s** | 56,369 | 49,226 and 19,689 |

With 0.4 s, three callers that were offered 400,000 calls a second had 18,615 expire, for 1,556,130, and their goodput no longer fell to nothing.
**That aim lost all the same,** since it [refused a load that fits](../bugs/fixed/bug-the-limit-of-a-saturated-host-refused-loads-that-fit.md). With 1.2 s the limit bounds the backlog, but leaves it dear.
The trials below had the shorter aim or a fixed limit.

| Tried | Result |
|---|---|
| A fixed limit of 600 or 1,200 open calls | Unknown outcomes fell from 141,000 to 12,000 and 35,000. It shows the cause, but fits only one host |
| A reader's turn of 20 or 100 ms, for 2 ms, with no limit | The queue moved to the servers' sockets. 59,000 to 172,000 ended unknown, for 37,000 and 70,000 |
| The same beside the limit, side by side | 34,000 and 35,000 unknown, for 22,000 and 26,000 |
| A thread that is refused reads the socket | 33,000 and 52,000 unknown in the same runs |
| The limit ends with the first period in which the host is not late | It lapsed, and 13,000 calls were open within a second. It now lasts for a call's lifetime |
| The limit begins only on answers, and a refusal takes the lock | At the highest load no answer was read, and 436,000 calls expired. Late starts now count, and refusals take no lock |

The limit is slow to begin on purpose. A pause, a dead peer, a slow lookup and one overloaded peer must each leave it off. So the calls that are made in an overload's first second or two can still run out of time.

## A server that is behind is spared probes and notices (rule R3)

In the simulated fleet that stayed behind, 2,500 answers in half a second came with 2,750 polls and 870 probes. A call's first probe also draws a WORKING and later a notice, so two packets become five.

| Most calls that failed, of three seeds | A star after a partition | A fleet after restarts | after a pause |
|---|---|---|---|
| With R9 | 438 | 365 | 3,200 |
| The first probe waits | 0 | 40 | 2,058 |
| No notice | not read | 0 | 635 |
| Both | 0 | 0 | 73 |
| **Both, as bounded for short timeouts and lost requests** | 0 | 0 | 379 |
| All polls at 320 ms, on one grid | 1 | 405 | 4,333 |
| The first probe waits, and a server counts as behind for 0.5 s more | 0 | 40 | 2,056 |

Sending the notice whenever under 640 ms are left failed 2,357 after the pause, on the worst of eight seeds. Judging the whole server, and not the call's last frame, gained nothing.

**A wrong guess:** that the losses of a peer's silence were the cause in the star. They do cut its shared window from 1,024 to 12. But with them left out 1,151 calls failed, for 753. The busy mesh failed 160 or 358, for 148.

## A window gives up a usual rate that is lost (rules R6 and R7)

A port that fell under half its rate passed for an outage, so no overload was ever proven. Steps left with their last 0.3 s, into a window that kept its slots for the old rate.

| Calls that end unknown | Buffer of 100 ms | of 3 s | Cost |
|---|---|---|---|
| As it was | 2,487 | 10,821 | |
| Answers from behind a queue are no outage | 331 | 10,821 | |
| and a proven overload ends the usual rate | 87 | 10,821 | |
| Any window gives it up after a wait of 0.2 s | 2 | 98 | 1,116 errors in the quick scoreboard's ordinary loads, for 454 |
| A peer's window does so | 2 | 98 | Jitter of 350 ms fails 7,114 calls, for 97 |
| after 0.5 s | 47 | 10,821 | 2,883 there |
| The usual rate gets slots for at most 250 ms of queue | 2,487 | 8,848 | |

On real processes the third row still left 2,741 unknown, where the review had 9,363 (record-6). **What was kept** is the second row, and two counted facts that end the usual rate: a buffer that still overflows, and a backlog in the server's socket. record-6 then had 29.
The evidence must be fresh, since a small window itself makes the rate fall short. While any overflow of the last 3 s or a proven overload would do, a path that narrowed and lengthened failed 13,960 calls, for none.
A proven overload still counts behind a queue that is too short to keep the window shut. An overflow counts before that proof only at a peer with most of the calls. At every peer it had 1,844 exactly paced steps shed in part, for 1,222, which was not traced.
Taking any stale sample for such a backlog failed 7,319 calls under the long jitter, which passes for stalls.

## The scoreboard, held out

This compares 59477eaf with a tree from shortly before the last changes to the windows. It does not meet "no more".

| Loads | Errors | Unknown | Stalls |
|---|---|---|---|
| Ordinary | 794, then 1,056 | 52,911, then 48,774 | 176, then 174 |
| Rare | 21,081, then 20,466 | 23,246, then 24,680 | 56, then 60 |
