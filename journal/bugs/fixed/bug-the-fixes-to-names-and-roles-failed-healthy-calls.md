# The fixes to names and roles failed or moved healthy calls

Found as: an independent review, pools-3, pools-5 and pools-6. No release had these.

| | How it showed | Cause | Fix |
|---|---|---|---|
| pools-6 | Of streams in two roles to one server, the second role's ended `SessionLost` | One role's endpoint pinged for all | A pinger for each role |
| pools-3 | With a silent name server, a service's first calls failed if their timeout was under a second | A held call waited a fixed second | It waits half of its time at most, unless its member's process is known to have changed |
| pools-5 | A name whose answers rotate hopped between live servers | A process at another address counted as a restart, which quickens lookups. And each move needed a further lookup | Only a new process at the same address counts. An answer speaks for a server that welcomes the first hello within 20 ms of it |

## Test

These failed before the fix: `streams_in_two_roles_to_one_server_both_outlast_a_resting_reader`, in `crates/stream/tests/streams/roles.rs`, and in `crates/lanebreak/tests/services/lookups.rs`,
`a_first_call_with_a_short_timeout_outlives_a_silent_name_server` and `a_name_that_has_moved_to_a_live_server_is_not_looked_up_as_after_a_restart`.

## Cost

A member's first call goes to its last address if the resolver takes over half of the call's time.
