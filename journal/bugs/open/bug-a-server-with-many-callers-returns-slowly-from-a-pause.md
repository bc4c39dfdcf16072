# A server with many callers returns slowly from a pause

Found as: an independent review of 0e476101, outages-4

Kind: Calls that fail though their load fits

Users see: After a pause, a busy server with thousands of callers takes five to eight times as long as over TCP to catch up, and can fail calls meanwhile.

## How it showed

A server with 19,200 callers was paused. It showed in six runs of six, and breaks P22. The callers were the real protocol without threads. They filled their six cores, so the times below include their own queue.
4,000 real endpoints, at 20,000 calls a second, were back in 788 ms, and TCP in 105.

[The audit's scene `busy`](../../runs/the-fourth-searches-and-fixes.md#the-audit) had seen the like: after a pause, requests waited over 500 ms at a nearly full server with many callers, and TCP's did not.

## Cause

TCP's kernel keeps every request. Our socket overflows, and a lost call then needs a timer of up to 200 ms and two round trips: a hello or a probe, and then the request.
Each caller backs off by itself from 2 ms, so a call draws five or six packets in the pause, which fill the socket, and up to eleven after it.

## What was tried

The review measured these, in three runs each. None has been kept.

| | Back in, ms | Failed calls | Packets a call, after |
|---|---|---|---|
| 0e476101, at 30,000 calls a second | 715; 786; 621 | 0; 0; 0 | 11 |
| TCP | 137; 136; 124 | 0; 0; 0 | |
| The gap between tries of a silent peer is four times its silence | 714; 576; 732 | 0; 0; 0 | 9 |
| A quiet caller heeds the server's stated wait | 809; 957; 950 | 2; 1; 6 | 7 |
| No first hello while retries are out | 610; 580; 556 | 0; 0; 0 | 10.5 |
| All three | 708; 959; 954 | 0; 3; 8 | 6.5 |
| 0e476101, at 56,250 | 1,367; 1,959; 1,935 | 20; 2,585; 2,325 | 6.4 |
| TCP | 244; 259; 288 | 0; 0; 0 | |
| All three | 1,053; 1,361; 1,720 | 3; 138; 167 | 4.5 |

It would take the third alone, if the scoreboard allows, which gains about a sixth. No change to the retries came near TCP's time.

## Test

100 callers each make one call in a pause of 1 s, whose packets are all lost. They send ten packets a call meanwhile. The last answer comes 226 ms after the server wakes, though it has nothing else to do.
The test shows the wait for the timers. It charges nothing for the packets.

    cargo nextest run -p lanebreak-proto a_paused_servers_socket
