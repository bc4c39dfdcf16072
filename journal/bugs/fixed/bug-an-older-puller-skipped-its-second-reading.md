# Once its server was upgraded, a puller of 44806875 confirmed a mix

Found as: an independent review, admin-4

## How it showed

Another user's file was rewritten through a map during a pull by the old `cp`, which exited 0 with parts of both versions.

## Cause

An offer had gained an end, for a file that has yet to settle. The old puller takes the flag before it for set only if that is the last byte.

## Fix

The server adds that end only if the request asks for it, by its unused range. The other new ends, of listings and joins, follow values that `postcard` reads, and that ignores what is left over.

## Test

`a_puller_from_before_files_had_to_settle_is_still_told_to_read_twice`, in `crates/transfer/tests/folders/writers.rs`, failed without the fix.

## Cost

None.
