# Tests that changed in the second version

A fault test's limits, timing, workload and seed may not change to make it pass. A test that was itself wrong is replaced by one as strict, and somebody who
did not write the change checks that. This is that check, of every test changed or deleted since `e527d7d`. Where a verdict gives a figure, the stricter form was run
again, once, on the code of `98ffa6d`. The others are by reading. The black box's layers were not run for this.

## Weakened, and the stricter form fails

| Test | Change | The stricter form now | Verdict |
|---|---|---|---|
| `relapse` in the table of scenarios, at 1/20 scale | Marked as known to fail until cured, and then left out | 3,367 of 26,508 calls fail. With no outage 2,307 do, at 4.6 packets a call | **Wrongly weakened.** The test at full scale is sound, but does not replace it: pairs that speak seldom pay a handshake each time, and so overload switches that their calls would fill to 60% |
| `a_host_in_demand_answers_between_its_own_calls` | 6 us more than alone became 64 | 56 us more | **Weaker: a regression that was accepted.** No fault is injected, and the simulated hosts changed with the library. But 6 us was a property that [was built on purpose](../decisions/answers-first.md) |
| `a_narrow_step_passes_a_wide_one…` | 100 us became 250 | 207 us, and the wide step 419 | **The same** |
| `shards_get_three_quarters_of_what_an_uplinks_sound_paths_carry` | New, and then ignored | Not run again; see [many paths](../decisions/many-paths.md) | **An open failure.** Its limits are unchanged |
| The snapshot of the table of scenarios | Accepted anew | `shuffle` goodput 80% to 59%; `rack-loss` 89% to 81%; `barrier` P99 9.9 to 18.6 ms; longest stall in `incast-loss` 58 to 144 ms, in `backlog` 276 to 358 | The promises are checked as before. **These figures are worse**, and a snapshot that is accepted hides that |
| `frugality` | Under 50 allocations in 10,000 calls became under 22,000 | Not run: a call allocates once at each end, by design | Weaker. No fault test, but [a property given up](../decisions/the-thread-that-waits.md) |
| `busy_cores_put_ticks…` | P97 became P99 | P97 is 1,263 and 1,051 us, where over 1,500 was asked | Weaker when busy, stricter when calm. It calibrates the model of hosts, so justified |

## Weakened, and restored

| Test | What had been lost |
|---|---|
| The lab's fault tests (`cli/tests/lab/faults.rs`) | The default changed, so they ran on plain hosts alone. They run on both kinds |
| `a_call_that_never_had_a_chance…` | Any *not executed* passed. It must be `Overloaded` |
| `a_message_that_is_well_under_way_is_not_refused…` | Deleted with the sibling lanes, though the property outlives them. It is back, with the flood at the same receiver |
| `chunks_that_come_out_of_a_long_queue…` | Only scheduled chunks were counted. At most two copies at any priority are allowed again. The old form fails (74 packets against 2), but was wrong for this protocol: it let markers pass the queue, and took new chunks for copies |
| `a_host_works_no_faster_than_its_cores` | One core must be slower than four for calls that come at once. Its gap also went from 8 us to 2, with a stricter factor |
| `switches_near_their_limit_come_back…`, the successor of `relapse` | It played half of the scenario, on tuned hosts. It plays all, on both kinds |

## The black box's rules about floods

| Asked | Rule | Verdict |
|---|---|---|
| At a stated rate, what cannot fit is refused within 250 ms | `excess_is_refused_at_once` | As asked |
| Some floods have a stated rate | `some_rates_are_stated` | As asked, in a new layer, so the old floods keep their workload |
| In the others, every refusal beats the 1.9 s timer | `refusals_beat_the_timer` | Stricter: every failed call, in every flood |
| 85% of what fits is finished | `most_of_what_fits_finishes` | As asked. **The library [has missed it](../decisions/refusals-only-on-proof.md#first-runs)**, and `scripts/test` does not run the black box |
| What fits comes from the relay, measured without Lanebreak | `gauge.rs` | As asked: plain UDP, in the pauses. Floods are still 3 s apart |
| `overload_is_refused` and `no_needless_errors` stay | | Not a character changed. The tuned hosts lost only settings that no longer exist |
| Each new rule catches a planted bug | `lab/blackbox/planted` | Four for four rules. `leave-room-to-slow-down` proves little while the rule breaks without it too |

## The rest

| Tests | Verdict |
|---|---|
| Proto's `overload.rs`: refusals within a second, with no rate or on a link below its stated rate | Weaker, justified: early refusal without proof is withdrawn. Every refusal must still beat the timer |
| The same: how many finish | As strict or stricter (15 became 80% of what fits; 28 became 40). That 80% is not the black box's 85%, which seed 8 misses with 27 of 32.6 |
| The simulator's `overload.rs` | Unchanged. It still asks for only half of what fits, and gets 80% or more |
| `stalls.rs` | As strict: the same limits, loads and seeds. A check from outside replaces the protocol's own report on heads |
| `swarm/audit.rs`, `trouble.rs`, `seeds_that_failed.txt` | As strict for every old seed. The new allowances apply only to backups, neighbours and limited switches, which only new seeds draw |
| Promises: Once, Whole, Moves | As strict for Lanebreak's calls without a backup. Rivals can only miss Moves |
| `hostile/stranger.rs` | Stricter: fewer forged hellos are delayed, and no call may be misdirected |
| `hostile/traitor.rs` | As strict, for the new frames. But it reads its input differently, so the inputs in `lab/fuzz/kept/traitor` may no longer play the attacks that they were kept for |
| `siege/flood.rs`, the replay window, `transfers/gate.rs` and `moving.rs`, the doctor, the drain, the slot, the cache's tickets | As strict: they follow a changed interface |
| `taking_over.rs`: a stopped turn | As strict: the promise is for each call, from its own start |
| The burst of 420 blocking handlers | As strict: only moved |
| `one_receivers_endless_patience…`, credit given back, `on_poll`, the reserve | Justified: the mechanisms are gone. A new test bounds a member's one-chunk grants |
| Unit tests of capacity, load, budget, clog, delays, gate, ledger, slack, the last look, inquiry, news, patience, the old window, invitations, wakefulness and loans | Justified: deleted with their mechanisms |
| `staleness_tests.rs`, `hellos_tests.rs` | **A gap.** The mechanisms live on in `express/port.rs` and `own_thread.rs`, with no unit test. `a_request_whose_time_ran_out_in_the_socket…` and the siege cover them in part |
| Planted bugs | `never-nudge` and `never-reclaim-credit` have successors. `no-budget`, a receiver that grants to all at once, has none |

## Later changes

- **A paused proxy's test** wanted *unknown* of every failed call that had run. But a long first answer that its caller slept through is refused, and that call is known to have run.
  An independent check agreed that the test was wrong, and found the first replacement too loose. A second check passed the present one, which excuses only that case.
  A third, by somebody who wrote none of it, passed its last edit (251adda): **as strict.** A stream's first answer does take all the notes that have piled up, and the edit adds
  only streams of 2,000-byte notes, five of which make a long message. Such a call must still have run, have slept through its deadline, and end `INTERNAL` and `executed`.
- Letting late threads catch up on slow links (d774c80) took the simulated `chaos` from 710 errors to 719, and its longest stall from 190 to 206 ms.
