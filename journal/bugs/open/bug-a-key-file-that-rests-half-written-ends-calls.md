# A key file that rests half-written ends the later roles' calls

Found as: an independent review, again-4

Kind: Restarts, failover and the rest

Users see: If a key file is written again in place, and its writer rests for over 100 ms between two lines, the keys still to come can be shut out until they are written. Their calls under way end `SessionLost`. A failed write that stops at the end of a line, or within four digits of it, does the same. Renaming a new file over the old one avoids it.

## How it showed

Six keys were written again, a line every 0.3 s, and the last role lost a call (P182). With a line every 2 ms it lost none. The previous release does the same.

## Cause

`key_file.rs` takes a text that stays the same for 100 ms as settled. The first lines of a file are, byte for byte, the file from which an operator has removed the last keys, and the format has no end mark.
Such a removal must count within a second, so a longer wait would only move the limit.

## What was tried

No fix has been attempted. Only a test for writers, such as a read lease, could tell the two apart. A lease needs the file's owner or `CAP_LEASE`, and misses a writer that opens the file anew for each line.

## Test

An expected failure in `crates/lanebreak/tests/api/key_files.rs`.

    cargo test -p lanebreak --test api whose_writer_rests
