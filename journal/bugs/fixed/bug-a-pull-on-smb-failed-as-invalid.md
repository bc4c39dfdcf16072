# On SMB a pull failed with "Invalid argument" after another host had replaced the file

Found as: an independent review, admin-11

## How it showed

A file was polled from one server, replaced through another, and pulled at once. 3 of 6 pulls failed, and worked two seconds later.

## Cause

The client of Linux 6.1 answers `open` so for a moment, and that was a final error.

## Fix

It is now taken for a replacement, so the pull begins again, for up to 30 s.

## Test

`a_pull_tries_again_if_its_file_cannot_be_opened_as_invalid`, in `crates/transfer/tests/transfers/shared_folders.rs`, failed without the fix. Its share is a stand-in. The review's script did not show the bug in the one run before the fix, so its passing proves nothing.

## Cost

A name that a file system always calls invalid fails only after 30 s, as `Changed`.
