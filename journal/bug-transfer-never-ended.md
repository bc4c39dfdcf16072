# A transfer never ended behind a blocked bulk port, a small MTU or a disk that hung

Found as: storage-3

Status: mended

## How it showed

With port P+1 dropped, with packets over 1,400 bytes dropped, or with the server's disk frozen, `cp` was still running after minutes, and
said nothing.

## Cause

Any refusal restarted the 30 s clock. A long message that gets no chunk is refused just before its deadline, and a peer whose own requests
hang in the store is refused as busy, or for memory, for ever.

## Fix

Only an answer restarts the clock, and a refusal that took half of the deadline counts as a timeout. That alone made load an error: of 120
pushes over 8 Mbit/s, some got no piece through in 30 s.

So a transfer that has had no answer for 10 s asks the server for its outlook, by a call that is never refused. The server says whether a
request is stuck in its store, whether it is syncing that name, and whether other transfers are served, or recover from lost pieces.
`docs/transfers.md` has the limit for each case. A transfer whose smallest pieces fail also sends one at a time, and at last a smaller one
that goes first. With that it moved over a link of 100 kbit/s.

## Test

`a_transfer_waits_out_load_and_ends_when_nothing_gets_through` in `crates/transfer/tests/transfers/patience.rs`, which needs root, `nft` and
`tc`. Five of its cases must end, and six must wait or move: a commit, a full store, a server with no memory and two crowded links, each for
35 s, and a link of 500 kbit/s. The long limits are in `waiting_tests.rs`.

    cargo test -p lanebreak-transfer --test transfers patience

## Cost

A new method, `lanebreak.transfer.outlook`; against a server without it, a refused transfer waits for an hour. A sync of over an hour now
ends its push as `Stalled`. A transfer whose path is broken waits for up to 10 minutes while others crowd its server. One that is crowded
out for 30 s by traffic other than that server's transfers ends as `Stalled`, where it might have waited. Each request takes one more lock
twice; not measured.
