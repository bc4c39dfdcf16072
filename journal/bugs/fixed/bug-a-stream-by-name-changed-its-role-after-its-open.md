# A stream by name changed its role after its first call

Found as: an independent review, threads-7. [The fix of second-3](bug-a-departed-member-is-shown-the-first-key-by-another-name.md) had made it

## How it showed

A long call by a new name opened at a former member that had restarted. Meanwhile a call by a known name showed that server to be the member. The long call ended `SessionLost` (P49).

## Cause

When its first answer came, the stream worked its role out again.

## Fix

It takes the role from that call itself (`Endpoint::in_role_of_call`).

## Test

The last in `crates/lanebreak/tests/services/former_members.rs`.

## Cost

None.
