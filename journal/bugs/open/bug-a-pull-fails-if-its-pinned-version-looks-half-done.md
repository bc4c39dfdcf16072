# A pull fails if its pinned version is whole, but looks half saved or half removed

Found as: an independent review of the fix for suspects-1

Kind: Restarts, failover and the rest

Users see: A folder's pull fails as `Changed` if a file is removed meanwhile while one that is over a second newer stays, as when a checkpoint's older files are pruned. It also fails if anything is removed from a folder whose last change was a removal, as of a lock file. Version 0.2 delivered both.

What to do: Pull with [`--version`](../../../docs/checkpoints.md#exact-versions). Or rename the folder away, and remove it once its pulls have ended.

Proof: A save that ends by deleting older shards makes the same calls as the pruning of a finished folder, and a removal that has paused makes the same as one that follows a finished save. Delivering the one delivers the other.

Other tools: rsync fails with "some files vanished" if any file goes before it is sent (tried).

## How it showed

`cp -r` pulled three files of 4 MiB at 80 Mbit/s. One was 1.2 s older than the others, and was removed during the pull, which failed. So did a pull during `rm -r` of a folder whose save had ended by removing its lock file.
0e476101 delivered both, and so does a pull with `--version`. Without the pause or the lock's removal, both are delivered.

## Cause

R143 says that a pull delivers its pinned version if files or the whole folder are removed. Q96 says that it delivers only a whole version. [The rule for one whole version](../../decisions/one-whole-version.md) keeps Q96 where the two conflict.

## Why no fix is possible

In run A a save writes `a`, and two seconds later `b`. A pull begins, and a cleaner removes `a`. In run B one save writes `a`, the next writes `b`, a pull begins, and that save ends by removing `a`.
R143 demands both files in A, and Q96 forbids them in B. The calls and their times are the same, so no source can tell the runs apart, even one that had watched from the start.

In run C a save writes `lock`, `a` and `b`, and removes `lock`. In run D all three are the save, and an archiver has removed the first. Then a pull begins, and the rest is removed. R143 demands `a` and `b` in C, and Q96 forbids them in D.

The proof assumes that the puller does not know the version's ID, and that names mean nothing. A guess from names such as `lock` would confirm remains whenever it was wrong.

## Test

An expected failure in `crates/transfer/tests/folders/pins.rs`: `a_whole_version_that_looks_like_a_step_of_a_save_or_a_removal_outlasts_its_files`.
