# A push moved to a snapshot of its disk that had its draft

Found as: an independent review, what was left of [steward-4](bug-a-push-moved-to-a-clone-with-an-older-draft.md)

## How it showed

A server's name also led to a standby, whose disk was a snapshot that held a folder's interrupted push. When the server restarted during another push to that name, the standby confirmed it.
So it did for a file, if the snapshot was taken during that very push.

## Cause

A push moved to another server if that had the same folder and the same drafts. All of that is stored on the disk, and so a snapshot has it too.

## Options

| Option | Result |
|---|---|
| Compare the drafts' names, and the birth times of folders' drafts | A snapshot copies both |
| Never move to another server | Ends failover within a shared folder |
| Compare the mount's source on every file system but the known local ones | `/dev/sdb` with f2fs, or a 9P tag, is the same on two hosts that share nothing |
| Compare the source if it names a server, and otherwise the boot ID and the device | Chosen |

## Fix

Both servers must also have the same live file system (`live_file_system` in `locality.rs`). The birth times of drafts are no longer compared.

The drafts' names still are. They tell apart two file servers that each host reaches as `127.0.0.1:/` through a tunnel, and two machines that were restored from one snapshot of their memory, unless both have the same drafts.

## Test

In `crates/transfer/tests/transfers/replicas.rs`, each seen to fail without the fix:

- `a_folders_push_does_not_move_to_a_clone_that_has_its_draft`
- `a_push_does_not_move_to_a_snapshot_that_was_taken_during_that_very_push`

## Cost

A push waits for its own server, and does not move, between hosts that spell their mount differently, or whose mount names no server, as with 9P, GFS2 and many FUSE daemons. Nor does it move between a server of bcfcbf23 and a later one.
