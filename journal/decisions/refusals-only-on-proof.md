# Judging floods, now that only proof refuses early

## The problem

The black-box rule `refusals_come_early` asked that every refusal in a flood come within a second. The relay has no steady rate, so a
receiver could keep that rule only by refusing calls that might have fitted. Its companion asked for half of what fitted, and took "what fitted" from the
bytes that the library had itself sent through the relay. A library that left the link idle so lowered its own bar.

## The rules now

| Rule | Asks | Planted bug (`lab/blackbox/plant`) | With that bug |
|---|---|---|---|
| `excess_is_refused_at_once` | What cannot fit at a stated rate is refused within 250 ms | `prove-late` | 0 of 27 were |
| `some_rates_are_stated` | The layer `stated-overload` has such a flood | `forget-the-stated-rate` | it has none |
| `refusals_beat_the_timer` | Every call that fails in a flood does so before 1.9 s | `refuse-at-the-deadline` | 106 of 106 were late |
| `most_of_what_fits_finishes` | 85% of what plain UDP gets through the relay | `leave-room-to-slow-down` | 7 to 9 of 13 did; but see below |

The stated rate is in a layer of its own, so that the older floods keep their workload. The gauge runs in the quiet second between floods, and
a flood gets the mean of the gaugings on either side. One gauging for a whole run would not do: on this machine the relay carried from
110,000 to 340,000 packets a second, by how busy the cores were.

## What planting found

`refusals_beat_the_timer` first timed only calls that ended *not executed*, as its predecessor had, and a receiver that refused too late survived it. The caller's own
last chance to cancel, 12 ms before its timer, had rightly saved those calls. But without that too they would have ended *unknown*, which the rule did not
look at. It now times every call that fails, and the bug takes away both guards.

## First runs

Seed 137. Each entry is one flood: calls finished, of those that fitted.

| Bulk lane | Cores | `stated-overload` | `overload` | `tuned-overload` |
|---|---|---|---|---|
| Before the rebuild | crowded | 25/13 26/13 26/13, and only 14 or 15 of 27 refused at once | 9/17 13/19 18/21 | |
| Rebuilt, with huge pages | idle | 9/13 12/13 | 20/27 21/21 | 7/18 11/20 |
| Rebuilt, with huge pages | crowded | 5/13 8/13 9/13 | 6/14 9/16 8/15 | 5/13 4/16 5/9 |
| Rebuilt, with small pages | crowded | 9/13 5/13 7/13 | 5/13 10/17 12/16 | 8/11 1/12 3/10 |

The rebuilt lane kept the rules about refusals in every flood, and **missed the 85% in most**. Where the record was examined it had resent nothing, and
spent little on calls that did not finish: it left the link idle. Until it keeps that rule, `leave-room-to-slow-down` shows little.

With small pages and on idle cores, a later run finished 13/13 and 12/13 at the stated rate, 14/23 and 20/28 in `overload`, and 13/20 twice in `tuned-overload`.
In one of its stated floods only 12 of 27 were refused within 250 ms. The rest took up to 280 ms.
