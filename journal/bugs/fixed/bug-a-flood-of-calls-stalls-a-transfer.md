# A transfer that smaller calls kept off its link for 30 s failed as `Stalled`

Found as: an independent review

## How it showed

Calls of 9,000 bytes were offered to a server at seven times its link's rate. A push to it moved nothing, and ended as `Stalled`, though load
should be no error.

## Cause

The shortest message goes first, and a transfer's smallest piece has 12 KiB. Since [transfers that nothing gets through for
end](bug-transfer-never-ended.md), only other transfers of the same server counted as a sign of load.

## Fix

[The two ends' tallies](bug-a-broken-path-is-taken-for-a-crowd.md) show that its pieces get no turn, or that most of what they are granted comes. It then waits for as
long as either end finishes other long messages, of whatever kind.

## Test

`it_waits_its_turn_behind_calls_that_are_smaller_than_any_piece`, and for a pull
`it_waits_for_a_sender_that_is_busy_with_responses_that_are_smaller_than_any_piece`, which passed before too and guards against a busy sender's being taken
for a broken path. They are cases of `a_transfer_tells_a_crowd_from_a_broken_path` in
`crates/transfer/tests/transfers/patience.rs`, and need root, `nft` and `tc`.

    cargo test -p lanebreak-transfer --test transfers tells_a_crowd

## Cost

That of the tallies. Such a transfer waits for as long as the flood lasts.

## Review

An independent review found that [a push took its own pieces for a crowd](bug-a-push-took-its-own-pieces-for-a-crowd.md). It checked that the flood case, whose body moved into a helper, is as strict as before.
