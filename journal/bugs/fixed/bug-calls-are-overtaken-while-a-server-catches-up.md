# While a server catches up after a pause, some calls are overtaken for half a second

Found as: an independent audit

Kind: Waits of over 500 ms, and queues

Users see: While a nearly full server with many callers catches up after a pause, some calls wait at their callers and are overtaken. They take over 500 ms where in their turn they would not.

## How it showed

In the audit's scene `behind`, 300 callers keep a server of one core 80% busy, and it pauses for 0.8 s. On seed 121, at ba20095d, 103 short requests waited 500 to 660 ms for their handler when TCP's took under 100.
No call failed. That breaks P5 and P21.

    lab/audit/run --seed 121 behind

The scene was played seven more times, on a busy machine. Four runs held, and one drew 8 complaints. The other two drew 3,039 and 7,612, but there the server had only a quarter to a half of its core for long spells.
A profile of the second showed another program on that core.

## Cause

The congestion window (rule R6). A wait of over 65 ms in the server's socket counts as a queue, whether it grows or drains. So after about nine late answers a caller's window binds, and each further one takes half a try off it.
Such a caller makes six calls a second, and so needs three or four tries at these round trips. Its calls wait for each other's answers, while those of callers with more room go past.
The server is no faster for that, since it is never idle. The same total wait is only shared less evenly.

Had the server started its handlers at the same times, but in the order in which the calls were made, the 103 would have waited 282 to 470 ms, and the 8 would have waited 255 to 361.

Nothing is lost, so this is not [the lost call that waits for its retry](../open/bug-lost-call-waits-for-its-retry.md). In the five undisturbed runs, of 26,305 calls and two pauses each:

| | |
|---|---|
| Packets that the server's sockets dropped | 0 |
| Retries; hellos | 7,400 to 9,600; 1,100 to 1,700 |
| Packets that the server read; sent | 32,000 to 34,000; 28,000 to 30,000 |
| Calls that the window held for over 20 ms (counted in four runs) | 3,600 to 4,700, and the longest for 635 to 951 ms |
| Calls a second while it caught up; TCP's (the same four) | 2,310 to 2,520; 2,390 to 2,450 |

So the handlers, at 400 us a call, have over nine tenths of the core. But only a fifth of the core works off the backlog, so each 1% that is lost makes that last about 5% longer, and the rule judges only the time after TCP has caught up.
In the audit's run the server managed 2,140 calls a second after the first pause, and TCP 2,360. No undisturbed run was that slow, so the busy machine was probably the reason, but the record cannot show it.

## What was tried

Five changes were built, and run on the load of the test below, on four seeds. A *late* request waits 500 ms or more where in its turn it would have waited 20 to 400.

| | Late at 80% load | Late at 87% | Unknown at 110% | Unknown at 150% |
|---|---|---|---|---|
| As it is | 55 to 116 | 81 to 146 | 5 to 108 | 420 to 889 |
| 1. An answer that waited 65 ms in the server's socket does not make the window bind | 0 | 0 | 0 | 2,770 to 3,025 |
| 2. Only if it waited less than the answer before | 2 to 15 | 15 to 113 | 15 to 56 | 444 to 928 |
| 3. Only if the wait has fallen steadily from its peak | 0 to 11 | 0 to 21 | 11 to 129 | 438 to 862 |
| 4. Instead, calls bypass the window while it falls so | 0 to 4 | 4 to 12 | 181 to 352 | 1,191 to 1,366 |
| 5. As 1, but only if the wait began with a jump of 250 ms, and has not grown by an eighth | 2 to 42 | 26 to 61 | 5 to 108 | 420 to 889 |

Only the first is a cure. The scene held with it in three runs, played in turn with the old code. A fourth, beside another audit on the same cores, drew 9,197 complaints.
But that queue is all that shows an overload of a server's core, so callers then stop shedding. On real processes, with the scene's rate raised to 560 calls a second for each host,
9,861 and 10,981 calls ended *unknown*, for 3,796 and 3,922. About as many succeeded. Calls whose outcome is in doubt are worse than calls that are late, so it was not kept.

The others spare most callers, and those whose windows still bind then bear the whole queue. At 87% load the longest that a call was overtaken for rose from at most 0.8 s to between 1.1 and 1.7.
With the fifth, 19 to 66 calls failed at 95% load, where none had.

## Fix

[A backlog that a pause has left is no queue while it drains](../../decisions/windows-that-stay-shut.md). That is the fifth change, but an echo now states the whole wait in the socket, and the excuse ends only when that wait has grown by 200 ms.

The scene itself [can still break its promise](../../decisions/windows-that-stay-shut.md#on-real-processes), since the server catches up more slowly than over TCP.

## Test

In `crates/proto/src/tests/behind.rs`, in virtual time: `no_call_is_overtaken_for_half_a_second_while_a_server_catches_up`.
Beside it, `most_calls_that_a_slow_server_has_no_time_for_end_not_executed` fails with the first change.

    cargo test -p lanebreak-proto --lib behind::

## Cost

Sixteen bytes for each session. Overloads of 110% and 150% leave no more calls unknown than before.
