# A transfer that smaller calls keep off its link for 30 s fails as `Stalled`

Found as: an independent review

Status: open

## How it showed

Calls of 9,000 bytes were offered to a server at seven times its link's rate. A push to it moved nothing, and ended as `Stalled`, though load
should be no error. With calls of 14,000 bytes it crawled on, and it did not fail behind twenty callers that each waited for their answers.

## Cause

The shortest message goes first, and a transfer's smallest piece has 12 KiB. Since [transfers that nothing gets through for
end](bug-transfer-never-ended.md), only other transfers of the same server count as a sign of load.

## What was tried

Nothing was changed. A piece small enough to go first would also pass a hop that drops full packets, and such a transfer would crawl on and
never end. Taking any traffic for load would widen [the opposite bug](bug-a-broken-path-is-taken-for-a-crowd.md), which says what would mend both.

## Test

`it_waits_its_turn_behind_calls_that_are_smaller_than_any_piece`.
It is a case of `a_transfer_tells_a_crowd_from_a_broken_path` in `crates/transfer/tests/transfers/patience.rs`, marked as
one that may fail. It needs root, `nft` and `tc`.

    cargo test -p lanebreak-transfer --test transfers tells_a_crowd

## Cost

A needless error. The draft is kept, and the transfer can be resumed.
