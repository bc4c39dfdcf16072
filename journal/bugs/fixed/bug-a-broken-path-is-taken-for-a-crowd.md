# A transfer whose own path was broken waited ten minutes, and not 30 s, while other transfers crowded its server

Found as: an independent review

## How it showed

A hop dropped one client's packets of over 1,400 bytes, while 120 other pushes overloaded its server. Its push had moved nothing after 50 s,
and was still running.

## Cause

A piece that gets no grant and one whose chunks are all lost end alike: refused, or out of time. So a transfer went by whether others lost
pieces and then recovered, which says nothing of its own path. Ending it after 30 s regardless [made load an error](bug-transfer-never-ended.md).

## Fix

A transfer asks for its peer's outlook as soon as it loses a call. From then on both ends keep a tally of each other's long messages (`proto/src/bulk/ledger.rs`): the sender of those
that it offered, heard a grant for and sent chunks of, and the receiver of those that were announced, its grants, and the full chunks that came.
The outlook carries the server's. A path is broken if four messages were tried and all their announcements, grants or full chunks were lost
(`transfer/src/common/delivery.rs`). No crowd excuses that. The same tallies mend [the opposite bug](bug-a-flood-of-calls-stalls-a-transfer.md).

One end alone cannot tell: a receiver that gets nothing for its grants may have a sender whose own link is full.

## Test

`it_ends_if_its_own_path_to_a_crowded_server_is_broken` and `it_ends_if_only_its_own_grants_or_chunks_are_lost_at_a_crowded_server`, cases of
`a_transfer_tells_a_crowd_from_a_broken_path` in `crates/transfer/tests/transfers/patience.rs`. They need root, `nft` and `tc`. `waiting_tests.rs` has the rule.

    cargo test -p lanebreak-transfer --test transfers tells_a_crowd

## Cost

An outlook is 64 bytes longer; either end may lack them, and then the old rule holds. So it does beyond 4,096 peers that ask at once. While any does, each
long message and each send of grants takes one more lock; not measured. In a crowd so great that four messages get no turn in 30 s, the error comes when they have.
A path that passes a few full chunks, but never a whole piece, is still waited on for ten minutes while either end finishes other long messages. Before, it
was only while other transfers recovered from losses.

## Review

An independent review ran both cases 16 times on crowded cores. In the eight runs that it timed alone, each ended after 32 to 35 s. The four-message rule ended
no transfer in a dozen crowds that lost half of their packets. It checked the changed tests: no limit has moved. By reading, a peer that has the key and claims to finish messages,
but grants nothing, is waited on without limit, as is one that claims to serve others.
