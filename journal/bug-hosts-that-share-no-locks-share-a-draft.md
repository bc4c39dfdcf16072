# Two hosts whose file system shares no locks wrote to one draft

Found as: an independent review

Status: mended

## How it showed

Two hosts had one folder, by a network file system that keeps each host's locks to itself. Both opened the draft of one name at once, and wrote to it. The commit of one succeeded, with bytes of both.
One could also commit between the other's last look and its rename, and be replaced.

## Cause

Only `flock` kept two transfers out of one draft, and the fence rested on that too. It succeeds on each host where it does not reach the server: on FUSE unless the daemon passes it on,
and on NFS that is mounted with `nolock` or `local_lock`. A lock that succeeds does not say whom it keeps out.

## Fix

In `shared_drafts.rs`, for every file system but ext4, XFS, btrfs, tmpfs and overlays:

- A draft's name includes the kernel's boot ID and the mount's device, so all who open it see each other's locks. A new draft is filled by copying the longest of the others. Those that have lain for a minute are then removed.
- The usual name is an empty file, the gate, which is only locked. Where locks are shared, rivals wait as before.
- A commit gives its draft a random name, replaces the gate, removes all other drafts of the object, looks at the object, and renames. Of two at once, one finds its draft gone or sees the other's object. Both may have to start again.
- A host that has the folder on its own disk still writes under the usual name. If it finds an empty file there, it removes the others' drafts.

It relies on a listing and a rename being the file system's server's own, and on boot IDs that differ: two copies of one running virtual machine count as one host. Every host must have this version.
**It has run only on FUSE**: the tests' own stand-in, and `bindfs`.

## Test

In `crates/transfer/tests/transfers/rivals.rs`, by `cargo test -p lanebreak-transfer --test transfers shared_folder`. These fail without the fix:

- `hosts_of_a_shared_folder_that_keep_their_locks_to_themselves_commit_no_mix`
- `of_two_hosts_that_mount_a_shared_folder_without_locks_the_first_to_commit_wins_and_no_draft_is_left`
- `a_commit_to_a_shared_folder_that_is_held_at_its_rename_does_not_replace_another_hosts`

`a_draft_in_a_shared_folder_keeps_its_own_host_out_and_is_resumed_by_any_host` shows what must not be lost by it.

Four or five processes also added one to a counter in a file, by a draft each time, through two `bindfs` mounts and the folder itself. Before, one run of 8 s had 156 readings of a mix and lost two commits, and in another the file was once empty.
After, none of 9,744 commits was mixed or lost, and no draft was left. `bindfs` says that an open file is not found once a rival has removed it, so that error now makes a transfer start again.
With locks passed on, 1,036 commits took the time of 1,449.

## Cost

On those file systems, which include local ones such as ZFS, a transfer lists its folder twice, makes two empty files, and keeps a second descriptor. The listings grow with the folder, and no large one was timed.
To resume on another host, after a reboot, or after a commit that failed late, it copies the draft, and needs room for both. Until the object arrives, each host that has tried may leave a draft.
A host that has the folder on its own disk does not resume from the others' drafts, and lists the folder when it finds an empty draft.
