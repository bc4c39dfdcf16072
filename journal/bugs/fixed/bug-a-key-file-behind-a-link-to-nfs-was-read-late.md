# Behind a link to NFS, a removed key worked for half a minute more

Found as: an independent review of 0e476101, ops-3

## How it showed

`LANEBREAK_KEY_FILE` was a local link to a file on NFS. Another host moved the file away, and wrote the new one a second later. The removed key worked for 26 to 28 s.

## Cause

The link's target was found by `canonicalize`, which failed while the client remembered that the file was missing. So the target's folder was never refreshed.

## Fix

The path is walked link by link, by [the walk that transfers use](../../decisions/reading-afresh.md). That serves every followed file.

## Test

`keys_behind_a_link` in `crates/transfer/tests/file_systems/followed.rs`, which `scripts/test-file-systems` runs on real NFS.

## Cost

None worth measuring.
