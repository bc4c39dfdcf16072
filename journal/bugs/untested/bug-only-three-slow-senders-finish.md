# Of many senders with slow links of their own, only three finish

Found as: an independent review, tally-2

Kind: Calls that fail though their load fits

Users see: If over three hosts each send an idle receiver a long message through an uplink of 20 Mbit/s, the others can be refused. TCP finishes all. It did not show with uplinks of 200 Mbit/s or more.

## How it showed

Real hosts pushed 2.5 MB each, with no fault. Of 12, 24 and 48 calls in two rounds, 6, 18 and 42 failed. TCP took 1.08 s. 44806875 has the bug too.

## Cause

By reading, `bulk/plan.rs` defers what does not fit at the measured rate, which is only that of the senders now served. `scheduler/grants.rs` tries another only while there is no queue, and those senders' uplinks always have one.

## What was tried

Nothing. The cure must tell a sender's own queue from a shared one, as for [a fast sender that slow ones keep out](../open/bug-slow-senders-keep-a-fast-one-out.md).

## Test

None. On the virtual network, the control with three senders failed a call too.
