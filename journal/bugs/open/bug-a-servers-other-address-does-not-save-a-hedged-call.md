# A server's other address does not save a hedged call

Found as: the price of [another fix](../fixed/bug-a-hedged-call-runs-twice-if-one-of-two-addresses-is-silent.md)

Kind: Restarts, failover and the rest

Users see: If a call's peer and its backup are two addresses of one server, and the first is cut off, calls already sent to it end *unknown*. Later calls use the backup. A call also ends *unknown* if its peer dies and its backup server started during the call, or within a round trip before it. Methods that are declared idempotent are not affected.

## Cause

The caller cannot tell whether the first request arrived, and the server cannot tell that the two legs are one call. So the second leg stays unsent (rule F4), against P35.

## What is left to do

The second leg should name the first leg's session and number, so that the server runs only one and answers both. [That was designed and dropped](../../decisions/hedging-above-the-core.md), as too costly for what it saves.

## Test

    cargo test -p lanebreak-proto --lib whose_first
