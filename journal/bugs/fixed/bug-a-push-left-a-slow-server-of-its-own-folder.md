# A push left another server of its own folder, if that was slow to open a draft

Found as: a trial of failover on real NFS

## How it showed

A file's push lost its server, and was resumed at another that had the same folder. It then went back to the dead one, and failed as `Silent` at every `resume`. Under QEMU that happened each time, on ext4, NFS 3 and NFS 4.2.

## Cause

A push moves to a server that shows the drafts which its own had. After a slow answer it looks its peer's name up again, and so made that comparison a second time. By then it had opened a new draft there.

## Fix

Once a server has passed the comparison, the push counts that address as its home.

## Test

`a_push_stays_with_another_server_of_the_same_folder_that_is_slow_to_open_its_draft`, in `crates/transfer/tests/transfers/restarts.rs`, failed without the fix.

## Cost

Five lines.
