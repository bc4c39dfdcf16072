# Pulling or pushing over a file of mode 600 left it 644

Found as: an independent review

## Cause

A draft was made like any new file, and kept those permissions. The guide said so, but that exposed secrets.

## Fix

`crates/transfer/src/disk/rights.rs`. While there is an old file the draft has mode 600. In its turn, a commit gives it the old file's group, ACL, mode and owner, in an order that never widens it.
Whatever cannot be kept is narrowed. Keeping the mode alone was not enough: the new file can have another group, and its folder's default ACL.

## Test

`cargo test -p lanebreak-transfer --test transfers rights::`, and the scene "a replacement keeps its rights" of `scripts/test-file-systems`.
