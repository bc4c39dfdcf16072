# A clone of a machine that has a draft open can write to the committed file

Kind: Lost data
Users see: A machine is cloned while it receives a file on a network file system. A write of the clone that arrives after the original's commit changes the confirmed file.
Found as: an independent review, C4

## Cause

A handle outlasts a rename, and the clone's kernel sends what it has cached without asking the receiver.

## Attempts

A commit now reads its draft back, so a clone's write before the commit is found, and nothing is confirmed. For a later write [no fix is possible](../../decisions/what-no-transfer-can-see.md):

Clone the machine while a write is on its way, and pause the clone. The original gets the same answers as if there were none, so it confirms. The clone's kernel then sends its write, before any code of ours runs there, and the file server takes it.
Only another file would have another handle, and filling that takes writes again.

## Test

`hosts_of_a_shared_folder_that_were_cloned_with_a_draft_open_both_write_to_it`, in `crates/transfer/tests/transfers/rivals.rs`.
