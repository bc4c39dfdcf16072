# A hedged call did not notice that its peer had fallen silent

Found as: an independent review, mixed-1 and mixed-2

## How it showed

With a method that takes a second, the backup was called 0.95 s after the peer's death, and the call timed out (mixed-1). A backup's error took 1.84 s to arrive while the peer was dead (mixed-2).

## Cause

A pair asked whether its peer was away only at its start and after its delay. And after one leg had failed, it always waited for the other.

## Fix

It asks every 25 ms. A handler's error ends the pair once the other leg's peer has been silent for a tick (rules F4 and F7).

## Test

`a_slow_methods_backup_is_called_as_soon_as_its_peer_is_silent` and `a_backups_error_does_not_wait_for_a_dead_peer`, in `crates/proto/src/tests/returns.rs`, failed before the fix.

## Cost

A timer every 25 ms for a slow hedged call. A peer that is paused for over 0.1 s can no longer beat its backup's error with a success.

## Review

An independent review showed that this cost broke P35. A pause of 0.25 s made the backup's error win over the peer's success (hedges-2), and so did a silence that had ended 3 s before (hedges-1).
The error now ends the pair only if the other peer is suspect, and a suspect is probed until it answers. So in a dead peer's first two seconds, a backup's error still waits.

`a_paused_peers_success_beats_its_backups_error` failed before that. The second test above demanded the early end, and now demands it once the peer is suspect.

A second review found that a suspect's success still lost, if it returned in time (fleet-3), and that a peer's own error still waited for a dead backup (fleet-4). No rule can both keep P35 and spare a backup's error its wait.
So a call with a backup now ends no worse than one without: a backup's error waits for the peer, and the peer's own error does not wait for a silent backup.
`a_suspect_that_returns_in_time_beats_its_backups_error` and `a_peers_own_error_does_not_wait_for_a_dead_backup` replace the second test, which demanded what fleet-3 shows to be wrong.

A third review (doors-2) paused the backup for 0.4 s, and the peer's error beat its success. The early end is deleted, and [the wait is open again](../open/bug-a-handlers-error-waits-for-a-dead-backup.md).
