# Senders that keep their own slow link full get a long message from a fast one refused

Found as: trying [the mended bug of two interfaces](../fixed/bug-one-full-interface-holds-up-the-others.md) the other way round

Kind: Calls that fail though their load fits

Users see: With milliseconds of jitter, a receiver can refuse a fast sender's long message while other senders keep their own slow link full. If those have a second of backlog, many fast senders at once can instead make the slow senders' calls fail.

## How it showed

Sixteen callers kept a link of 100 Mbit/s to a server full with requests of 300 KB. A request of 64 MB over another, idle link was refused in 3 runs of 3.
Alone it came.

## Cause

A receiver has one pace, one cap and one measured rate for all of its senders, as if they shared one bottleneck. Here they follow the slow link. At that rate the
long message does not fit, so it is deferred, and the eight flows that get credit are all slow ones.

In simulation, with the slow senders behind an uplink of 50 Mbit/s to 1 Gbit/s, 33 of 60 random loads failed so. One slow sender is enough.

## What was tried

One deferred flow at a time is the *scout* (rule B6). It gets a chunk beyond the pace and the cap. If that waits less than half as long as the others' chunks do, and hardly at all in the network, it does not share their bottleneck,
and its credit doubles each round trip for as long as that holds. The pacer is told nothing of it, and so goes on following the slow link.

| Simulated loads with a failed call | Before | Now |
|---|---|---|
| Clean | 33 of 60 | 0 of 60 new ones |
| With distance, busy cores, loss, jitter, or up to three long messages: 100 new ones | 51 | 16 |

Giving the best deferred message its trial credit, however many flows go before it, changed nothing. Letting the scout's arrivals count for the pacer overflowed the slow link, and failed more of its calls.

A first version let the scout meet half of the others' delay, and left only 4 of 120 noisy loads failing. **But it took the link from senders with jitter of their own**, for a message that could not fit:
of 200 such loads 56 failed calls that were on time, for 29 with no scout. So its delay must be under a sixteenth of theirs, and it ends if its message is still deferred after 47 ms.

**It stays open for those 16.** Twelve have 2 ms of jitter at the receiver's port, which hides the slow link's queue. In two the long messages came, and 4 or 6 calls of the slow senders failed instead.
There is one scout, so a second fast flow waits for the plan's rate to rise.
A message that needs over a quarter of `memory_bytes` is no scout.

## Test

`senders_behind_a_slow_uplink_do_not_keep_out_a_message_from_a_near_one` in `lab/sim/tests/sim/long_messages.rs` fails in all four cases without the scout.
The first case is `senders_behind_a_full_link_do_not_hold_up_a_message_from_another` in `crates/lanebreak/tests/links/main.rs`, which needs root. It is an ordinary test, which needs cores of its own: busy cores are jitter too.
`senders_behind_a_slow_uplink_keep_out_no_message_amid_jitter_and_loss` is an expected failure. `a_message_that_cannot_fit_does_not_take_the_link_from_senders_with_jitter` fails with the first version.

    cargo test -p lanebreak-sim --test sim senders_behind
    cargo test -p lanebreak --test links senders_behind

One of the four cases of `a_scout_does_not_cost_senders_behind_a_slow_uplink_their_calls`, with eight near senders, fails on its one seed since wire version 3. It is now in an expected failure, `..._on_any_seed`, with the same limit.
Of 32 seeds, that case fails on 10 at 694d3396 (15 calls) and on 10 with version 3 (21 calls). All four cases fail in 13 runs of 128 (24 calls), and in 17 (59 calls).

## Cost

While time is short, about a chunk each 10 ms goes to a deferred message, and up to half of the memory may hold such messages' buffers. Of 300 new loads beside messages that cannot fit, 45 fail other calls too, for 43.
In the table of scenarios, `uplink-path-loss` uses 16% of its link for 17%, and `uplink-path-cut` 15% for 16%, with a stall of 235 ms for 189.
With the first version, on real processes and four cores, pages for 80% of 1.5 to 4 Gbit/s fared as before, within the noise. The wire is unchanged.

## Review

An independent review gave the slow senders a backlog of up to 1.2 s, and added up to eight near senders and smaller ports. **The scout then failed more calls than it saved**, though in fewer loads. Two causes are mended:

- Newcomers may pass urgent messages with a sixteenth of the plan's rate (A1). With the scout's bytes in it, that was more than all of the slow link. They no longer count for this.
- The scout's delay could be a sixteenth of a slow queue of 160 ms, which overflowed its own port. It is now at most 500 us.

| 200 simulated loads | No scout | As it was | Now |
|---|---|---|---|
| With a failed call | 159 | 40 | 17 |
| Failed calls | 446 | 796 | 79 |
| With a short calls' P99 of over 5 ms | 0 | 13 | 7 |
| Drops | 27,959 | 38,850 | 62,986 |

Of 120 others with jitter, busy cores or loss at the receiver, 38 have a failed call, for 90 with no scout. `a_scout_does_not_cost_senders_behind_a_slow_uplink_their_calls` fails without either change.

**What is left is the scout's own doing.** With eight near senders, behind 50 Mbit/s or less, about 40 of the slow senders' calls can fail where only the eight long ones did:
`several_near_senders_do_not_cost_those_behind_a_slow_uplink_their_calls` is an expected failure. And the scout can overflow a small port, where short calls are then lost too.
Finding the urgent messages at the others' rate, or planning wholly at that, was no better.

On one shared link (700 loads) and with little memory (150), the scout changed the errors about as much as another seed does, or less. It takes memory by the usual rules (A5).

A second review ran 48 new loads with such a backlog. 6 have a failed call, for 38 before those two changes and 48 with no scout. But in the worst, three near senders beside 30 Mbit/s, 89 calls fail for 3 with no scout.

It also ran 48 loads beside a member that keeps sending messages that can hardly fit. No other's call failed. When that member's flow was made to count as apart always, as lies about its timing might achieve, 569 did in 4 loads, and drops rose fourfold.
The most memory in use rose by 8%. So this is one more way for a member to [take the link](../../../docs/security.md#against-a-member).

## What is left

Two causes are mended: [the scout's tail passed for the slow link's rate](../fixed/bug-a-fast-senders-tail-passed-for-a-slow-links-rate.md), and [busy cores ended it](../fixed/bug-busy-cores-kept-a-fast-sender-out.md).
So `several_near_senders_...` and the three cases with one near sender are no longer marked. Two expected failures remain.

- `eight_near_senders_...`: one run of eight still fails 30 calls. In its trace the plan's rate, which includes the scout's, made a second near message urgent. The common pacer then served it, and learned its rate.
  Planning without the scout's bytes failed from none to 113 calls in 16 runs, in three forms.
- `..._amid_jitter_and_loss`: the scout never gets the credit to prove itself. Letting it wait for 1.25 times the ambient delay, with several lesser changes, mended 4 runs of 8. It was not kept: amid jitter it would also let a message that cannot fit compete for a shared link.

On the lane of bundles, `senders_behind_a_slow_uplink_keep_out_no_message_between_busy_hosts` fails one call on its first seed, and is an expected failure. That is one of 120 seeds, where 1505d7bf had none. It is not traced.
