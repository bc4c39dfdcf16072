# A resume on a network file system copies its draft

Found as: an independent review

Kind: Restarts, failover and the rest

Users see: On a network file system or FUSE, or on btrfs, ZFS or an overlay that has been mounted anew, a resume first copies its draft. It stalls for that long, unless the file system can clone a file, and gets no further if its receiver restarts sooner each time.

## How it showed

A resumed transfer is [promised](../../../docs/promise-list.md) to send only the pieces that differ (P62). In a folder that other hosts may share, it first copies its draft:

- **Without room for both it begins anew.** Of 700 KB on a disk of 1 MB it kept nothing. By reading, any other failure of the copy does the same, and others who write to that disk may find it full meanwhile.
- **A slow copy stalls it.** With a server that was slowed to 5 ms for each write of 4 KB, a push that lacked 0.1 of 40 MB took 52 s instead of 0.4. A pull gives up if the copy takes an hour.
- **A receiver that never lives as long as the copy gets no further.** By `bindfs --write-rate=2M`, a process opened a draft of 3 MB to add to it, and was killed after 0.7 s, five times. The draft stayed at 3 MB, where it used to reach 10.
- **A host that is killed as it copies another host's draft resumes from its own part.** By two `bindfs` mounts it kept 1 MB, though the other's 200 were still there.

No object is harmed, and local disks are not affected.

## Cause

[The fix for hosts that share no locks](../fixed/bug-hosts-that-share-no-locks-share-a-draft.md) gives each attempt a new draft, which `Gate::resume` fills. Nothing tells a host whether a copy of its virtual machine still writes to the old one.
That fix is kept, since a mix that is confirmed is worse than a transfer that is repeated.

## What was tried

Both were undone.

| Attempt | Result |
|---|---|
| A host resumes its own draft in place, as it used to | It passes the test below. But `hosts_of_a_shared_folder_that_have_one_boot_id_commit_no_mix` commits a mix again |
| A host renames its old draft, copies it from the end, and shortens it as it goes | It passes the test below and the other tests of shared folders. But it is still a copy, and one that was killed half way lost half of a draft of 3 MB, which the plain copy keeps. It may be worth finishing, for a disk without room only |

## Since the commit protocol changed

With [one commit protocol](../../decisions/one-commit-protocol.md) the copy is made wherever a free lock does not prove that the writer has gone: on all but ext4, XFS and tmpfs. That adds btrfs, ZFS and overlays.
The second attempt above is now the fallback when the disk is full, so a resume needs no room for two drafts: `a_draft_in_a_shared_folder_is_resumed_without_room_for_a_second` passes.

On btrfs, ZFS and overlays a draft of the same mount is now resumed in place again (`a_draft_on_an_overlay_is_resumed_without_being_copied`; the other two are untested).
They are recognized by the table of mounts, since 9P's `statfs` reports its server's type. A new mount may have another device number, and its draft is then copied once.

## Test

`a_draft_in_a_shared_folder_is_resumed_without_being_copied`, in `crates/transfer/tests/transfers/rivals.rs`, is an expected failure.

    cargo test -p lanebreak-transfer --test transfers without_being_copied
