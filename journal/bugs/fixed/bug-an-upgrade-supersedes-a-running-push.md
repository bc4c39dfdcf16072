# A server's upgrade from 44806875 failed a push that was replacing a file

Found as: an independent review, trees-9

## Cause

A claim has the old file's version. That now includes [its time of birth](bug-a-push-overwrote-an-unpacked-file.md) and [samples of its bytes](bug-a-push-replaced-a-file-that-was-rewritten-with-its-time.md), since data was lost without them.
So after an upgrade, a running push over an existing file failed as `Superseded`, with no rival.

## Fix

Claims now count from 2^62, which tells those of 44806875. Only such a claim may name its file by the old form. [The way back](bug-a-downgrade-supersedes-a-running-push.md) still fails.

## Test

`a_claim_from_the_last_release_replaces_its_own_version_and_no_other`, in `crates/transfer/tests/transfers/restarts.rs`, fails without the fix. The review's script resumes over a real upgrade, with either client.

## Cost

About 20 lines, which can go with the next release.
