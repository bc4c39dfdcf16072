# The trial of a deep buffer shed calls with short timeouts

Found as: an independent review, lanes-5

## How it showed

A link narrowed for 1.2 s behind a buffer of 4 MB. Over 1,000 calls with a timeout of 1 s were shed, where 44806875 failed none (P22).

## Cause

A new trial cut the window for one long round trip, whatever time the waiting calls had.

## Fix

No trial begins within 1.9 s of an answer to a call whose timeout is under 1.8 s.

## Test

    cargo test -p lanebreak-proto --lib fills_for_a_moment

Without the fix 920 calls fail.

## Cost

A lasting overload behind such a buffer leaves those callers as many calls *unknown* as before.
