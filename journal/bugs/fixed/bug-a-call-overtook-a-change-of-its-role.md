# A call overtook a change of its role

Found as: an independent review, ledger-1

## How it showed

After a burst of 10,000 calls, a call that was made once `call_as` had returned ran under the caller's first key, in 31 rounds of 60 (P183).

## Cause

A fix for hosts that are short of time had bounded the commands of a pass. A thread that got the lock still obeyed its own command at once, and so passed those that were left.

## Fix

A command joins the queue unless that is empty.

## Test

    cargo test -p lanebreak --lib does_not_overtake_a_change

## Cost

None was measured.
