# A member made a server hold memory without bound

Found as: proto-2

## How it showed

With `memory_bytes` of 16 MiB, 100 sessions that had been filled and emptied held over 1 GiB, and 6,000 with gaps in their duplicate tables held 756 MiB. Almost none of it was counted.

## Cause

The deque of calls kept its capacity while its session was in use, and the ranges of a duplicate table were in no tally.

## Fix

The B-trees shrink with their entries. Their nodes and the gaps count against the session's share (`express/server/session/room.rs`), and no record is made without room.
Gaps are closed once their calls must have ended, so a member cannot keep a share by keeping its sessions alive.

## Test

`crates/lanebreak/tests/siege/member.rs` weighs the heap: `sessions_that_were_full_do_not_keep_the_memory_of_calls_that_have_ended` and `the_gaps_in_many_duplicate_tables_stay_within_the_limit`.
`crates/proto/src/express/tests/bounds.rs`: `gaps_count_against_the_limit_and_close_when_their_calls_are_over`.

    cargo test -p lanebreak --test siege member::
    cargo test -p lanebreak-proto --lib bounds

## Cost

`held_bytes` is higher, since it now counts the tables.

## Review

An independent review read the change and ran the first reproduction again, which holds. The change to `Session::open` in the siege only moves its exchange to the caller, and eases nothing.
An idle peer cost 1,987 bytes of the 2,000 allowed in each of 24 runs.
