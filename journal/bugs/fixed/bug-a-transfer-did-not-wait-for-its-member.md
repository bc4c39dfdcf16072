# A transfer to a service's member did not wait for its restart

Found as: an independent review, names-12

## How it showed

A push and a pull with `resume_for=20` began while their member was down. They failed within two seconds, as `Unreachable`, `TimedOut` or `SessionLost`.

## Cause

The member was found by one `connect`, and any error of that ended the transfer as `Call`, which nobody resumes.

## Fix

`Route::locate` tries for as long as a silent peer is given, and then ends the run as `Silent`. So it does if a name that it has found before no longer resolves. A name that has never resolved is still an error of its own.

## Test

`a_transfer_to_a_member_that_is_away_ends_as_silent_and_can_be_resumed` in `crates/transfer/tests/folders/outages.rs` failed without the fix.

## Cost

None.
