# A transfer took two drains of its server for one long one, and failed

Found as: a test that failed by chance

## How it showed

`test_pushes_go_on_when_a_server_with_a_slow_disk_drains_and_is_back_at_once` had failed [once in 39 runs](bug-a-quick-restart-was-taken-for-silence.md#test).
With six copies and twelve busy loops on three cores it failed 12 times in 132. Each time a push ended as `Draining`, though its server was back within 1.5 s of every drain. That breaks P63.

## Cause

A transfer waits 1.6 s for a draining server, from the first refusal, and only certain answers started that anew. In a trace, it was refused, lost its server, was told "stale ticket" by the next,
and was refused again when that one drained too. Two seconds had passed since the first refusal.

## Fix

A transfer asks a draining server every 50 ms. A refusal that comes 250 ms or more after the last begins a new drain (`crates/transfer/src/client/link.rs`).

Starting anew at each sign of a restart was tried first, and left 1 failure in 168. Most likely a restart can pass with no sign.

## Test

`a_peer_that_drains_again_after_a_restart_is_waited_for_as_long_again` in `crates/transfer/src/client/link_tests.rs`. Under the same load the Python test passed 264 runs of 264.
That earlier failure took 29 s, and these 5 to 6, so it may have had another cause. It did not come back in 202 later runs on three crowded cores, 102 of them under the load above.

## Cost

Over a round trip of 200 ms or more, a transfer waits for a draining server for 16 refusals, and not for 1.6 s.

## Review

An independent review saw the test fail without the fix. An endpoint can stay drained for good, and where its refusals came 250 ms apart, each began the wait anew, so a transfer did not fail as the guide says.
It now waits out 16 drains with no answer between them, and no more. The test is `a_peer_that_stays_drained_is_given_up_on_however_far_apart_its_refusals_are`.

A second review saw that test fail without the limit. Sixteen such gaps take 4 s at least, so the limit ends no wait sooner than the guide says.
