# A reader could pull the server's key file, and a writer could replace it

Found as: an independent review

## How it showed

`lanebreak serve .` ran in the folder that held `cluster.key`. A role that could only pull ran `cp -r`, and got the writer's key. Nothing was logged.

## Cause

The served folder knew nothing of the key file.

## Options

| Design | Fault |
|---|---|
| Refuse to start if the key file is in the folder | It breaks servers that work, and misses hard links and later renames |
| Compare names | Links give one file many names |
| Keep the inode from the start | A key file is renewed by a rename, which gives it another |
| Refuse any file that contains a key | It reads every file, and misses any other encoding |
| **Follow the inode, and each directory entry on the path** | Chosen |

## Fix

A process notes each key file that it reads (`crates/lanebreak/src/base/key_paths.rs`), so the command, Rust and Python need no setting.

- A pull of the file fails, by any name. So does a pull of a version that a rename has replaced, until that is written to.
- A pulled folder leaves the file out, and the server warns once.
- No push may replace the file, or a link or folder on its path, even while that is missing.
- A pushed folder takes no block from it. A pusher chooses a block's length and learns whether the server had it, so it could have guessed the key digit by digit.

## Test

`crates/transfer/tests/transfers/key_file.rs` and `crates/python/tests/test_served_key_file.py`.

## Cost

If the key file is on the served file system: one `stat` for each opening or listing of a file, and a walk along the key file's path for each push. It has not been timed.
A copy of the key file is another file, and is served. So is a new key file before the rename that puts it in place.
