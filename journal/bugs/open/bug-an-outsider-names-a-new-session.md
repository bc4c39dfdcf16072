# An outsider that outruns a new session chooses the address that its handlers are told

Found as: an independent review

Kind: Security holes

Users see: An outsider that sees a caller's packets and outruns them can have `Request::peer` show an IP address of its choice for the calls that a new session makes before its own address is validated.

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

An expected failure in `crates/proto/src/tests/copies.rs`:

    cargo test -p lanebreak-proto --lib an_outsider_that_outruns_a_new_session
