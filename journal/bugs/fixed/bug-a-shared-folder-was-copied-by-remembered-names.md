# A folder on a network file system was copied without a file that another host had just added

Found as: running the fixed bugs of files on folders

## How it showed

A server had its folder through `bindfs`, which remembered that a name was empty. A file was pushed to that name through another server. `cp -r` from the first then exited 0 without it. In the test, a replaced file also came in its old version.

## Cause

The listing had the name, the lookup did not, and a walk leaves out what has gone. [Files have each name looked up again](bug-a-shared-folder-was-found-by-remembered-names.md), and folders did that only for their own.

## Fix

A walk refreshes each entry, unless the file system is this kernel's own.

## Test

`a_folders_copy_has_the_files_that_another_host_has_just_added_or_replaced`, in `crates/transfer/tests/transfers/shared_folders.rs`, failed without the fix.

## Cost

About three more requests to the file server for each entry, in each walk.
