# A push replaced a later, confirmed one that had gone through another host of a shared folder

Found as: reading the code

## How it showed

Two servers had one folder, and one of them had it by a network file system. A push began there and stalled. A later one went through the other server, and succeeded.
The first then went on, and replaced it. That happened both to a name that had an old object and to a new one.

If the later push had resumed from the first one's draft, a third push wrote into the object itself, in place, before any commit.

## Cause

The client of a network file system remembers what a name leads to, or that it leads nowhere, and a file's length and times. So the fence saw the old version or none,
and the draft's name still led to the file that had become the object.

## Fix

`refresh_name` in `name_cache.rs` has a name looked up again: before each of the fence's looks, before a draft that was left over is looked for, and once a draft is locked.
FUSE does so for a name that is to be made, so it tries a link that cannot succeed. For NFS it asks for the folder's times and the file's with `AT_STATX_FORCE_SYNC`.
Nothing is done on a file system that is known to be local.

**It has run only on FUSE**: the tests' own stand-in, and `bindfs` with timeouts of a minute. The kernel that it was tried on has no NFS or SMB, so the two calls for NFS have no test.
A FUSE daemon with a cache of its own can still give an old answer, which no program can get past.

## Test

In `crates/transfer/tests/transfers/rivals.rs`, by `cargo test -p lanebreak-transfer --test transfers shared_folder`. Both fail without the fix:

- `a_push_does_not_replace_a_later_one_that_went_through_another_host_of_a_shared_folder`
- `a_draft_that_another_host_of_a_shared_folder_has_committed_is_not_written_to_again`

## Cost

On other file systems a push has a name looked up again about eight times, each with about four requests to that file system's server, and none for a piece. It was not timed.
`linkat` is one more call there that a filter may kill the process for.

## Review

An independent review found that it left [the folders on a path, and a pull's source](bug-a-shared-folder-was-found-by-remembered-names.md), as the client remembered them.
With processes on several `bindfs` mounts that pass locks on, no commit was lost or mixed. [Where locks are not passed on](bug-hosts-that-share-no-locks-share-a-draft.md) some were. The first is mended, and the second in part.
