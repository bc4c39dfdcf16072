# A clone of a machine that has a draft open can write to the committed file

Kind: Lost data
Users see: A machine is cloned while it receives a file on a network file system. A write of the clone that arrives after the original's commit changes the confirmed file.
Found as: an independent review, C4

## Cause

A handle outlasts a rename, and the clone's kernel sends what it has cached without asking the receiver.

## Attempts

A commit now reads its draft back, so a clone's write before the commit is found, and nothing is confirmed. For a later write [no fix is possible](../../decisions/what-no-transfer-can-see.md).

## Test

`hosts_of_a_shared_folder_that_were_cloned_with_a_draft_open_both_write_to_it`, in `crates/transfer/tests/transfers/rivals.rs`.
