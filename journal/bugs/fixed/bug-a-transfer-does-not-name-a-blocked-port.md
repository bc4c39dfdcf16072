# A transfer does not name a port that is blocked

Found as: an independent audit

## How it showed

In `lab/audit/run --seed 4817 blocked`, both the push and the pull failed so. The guide says that long messages fail with an error that names the port (P137). Nothing was lost.

## The cause

A call does fail as `Blocked`, with the port. `crates/transfer/src/client/link.rs` treats that like an overload: it tries again later and drops the error, so `TransferError::Stalled` cannot quote it.

The test is `it_names_a_bulk_port_that_is_blocked`, in `crates/transfer/tests/transfers/patience.rs`.

## Fix

The link remembers the port that a call has found blocked since its last answer, and `TransferError::Stalled` carries it as `blocked_port`. The test now covers a pull too.
