# A call that moved to a successor forgot how it was to wait

Found as: reading the code

## How it showed

On the virtual network, a call that failed fast, or that its service could send elsewhere, moved to a restarted server (rule S8). Its name then led to a suspect, and the call waited there when it should have ended at once.
Of 3,000 urgent calls that moved, only the 1,024 that fitted the window left.

## Cause

`Flight::take_back` builds the call anew, and a flight did not keep `fail_fast`, `movable` or `urgent`.

## Fix

It keeps them. A call's two other options, `backup` and `doubts_backup`, are spent before it first leaves.

## Test

Both fail without the fix.

    cargo test -p lanebreak-proto --lib moved_to_a_successor

## Cost

Three flags in each flight.
