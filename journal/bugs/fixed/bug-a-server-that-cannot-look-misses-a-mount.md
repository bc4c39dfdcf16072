# A server that may not look at its folder's path misses some changes of it

Found as: an independent review

## How it showed

A server runs as a user who may not enter a folder above the one that it serves, or has called `chroot` since it opened its folder. Where any other [would refuse](bug-a-server-followed-its-renamed-folder.md),
it went on after a mount over that folder. Without `/proc`, or after `chroot`, it missed a rename too. A push then replaced a file in the old folder. And it refused once a link on its path was made anew with the same target.

## Cause

It cannot ask where its path leads. It asked `/proc` where its folder is, and a mount does not change that.

## Fix

`crates/transfer/src/clues.rs` opens what it needs along with the folder.

| Change | Seen by |
|---|---|
| A mount or an unmount on the path | the table of mounts, which is read again only when the kernel says that it has changed |
| A rename or a switched link, after `chroot` or once `/proc` has gone | `inotify`, and the count of each link's names |
| A link that is made anew, in a folder that it may enter | reading the link |

A server that has none of these means refuses, and says what it needs.

## What is left, and why no fix is possible

Both need a lookup that the kernel forbids this process. Only keeping the rights that it gave up would allow that.

- **A folder that it cannot look up is renamed in the instant of a commit**, or while the server is paused there. The file in it is still replaced. Only [a lookup within the rename](bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md)
  closes that gap: any other look is a call of its own. The rename does check the folders within the served one, and the served one's own name if its parent may be entered.
- **A link is made anew in a folder that it may not enter.** It cannot read the new link, so the same target looks like any other. It refuses until it is restarted, which loses nothing.

## Tried: a signal that takes the folder away

In a small program apart from the server, `inotify` signalled the renaming thread as soon as the folder moved, and the handler replaced the folder's descriptor, so that the rename failed.
That spared the file in 3 runs of 3 where the process was stopped before its rename. It spared it in none of 3 where `strace` held the call at its entry, as when the bug first showed.
It also sees no mount, and would take a signal and its handler from the application. It was not built into the server.

## Test

The tests of `crates/transfer/src/disk/root_tests.rs`, most of which need root. Expected to fail are `a_server_that_may_not_look_at_its_path_goes_on_when_a_link_is_made_anew_as_it_was` there, and the last case of
`a_server_that_may_not_look_at_its_path_spares_a_folder_that_is_renamed_after_its_last_look` in `file_draft_tests.rs`.

    cargo test -p lanebreak-transfer --lib a_server_that

## Cost

A descriptor for each served folder, and an `inotify` instance if root opens it. A server that cannot look now refuses if it started without `/proc`, if its folder is mounted over itself,
or if it calls `chroot` and got no such instance. After `chroot`, a folder that is renamed and renamed back needs a restart too.

## Review

An independent review made such a server look once more after its rename, and put the old file back if its folder had gone by then.
It cannot tell whether the folder went just before the rename or just after, so it undid sound commits too, and with them what the host had written since. [That was removed](bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md#tried-putting-the-old-file-back).

## Closed

All of the above is of the first release.

A server that cannot look up its path refuses, and says what to do. `clues.rs`, with its `/proc` and inotify, has gone. One that loses the right to look in the very instant of a commit
keeps the old file aside, by [one commit protocol](../../decisions/one-commit-protocol.md). A program that calls `chroot` must now do so before `Folder::open`.

Tests: `a_server_that_may_not_look_up_its_path_refuses_until_it_may` and `a_server_that_may_not_look_at_its_path_spares_a_folder_that_is_renamed_after_its_last_look`.
