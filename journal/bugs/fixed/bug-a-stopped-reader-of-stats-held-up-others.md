# A thread that stopped while it read the stats held up others

Found as: an independent review

## How it showed

While one thread stood still in `stats`, a second that called it did not return. Nor did one while the bulk lane's scheduler was held.
A task that waits there holds up its worker, and so the ends of that runtime's calls.

## Cause

The express lane's triple buffer had room for one reader, so readers took a lock. So did those of `suspects`.
The bulk lane's figures were read under the scheduler's own lock. A reader that stopped with that would also have stopped all grants.

## Fix

Readers share the newest copy, and the writer adds a copy if readers have stopped in all the others (`latest.rs`). The bulk lane publishes its figures in the same way.

## Test

`a_thread_that_stops_while_it_reads_the_stats_holds_up_no_other_reader`, `reading_the_stats_does_not_take_the_scheduler` and `readers_may_stop_in_any_number_of_copies_and_those_are_used_again`, in `crates/lanebreak/src`.

    cargo test -p lanebreak --lib -- no_other_reader take_the_scheduler latest::

## Cost

The scheduler's counters are copied whenever it has been used. That was not measured.

## Review

An independent review read `latest.rs` for races, and found none. The scheduler is changed in one place only, which publishes its figures before it lets go. The copies grow only with the readers that are in them at once.
