# Incasts of short calls

All figures are simulated. `barrier --warm` sends 2,399 calls of 2 KB to one host at one instant: 5.4 MB at a 1 MB port.
The host's threads need 2.4 ms for them, and the aim is three times that. The last call took 8.3 ms.

My first guess was a storm of resends. It was not: each lost call was resent once. The sessions had been opened in
a crowd, so their only round trip was up to 2.4 ms, and callers waited three times that to ask. But when I forced that
estimate down, as sessions opened in calm would have it, there *was* a storm. So both cases had to work.

| Time of the last call, ms | Opened in a crowd | Opened in calm | In calm, at 10 Gbit/s |
|---|---|---|---|
| As it was | 8.3 | 11.6 (7,738 resends) | 13.8 |
| The second probe waits longer | 8.3 | 5.2 | 11.6, with a second overflow |
| The server paces `Missing`, and a first estimate is trusted more | 6.5 | 9.6 | 10.0 |
| All three | 6.5 | 6.0 | 6.7 |

Pacing ends the second overflow, but probes alone still cost the server more than the calls do, hence the longer wait.
That wait grows with the caller's floor, so it stays short where loss is common. Uncapped it was a mistake: one caller
of 2,399 servers took 52 ms instead of 6. It now stops at 2 ms.

## When short calls never stop

In `saturate` eight callers offer just over the link. Their windows of 256 KB were twice the port: 15,000 drops, and a
stall of 355 ms. Pacing `Missing` did nothing for that (395 ms). A window that shrinks on loss did. Cutting it for each
lost call punished one unlucky session: 68 to 121 ms, depending on details. Cutting once a round trip gave 54 to 69 ms
over four seeds. With the traffic reversed the requests were too small to fill any window (301 ms), so a call is also
charged for the response that it is likely to bring: 96 and 101 ms on two seeds.

The cost: short calls wait at the caller behind a crowd of long messages' heads. With `backlog` on a link of 0.5 Gbit/s
their P99 rose from 36 ms to over 200. At 10 Gbit/s it did not change.

`backlog` showed one more fault. A caller holds its probes back while earlier calls are being answered, and took the
answers to *resent* calls for such progress, so 63 lost heads came back a few each 40 ms. Not counting them cut the
stall from 142-275 ms to 82-85.
