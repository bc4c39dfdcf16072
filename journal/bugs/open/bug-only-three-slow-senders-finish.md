# Of many senders with slow links of their own, only three finish

Found as: an independent review, tally-2

Kind: Calls that fail though their load fits

Users see: If over three hosts each send an idle receiver a long message through an uplink of 20 Mbit/s, the others can be refused. TCP finishes all. It did not show with uplinks of 200 Mbit/s or more.

## How it showed

Real hosts pushed 2.5 MB each, with no fault. Of 12, 24 and 48 calls in two rounds, 6, 18 and 42 failed. TCP took 1.08 s. 44806875 has the bug too.

## Cause

By reading, `bulk/plan.rs` defers what does not fit at the measured rate, which is only that of the senders now served. `scheduler/grants.rs` tries another only while there is no queue, and those senders' uplinks always have one.

## What was tried

Nothing. The cure must tell a sender's own queue from a shared one, as for [a fast sender that slow ones keep out](bug-slow-senders-keep-a-fast-one-out.md).

## Test

`every_sender_with_a_slow_uplink_of_its_own_finishes`, in `crates/proto/src/tests/slow_uplinks.rs`. It runs on the virtual network, since the simulator's topology cannot give each host a slow link of its own.

    cargo test -p lanebreak-proto --lib slow_uplinks

| Each message | Alone it takes | Failed calls of 3 | Of 6 | Of 12 |
|---|---|---|---|---|
| 1.5 MB | 0.64 s | 0 | 0 | 6 |
| 2 MB, as in the test | 0.86 s | 0 | 3 | 9 |
| 2.5 MB | 1.07 s | 0 | 1 | 6 |

Even two senders of 2 MB take 1.36 s, so they are served partly in turn.
