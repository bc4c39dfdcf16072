# A CA file that rests half-written ends the later CAs' calls

Found as: an independent review of 0e476101, suspects-7

Kind: Restarts, failover and the rest

Users see: If the CA file is written again in place, and its writer rests for over 100 ms between two certificates, the CAs still to come can be shut out until they are written. Their streams end, and some calls fail. Renaming a new file over the old one avoids it.

## How it showed

The same two CAs were written 0.4 s or more apart. The second CA's stream ended, and 1 to 5 of 40 calls failed.

## Cause

The first certificates of a file are, byte for byte, the file from which an operator has removed the last CA. That removal must count within two seconds. [Key files](bug-a-key-file-that-rests-half-written-ends-calls.md) have the same fault.

## What was tried

Nothing was built. Waiting 1.5 s when the same inode holds a prefix of the old text would only move the limit, and use up the time of a real removal.

## Test

An expected failure in `crates/tls/src/files_tests.rs`.

    cargo test -p lanebreak-tls whose_writer_rests
