# A response that arrived after a server's goodbye undid it

Found as: proto-10

## How it showed

The RESET of a closing server passed its last response. A call 100 ms later ended "unknown", though the new server was up.

## Cause

Any frame about an open call proved the session again.

## Fix

After a RESET only a WELCOME does (rule S5).

## Test

`crates/proto/src/tests/restarts.rs`: `a_goodbye_that_passes_a_response_still_spares_the_next_call`.

    cargo test -p lanebreak-proto --lib restarts

## Cost

After a forged RESET, new calls wait for the handshake even if an answer comes first.

## Review

An independent review read the change and ran the first reproduction again, which holds.
