# A push to a server whose memory was taken could end as `Stalled`

## How it showed

`it_waits_for_a_server_whose_memory_is_taken` failed in 6 runs of 300 on a busy machine. The first guess was a race in the test's setup. But it was the push that failed, though load should be no error.

## Cause

By reading: the two ends begin to count chunks at different times. Four pieces that only their sender has counted look like a broken path, and while all later ones are refused, nothing corrects that.

## Fix

A path is not given up as broken at a call that was refused at once. The test then passed 240 runs of 240.

## Test

`pieces_that_only_their_sender_counted_are_no_broken_path_while_it_is_refused`, in `crates/transfer/src/client/waiting_tests.rs`.
