# A copy hung on a dead mount that it was to leave out

Found as: an independent review of 0e476101, tools-15

## How it showed

A folder had a mount whose server no longer answered. With `--exclude` for that mount, `id`, a push and a pull were still running after 45 s.

## Cause

A walk asked whether each entry was a folder, by `statx`, before it matched the patterns.

## Fix

The kind is asked only if it changes the match, and then comes from the folder's listing. Only a link, or an entry of which the listing gives no kind, is looked up.

## Test

`a_dead_mount_that_is_excluded_holds_up_no_copy`, in `crates/transfer/tests/folders/exclusions.rs`.

## Cost

Each entry is matched twice. A link into a dead mount still hangs under a pattern that ends in `/`, since only the mount can say whether that matches.
