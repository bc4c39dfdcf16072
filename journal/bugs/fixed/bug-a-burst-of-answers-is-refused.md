# Thousands of answers that are ready at one instant end "response refused"

Found as: an independent review

## How it showed

One caller has 10,000 calls running, and their handlers all answer with 4,000 bytes at once. 2,601 ended "executed: response refused", though the link needs 35 ms for all. The outcome was true.
It is what remained of [the limit of 4,022 running calls](bug-a-server-ignored-calls-beyond-four-thousand.md).

## Cause

Beyond the session's share of memory an answer was not saved and was only queued once. The send queue has a smaller share, and dropped it (rules O7 and W7).
The share is a quarter of one partition's limit, so with eight partitions it was 32 MiB of the endpoint's 1 GiB.

## Fix

Such an answer is now saved in a reserve that all the partitions of an endpoint share (`express/reserve.rs`), until its caller has fetched it. So a lone session may keep as much as if there were one partition:
an eighth of `memory_bytes`, up to 256 MiB. The reserve takes nothing from other sessions of the partition, and a caller with many sessions gets it only once.

A larger share of the partition had been tried. It let one member hold 42 MB where `memory_bytes` of 128 MiB allows 17. That bound is unchanged.

**Memory is still bounded**: answers beyond the reserve, or that find it full of others', are sent once as before.

## Test

`crates/proto/src/tests/bounds.rs`: `thousands_of_answers_that_are_ready_at_one_instant_all_arrive` and `the_shards_share_one_limit_and_many_greedy_channels_leave_room_for_a_newcomer` (in `express/tests/bounds.rs`).

    cargo test -p lanebreak-proto --lib answers

## Cost

An endpoint of eight partitions may hold 224 MiB more by default, once and not for each. That is within the total that `docs/security.md` gave. An answer that fits its session's share does not touch the reserve.

## Review

An independent review read the reserve for an answer that is counted twice, not at all or for ever, and for a long one that gets into it. It found no fault, and wrote no further test.
