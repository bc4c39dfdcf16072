# Dead and slow hosts

One dead peer held every step that touched it for 1.9 s, again and again. With Zipf's law over twelve servers the busiest has a
third of the calls, so that was every step. [The guide](../../docs/failover.md) has what came of it.

## Choices

**Silence is counted in ticks.** Wall time would blame a peer for our own pause. Adding up the waits between retries does not work either,
since the retry budget may hold a silent peer's retry back for long. A timer of 100 ms that counts the same however late it fires does both.

**A suspect is probed for as long as it is suspect.** The first plan was a probe set off by each call that fails fast. But then a caller
that calls every five seconds fails once more, four seconds after the peer has returned. So calls keep the probes going, at 400 ms, for 30 s.
Ten seconds of outage cost 22 or 23 probes in each calling partition, while 135,000 calls failed fast.

**Hedging is in the sans-I/O caller**, so the simulator and the swarm run it, and a hedged call needs nobody to poll it. The delay is an exact
quantile of a ring of samples. A stochastic estimate would be smaller, but by arithmetic it needs thousands of calls to come down from its
first guess, and was not built. The 95th percentile of "The tail at scale" would itself add 5%, so this is the 98th, under a budget of 4%.

**A backup is a type of its own.** Had `peer.or(backup)` been a peer, `call_into`, `send` and transfers would have taken it and ignored the backup.
Two calls cannot fill one buffer. So they do not compile with one.

**A wrong key is believed after 250 ms and 8 hellos.** A reject can be forged, but its forger cannot hold back the welcome.

**Arrivals wait for a bell that is itself a call.** So the waiter reads its own replies by the code that any call uses.

## What went wrong

- A live peer became suspect if it was further away than its calls' timeouts: each greeting was dropped before its welcome came. The greeting
  of a watched peer is now kept.
- When a peer became suspect, the 17,000 calls that waited for it ended in one turn, and calls made just then took up to 42 ms (simulated). They now end
  50 us apart, and the worst is 4 ms.
- I took it that each calling partition could learn for itself. In the lab a second partition came into use after the outage had begun, and 1,742 calls
  took up to 343 ms where they should have failed at once. Partitions now adopt each other's suspects (4b4b314).

## Figures

Plain hosts, `--warm`, seeds 1 to 3. The lab is the process rack on a shared VM of 32 cores. It warned that a switch fell behind in all three runs with backups.

    lanebreak sim steps-backups --warm --stand-ins --seed N        # and lab, without --stand-ins
    lanebreak sim steps-no-backups --fail-fast --warm --stand-ins --seed N

| With backups | Simulator | Lab |
|---|---|---|
| Calls that failed, of 710,000 | 0, 0, 0 | 0, 0, 0 |
| Step P99 before the outage, us | 1,404; 1,397; 1,169 | 2,633; 3,526; 3,183 |
| Step P99 during it, us | 2,064; 1,949; 2,263 | 3,441; 3,248; 3,770 |
| Calls that ran twice before it | 0.46%, 0.54%, 0.45% | 1.05%, 1.16%, 1.10% |

| Failing fast: the 116,000 calls to the dead server after its first 2 s | Simulator | Lab |
|---|---|---|
| P99, us | 383; 463; 453 | 423; 502; 522 |
| Over 1 ms | 228; 319; 241 | 45; 120; 68 |
| The slowest, ms | 2.6; 3.6; 3.6 | 3.2; 2.7; 1.1 |
| The last error after its return, ms | 301; 300; 300 | 327; 300; 300 |

So "under 1 ms each" is missed by up to 0.3% of the calls. Their time includes issuing the step's other calls and getting a core. With tuned hosts at a tenth of
the load, which `lab/sim/tests/sim/failover.rs` runs, every one meets it.

In the lab's second run without backups, 94 of 900 shards failed, from before the outage on. That run got 6.4 Gbit/s through a switch that was 6 ms behind, and the waves need 7.1.

With nothing wrong, the simulator's table of scenarios changed in no row but `chaos`, which had 714 errors for 722. On the kernel rack
(`lanebreak figures default --quick --runs 4 --against`, 85403ee against 2f1d4ce) the medians were 0.99 times the lone P50, 0.98 times the flood P99 and 0.94 times the processor time.
One of the four new runs had a flood P99 of 15 ms, and a quiet P99 of 6 ms, for a reason that was not found; the others had 1.3 to 1.5 ms, and the old 1.4 to 1.7.

20,000 seeds of the swarm from 20,000,001,000 broke no promise.

## Every row, measured again

Plain hosts, seeds 21 to 23, after the pacer was rewritten (7d7b14c). The lab's `steps-backups` and `steps-path-*` also have the caller's new window (2aecd38), and the latter have two seeds.
The lab is a VM of 32 cores. It warned that a switch fell behind in two of the runs with backups.

    lanebreak sim SCENARIO --stand-ins --seed N          # steps-backups --warm; steps-no-backups --warm --fail-fast;
    lanebreak lab SCENARIO [--rack kernel] --seed N      # steps-path-cut, steps-path-loss, uplink-path-cut, uplink-path-loss

| | Aim | Simulator | Process rack | Kernel rack | |
|---|---|---|---|---|---|
| **Backups:** failed calls | none | 0 | 0 | | met |
| Step P99 in the outage, over that before | 3 | 1.56, 1.32, 1.36 | 1.29, 1.01, 0.92 | | met |
| Calls that ran twice before it | 5% | 0.4 to 0.5% | 1.0 to 1.2% | | met |
| **Failing fast:** P99, us | | 326, 369, 473 | 577, 560, 581 | | |
| Of 116,000, over 1 ms | none | 132, 216, 563 | 163, 88, 175 | | **missed** |
| The slowest, ms | 1 | 3.2, 4.1, 3.7 | 5.5, 4.2, 4.2 | | **missed** |
| The last error after its return, ms | 1,000 | 302 | 303 | | met |
| **A cut path:** errors | none | 0 | 0 | 0 | met |
| Step P99 after ten calls a pair, over that before | 2 | 1.18, 0.65, 0.84 | 0.74, 0.68 | 1.13, 0.15 | met |
| Worst wave of the incast after it, Gbit/s | 7.5 | 8.39 | 5.5 | 8.06 | met, but see below |
| Worst wave on a full uplink, of the 14 that are left | 75% | 86% | | 80% | met |
| **A path that loses 10%:** errors | none | 0 | 0 | 0 | met |
| Step P99 after 50 calls a pair, over that before | 2 | 1.15, 0.50, 0.99 | 0.76, 1.27 | 0.73, 0.79 | met |
| Worst wave of the incast after it, Gbit/s | 7.5 | 8.40 | 5.5 | 7.82 | met, but see below |
| Worst wave on a full uplink | 75% | 85% | | 75.4% | met, barely |

- **The process rack** carried only 5.2 to 6.5 Gbit/s of that incast before the fault too, so it says nothing of paths. The full uplink was not run on it.
- The kernel rack's 0.15 is a run whose P99 *before* the cut was 15.7 ms, for a reason that was not found.
- No shard failed in the six runs with a dead server, of 5,400. The 94 that once did have not come back.
- With nothing wrong, the new way of leaving a path changed no row of the simulator's table. The comparison on the kernel rack above was not repeated.

**Failing fast takes no time in the protocol.** The call ends in the turn that starts it. Its clock also runs while the step's other 35 calls are sent, and while its thread waits for a core.
With tuned hosts at the same load the simulator's slowest of 116,899 took 11 us. No other design was tried. Checking for suspects before taking the partition would spare the sends, which are the
median of 0.2 ms, but a thread that lacks a core would still lack it.

## A wrong reason

A push once ended with "the peer does not know itself by this address", which its resume loop does not retry. A hello had been misdirected, and the server had then gone deaf. A greeting kept its last hint
for as long as it lasted, which for a watched peer is 30 s. A hint is now forgotten once eight more hellos have brought none.

## The long checks

| Check | Result |
|---|---|
| The swarm: 420,000 new seeds, a quarter from each range, on three commits up to 2aecd38 | None broke Whole, Ends or Once. Seven were [a suspect behind a cut path](many-paths.md#a-suspect-that-returns-behind-a-cut-path). Three showed a bug in the simulator, which is mended |
| The fuzzers: 9 minutes of `parser`, and 18 each of `stranger` and `traitor`, a third of it on 2aecd38 | No failure in 68 million, 59,000 and 123,000 inputs |
| The 54 planted bugs, on 2aecd38, with `QUICK=1` | Each is caught by its crate's own tests |
| The model check, but for its largest case | No counterexample |
| The black box's new layer `paths`, for 30 s | No rule broken in 173,000 calls, with 1,489 hellos by other paths |
