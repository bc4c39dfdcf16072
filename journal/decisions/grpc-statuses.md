# What a gRPC client is told when something breaks

## The problem

gRPC reports a broken connection as `UNAVAILABLE`, which clients retry, whether or not the handler ran.

## The choice

`UNAVAILABLE` only for "not executed", and only from a stream's first call: a later `Pull` that is "not executed"
says nothing about the handler. Doubt is `UNKNOWN`. `ABORTED` was passed over because it invites a retry from the
level above, and `RESOURCE_EXHAUSTED` because common retry middleware includes it.

## What the fault tests found

They kill, restart and pause each proxy under 16 clients, and check every call against the server's own record.

1. **The status was lost in mid-message.** When `proxy out` died while a 200 KB message was half forwarded, the client
   saw `INTERNAL: Unexpected EOF` from its own decoder. `proxy in` now holds a message back until it is whole.
2. **11 requests of 12 passed for all of them.** hyper resets a dropped request with `CANCEL`, and tonic shows that to a
   handler as the clean end of its requests. The first remedy, to give the handler 50 ms to pass the error on, missed
   this case. `proxy out` now uses `h2` directly, and always resets with `INTERNAL_ERROR`.
3. **A pause of 0.5 s failed calls**, on a busy machine. That was the library: see `crowded-hosts.md`.
4. One check was wrong. It timed every handler from the fault, including those whose request waited in a paused
   proxy and which began 3.54 s later. It now times from the later of the fault and the handler's start.
5. **A draining `proxy in` lost the end of a response**, on two cores. It closed its socket while the client was
   still sending window updates, which resets a TCP connection. It now waits for the client to close.

The surviving end gives up after 1.90 to 1.95 s. With a load average of 70 to 100 on 32 cores, the slowest seen through
both proxies was 2.21 s. The tests allow 3.
