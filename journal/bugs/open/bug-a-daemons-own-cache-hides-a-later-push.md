# A FUSE daemon's own cache lets a push replace a later one

Kind: Lost data
Users see: Two servers share a folder, and one reaches it through a FUSE daemon that caches names by itself, such as one that is stacked on another network mount. A stalled push there can replace a later push that went through the other server.
Found as: an independent review, journal-23

## Cause

A commit has the kernel look the object up again, but cannot make the daemon do so. The fence then sees the name as it was.
It did not show on sshfs with its cache on, which asks its server whenever a file is opened.

## Test

`a_daemon_with_a_cache_of_its_own_lets_no_push_replace_a_later_one`, in `crates/transfer/tests/transfers/shared_folders.rs`. It stacks two FUSE mounts, and the inner one remembers that the name was empty.
