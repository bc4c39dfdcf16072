# A transfer that was resumed lost the role in which it began

Found as: reading, after an independent review of 0e476101 had found tools-14 in the cache

## How it showed

A transfer began under `call_as`, and its guard was dropped. After `resume` it called with the first key, and so did the withdrawal of its commit.

## Cause

Each run worked out its role anew. Transfers to one address also shared their pings, so a ping that failed one transfer's demand for an identity could fail another transfer.

## Fix

A transfer keeps the first role or demand that it has had (`client/route.rs`), and pings are shared only within a role.

The other later calls were read, and keep the first one's demands: pieces, joins, inquiries, withdrawals, and `cp`'s calls by address. Calls to other pullers keep the role, and demand no identity, since each piece is checked against the source's manifest.

## Test

`a_transfer_that_is_resumed_keeps_its_role_though_the_guard_has_gone`, in `crates/transfer/tests/transfers/roles.rs`. The sharing of pings has no test.

## Cost

None.
