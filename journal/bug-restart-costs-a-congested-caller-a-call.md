# A congested caller loses a call to a server that restarted seconds before

Found as: known-11

Status: open

## How it showed

A call ends *unknown* 3.9 s after its server's restart, because the caller's calls to another host are queued.

## Cause

Under congestion the caller skips the handshake for a session that it no longer trusts (`express/caller/dispatch.rs`).

## What was tried

No fix yet. One idea is to skip it only for a call that had to wait for the window, and never for one that bypasses it.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_restart_costs_no_call_that_begins_seconds_later

## Cost

None yet.
