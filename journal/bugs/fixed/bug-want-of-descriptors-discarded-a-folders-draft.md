# A slow sync and few descriptors threw away a complete draft

Found as: an independent review, drafts-11 and design-2

## How it showed

With 20 descriptors to spare and a disk that stalled for 3 s, a folder of 64 MiB was sent twice.

## Cause

The sync's 32 threads took the descriptors from each other, and any error of theirs counted as a failed write-back.

## Fix

Only an error of `fsync` itself discards a draft. After a shortage, one thread does the work again.
A first test left no descriptor at all, and passed without the fix, since the draft could not be removed either.

## Test

In `crates/transfer/src/folders/draft_tests.rs`:

- `a_draft_whose_slow_syncs_take_the_last_descriptors_is_synced`

Each was seen to fail without the fix.

## Cost

None without a shortage.
