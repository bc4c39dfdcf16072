# A FUSE daemon's own cache of listings hides new files from a folder's copy

Found as: an independent review of 0e476101, ops-9

Kind: Wrong answers

Users see: If a folder is on sshfs, or on another FUSE mount whose daemon caches listings, its copy can succeed without files that another host has just added. It may still have the new contents of other files. By default sshfs keeps a listing for 20 seconds. Mount it with `dir_cache=no`, or copy with [`--version`](../../../docs/checkpoints.md#exact-versions).

## How it showed

A server's folder was on sshfs, and had just been pulled. Through another server `shard-2` and then `index` were pushed. Two seconds later a pull succeeded with the new `index`, and without `shard-2`.

## Cause

The listing comes from the daemon's cache, which is behind the kernel's. Files' bytes do not.

## What was tried

On real sshfs with its default options, each step ran after another host had added a file:

| Step on the folder | Its time and its listing are then |
|---|---|
| `statx` with `FORCE_SYNC`, `fsync`, `fadvise`, `chown` to no new owner, a rename to itself | Stale |
| An `rmdir`, a `mkdir` or a link that fails | Stale |
| `chmod` to the same mode, or making and removing a name | Fresh |

So comparing the folder's time tells nothing. Only a write empties the cache. A source may be read-only, a write looks like a save to other hosts' copies, and a `chmod` to a cached mode can undo another host's.

The commit "Try waiting out the listings that sshfs keeps" made a folder on sshfs rest for 22 s in place of one. The review's case then gave the whole new version, after 26 s in place of 5.
But a file that was only added was still missed, since nothing in the folder looked new. The wait also fits only one daemon's default. It was taken back.

Waiting that long before every look would close the gap for that default. It would make each copy from sshfs take over 40 s, even with the cache off, and was not built.

## Test

An expected failure in `crates/transfer/tests/transfers/shared_folders.rs`: `a_folders_copy_has_a_file_that_a_daemons_own_cache_of_listings_lacks`.
