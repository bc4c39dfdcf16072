# A transfer whose pieces were never quick crawled for good after a few failures

Found as: an independent review

## How it showed

Three failures leave a transfer with one piece of 16 KiB at a time. If each then took 200 ms whatever its size, as on a long path, it stayed there: a 32nd of its first pace.

## Cause

Only a piece that took under 150 ms raised the pace.

## Fix

Four pieces in a row that take up to 600 ms add one to the pieces under way. With all four under way they double the size, as far as the first size of 128 KiB.

## Test

`a_transfer_whose_pieces_are_neither_quick_nor_slow_gets_its_first_pace_back_after_failures` in `crates/transfer/src/client/pace_tests.rs`.

    cargo test -p lanebreak-transfer --lib pace

## Cost

In a crowd, pieces may now grow until they take 600 ms. Pieces that always take longer than that still stay small.

## Review

An independent review [met it on real processes](../../runs/audit-after-the-second-fixes.md#whole-programs), behind slow syncs. A pull that restarts had slowed to 51 s now takes 3.6, and the audit's scene holds.

## Review

An independent review saw the test fail without the fix, and found nothing wrong by reading. It tried no real long path.
