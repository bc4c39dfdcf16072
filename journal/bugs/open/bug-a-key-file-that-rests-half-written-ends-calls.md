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

Nothing was built, since no rule can keep both promises. Take a writer that has written the first lines and rests for over a second. If it then writes the rest, their roles must have lost no call (P182).
If it closes the file instead, their sessions must have ended already (Q166). Until then the two are the same to any reader, even to one that can see that the file is open, as by a lease.

A longer wait would help writers that rest for up to half a second. But it would use up the time in which a server that wakes from a pause must judge its file, and so risk a hole to spare an error.

## Test

An expected failure in `crates/lanebreak/tests/api/key_files.rs`.

    cargo test -p lanebreak --test api whose_writer_rests
