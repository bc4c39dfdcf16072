# A transfer never moved on from a name's dead address

Found as: an independent review

## How it showed

A name had a dead address and then a live one. Calls [move on](bug-a-name-never-moves-on-from-a-dead-address.md), but a transfer failed as `Silent` each time that it was resumed.

## Cause

It took the first address every time.

## Fix

Each silence moves a transfer on to the next address, and it passes over those that are suspect.

## Test

`a_transfer_by_name_moves_on_from_a_dead_address` in `crates/transfer/tests/transfers/restarts.rs`.

    cargo test -p lanebreak-transfer --test transfers dead_address

It needs root.

## Cost

If the first address was only away for a moment, a dead second one costs another 1.6 s.

## Review

An independent review saw the test fail without the fix. `cp` still took a name's first address, however often it was run. It now pings each of several in turn, and takes the first that answers.
That costs a round trip, and a second for each dead address. The test is `a_copy_by_name_passes_over_a_dead_address` in `lab/cli/tests/operating/copying.rs`. `ping` and `doctor` still examine the first address.

A second review saw that test fail without the change. `cp` also reached a third address, of IPv6, and the second with a fixed `--bind` and with its key in a pipe.
If only a later address lives, and has another key, `cp` reports the first as silent. `doctor` exits 1 if the first is dead, which is true to the guide: a program's first call by that name fails too.
