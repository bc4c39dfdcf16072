# Only the server can vouch for a TCP connection

**The problem.** A caller has up to ten connections to a peer, and the kernel's timers judged each. [Behind a proxy they judge nothing](../bugs/fixed/bug-a-connection-that-broke-beyond-a-proxy-was-kept.md): calls failed for as long as anybody watched.

**The design.** While a port is sent to, the caller looks every 125 ms whether each connection has brought anything. It asks a quiet one for an echo, which the lane that reads the connection answers.
After half a second of silence in any of them it dials a new first connection. If that handshake finishes, both ends drop all of the port's connections. If the silent one speaks first, the dial is given up. Rule C5 has the terms.

## Options

Only the last was built. The others fell to a case that was thought through.

| Option | Why not |
|---|---|
| Dial when the lanes' doubts go on and nothing has come, as the review proposed | The lanes doubt a port, and not a connection. While one of eight bulk connections is dead the other seven bring packets, so no doubt comes. A lost page raises none either |
| Count what was sent by a connection against what it has brought | A caller only receives by the connection for pages, and may only send by a further one |
| End the silent connection, and let its task dial again | Beyond a broken proxy the server never hears of that end, and goes on sending by it. A paused server would also lose its connections, and get ten new ones at a time from each caller |
| Replace just the silent connection | Each of three kinds of task would need the rule, and they would be found one after another |
| Heartbeats by the clock | An idle peer would cost packets and timers. A caller may have 2,400 |
| Give up a dial that gets no greeting within half a second | A server in a rush of TLS takes seconds to come to a connection, so none would ever reach the head of its queue. A dial keeps its 4 s, and a proxy that holds it while it retries its own SYN can delay a return by that retry |
| **Echoes while in use, and one new first connection for all** | Chosen |

The kernel's timers stay. With no proxy they find a break in 0.45 s, a little sooner, and they end a server's side of it.

## What it gives

| A break beyond a proxy | 0e476101 | Now |
|---|---|---|
| All connections, short calls | Every call fails, for 100 s and more | None fails. The call that meets it takes 0.6 s |
| The further connections, a call of 20 MB | It fails | It succeeds |
| The connection for pages | No page arrives in 30 s | Pages arrive again |
| No path from the proxy to the server, for 15 s | Calls fail for 11 s more, by the review | The last failure began 0.65 s after the path was back, in one run |

A server of 0.2.0 drops the echo as a damaged packet. The wire stays at version 4, since calls still succeed with it: none of 1,255 calls of 100 B to 8 MB failed, and the slowest took 0.08 s. With a new server those loads opened no connection.
That was on loopback. Through a proxy with a round trip of 100 ms and 100 Mbit/s, an independent review saw 22 pulls of 10 MB fail out of 25, where either version alone failed none. So the upgrade has an order: servers that take TCP go first.
A caller could instead wait for one echo before it trusts a silence. That would be code for an old wire alone, and would hide a break that came before the first echo.
