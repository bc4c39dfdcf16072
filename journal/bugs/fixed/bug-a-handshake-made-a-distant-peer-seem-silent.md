# A handshake made a distant peer seem silent

Found as: drafts-7's script, which showed again in 6 of 20 runs after [its fix](bug-folders-judged-silence-by-rules-of-their-own.md)

## How it showed

With each of its source's packets 0.82 s late, a folder's pull raised `PeerSilent`, though the source answered everything.

## Cause

A caller now [repeats its handshake after 750 ms without an answer](bug-a-quiet-session-costs-a-fleet-a-handshake.md). On such a path a call then takes two round trips, and a ping has only 1.6 s.

## Fix

A ping that left over 200 ms late does not count against its peer. Those after it do, so a death is still noticed within two seconds.

## Test

`a_ping_that_has_spent_half_of_its_time_on_a_handshake_proves_no_silence`, in `crates/transfer/src/client/ping_tests.rs`, failed without the fix.

## Cost

None.
