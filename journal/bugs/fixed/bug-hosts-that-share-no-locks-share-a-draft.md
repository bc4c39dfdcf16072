# Hosts whose file system shares no locks can still meet in one draft

Found as: an independent review

## How it showed

Two hosts had one folder, by a network file system that keeps each host's locks to itself. Both opened the draft of one name at once, and wrote to it. The commit of one succeeded, with bytes of both.
One could also commit between the other's last look and its rename, and be replaced.

## Cause

Only `flock` kept two transfers out of one draft, and the fence rested on that too. It succeeds on each host where it does not reach the server: on FUSE unless the daemon passes it on,
and on NFS that is mounted with `nolock` or `local_lock`. A lock that succeeds does not say whom it keeps out.

## Fix, in part

In `shared_drafts.rs`, for every file system but ext4, XFS, btrfs, ZFS, f2fs, bcachefs, FAT, exFAT, tmpfs, ramfs and overlays:

- Each attempt has a new draft. Its name is half random, and half made of the kernel's boot ID and the mount's device. It is filled by copying the same host's last draft, or else the longest. That host's others are removed, as are those that have lain for a minute, and idle ones when the disk is full.
- The usual name is an empty file, the gate, which is only locked. Where locks are shared, rivals wait as before.
- A commit gives its draft a random name, replaces the gate, removes all other drafts of the object, looks at the object, and renames. Of two at once, one finds its draft gone or sees the other's object. Both may have to start again.
- A host that has the folder on its own disk still writes under the usual name. If it finds an empty file there, it removes the others' drafts.

It relies on a listing and a rename being the file system's server's own. Every host must have this version.
**It has run only on FUSE**: the tests' own stand-in, and `bindfs`.

## Test

In `crates/transfer/tests/transfers/rivals.rs`, by `cargo test -p lanebreak-transfer --test transfers shared_folder`. These fail without the fix:

- `hosts_of_a_shared_folder_that_keep_their_locks_to_themselves_commit_no_mix`
- `hosts_of_a_shared_folder_that_have_one_boot_id_commit_no_mix`, for copies of a running virtual machine
- `of_two_hosts_that_mount_a_shared_folder_without_locks_the_first_to_commit_wins_and_no_draft_is_left`
- `a_commit_to_a_shared_folder_that_is_held_at_its_rename_does_not_replace_another_hosts`

`a_draft_in_a_shared_folder_keeps_its_own_host_out_and_is_resumed_by_any_host` shows what must not be lost by it, as do
`a_host_that_tries_again_and_again_leaves_one_draft_in_a_shared_folder` and `a_host_of_a_shared_folder_resumes_from_its_own_draft_though_anothers_is_longer`.
Two servers that were made to count as one host each got a push of 8 MB to one name at once. In three runs one arrived whole, and the other was superseded.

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

## Second review

Another independent review examined those five mends. It then added the random half of a draft's name.
With that, four threads that counted through two `bindfs` mounts made 600 commits in 6 s, and 930 with locks passed on. None was lost or mixed. One other file was left after the first run.

| Mend | Finding |
|---|---|
| Removing drafts before their gate | **It made a new hole.** The gate that then went could be a newer one, whose draft stayed. They are now removed afterwards too. `whoever_removes_a_gate_that_has_just_been_replaced_removes_its_hosts_draft_too` fails without that |
| Local file systems | The numbers agree with `linux/magic.h`, and that of bcachefs with `libc` and `linux-raw-sys`. None of them has ZFS's, which is in coreutils' `stat`. See 9P, below |
| Making room | By reading, no lost data of its own. It may remove the finished draft of a held commit, and so begin the race of three. If a rival removes an idle draft first, the transfer fails as if the disk were still full |
| Closing the old gate | By reading, none |
| Names that only begin as a draft's | By reading, a copy that ends in `-1`, or in `-` and any hexadecimal digits, is still taken for a draft |

## Third review

A third examined the second removal and the random half of the name. Each one's test fails when it is undone, and both are kept. By reading, neither loses an object, and a local transfer differs only if it finds an empty draft and replaces it: it then lists the folder once more.
The random name makes [every resume a copy](../open/bug-a-resume-in-a-shared-folder-copies-its-draft.md), and let drafts pile up in two ways. Each is mended, and has a test that fails without that.

| Fault | Test |
|---|---|
| Every resume that failed, as for want of a descriptor, left an empty draft | `a_host_that_fails_again_and_again_to_resume_leaves_one_draft_in_a_shared_folder` |
| A host that was killed as it copied left a part each time: five kills left five. Now one is left | `a_host_of_a_shared_folder_removes_its_unfinished_copy_before_it_makes_another` |

By reading, two copies of a machine that receive one name at once remove each other's drafts, so either may have to start again.

A fourth review saw the tests of those two mends, and of the rule for 9P below, fail without them, though that rule's tests do not notice if `kind_of` skips it.
Four processes that counted through two `bindfs` mounts, with and without shared locks, were killed 557 times, and none of 1,364 commits was lost or mixed, but a kill can leave an empty file for good, or [a part that hides a longer draft](../open/bug-a-resume-in-a-shared-folder-copies-its-draft.md).
ext2, ext4, XFS and btrfs on loop devices, a bind mount, three overlays, tmpfs and ramfs were taken for local, and a tmpfs that `strace` made claim to be ext4 was not.

## What remains

Each of these three has an expected failure.

**A virtual machine that is copied while a draft is open** leaves both copies with that draft, and they can commit a mix. The random name was built for copies, and is kept, but it parts only drafts that are opened afterwards.
See `hosts_of_a_shared_folder_that_were_cloned_with_a_draft_open_commit_no_mix` in `rivals.rs`.

**A host with the folder on its own disk gives each finished draft of an object the same name.** If a commit there is held at its rename while another host commits, and a third transfer on the first host then finishes,
the held one renames the third's draft, and is confirmed. See `a_commit_that_is_held_while_another_host_commits_does_not_rename_a_third_transfers_draft` in `crates/transfer/src/disk/file_draft_tests.rs`. These were built, and undone:

| Attempt | Result |
|---|---|
| The draft's inode number in its finished name | It passes that test, and fails three others. Rivals on a local disk no longer find a finished draft, so they do not wait for it, and it is not resumed |
| The same, and each opener lists the folder | It passes those four. But on a local disk with 100,000 files, opening a draft took 34 ms instead of 0.06, and `a_folder_that_cannot_be_opened_for_its_sync_keeps_its_old_file` fails |
| A lock on one byte of the folder, which no other host can remove | The tests in `file_draft_tests.rs` did not end in 100 s, for a reason that was not found, and a forked child kept the lock. It needs another descriptor for every local draft. It may be worth finishing |

A unique name only for an opener that sees a gate cannot help, since the gate has gone before the third opens.

**A host removes its gate just after it has seen that it is its own.** If it is held between the two, it can remove the gate of another's commit. A host with the folder on its own disk then overlooks that commit, which replaces its later object.
See `a_host_of_a_shared_folder_that_is_held_as_it_removes_its_gate_hides_no_commit_from_another` in `rivals.rs`. These were built, and undone:

| Attempt | Result |
|---|---|
| Leave the gate | A hidden file stays for ever beside every object, and two tests fail for that |
| Rename it to a random name, look, and put it back if it is another's | It bears one pause. With a second, before the gate is put back, the later object was replaced as before |

By reading only: Linux's 9P client reports the type that its server gives. A claim of ext4, XFS, f2fs, FAT or exFAT is no longer believed if the device is anonymous (major number 0), as a 9P mount's is.
Such a mount is then a network file system to a sender too. Only that rule is tested, in `file_systems_tests.rs`: **no 9P mount was tried**, and no gVisor. An overlay reports its own type, and is judged as before.
**A 9P mount of btrfs, ZFS, bcachefs, tmpfs, ramfs or an overlay is still taken for a local one**, since their devices can be anonymous anyway. None of the fix applies there, and no test shows it.

## Cost

On those file systems, a transfer lists its folder twice, makes two empty files, and keeps a second descriptor. The listings grow with the folder, so filling one takes quadratic time: by `bindfs`, a draft of one byte and its commit took 4.7 ms in an empty folder, and 98 ms among 100,000 files.
**Every resume there copies the draft**, even on the same host, which is [an open bug](../open/bug-a-resume-in-a-shared-folder-copies-its-draft.md). Until the object arrives, each host that has tried may leave a draft.
A host that has the folder on its own disk does not resume from the others' drafts, and lists the folder when it finds an empty draft.

## Closed

All of the above is of the first release.

By [one commit protocol](../../decisions/one-commit-protocol.md), which has no gate and rests on no lock. Two of the three cases above, and the 9P mount that passed for a local disk, went with it.
The machine that is cloned with a draft open was [mended later](bug-a-cloned-host-writes-to-a-committed-file.md).

Tests: `a_commit_that_is_held_while_another_host_commits_does_not_rename_a_third_transfers_draft`, `turn_model_tests.rs`, `transfers/turns.rs`, and `scripts/test-file-systems`.
