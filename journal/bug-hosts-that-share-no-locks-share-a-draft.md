# Hosts whose file system shares no locks can still meet in one draft

Found as: an independent review

Status: open

## How it showed

Two hosts had one folder, by a network file system that keeps each host's locks to itself. Both opened the draft of one name at once, and wrote to it. The commit of one succeeded, with bytes of both.
One could also commit between the other's last look and its rename, and be replaced.

## Cause

Only `flock` kept two transfers out of one draft, and the fence rested on that too. It succeeds on each host where it does not reach the server: on FUSE unless the daemon passes it on,
and on NFS that is mounted with `nolock` or `local_lock`. A lock that succeeds does not say whom it keeps out.

## Fix, in part

In `shared_drafts.rs`, for every file system but ext4, XFS, btrfs, ZFS, f2fs, bcachefs, FAT, exFAT, tmpfs, ramfs and overlays:

- A draft's name includes the kernel's boot ID and the mount's device, so all who open it see each other's locks. A new draft is filled by copying the longest of the others. Those that have lain for a minute are then removed, and so are idle ones when the disk is full.
- The usual name is an empty file, the gate, which is only locked. Where locks are shared, rivals wait as before.
- A commit gives its draft a random name, replaces the gate, removes all other drafts of the object, looks at the object, and renames. Of two at once, one finds its draft gone or sees the other's object. Both may have to start again.
- A host that has the folder on its own disk still writes under the usual name. If it finds an empty file there, it removes the others' drafts.

It relies on a listing and a rename being the file system's server's own. Every host must have this version.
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

## Review

An independent review found five faults in that fix. Each is mended, and has a test that fails without that:

| Fault | Test |
|---|---|
| A push that moved to another host needed room for two drafts, and without it failed however often it was repeated | `a_push_that_moves_to_another_host_of_a_shared_folder_needs_room_for_one_draft_only` |
| Every commit failed where an open file cannot be replaced, as is said of SMB. The old gate is now closed for a second try. No real SMB server was tried | `a_push_arrives_in_a_shared_folder_whose_server_replaces_no_file_that_is_open` |
| ZFS and other local file systems paid the whole cost. Of those added, only ramfs was tried | `a_file_system_that_is_known_to_be_local_is_not_taken_for_a_shared_folder` |
| A host with the folder on its own disk could remove a gate and leave its draft, which then replaced a later object | `whoever_takes_another_hosts_gate_removes_that_hosts_draft_even_if_it_must_then_wait` |
| A copy such as `.lanebreak-draft-….bak` was removed | `a_file_whose_name_only_begins_as_a_drafts_does_is_not_removed` |

It added tests for a draft that a daemon cannot find, and for a slow one that is taken for abandoned, which resumes from the copy.
Four threads that counted through two `bindfs` mounts made 1,131 commits in 8 s and started again 1,329 times, and none was lost or mixed. Beside two that had the folder itself and never paused for long, the mounts did not win once.

With `TMPDIR` on `bindfs`, some older tests fail. None showed lost data: they need paths longer than the daemon takes, take the gate for the draft, or expect the error of a folder that cannot be listed at the commit, where it now comes at the start.

## What remains

- **Two copies of one running virtual machine have one boot ID**, and so one draft, and can commit a mix. `hosts_of_a_shared_folder_that_have_one_boot_id_commit_no_mix` in `rivals.rs` is expected to fail.
  A random name for each attempt would make every resume a copy, on every network file system. It was **not built**.
- **A host with the folder on its own disk gives each finished draft of an object the same name.** If a commit there is held at its rename while another host commits, and a third transfer on the first host then finishes,
  the held one renames the third's draft, and is confirmed. `a_commit_that_is_held_while_another_host_commits_does_not_rename_a_third_transfers_draft` in `crates/transfer/src/file_draft_tests.rs` is expected to fail.
  A random name could be found again only by listing the folder, for every transfer to a local disk. It was **not built**.
- By reading only: a host removes its gate just after it has seen that it is its own. If it is held between the two, it can remove the gate of another's commit, which a host with the folder on its own disk then overlooks.

## Cost

On those file systems, a transfer lists its folder twice, makes two empty files, and keeps a second descriptor. The listings grow with the folder, so filling one takes quadratic time: by `bindfs`, a draft of one byte and its commit took 4.7 ms in an empty folder, and 98 ms among 100,000 files.
To resume on another host, after a reboot, or after a commit that failed late, it copies the draft. Without room for both, it may have to begin anew. Until the object arrives, each host that has tried may leave a draft.
A host that has the folder on its own disk does not resume from the others' drafts, and lists the folder when it finds an empty draft.
