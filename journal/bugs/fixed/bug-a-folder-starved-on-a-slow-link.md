# `cp -r` got almost nothing through a link of 6 Mbit/s

Found as: an independent review, files-10

## How it showed

16 MiB need 22 s there. After 100 s, four copies had 0 to 8 MiB.

## Cause

A push always sent eight pieces at once, and a pull took four or more. They shared the link, and all missed their deadline.

## Fix

`folders/window.rs`, for both. After a piece has run out of time, one goes at a time. Each that takes under a third of its time allows one more.

## Test

`a_folder_gets_through_a_link_that_carries_only_one_piece_in_a_calls_time` in `crates/transfer/tests/folders/limits.rs` had not ended after three minutes without the fix. It now gives each copy a minute.

## Cost

A slow link loses its first two seconds, as before.
