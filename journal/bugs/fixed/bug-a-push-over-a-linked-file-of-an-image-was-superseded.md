# A lone push over a hard-linked file of a container's image failed as `Superseded`

Found as: an independent review of 0e476101, ops-13

## How it showed

The old file was in an overlay's lower layer, and had a second name. The overlay had `index=off`.

## Cause

The commit's own link copies the file up, which gives such a file another inode number. That was a part of its version.

## Fix

On an overlay a version is the file's length and time. Another file of the same length and time is caught by its contents, as a rewrite that keeps the time is.

Taking the version anew after the link was considered. The pusher's claim would still name the old one, and a `chmod` by another program would still fail the push.

## Test

`a_push_replaces_a_lower_file_that_has_a_second_name`, in `crates/transfer/tests/transfers/overlays.rs`. The test after it guards against a later file of the same length and time.

## Cost

A push over a file on an overlay fails as `Superseded` if its server is upgraded from 0.2 while it runs.
