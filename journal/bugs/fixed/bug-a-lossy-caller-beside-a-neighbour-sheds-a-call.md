# A caller with 7% of loss, one of whose peers is behind a neighbour's queue, can have a call to another host shed

**Fixed** by [the windows that replaced the one described below](../../decisions/a-window-for-each-peer.md). Loss of 7% is tolerated, and each busy peer has its own window. Its tests are no longer expected failures.

Found as: an independent review

## How it showed

The swarm's seed 10020173235 once failed, and has a test that passes. [A longer hello](bug-a-first-call-that-crosses-a-goodbye-ends-unknown.md) made it fail again. With no change but in which packets are lost, its world failed 49 times in 100, and now fails 12 times in 300.
A short call that does not cross the neighbour's queue ends "not executed" after about 1.5 s. That is true, but the load fits.

## Cause

One failing run was traced (rule R6). Early losses amid 3 ms of jitter bring the short target and bind the window, and its trial ends at a peak of 5 ms. The caller has so few answers that `alpha` stays high, and the window never lets go.
A second later the delay rises to 130 ms, and the window falls to one try. The trial is over, so there is neither a floor nor a finding, and no new trial begins while the short target lasts. That is 1.3 s more.
Calls to the slow peer hold that one try for 130 ms each. The other peers answer in 4 ms, but their losses keep them on probation, so their calls wait in line until they are shed.

## What was tried

A call that is about to be shed is now sent, if its caller has fewer than 32 calls or its peer loses nothing and has no open call, and that peer has answered in under a quarter of the bottleneck's round trip (rule R7). It must have as long left as that peer's latest call took.
What is left is a quick call to a peer whose latest handler took 750 ms. Without that condition none of the 300 runs fails, but a call to a slow handler would end *unknown* where it now ends *not executed*.

To learn the jitter from fewer samples leaves 1 failure in 100. But callers that begin behind a full buffer then take it for jitter, and about 10,000 of their calls end *unknown*, against a limit of 5,000.
Learning sooner only before the window binds changed nothing. Nor did sparing a quick answer from the short target.

Three ways to send such a call sooner, while it still has time for a slow handler, were tried on the 300 runs, of which 12 fail. To let it bypass the window when it is made leaves 10, and to let it go out of turn leaves 12.
To send it once it is first in line and has waited a quarter of its time leaves 5. But beside [a deep overloaded port](bug-a-deep-overloaded-port-now-and-then-sheds-other-calls.md#since) four times as many other calls then fail, and six seeds of twelve stall for over 500 ms, for one. None was kept.

## Test

An expected failure in `lab/sim/tests/sim/swarm.rs`: `loss_and_jitter_at_one_caller_beside_a_neighbour_fail_no_call_whichever_packets_are_lost`. The older test beside it passes by chance, and a change of timing may turn it.
The part that is mended has `a_lossy_caller_sheds_no_call_to_a_prompt_peer_that_is_clear_of_the_neighbours_queue`.

    cargo test -p lanebreak-sim neighbour

## Cost

A call that is so sent late ends *unknown*, and not *not executed*, if it is lost or its handler is slower than the last.
Where 200 quiet callers overload a shallow port beside a slow peer, 8% fewer calls succeed, and 240 in 240,000 end *unknown* where 136 did. With 500 callers it is 10,700 where 9,600 did.

## Review

An independent review saw the test of the mended part fail without it. It found that the rule at first held for any caller, although a shallow port that overflows answers quickly too.
Beside one slow peer, such an overload then passed unshed: 35,863 calls in 240,000 ended *unknown*, where 11 had. With the limit of 32 calls it is 11 again. The test is `a_slow_peer_does_not_let_an_overload_of_a_shallow_port_pass_unshed`, in `fitting.rs`.
To pass only one call in 50 ms did as well there, but no longer helped the lossy caller.

The expected failure asks of 300 draws what it asked of 20, and stops at the first breach, after 0.1 s. One draw in twenty fails, so chance will not make all pass.
