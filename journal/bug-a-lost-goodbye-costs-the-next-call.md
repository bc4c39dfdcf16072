# If a closing server's one packet is lost, its caller's next call ends "unknown"

Found as: W15

Status: open

## How it showed

A server closes, and the network loses its RESET. A call that begins 100 ms later ends *unknown*, though the successor is up. So does a call that crosses the RESET.

## Cause

A close sends one RESET for each session, once (rule S3). Without it the caller trusts the session for 750 ms. Once the request has left, no successor can say whether the old server ran it.

## What was tried

No fix yet. More copies, on other paths, would make the loss rare. A call that crosses the RESET needs the server to stay for a round trip more, and to refuse it.

## Test

An expected failure in `crates/proto/src/tests/restarts.rs`.

    cargo test -p lanebreak-proto a_goodbye_that_is_lost_once

## Cost

None yet.
