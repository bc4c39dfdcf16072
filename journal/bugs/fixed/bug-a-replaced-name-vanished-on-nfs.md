# On NFS a replaced file's name vanished in every commit

Found as: an earlier prototype, on real NFS under QEMU

## How it showed

With one server and default options, other clients saw no file for a moment in 20 replacements of 20. A kill in that moment destroyed the old file in 4 tries of 8.

## Cause

A commit held the old file open, so that its rename would be quick. The client of NFS moves a target that is open out of the way first, and deletes it on close. The tests' FUSE stand-in does not.

## Fix

The old file is held by a link, and not by a descriptor: see [one commit protocol](../../decisions/one-commit-protocol.md). Another program's descriptor still makes the gap, which now loses nothing.

## Test

The scene "a replaced name never vanishes" of `scripts/test-file-systems`, which watches the server's folder by inotify.
