# A member got the calls that were addressed to another server, and answered them

Found as: proto-7

## How it showed

A member gave its session the name that an honest server would give next, and fell silent for 30 s. Later a call to that server went to the member, and returned its bytes.

## Cause

A caller keeps sessions by name alone. It forgot the member's session, but its open handshake still named it as `previous`. The member's late WELCOME then
ended the other server's session of that name, and left that peer pointing at a name which the member could take again.

## Fix

`previous` counts only while no other peer has that name. A report of the bulk lane counts only if it is about the session's own peer. The frames that are queued for a session go with it
when it is forgotten, as they did when it was lost. None of this relies on names being hard to guess.

## Test

`crates/proto/src/tests/impostors.rs`: `a_server_that_had_the_name_of_anothers_session_does_not_get_its_calls` and
`a_long_response_from_a_server_with_the_name_of_anothers_session_ends_none_of_its_calls`.

    cargo test -p lanebreak-proto --lib impostors

## Cost

None known.

## Review

An independent review read the change and ran the first reproduction again, which holds.
It also had a member that was told the others' names give welcomes, resets and silences in 150 random orders, and checked after each welcome that every peer's session was its own.
That fails with the fix undone, and found nothing with it.
