# A server whose own folder was renamed replaced the files in it

Found as: an independent review

## How it showed

A server served `latest`. Its host ran `mv latest step-100; mkdir latest`. A push to `weights` replaced the archived `step-100/weights`, and was confirmed, and `latest` stayed empty.
That is storage-2, one level up. Pulls gave the archive's files. The same holds if `latest` is a link that is switched.

## Cause

The paths within the folder were looked up afresh, but the folder itself only once.

## Fix

Each request, and each commit just before its rename, checks that the path still leads to the folder that was opened (`crates/transfer/src/disk/root.rs`). If not, it is refused, with the advice to restart the server.

The server does not follow the path to the new folder. Whoever could switch a link there could then have it serve any folder that it can read.

## Test

`a_served_folder_that_its_path_no_longer_leads_to_is_neither_written_nor_read` in `crates/transfer/tests/transfers/folders.rs`.

    cargo test -p lanebreak-transfer --test transfers no_longer_leads

## Cost

Two more system calls for each piece. A server must be restarted after its folder, or one above it, is renamed or mounted over, even if it is read-only.

## Review

An independent review saw the test fail without the fix. It served folders by links and by paths with `..`, on overlayfs, and under a bind mount of themselves, and none was refused. It mended three things, with tests in `crates/transfer/src/disk/root_tests.rs`.

- A server that could not look at its path went on, and replaced archived files: one run by another user below a private folder, or one whose link was switched to a forbidden place. It now asks `/proc` whether the folder, or a link on the way to it, has been renamed or removed. That costs a descriptor for each such link.
- So did one whose path had become a loop of links.
- One that called `chroot` after it had opened its folder refused everything.

What such a server [still cannot see](bug-a-server-that-cannot-look-misses-a-mount.md) is an open bug.

A folder that was renamed in the instant between the last check and the commit's own rename still got the file, which has [an entry of its own](bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md).

A second review tried chains of links, `..` after a link, a renamed parent, and a folder that was exchanged or made anew. A server that could not look judged each as one that could.
But it also refuses once a link is made anew with the same target, which is now part of that open bug.
