# A pull to `/dev/null` replaced the device with a regular file

Found as: storage-6

## How it showed

`lanebreak cp HOST:PORT/x /dev/null`, as root, exited 0. Pipes, sockets and `/dev/stdout` went the same way.

## Cause

Only a folder was refused as a destination.

## Fix

Pushes and pulls refuse anything but a regular file or a symbolic link, as the draft is opened and again before the rename. A pull also refuses a link that leads
to anything but a file, or that goes by way of a descriptor.

## Test

In `crates/transfer/tests/transfers/folders.rs`, by `cargo test -p lanebreak-transfer --test transfers folders::`:

- `a_transfer_replaces_nothing_but_a_file_or_a_plain_link_to_one`

## Cost

Before Linux 5.6, which has `openat2`, a pull refuses every link.

## Review

An independent review read the fix and ran the first reproduction again. Beside it, it found [a link to a folder that a push replaced](bug-a-push-replaced-a-link-to-a-folder.md).
