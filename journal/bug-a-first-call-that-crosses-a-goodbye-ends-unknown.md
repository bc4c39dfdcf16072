# A session's first call ends "unknown" if its server closes just after the handshake

Found as: an independent review

Status: open

## How it showed

A server welcomes a new caller, and closes before the first request arrives. The call ends *unknown*, which is true but could be "not executed". It is what remains of [a lost goodbye](bug-a-lost-goodbye-costs-the-next-call.md).
The gap is one round trip, or up to 750 ms if the caller connects ahead of its call.

## Cause

A goodbye goes only to a session that a frame has confirmed. Until then the hello may have been an outsider's replay, from any address.

## What was tried

A session that is confirmed, and has only been checked by a hello, now gets its goodbye. One that is not confirmed cannot: its address may be sent no more than its hello's 88 bytes (rule K7), and the welcome has taken 82.
A longer hello, or a server that stays for a round trip after it has closed, would mend it. Neither was built.

## Test

An expected failure in `crates/proto/src/tests/restarts.rs`: `a_sessions_first_call_that_crosses_a_goodbye_is_not_executed`.

    cargo test -p lanebreak-proto --lib goodbye

## Cost

None.
