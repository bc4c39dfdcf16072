# A handler's error waits for a dead backup

Found as: an independent review, mixed-2, fleet-4 and second-5; an independent review of 0e476101, history-5

Kind: Waits of over 500 ms, and queues

Users see: If one host of a hedged call is dead and the other's handler returns an error, the call ends with that error only at its deadline, or in `lbgrpc` after 10 s. That stops once the dead host is suspect, unless the caller waits for suspects.
An `lbgrpc` call with no deadline so waits for as long as its backup's handler is stuck (relays-8). A bound on that wait was built and taken out, since a slow backup's success must win.

## How it showed

On real processes, the first host was dead and the backup's handler returned an error. Eight calls of eight took 1.9 s, for 0.01 s with both hosts alive.

## Cause

The first success wins (P35), and a silent host may only be paused. So `on_leg_ended` in `express/lane/hedges.rs` waits for the other leg, whichever of the two has failed.

## What was tried

[Three rules](../fixed/bug-a-hedged-call-did-not-notice-a-silence.md) ended the call sooner: if the other host was silent, if it was suspect, and if it was a silent backup. A review showed for each that an error then beat a success which came in time.
All are undone, since a late error is the lesser harm.

## Test

    cargo test -p lanebreak-proto --lib dead_backup

For `lbgrpc`, it is `TestAHandlersErrorDoesNotWaitForABackupThatHasDied`.
