# A transfer whose own path is broken waits ten minutes, and not 30 s, while other transfers crowd its server

Found as: an independent review

Status: open

## How it showed

A hop dropped one client's packets of over 1,400 bytes, while 120 other pushes overloaded its server. Its push had moved nothing after 50 s,
and was still running. By `waiting.rs` it ends after 10 minutes.

## Cause

A piece that gets no grant and one whose chunks are all lost end alike: refused, or out of time. So a transfer goes by whether others lose
pieces and then recover, which says nothing of its own path.

## What was tried

Ending it after 30 s regardless made load an error ([the first fix](bug-transfer-never-ended.md)). Only the receiver's scheduler knows whether
a message was granted and stayed away. A verdict that said so would mend this and [its opposite](bug-a-flood-of-calls-stalls-a-transfer.md).
That is a change of the protocol, and was not tried.

## Test

`it_ends_if_its_own_path_to_a_crowded_server_is_broken`.
It is a case of `a_transfer_tells_a_crowd_from_a_broken_path` in `crates/transfer/tests/transfers/patience.rs`, marked as
one that may fail. It needs root, `nft` and `tc`.

    cargo test -p lanebreak-transfer --test transfers tells_a_crowd

## Cost

An error comes late. No data is lost.
