# What the swarm and the simulator found

The protocol passed its own scripted tests, and `incast`, `steps`, `starve`, `crash` and `overload` at their first
simulated run. The question was what it would do in worlds that nobody had thought of.

## Asking for more than the promises

The lab's checkers cannot tell a good protocol from one that fails every call. So the swarm also demands success
of every call that has no excuse, and of fresh calls after the faults. That choice found everything below: in the
first 60,000 seeds, no seed had a wrong byte, a second execution, a late end, a leak or a panic, and 62 failed for an
error without a reason, or for a stall. No limit, seed or draw of the swarm was changed to make a seed pass.

| After | Failures in seeds 0 to 59,999 |
|---|---|
| the protocol as first written | 62 |
| forgiving the nudge pacer's old debt; holding probes back | 11 |
| letting each answer release two held probes; backing off a fixed resend timer too | 3 |
| slowing the copies of a response; a floor under the answer to loss | 1 |
| stating the least nudge rate in bytes | 0 |

**Stalls of a second on an idle link.** A receiver that was not told its link's rate measured it from the nudges
alone, charged the next nudges at that trickle, and kept the debt when the rate rose. My first mend, a floor of 16
packets in each cycle, made a new failure: with jumbo frames on 3 Mbit/s the floor was more than the link.

**Collapse under its own probes.** Each call had its own timer, capped at 40 ms. Once a queue was longer than
that, every call probed, every probe brought a whole head again, and the queue outlived the load by seconds. One
seed resent 1,135 heads for 397 calls without losing a packet. Now a call holds its probe while earlier calls are
being answered, and a silent server gets four probes and then one in each wait. That alone was too timid: after a
real loss of hundreds of calls it mended only a few in each wait, and seed 26840 stalled for 613 ms. Letting each
answer release two more probes mended it.

**10% loss at a 7 ms round trip** shrank the budget until 3 MB could not cross a 4 Gbit/s link in time. Loss alone
no longer slows a lane below 100 Mbit/s. Marks and delay still do.

**Seed 130354**, in a longer run, was the collapse again, behind an uplink of 2.5 Mbit/s. Slowing unanswered nudges
further took the queue from 1.07 to 0.92 MB, did not mend it, and was dropped. The cap of 40 ms between probes applied
even to sessions that had measured a longer round trip; without it for those, the queue was 0.78 MB and the seed passed.
On links this slow the margin is still thin.

**Seed 156809** had jumbo frames and a threshold for marks below one frame, which cut a sender to one chunk in each
round trip of 7 ms. A floor of 18.5 KB mended it and broke `mixed` at 0.5 Gbit/s; a floor of two chunks does neither harm.
**Seed 169765**: a killed sender's buffer kept a healthy call waiting for memory until its deadline. A message that has
been silent for half a second now gives its buffer up to one that waits. **Seed 165909** stalled for 518 ms after a
burst of short calls, and passed after other changes to their recovery; its cause was not traced.

## A load that fits, and got errors

The table of scenarios runs `mixed` on links of 0.5 Gbit/s, and it had 7 errors. My first guess was that I had
scaled the scenario badly. But replaying the trace through a plain FIFO gave a longest backlog of 1.33 s, so the load
fits, and the fault was the protocol's. There were two.

Data at a low level waited behind higher levels, was taken for lost, and was granted again; the next grant went to
the low level, and waited too. Stale copies filled the port.

| `mixed` at 0.5 Gbit/s, seed 1 | Credit taken back | Drops | Errors |
|---|---|---|---|
| before | 21,343 | 3,501 | 7 |
| close the lower levels when the existing test for starvation fires | 16,538 | 6,985 | 8 |
| close them when credit is taken back while any higher granted data arrived | 624 | 0 | 7 |
| or while a sibling lane has work, since its data cannot be seen | 56 | 0 | 4 |
| lanes grow their budgets in proportion to their shares | not noted | 0 | 3 |
| and shares follow deadlines as well as backlogs | not noted | 0 | 0 |

The first try failed because the stale queue is not starved outright: it drains slowly, and its packets are
dropped as duplicates before the receiver learns anything from them. With one lane thread the last four errors were
gone, which pointed at the sharing between lanes. The cost of closing the lower levels is that mid-size messages
share a queue with shards until the backlog clears. That cost has not been measured. [Grants now go down, not up](../decisions/down-not-up.md).

## A cancellation that came too late

Seeds 80,000,000 to 80,999,999 failed twice at 14db173.

In 80260868, which failed the code before it too, fresh calls met an uplink that was still full three seconds after the storm. It looked like a load that the link could not carry. But a count of the bytes by kind showed
2.2 MB of responses for one host that was owed 0.3. A caller repeats its CANCEL until it hears something, and the server answered each with the whole response: 23 copies of 36 KB for one call.
Probes go in [rounds](../decisions/copies-in-the-queue.md) to prevent just that, and cancellations had been left out. If the response is over 2 KB, a late one now gets ANSWERED, and the caller fetches it as any other would.

The copies did hide loss. In a review's 30,000 cancelled calls, the P99 from cancelling to the end of a call with an 8 KB response went from 9 to 12 ms with under 12% loss, and from 21 to 160 ms with up to 23%. No outcome was false or unknown.
A caller that had to send its request again ignores that ANSWERED, which is of round 0, and waits for its next timer: 64 ms after an outage of 100, where it took 15. We left that as it is.

80366273 was new. Under a fixed timer, credit was taken back twice, and a chunk of the first lot cleared the sender's name, so a third was granted. Our first thought was to bring back the rule that such a chunk counts for nothing after
six waits. That did not help. It is evidence that the second lot is queued behind it, so it now [reopens](../decisions/down-not-up.md#chunks-that-were-only-queued) that.

## Can the swarm fail?

Bugs planted one at a time, and how many of seeds 0 to 2,999 caught each:

| Bug | Seeds | Caught as |
|---|---|---|
| a request's number is not marked | 655 | two executions |
| a cancellation that overtakes its request is not remembered | 17 | "not executed", but it ran |
| a lost session reports "not executed" | 67 | the same |
| the checksum is ignored | 94 | wrong bytes |
| a sender's path is never freed | 2,816 | state left over |
| a long-silent session is trusted | 46 | an error without a reason |
| the deadline is 1.99 s, on a slow clock | 44 | a late end |

An eighth, never taking credit back, made a lane spin, and the swarm took minutes a seed to say so. A timer that stays
due is now a failure of its own, and 29 of the first 100 seeds catch that bug.

## Every long run before the release

| Seeds | Commits | Failed | Still fail |
|---|---|---|---|
| 180,000 to 999,999 | 9a439c7 to f575f60 | 4 | none |
| 5,000,000 to 5,479,999 | about f575f60 | 2 | none |
| 7,000,000 to 7,159,999 | 4e250f3 | 2 | none |
| 1,000,000 to 1,999,999 | 4c8ec74 | 13 | none |
| 10,000,000 to 10,299,999 | 348d236 | 1 | none |
| 10,000,000 to 10,999,999, which includes those | about e1901c6 | 0 | |
| 10,700,000 to 10,899,999 again | ca0cdb3 | 0 | |
| 21,000,000 to 21,999,999, never tried before | 4a42ebe | 2 | none |
| 24,000,000 to 26,999,999, only the 8,915 with a slow uplink and a large buffer | about b1ddade | 1 | none |
| 22,100,000 to 22,599,999 | about 0bbb363 | 0 | |
| 22,700,000 to 22,849,999 | about dbee907 | 0 | |
| 60,000,000 to 60,999,999 | 4f0d638 | 0 | |
| 80,000,000 to 80,999,999 | 14db173 | 2 | none |
| 90,000,000 to 90,999,999 | bc48525 | 0 | |
| 100,000,000 to 100,999,999 | b0dd9d1 | 0 | |

The last twelve rows are from builds with overflow checks on (`CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS=true`). A million seeds take about two hours of CPU time.
