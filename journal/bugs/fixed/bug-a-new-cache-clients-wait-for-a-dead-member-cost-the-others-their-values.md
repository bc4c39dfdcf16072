# A new client's wait for a dead member cost the others their values

Found as: an independent review of the new design, cache-13. No release had this

## How it showed

A service had a dead member, and its clients had `timeout=2`. A new client began 0.2 s before the last one closed. The healthy server lost its ordinary values.

## Cause

A client's first round waited the whole timeout for each server, and attested nobody until then. The last client's word lasts at most 1.5 s.

## Fix

That round waits 0.75 s at most. As in other rounds, a server that a call needs still gets its whole timeout.

## Test

`a_dead_member_holds_up_no_new_clients_attestation_however_long_its_timeout` in `crates/cache/tests/histories.rs`.

## Cost

Under a list of names, a witness that takes over 0.75 s to answer a new client hides the others' older ordinary values until it is heard.
