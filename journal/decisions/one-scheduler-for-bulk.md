# One scheduler for bulk

## The problem

The bulk lane turned slowness into failure where TCP only slowed: see [late hosts](late-hosts.md). Each failing scenario had
been given a rule, most of them to patch an earlier one: credit taken back on silence, four scheduled levels, refusal by a measured
rate, and threads that each believed in their own budget. It was written again, from published parts. The rules are G, B and A of
[the protocol](../../docs/protocol.md).

## Figures

All simulated, one seed each, and taken while the pacer was still changing. Before is e527d7d for tuned hosts, and the baseline of
[late hosts](late-hosts.md) for plain ones.

| | Before | After |
|---|---|---|
| 50 x 16 MB, busy hosts of two cores | 4.3 Gbit/s, 10% fail | 5.8, none fails (4.4 with one bulk thread) |
| The same beside four CUBIC streams | all fail | 6.9 to 7.2 Gbit/s, TCP 2.1 to 2.4, none fails |
| 4 MB with 0 to 20 ms of jitter each way | all fail | none; 317 ms at the median, 559 for the first |
| `incast --no-priorities`, short P99 | 229 us | 149 us, 11.6 times unloaded |
| `scatter`, `shuffle` with no rate known, short P99 | 58x; 17 to 51x | 7.5x; 16x |
| `overload`: finished | 30 | 33; 29 with plain hosts |

On the final code, 30,000 new swarm seeds all passed, and of 100 generated loads 99 had no error. The other had busy hosts beside TCP.

## Mechanisms

The last column is what was seen to fail before the mechanism was there, or the test that is aimed at it. It is no systematic ablation: [that came later](what-bulk-needs.md#the-ablation).

| Mechanism | Source | Without it |
|---|---|---|
| Loss by overtaking; undo | RFC 8985, 3708 | nothing lost is granted again |
| Probe and markers | tail loss probe | a lost tail waits for fairness grants |
| A silent message's credit counts for nothing | | `credit_held_by_silent_senders_goes_to_the_others` |
| One chunk at a time after a silence | | seen: 14,000 drops when short calls fill the link |
| A window for each flow | SIRD, DCTCP, CUBIC | `neighbours`, `uplink` |
| Giving up marks that never stop | RFC 9000, 13.4.2 | seen: windows of one chunk beside CUBIC |
| Pacing at the estimate, trimmed by delay | BBR, Swift | `neighbours_without_ecn_drop_little_even_after_an_unlucky_start` |
| Giving up trimming | Copa | seen: 3.9 Gbit/s beside CUBIC |
| No pacing when time is short; half the cap for a flow | | seen: errors in `sixty_receivers_behind_one_slow_uplink` |
| Trimming again when our own queue triples | | seen: 285 ms of queue in `a_link_that_keeps_changing_its_rate` |
| Deferred messages get nothing of a swamped link | | seen: 1 of 6 finish in `four_threads_finish_most_of_the_few_shards_that_fit`, with the pacer off |
| Fairness grants | Homa's FIFO share | `waiting_messages_keep_moving_in_little_memory` |
| Moore and Hodgson | 1968 | `what_cannot_fit_is_refused_early_and_the_rest_finishes` |
| The sender's queue limit | Byte Queue Limits | `scatter` with no rate known |

## Choices, and wrong guesses

- **A probe voids nothing.** It is an empty grant, served in its turn. A sender that voided what it held would, on a busy core, wake to find
  every grant followed by its probe. That was reasoned, and not tried.
- **BBR's windowed maximum was tried and dropped.** With one probe in eight intervals it made us a scavenger beside CUBIC (3.9 Gbit/s), and eight
  receivers behind a port without ECN dropped 14,000 packets. An interval with a standing queue now sets the estimate.
- **The target must not grow with the estimate's packet time alone.** Beside CUBIC the estimate fell until two packets took as long as the queue, and stayed at 30 Mbit/s.
- **The window's floor must not apply to marks.** 120 flows at that floor held a queue over the threshold, gave up marks together, and starved the rest.
- **Probes that back off only to 25 ms** filled a 2.5 Mbit/s uplink with markers. **A replayed marker** kept a dead sender's buffer.
- **A fairness share of a sixteenth** cannot serve 10,000 messages in 100 ms. A sixth took 107 ms.
- **Granting to one flow only while the delay is over 2 ms** made overloads on a slow link finish more, but failed 117 of 250 shards of an incast with 4 ms of jitter.
- One scheduled priority was enough for `mixed` and `starve`. A second was not tried, and nor was spreading grants over senders on purpose.

## Still weak

- **Overload through a software relay.** Where the relay's own waits for a core look like network delay, the estimate fell to a tenth, and grants to one chunk:
  on a crowded machine the black-box floods finished a fifth to two thirds of what fits. So the pacer now stands aside while time is short. In one run on an idle
  machine, floods with a stated rate then finished 12 and 13 of 13. **Those without finished 14 and 16 of 26, and 13 and 12 of 18, where the rule asks for 85%.**
  Up to three shards' worth went to messages that never finished, since eight flows share the link once the windows decide. Why the rest was not carried is not known.
  Granting to one flow at a time (above) gave 81 to 90% in one run, against a gauge that read lower. A crowded machine has not been measured since.
- Eight *plain* receivers behind one port without ECN all give up trimming, and drop about a tenth of their packets, as TCP would. Tuned ones drop none.
- `shuffle` at a twentieth of its rate uses 62% of the links, where it used 79%. At the full rate it is level.
- A sender proves an overload only within each of its threads.
