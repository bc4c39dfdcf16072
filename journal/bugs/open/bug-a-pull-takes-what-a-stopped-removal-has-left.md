# A running pull takes what is left by a removal that stops for over ten seconds

Found as: the cost of [taking a folder that has shrunk](../fixed/bug-a-pull-fails-if-its-folder-shrinks.md)

Kind: Wrong answers

Users see: An `rm -r` of a folder that is being pulled stops half way, for over ten seconds and one more for each GiB that has gone. The pull succeeds with the files that are left. Rename a folder away before you remove it.

## What was tried

A pull [took no folder that had only lost files](../fixed/bug-a-pull-confirmed-the-remains-of-its-folder.md). That cured this, and failed every pull during which one file was pruned. Q96 promises that such a pull takes the new version, so it was undone.

## Why no fix is possible

In run A one file is removed for good. By Q96 the pull succeeds without it, after some time T. In run B the same file is removed at the same moment, and the others later than T.
Both folders are the same until T, so the pull succeeds in B too. Only the remover knows the difference. It may be another user's, in another container or on another host, and `xargs rm` holds nothing open.
A pull that begins after the first removal takes the same files, [as it does any folder at rest](bug-a-folder-that-rests-half-saved-is-copied.md).

## Test

Run B is an expected failure in `crates/transfer/tests/folders/changes.rs`, and run A is the test above it. Outside its mark it demands the ten seconds.

    cargo test -p lanebreak-transfer --test folders stops_for_long
