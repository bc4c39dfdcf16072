# A TCP connection that had broken beyond a proxy was kept for good

Found as: an independent review of 0e476101, lane-7 and reports-5, and C23 of its list of conditions

## How it showed

UDP was blocked, and a caller reached its server through a proxy. A firewall forgot the proxy's connections to the server. All calls of the next 100 s failed, while a new caller was served.
With no proxy, a peer's connections that were dropped together were found one after another, in 0.55 to 0.8 s each, and a pull of 6 MB failed in 5 trials of 89.

## Cause

Only the kernel's timers judged a connection, and the proxy went on acknowledging.

## Fix

A caller asks each quiet connection of a port that is in use for an echo. If one brings nothing for half a second, it dials a new first connection, and changes over once the handshake has finished. Both ends then drop all of that port's old connections.
[The decision](../../decisions/only-the-server-vouches-for-a-connection.md) has the options. In the review's scripts no call fails now, and the call that meets the break takes 0.6 s.

## Test

    cargo test -p lanebreak --test tcp proxies::

Three of them fail without the fix: for all connections, for the further ones of long messages, and for that of pages. A fourth shows that quiet connections are kept.

## Cost

While a peer on TCP is being called, its caller has a timer of 125 ms, and sends about one echo a second by the connection for pages, and up to four by each quiet one of the bulk lane.
A server of 0.2.0 answers no such echo, so a new caller replaces its connections to it twice a second. At a round trip of 100 ms that failed most pulls of 10 MB, so servers that take TCP are to be upgraded first. Calls by UDP pay nothing.
