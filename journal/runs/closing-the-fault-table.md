# What the long fault runs changed

The results are in [the long checks](the-first-versions-long-checks.md#faults-and-overload-on-real-processes).

## A trickle on an idle link

In the first `chaos` on real processes, a call between healthy hosts timed out: its request of 973 KB took 1.3 s on a
link of 2 Gbit/s. Other long calls took 1.4 to 1.9 s. The hosts were waiting milliseconds for cores, and that rate is
what the least budget of four packets gives. The floor of a bandwidth-delay product is no help when the base round trip is 50 µs.

Seven seconds of that trace on six cores, one run each, of about 20,000 calls that had no excuse:

| Delay alone leaves | Failed | Median call over 1 MB |
|---|---|---|
| four packets, or part of a product | 87 | 1,315 ms |
| 64 KB, if the link clears that in 300 µs | 16, 19 | 614, 735 ms |
| and 256 KB while a message is short of time, if nothing is marked or lost | 0 | 401 ms |

Both cost something where there is no ECN, since delay is then the only early sign. In `sim neighbours --no-ecn`, with
messages of 5 MB so that time is short, the second took drops from 25,000 to 91,000; with ECN there are 161 either way.
The first took the plain scenario from 0.04% to 0.6%, as eight such budgets hold a delay that was then taken for distance. Asking
for a delay of 1 ms before believing that gave 0.04% again on seeds 1, 3 and 5. Seeds 2, 4 and 6 drop 36,000 to 70,000
packets, and I did not find why. A floor of 32 KB for short delays did not help them.

## Frozen senders

The port reached 835 KB when 25 senders woke. Each had a socket full of nudges, and answered all of them, though
all but the last had been given up. Rule G2 already forbade that. It now peaks at 335 KB.

I first measured the link's recovery from when whole messages ended, as a figure of the report. It came out at -8 ms,
because the next message has a head start, and I removed it. The switch's capture shows it directly: two slow milliseconds.

## A lost nudge waited a whole round

With 5,000 messages on 0.5 Gbit/s a round of nudges takes 250 ms, and the burst of heads overflows the port. A message
whose nudge was dropped queued again, and stalled 482 ms. Two tries at the front of the queue gave 514 ms: the overflow
lasts longer. Twelve tries, but only if the sender has been heard since, gave 299 to 335 ms, and a dead sender gets none.

## Seeds

**577514, 594798, 730020** had links of 6 to 29 Mbit/s, where a session's window of 256 KB is up to a third of a second,
and overflows the host's queue. The window now follows the link's rate.

**5291019, 5478328**: a sender that got a packet through now and then was never silent for half a second, and so kept the
buffer that a healthy call needed. Once its message is a second old, 100 ms of silence is enough.

**963530, 7023446, 7028805** still failed then ([and were mended later](../decisions/copies-in-the-queue.md)). Forgiving a silent path's nudges ever more slowly took 963530 from 1,844 nudges to
1,618, and was dropped. The nudges' least rate counts messages whose senders do not answer, and with jumbo frames it can
be more than such an uplink carries. Leaving those out is the next thing to try.

## Cold memory

`overload` finished 10 to 30 of 50 in the lab, against 31 once the VM's memory had been touched. Faulting a buffer in
with more threads was not built: in a trial two were no faster than one (125 to 161 ms for 64 MB), and four took 63 to 100.
Small pages took 30 ms while the guest had some to spare, and then 100 to 150. Why short calls also wait at that moment is not known.

## The long stalls of a starved run

With a busy loop on every core, `chaos` reported stalls of 1,148 and 480 ms. In the second run I printed each long one with the outages around it. The longest
was of a message whose sender had been killed 20 ms before its head arrived, and was back 5 ms before: the head had waited out the whole outage in a late switch.
The receiver holds such an orphan until its deadline, and the checker, seeing two running hosts, counts it. That would also give the earlier 1.7 and 1.9 s, though those runs are
gone. The checker was left as it is. The other long ones were 207 to 293 ms, nearly all just after an outage.

## Every run of `chaos` before the release

All had seed 1. Other programs were using the cores, unless it says idle. The last column counts calls that had no outage at either end, and failed.

| Code | The machine | Such calls that failed |
|---|---|---|
| at first | switches up to 1 ms late (P99) | **1** |
| with a floor under the budget | switches 134 ms late | **11** |
| and deadlines outweighing delay | switches 168 ms late | **54** |
| the same | scaled down to a tenth | none of 4,975 |
| the same | the lab given priority over other programs; switches 5 ms late | none of 46,069; the slowest long call took 279 ms |
| 4e250f3 | scaled down to a tenth | none of 4,978 |
| 61135fe | idle; switches 2 ms late | none; the longest stall was 225 ms |
| f1362bc; ca0cdb3 | idle; switches 2 and 5 ms late | none; 223 and 269 ms |
| 1d1f693, twice | a busy loop on every core; switches 17 ms late in the first | **13**, **6**: all over 1 MB, with short calls taking 10 to 50 ms |

So it is met where the switches get their cores, and not where they do not. The first failure was the protocol's, and
was mended. Starved runs also report stalls of up to 1.9 s. The one that was traced was no live message:
its head had arrived after its sender's kill was over.
