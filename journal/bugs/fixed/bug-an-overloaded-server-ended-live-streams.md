# An overload at the server ended streams whose ends both lived

Found as: streams-9

## How it showed

Of 1,600 bulk streams from one endpoint at 1 Gbit/s, about 350 ended as "the peer restarted or forgot the session". One slow call that held its caller's share of the memory was enough.

## Cause

A `Ping` was urgent only at its caller. The server refused it like any call when memory or the handlers' queue was full, and then forgot the stream.

## Fix

A `Ping` or a `Close` is answered on the thread that read it, and passes both checks. It waits in no queue and keeps nothing, so a flood of them holds no memory, even behind a runtime that is blocked.

## Test

In `crates/stream/tests/streams/overloads.rs`:

- `a_stream_waits_out_half_a_minute_in_which_its_server_has_no_memory_or_a_full_queue`

```text
cargo test -p lanebreak-stream --test streams -- a_stream_waits_out_half_a_minute_in_which_its_server_has_no_memory_or_a_full_queue
```

## Cost

A server whose runtime is blocked, but whose endpoint still reads, no longer looks dead after two seconds. Its streams wait, up to their timeouts or the limit on a stall.

## Review

An independent review sent 218,000 `Ping`s and `Close`s in 3 s to a server with 8 MiB. The process grew by 6 MiB, and another client's stream lived. [A thread that is saturated](bug-streams-end-on-a-saturated-thread.md) still ends streams.
