# A service's hedged call lost its backup to a hiccup

Found as: an independent review, ledger-3

## How it showed

A key's backup was stopped for 0.3 s, and its owner killed afterwards. Calls that had begun in that hiccup timed out, while the same calls to the pair of addresses succeeded (P163).

## Cause

A service left out a backup that it was avoiding as the call began. And either leg ended after 0.1 s of silence, so that the service could move it, though a service moves only whole calls.

## Fix

An avoided member is the backup if no other can be. A leg waits out a silence for as long as its pair goes on without an answer.

## Test

    cargo test -p lanebreak-proto --lib had_a_hiccup
    cargo test -p lanebreak --test services still_its_backup

## Cost

A leg to a dead member is kept until the other leg is answered, as it is for a pair of addresses.

## Review

An independent review had two endpoints share a service (threads-6). One sent a leg to a member that only the other had found dead, so the call ended *unknown* and could not move on.
A leg to an avoided member now waits for a handshake. The test is `no_leg_leaves_for_an_avoided_backup_until_that_has_answered`.
