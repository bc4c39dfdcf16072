# What the bulk lane needs

## The problem

[The rebuilt lane](one-scheduler-for-bulk.md) had no ablation, finished too little of a flood whose rate was not stated, and let short calls
wait behind their own host's bulk. The pacer's mechanisms are in [ambient delay](ambient-delay.md). These are the rest.

## Floods with no stated rate

The black box asks that 85% of what fits is finished. We guessed that the link stood idle. It did not: the relay's thread ran for 97% of each
flood. There were three causes.

| Cause | How it showed | Remedy |
|---|---|---|
| Deferred messages shared the link whenever its queue was under 2 ms | up to 3.2 shards' worth went to messages that never finished | one deferred message is tried, with an eighth of the credit (G3). Now 0.3 to 1.2 |
| The relay paid for waking our receiver, packet by packet | a tenth of its thread, in a profile | the receiver looks by a timer while lone chunks stream in: 21.8 shards carried became 23.7 |
| The gauge sent zeros | the eavesdropper's look-ups took 10.4% of the relay in a flood, and 0.8% while gauging | the gauge sends random bytes |

Finished, of what fitted, in each flood of two runs on idle cores. The second had the longer catch-up of B3 too.

| | Before | First run | Second run |
|---|---|---|---|
| `overload` | 19/24 16/29 22/29 | 22/23 17/17 21/18 | **15/31 25/30 21/30** |
| `tuned-overload` | 12/17 14/18 12/19 | **12/18 12/15 11/16** | 19/17 17/13 18/11 |
| `stated-overload` | | **11/13** 13/13 12/13 | 13/13 12/13 13/13 |

**So the rule is still not reliably kept.** What is carried is now nearly all finished, but the relay carries from a half to 1.7 times what it gauged.
The gauge itself read from 130,000 to 370,000 packets a second within one minute on this virtual machine. And a flood costs the relay more than the
gauge does: about 7% of its thread waits for a socket's lock, which we take to be held for our grants.

Tried and dropped:

- **A window that grows whenever its own flow was passed over**, and **planning at 7/8 of the measured rate**. Neither finished more in simulated floods, once deferred messages had an eighth.
- **One nap after each read.** No gain could be seen: each grant still cost a waking, since flows take turns.
- **Full batches while time is short.** They should spare the relay, but `a_link_that_falls_short_of_its_stated_rate_finishes_what_still_fits` failed.

## The sender's queue

Short calls' P99 over unloaded, for the worst size and rack. Simulated, seed 1.

| | Second baseline | Rebuilt | Now |
|---|---|---|---|
| `shuffle --hosts tuned --no-link-rate`, and its goodput | 50x, 61% | 25x, 76% | 6.3x, 83% |
| `scatter --hosts tuned --no-link-rate` | 58x | 11x | 3.9x |
| `shuffle`, plain hosts | 3.3x, 50% | 24x, 53% | 4.9x, 70% |

- The limit began at 192 KiB and needed 3 ms to come down, which is more than 1% of a shuffle. It now begins at its least, as Byte Queue Limits do.
- Each thread grew its limit when *its own* data had left, while the others' still filled the link. Now the whole link must have run dry.
- A low start has a price where a batch is dear: with grants of a few packets too, all 16 calls of `small-busy-call` failed. So a limit that is not reached grows
  after 8 times its bytes. With 36, 20 shards of `small-busy-pull` failed; with 4, `shuffle` had 17x.
- A sender's threads now prove an overload together, each on a page of one ledger (A4).

`shuffle` at a twentieth of its rate had lost goodput (79% to 61%) to the pacer, which took a rate that the *senders* limited for the link's. With
no trimming it had 79%; more overcommitment, more places and other rules for silence changed nothing. `barrier` has no long message.

## Marks from another's queue

Of 3,500 generated loads, 29 had an error, all beside CUBIC. In the three that we looked into, the port was so shallow that its queue lay around the threshold for marks.
Most chunks were marked but not all, so marks were never given up, and every window stayed at one chunk. Ignoring marks while time is short cured all three, but failed
`sixty_receivers_behind_one_slow_uplink_all_keep_moving_and_refuse_nothing`. Ignoring only those that come with no more delay than the target cures them and passes.

## The ablation

Each mechanism was turned off by a temporary switch, and faced the protocol's tests, 31 scenarios and 900 seeds of the swarm. Those that survived faced
12 loads aimed at them, and then the simulator's tests. The first round had the old pacer, and the second a draft of the new. One seed each; scenarios are at a twentieth of their rates
unless a rate is given. `neighbours` and plain `steps-few` swing with any change, so the rows that rest on them are weak.

| Mechanism | Source | Without it |
|---|---|---|
| A reordering window that adapts (G4) | RFC 8985 | 2% reordered at 10 Gbit/s: the median of four shards takes 49 ms, not 31 |
| The second probe as quick as the first (G5) | tail loss probe | 30 KB calls with 10% loss: P99 48 ms, not 34 |
| A marker at the top priority (G5) | | `neighbours`: 8,860 drops, not none |
| A silent message's credit counts for nothing (G5) | Homa's overcommitment | `frozen`: 60% of the link, not 85% |
| It keeps its place in its flow | | `backlog`: short P99 6.1 ms, not 2.7 |
| One chunk at a time after a silence (G3) | RFC 5681's loss window | `backlog`: short P99 13.8 ms, not 2.7 |
| Fairness rounds are then spread out (G6) | | `long_messages_that_short_calls_shut_out_do_not_clog_the_port` |
| A probe at once for a sender that is back | | a call across a cut of 700 ms takes 863 ms, not 727 |
| Absent senders count for no plan (G6) | | six senders die: 2 of the next 6 calls are refused |
| Nor do those never heard (A3) | | the same, if they die before their first chunk |
| Half of the cap for a flow (G3) | Homa's overcommitment | `neighbours`: 899 drops, and a P99 of 2.2 ms, not 0.3 |
| A grant is at most half a window (G3) | RFC 1122's window updates | 8 MB on a long lossy path: 829 ms, not 611 |
| A new flow starts from the others' window (B1) | RFC 9040 | `neighbours`: 10,648 drops |
| A floor under the window after loss (B1) | | 8 MB on a long path with 2% loss: 3 of 4 fail |
| No growth while a sender holds grants (B1) | RFC 7661 | plain `steps-few`: step P99 3.8 ms, not 2.6 |
| An eighth of the credit for one deferred message (G3) | | `the_link_is_not_shared_among_messages_that_cannot_all_finish`: none does |
| Fairness grants (G6) | Homa's FIFO share | beside CUBIC, stalls of 1.1 s, not 96 ms |
| Their share rises to a half | | `backlog`: a stall of 536 ms, not 360 |
| They are charged to the pacer | | `crash`: 140 drops, and a stall of 144 ms, not 84 |
| A sender limits them too (G7) | | `a_members_one_chunk_grants_take_only_a_small_share…` |
| Urgent messages go by deadline (A1) | least laxity, EDF | `starve`: the long call fails; `mixed`: 3 do |
| Small ones pass them (A1) | | `mixed`: the median long call takes 57 ms, not 19 |
| Deferral (A2) | Moore and Hodgson, 1968 | plain `overload`: 30 finish, not 33 |
| Refusal in the last plan before a message is due (A3) | | `a_call_that_never_had_a_chance_costs_the_others_nothing` |
| The same for an absent sender's request | | `messages_on_a_link_of_two_megabits_end_not_executed` |
| A sender plans too (A4) | | `starve` turned round, so that one host sends: the long call fails |
| An absent sender's buffer is taken, by silence or by age (A5) | | swarm seeds 169765 and 5291019; by age, 5291019 |
| Short calls count against the sender's pace (G8) | Homa's pacer | `scatter`: short P99 2.6 ms, not 0.2 |
| But for six bursts at most | | answers fill the sender's link: a stall of 1,567 ms, not 54 |
| Small bursts beside short calls (G8) | TSO autosizing | `scatter` at 10 Gbit/s: short P99 69 us, not 34 |
| A lead for threads that wake late (G8) | | a sleeping sender with a stated rate needs 212 ms, not 114 |
| A grant leaves in equal sends | | the same sender's slowest call takes 107 ms, not 86 |
| A probe replaces one that nothing followed | | the turned `starve`: a median of 33 ms, not 18 |
| Catching up on a slow link (G8) | | nothing in the simulator. It stays for real threads on busy cores at 20 Mbit/s, which were not tried again |

**Deleted, since nothing needed them:** a ninth place when one sender holds eight; slack before a silence; an early turn for a lost fairness chunk; and the rule for a
swamped link, which the eighth replaces. That is some twenty lines. The lane is not made much smaller by ablation: nearly everything in it has a load that needs it.

## The rows

Simulated with `--hosts tuned` on seeds 201 to 203, after the new pacer and before the rule about marks. Short P99 in us, and goodput.

| | Second baseline | Now |
|---|---|---|
| `incast` | 19.5 to 19.6; 93.0% | 19.6 to 19.7; 93.0% |
| `incast-loss` | 124; 92.0% | 129 to 130; 91.9% |
| `mixed` | 16.3 to 26.7 | 16.3 to 19.0 |
| `starve`: the run ends at | 3.05 to 3.07 s | 3.07 to 3.09 s; but the median 128 KB message takes 63 to 74 ms, where it took 11 to 20 |
| `uplink`: the last shard ends at | 20.0; 880 ms | 20.0; 881 to 884 ms |
| `neighbours` | 23.6 to 23.7; 690 ms | 23.9 to 24.0; 690 to 692 ms |
| `overload`: finished, and refused within 250 ms | 30 and 20 | 33 and 16 |
| `incast --no-priorities` | 25x; 93.0% | **13.7x**, where under 10x is asked; 93.0% |
| `fleet-600`, one seed, in place of `fleet` | 404; 92.7% | **637; 89.8%**, with 331 drops |
| `rack-loss` at a twentieth, one seed | 785; 93.1% | 823; 93.0% |

`fleet-600`'s loss was not looked into. The express lane has changed as much as this one since that baseline.

**The fast link.** `lanebreak bench --only bulk`: 64 MB as eight calls moved at 36.6 and 46.1 Gbit/s in two runs, 2.95 and 2.65 times the rate with one bulk thread.

**Generated loads.** Before the rule about marks, 29 of 3,500 had an error (0.8%), and 11 a stall of 500 ms (0.3%). After it, and with the callers' new window, 3 of 750 had an error (0.4%), and 8 a stall (1.1%).
The aim of 0.2% is missed. In the four stalls that we looked into, under 4 to 9 ms of jitter, the *caller's* window held steps and long calls back, with next to nothing lost:
seeds 21, 211, 272 and 476. In the lab only 36 of the 100 seeds were run, on a machine with two or three times more work than cores. TCP did not finish 14. Of the other 22,
4 had an error, where 2% is allowed. The load changed between TCP's run and ours, so that is no fair trial, and nor were the steps compared.

**The whole black box** ran once, on that same crowded machine and up to five layers at a time. Whole, Ends, Once and Moves held. `grpc` and `cache` kept every rule.
**`no_needless_errors` broke in six layers**: `rust` (4 calls), `python` (1), `tuned-rolling` (5), `paths` (561), `tuned` (783) and `tuned-surge` (1,740). The first of each that
we read were calls of 17 to 38 MB that ran out of time; short calls were shed too. `tuned-named` failed its scene `a_drain_outlasts_a_lost_answer`, in 1 call of 40, and its record was not read.
