# Two hosts whose file system shares no locks can write to one draft

Found as: an independent review

Status: open

## How it showed

Two hosts had one folder, by a network file system that keeps each host's locks to itself. Both opened the draft of one name at once, and wrote to it. The commit of one succeeded, with bytes of both.

## Cause

Only `flock` keeps two transfers out of one draft, and the fence rests on that too. It succeeds on each host where it does not reach the server: on FUSE unless the daemon passes it on,
and on NFS that is mounted with `nolock` or `local_lock`. A lock that succeeds does not say whom it keeps out.

## What was tried

[Looking names up again](bug-a-push-replaced-a-later-one-on-a-shared-folder.md) mends transfers that come one after the other. The test below fails with that in place.

**Nothing else was built.** Each transfer could have a draft of its own, under a name of its own, and take over from a rival by copying and removing that one's. The rival's rename would then fail.
That needs a listing of the folder for each transfer and a copy for each resume, on every network file system, since none says whether it shares locks.

## Test

`hosts_of_a_shared_folder_that_keep_their_locks_to_themselves_commit_no_mix` in `crates/transfer/tests/transfers/rivals.rs`, which is expected to fail:
`cargo test -p lanebreak-transfer --test transfers shared_folder`. It has run only on FUSE.
