# A transfer went on without its volume in a container, in a file's pull, or after a survey

Found as: an independent review, keeper-1, keeper-2 and keeper-4

## How it showed

A server was killed during a copy, and was back before its volume. Each copy exited 0. The mount then hid what had been pushed, and a pull had taken what lay under it.

| Find | Case | Cause |
|---|---|---|
| keeper-1 | The server had its folder by a bind mount, as in a container | [Only mounts were counted](bug-a-missing-volume-was-still-misjudged.md), and there are as many either way |
| keeper-2 | A file's pull | It alone had no guard |
| keeper-4 | The server died while a folder's pusher was still hashing | A push first asked once it had a draft |

## Fix

`ground.rs` has one rule for all four kinds of transfer. It knows a volume by the inode and the time of birth of its top folder, and by its UUID on ext4. A transfer fails on fewer mounts, or after a restart on as many but another volume,
unless its folder is the very same. `resume` goes on once the volume is back. A push of either kind asks as it begins.

A new tmpfs or overlay is no such sign, since the old one cannot come back. A pull still follows a link to another volume. It also goes on from a replica: a folder with the same manifest,
or a file at another address that has the same length and every byte that has come so far. [A review then changed these exceptions](bug-the-guard-of-volumes-refused-replicas-and-missed-mounts.md).

## Test

In `crates/transfer/tests/folders/volumes.rs`. These failed without the fix, and the review's scripts showed before it and hold now.

- `no_transfer_goes_on_in_a_container_that_is_back_before_its_hosts_disk`
- `a_files_pull_does_not_take_what_lies_under_its_mount_point`
- `a_folders_push_misses_a_volume_that_went_before_its_survey_ended`

The first attempt left mounts of tmpfs within a folder out of that folder's identity, and an older test of a bare mount point failed.

## Cost

One more short call for each push, and a few dozen system calls for each pull. [A new disk is taken for a missing volume](../open/bug-a-transfer-takes-a-new-disk-for-a-missing-volume.md).
