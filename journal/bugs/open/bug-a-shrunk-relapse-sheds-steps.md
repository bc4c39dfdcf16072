# The shrunk `relapse` sheds steps, which its scenario does not allow

Found as: reading the code

Kind: Loads that TCP cannot finish in 1.2 s either

Users see: After an outage of a switch that is near its packet rate limit, some steps are refused as *overloaded*, and others wait for over a second.

## How it showed

At a twentieth of its size the scenario passed only on some seeds, its own among them. The fixes to the express lane ended that luck.
Of 26,508 calls on each of seeds 1 to 20, 1,566 failed in all at 416700f, and at most 342 on one seed. That rose to 2,621, and at most 419.
That rise was mended, to 861 and at most 218. **With wire version 3 it rose again, to 2,848 and at most 620.**
These switches are limited in packets, and [challenges, path tests and unmarked hellos](../../decisions/callers-open-every-flow.md#congestion-looks-like-a-broken-path) add some at the worst moment.

## Cause

The load does not fit: [TCP fails 10,058 calls](../../runs/overloads-and-open-bugs-beside-tcp.md) of the test's seed, where we fail 17. So its refusals break no promise. Its stalls and few unknown outcomes are [not excused](bug-lost-call-waits-for-its-retry.md). Steps wait at their callers for well over a second, and it is chance whether one expires.

The rise was not chance: seeds 21 to 80 went from 2,991 to 5,376. Most of it was the price of [the handshake for a peer that seems clear of the bottleneck](../fixed/bug-restart-costs-a-congested-caller-a-call.md).
Without that handshake, 1,469 fail on the twenty seeds and 3,651 on the sixty. Without the backoff from silent peers, 2,698 fail on the twenty.

## What was tried

Judging a session as of when a waiting call began left 2,015 and 5,004. Also giving the hello a place in the window left 1,647 and 5,703, so neither was kept.
The handshake stays, since it keeps a promise about restarts, and this load does not fit. No constant was fitted to the seed.

Three things then mended the rise. Seeds 21 to 80 now fail 1,997 calls, for 2,991 at 416700f.

- An idle peer is no longer taken to be clear of the bottleneck, if most welcomes from such peers have shown otherwise (rule S5).
- Under the short target, a window grows faster for a caller whose steps have waited (rule R6). On 48 other seeds that took 3,076 errors to 1,836.
- [The trial of a cut](../fixed/bug-ambient-delay-shuts-the-window.md) keeps a window from falling to one try at once.

A least window that grows with the wait did better still, but left 56,906 calls unknown, for 6,057, where eighty callers overload a shallow port.

The later fixes for long paths and jitter change little here: seeds 41 to 56 fail 1,336 calls with them and without. `recovery relapse-switches --scale 0.1` is the same load at twice the size. It stalls for 1.0 to 1.4 s, where 416700f had 586 ms on seed 1, and fails a few calls on some seeds.
That rise has not been traced.

## Test

`lab/sim/tests/sim/scenarios.rs`: `a_shrunk_relapse_sheds_no_more_than_it_once_did` holds the twenty seeds to the figures of 416700f. It holds again, with [fewer needless retries](../../decisions/needless-retries.md). `a_shrunk_relapse_fails_no_call` is an expected failure.

    cargo test -p lanebreak-sim --test sim shrunk_relapse

## Cost

Where most peers lie behind the bottleneck, [the handshake is spared](../fixed/bug-restart-costs-a-congested-caller-a-call.md) for the idle ones too, unless the call bypasses the window. On the table's seed the longest stall is 1,455 ms, for 1,327, and one call fails, for four.

## Review

An independent review measured 416700f again, found the cause of the rise, and added the test that demands no more errors than that commit has. The limit of 3,000 alone was not as strict.

A later review let [only a loss prolong the short target](../fixed/bug-ambient-delay-shuts-the-window.md#review). The twenty seeds keep their limits, which are unchanged. On the table's seed two calls fail, for one, and 6,743 packets are dropped, for 5,565.
The faster growth [leaves more calls unknown](../fixed/bug-an-overload-leaves-more-calls-unknown.md) in other overloads.
