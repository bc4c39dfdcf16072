# `clean` on a file server removed the drafts of its clients' running copies

Found as: an independent review of 0e476101, ops-10

## How it showed

Pulls of a file and of a folder ran on an NFS client. `clean` on the exported folder itself removed their drafts.

## Cause

On a local disk a free lock counted as proof that a draft was idle. A client's locks need not show there.

## Fix

A free lock counts only for a draft that was made on a local file system. A file's draft says so in its name. A folder's draft gets an empty file, `shared`, once it is used through a network file system.

## Test

`a_draft_that_another_host_has_open_is_kept_however_long_ago_it_was_written` and `a_file_server_keeps_the_draft_of_a_folder_that_its_client_pulls`, in `crates/transfer/tests/transfers/cleaning.rs`.

## Cost

The file server keeps such a folder's draft, as its clients do.
