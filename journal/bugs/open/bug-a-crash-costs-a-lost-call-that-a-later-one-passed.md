# A crash costs a lost call that a later call has passed

Found as: an independent review of 0e476101, lane-3

Kind: Restarts, failover and the rest

Users see: If a call's packet is lost just before its server crashes, and a later call got through, the first ends *unknown* at the restarted server, though it never ran and could have been sent again.

## How it showed

A short call's packet was lost, and a later call was answered. The server was killed, and started again with its watermarks. The first call ended `SessionLost` in five trials of five, and in none without the later call.
P220 says that short calls which the old process never accepted succeed at its successor.

## Cause

A channel has one watermark, which lies above every call that was accepted. So a gap below it looks like a call that arrived (`lose` in `express/caller/departures.rs`).

## What was considered

Keep the gaps beside the watermark, and tell them in the welcome. That changes both the watermarks' file and the wire. Nothing was built.

## Test

    cargo nextest run -p lanebreak-proto a_crashed_server_never_got
