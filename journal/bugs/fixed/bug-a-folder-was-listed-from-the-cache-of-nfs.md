# On NFS with `nocto`, a copy missed the files that another host had saved

Found as: an independent review of 0e476101, ops-7

## How it showed

One host had seen a folder empty, and another then saved two files in it. The first host's `cp -r` succeeded with an empty copy.

## Cause

A walk looked up each name afresh, but took the listing of its top folder as the client had it. With `nocto`, opening a folder does not ask the server whether that has changed.

## Fix

On a shared file system a walk asks the server for each folder's times before it lists that.

## Test

`a_folder_that_this_host_has_seen_empty_is_pushed_with_what_another_host_has_saved_since`, in `crates/transfer/tests/transfers/shared_folders.rs`.

## Cost

One more request to the file server for each folder of each walk.
