# An independent review of commits and leases

It read [the commit protocol](../decisions/one-commit-protocol.md), the leases and the rights at 403c7076, and tried them as their users would.

## Faults

Each is mended, and each test failed before its fix. The tests are in `crates/transfer/tests/transfers`.

| Fault | Harm | Fix | Test |
|---|---|---|---|
| On SMB, with a reader of the old file, the client removes the name and fails the rename. The commit then freed its second names | **The old file was lost** | A commit that cannot put a file back leaves all as if it had died | `…nothing_can_be_put_back_frees_no_file` |
| SMB renames no folder that has an open file in it | **Every commit there failed**, where the first release worked | If the turn is forbidden, the draft is closed for that rename | `…renames_no_folder_with_an_open_file…` |
| A memfd gets a read lease though it is mapped for writing, so it was read once | **A mix in 10 pushes of 10** | It is refused unless it is sealed | `a_memfd_is_sent_only…` |
| Any block device counted as local. Hosts share one under OCFS2 or GFS2 | **A mix**, on FUSE with a block device. A draft was also taken over there | Only ext4 and XFS count, so a wrong answer costs only time | The two with `shared_block_device` |
| A map on an overlay over tmpfs was a precondition | **A mix** | The file is refused | `…overlay_over_tmpfs_is_refused` |
| A resume without room shortened a draft that was also a dead commit's spare | An empty file could be put in the object's place | A file with two names is never shortened | `…also_a_spare` |
| A draft that had filled an ext4 left no block for the next draft's folder | No push of that name, however small | Idle drafts are removed first | `…filled_the_disk…` |
| In a folder of mode 777, a user outside its group made the hidden folder 755 | A server that restarted as another user was refused | The hidden folder gets what the group and others both have | `in_a_folder_that_users_share…` |
| A umask of 177 made the hidden folder 600 | No pull into `/tmp` | Its owner always has all rights | `a_umask…` |
| A turn on a local disk stayed taken after a reboot under a new host name | An operator was needed | A local disk has one kernel, whatever its name | `…under_another_name` |

SMB was Samba 4.17, mounted from Linux 6.1 under QEMU, by hand: pushes, pulls, replacements, a reader, and a resume after a kill. Its two tests use FUSE. Rivals on SMB were not tried, nor was Windows.
ksmbd was tried first, and crashed the guest's kernel. The first fix for the lost file passed on FUSE and still lost it on Samba, where the removed name shows until its last close.

The overlay is told by three signs: its type, sizes like those of tmpfs, and no `FIEMAP` for the file. An overlay on XFS has such sizes too, so a file of a FUSE, NFS or squashfs layer under it should be refused needlessly. That was not tried.
The upper folder in `mountinfo` would be exact, but a container cannot look it up.

## A hidden folder that stays when descriptors run out

`more_pulls_to_relative_paths…` failed by chance, since the clean-up took a shortage of descriptors for a refusal, and left a hidden folder. It now waits for a descriptor.
With six copies of the test at once on two cores, it failed in 5 runs of 19 before, and **still in 1 of 20**. That cause was not found; the clean-up gives up after 2 s. No pull failed.

## What held

A file and a draft that 694d3396 had left; names of 255 bytes, with a newline, and `turn`; a file that is being appended to; a copy of a served file onto itself; and `cp` through a paused server, a cut link, and a rival's push during its outage.
`scripts/test-file-systems` passed on all five before the fixes for SMB. In the next run QEMU itself ended with a segmentation fault before any scene, for an unknown reason. A third run, with those fixes, passed on all five.

## Costs that stay

The guide now states each.

- A sender that is stopped cannot give its lease back, so a writer waits for the kernel's limit of 45 s.
- `truncate` opens without blocking, and fails once on a leased file. In a served tmpfs that lasts for 12 s after a pull.
- A turn that was left through another mount of the same host needs an operator, as another host's does.
- The crate is longer, not shorter. The model faults each rule of the commit that is left out, so none could go.

## The two preconditions

Both [arguments](../decisions/what-no-transfer-can-see.md) stand, the guide states both, and both tests are kept.

- **A clone.** No code of the receiver runs before the clone's kernel sends its write. The test shows a mix, but with a write that comes before the commit; the argument needs only the later one.
- **A remote map.** It stands where the writer is on another host, or a sandbox lies. It did not cover an overlay over tmpfs, since a map on the sender's own host shows in `/proc`.

## The model

It has each step that changes a name, in the code's order. It never started without an object, and lacked the removal of a first file's spare after a failed rename. It now has both, and finds no fault.
It assumes that a failed commit can put a file back, or else stops. The code did neither, which is the first fault above.
It still leaves out the contents of drafts, resumes, stale caches, file systems without links, and a user who removes the object.

## The tests that had changed

Each in [the list](tests-changed-files.md) was compared with its old form. All are as strict, but for these, which are put right:

| Test | Weakness | Now |
|---|---|---|
| `in_a_folder_that_users_share…` | It changed only the thread's file system user, so the code still saw root | It changes the user and groups, and then failed |
| The two of `unseen_writes_tests.rs` | Nothing checked one reading of a local file, writers that race with a lease, or a fork under the lock | `lease_tests.rs` |

This review changed two more. The test that asserted a mix on an overlay over tmpfs asserts the refusal. `…is_resumed_in_place` expects that on ext4, XFS and tmpfs, and no longer on any block device.

The tests of a failed rename, of a link in place of the hidden folder, of pulls at once and of `cp --wait` had not been run without their fixes. Each fails without it. The other switched-off runs in that list were not repeated.
