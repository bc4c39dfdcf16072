# A puller never went back to its peers, though they had every piece

Found as: an independent review, field-4

## How it showed

The source died, and one puller's link was then down for 4 s. Its peers finished, but it stayed at 6 to 9 of 96 MiB until its `--wait` ran out.

## Cause

A resume first asked the source for a listing, and the known peers had gone with the last attempt.

## Fix

A pull keeps its neighbours beside its draft, and a resume goes straight to them. The listing before the commit shows whether the version is still the source's.

## Test

`a_pull_that_is_resumed_goes_back_to_its_peers_though_its_source_has_died` in `crates/transfer/tests/folders/peers.rs` failed without the fix.

## Cost

None.
