# A stream ends when its caller's first key changes its role

Found as: an independent review, mixed-5

Kind: Restarts, failover and the rest

Users see: When a caller's first key is replaced by one of another role, as when roles are brought to a running cluster, its open streams and long calls end *unknown*.

## How it showed

A rotation in three steps went from a key with no role to one with a role. A stream and a long call ended `SessionLost` within 0.5 s of the second step. No plain call failed.

## Cause

A server finds a stream by its caller and that caller's role, so that no other role can take it over. A stream that was opened with the first key goes on with whichever key is first.

## What was tried

Two cures were weighed, and neither was built. The stream could keep the old key's role, as it does after `call_as`. It would then end at the third step, which removes that key.
Or the server could let any role go on with a stream that has none. But a caller's name shows in its hellos, and it numbers its streams alike for all servers, so another role could then read the stream.
A cure needs a secret for each stream, which changes the streams' format.

## Test

An expected failure in `crates/stream/tests/streams/roles.rs`: `a_stream_outlasts_its_callers_move_from_a_key_without_a_role_to_one_with`.
