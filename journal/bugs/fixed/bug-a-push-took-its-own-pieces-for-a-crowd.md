# A push to a store that was too slow for every piece did not end

Found as: an independent review

## How it showed

A server's store took 2.1 s over each write, which is longer than a call may take. A push to it had moved nothing after 50 s, and was still running.

## Cause

It came with [the tallies](bug-a-flood-of-calls-stalls-a-transfer.md). A transfer waits without limit while its path is sound and either end finishes long messages. Its own pieces
arrived whole, again and again, and counted as those.

## Fix

Finished messages excuse a push's piece only if that is known not to have run, so that a busy link can explain it. Otherwise the earlier rule holds: 30 s, or ten minutes
while other transfers recover from lost calls (`transfer/src/client/waiting.rs`).

## Test

`it_ends_if_the_servers_disk_takes_too_long_with_every_piece`, a case in `crates/transfer/tests/transfers/patience.rs`, which needs root, `nft` and `tc`.

    cargo test -p lanebreak-transfer --test transfers waits_out_load

## Cost

None known.

## Again, by chance

On crowded cores that case once ran past its 50 s. In a trace of it, one piece was *not executed*, and the piece before it then counted as a crowd, which began the 30 s anew.
A push now subtracts those of its own pieces that may have arrived from the messages that finished. `a_push_does_not_take_its_earlier_pieces_for_a_crowd_when_one_does_not_reach_the_store` in `waiting_tests.rs` shows it.
