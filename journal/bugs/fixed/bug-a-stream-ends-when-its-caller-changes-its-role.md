# A stream ended when its caller's first key changed its role

Found as: an independent review, mixed-5

## How it showed

A rotation in three steps went from a key with no role to one with a role. A stream and a long call ended `SessionLost` within 0.5 s of the second step, though both ends still held the old key.

## Cause

A server finds a stream by its caller and that caller's role, so that no other role can take it over. A stream that was opened with the first key went on with whichever key was first. A later `call_as` of its address did the same.

## Fix

The stream stays with its key while the caller holds that, if the first key has another role (`Endpoint::in_role_of_call`). Within one role it follows a rotation as before.

The third step still ends it, as it must: the old role then has no key, and a removed key's calls end within a second (Q166).
To let the stream pass to the new role was weighed, and not built. Its handler has judged the old role, so whoever had lost a key could keep its rights by a lesser one.

## Test

Two in `crates/stream/tests/streams/roles.rs`.

    cargo test -p lanebreak-stream --test streams roles::

## Cost

Opening a stream takes one more lock. A stream that has already outlived its own key, by a rotation, still ends at the second step of a later change of role.
