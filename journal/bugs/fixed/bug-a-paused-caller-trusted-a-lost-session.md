# After a pause of 4.3 s a caller trusted a session that was gone

Found as: proto-9

## How it showed

A caller was paused with an answer in its socket, and the server restarted. After one long pause in six, its first new call ended "unknown".

## Cause

Stamps come round after 4.29 s, so the old answer's echo seemed fresh.

## Fix

A stamp is read as of its call's deadline at the latest, after which nothing is sent for that call (rule S5).

## Test

`crates/proto/src/tests/restarts.rs`: `a_restart_costs_no_call_of_a_caller_that_was_paused_with_an_answer_in_its_socket`.

    cargo test -p lanebreak-proto --lib restarts

## Cost

None known.

## Review

An independent review read the change and ran the first reproduction again, which holds.
