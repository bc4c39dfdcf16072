# An outsider that outruns a new session chooses the address that its handlers are told

Found as: an independent review

## How it showed

The outsider copies the hello with another source, and passes on the welcome that goes there. The caller does not believe in that address (rule V3), so it has no token when its first request leaves.
The outsider copies that too. The server runs it at once, in the name of its source. The call runs once, and its outcome is true. In 694d3396 this took a lead of 100 ms.

## Cause

A caller behind NAT sends just the same packets, and its first call is to take no further round trip (rule V1).

## What was tried

At first the name came from the hello, so one copy was enough. It now comes from the packets that follow, which the outsider must outrun too.
`Request::peer` now follows the validated address, and streams no longer go by it. So the harm ends with the first packet of the caller's own that shows a token.
To hold requests until the address is validated would close this, and cost the first call behind NAT 100 ms. That was not built.

## Test

It was an expected failure in `crates/proto/src/tests/copies.rs`:

    cargo test -p lanebreak-proto --lib an_outsider_that_outruns_a_new_session

## Fix

A server obeys no frame until the session's address is validated. That deleted the allowance of bytes for other addresses, and the padding that paid for it.

The first form let a caller without a token send its requests anyway. They then counted as lost, so a call behind NAT took 165 ms, and would have ended *unknown* had its server died.
Now a caller stays in its handshake until it believes a welcome, so no session is ever without a token.

## Cost

A process's first call behind NAT waits 100 ms, or a quarter of its timeout, and one more round trip. `no_router_adds_a_round_trip_to_a_first_short_call_or_to_a_later_long_one` asserted the opposite. Its replacement holds the next session to the old limits.
