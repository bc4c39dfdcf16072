# One flipped bit in a cache's file stopped a new member's stores for good

Found as: an independent review of the new design, cache-6. No release had this

## How it showed

The top bit of a date in B's file was flipped. B restarted, and C joined. C kept no ordinary value, even after a restart of all three.

## Cause

The dates are written in place, and the hash covered only the view. A date centuries ahead became a fact, and voided all that came later.

## Fix

One hash covers the dates and the view, and is written with the dates. A damaged file counts as none.

## Test

`a_file_with_any_bit_flipped_counts_as_none` in `crates/cache/src/server/succession/tests.rs`.

## Cost

A heartbeat writes 48 bytes, where it wrote 16.
