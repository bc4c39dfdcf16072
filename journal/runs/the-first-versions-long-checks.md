# What the long checks showed of the first version

[Testing](../../docs/testing.md) says what each check is, and how to run it. These results are of 0cdf825 unless another commit is given, on a 32-core VM that was
crowded with other work unless said, so none of the times is a benchmark. On that VM, idle, `scripts/test` passed ten times running, in about 130 s each once built.

## Fuzzing

| Target | The attacker | Must hold, beside no panic | Time | Inputs |
|---|---|---|---|---|
| `parser` | gives any bytes | frames are within their limits, and come back the same when written again | 50 min | 0.56 billion |
| `stranger` | has no key; replays, alters and invents packets for both lanes of two live endpoints, from any address | honest calls succeed, nothing else runs, nothing runs on the wrong host, no more comes back than was sent, nothing is left over | 50 min | 0.28 million |
| `traitor` | has the key; as caller and as server, seals any terms, frames, grants and data | honest calls succeed, no call runs twice, every call ends, memory is bounded and all given back | 50 min | 0.50 million |

None failed. Each target ran as two processes for 25 minutes, from the kept inputs. Each had another hour at the commits just before, and [earlier runs](hostile-review.md) found two bugs. The stranger's copies of a session's first hello to the right server, from another address, are held back a millisecond, since one that
outruns the real one [does deny service](../../docs/security.md). The targets run the protocol, not the library's threads and sockets.

## Floods

No honest call failed in any run. Here are two runs of 2 million packets, sent as fast as one thread can, in 4 to 7 s:

| Flood | Sent | Came back | Sessions at the end | Heap grew | Steps meanwhile |
|---|---|---|---|---|---|
| junk, to both lanes | 785 MB | 2.9 MB | 279, 313 (the honest ones) | 11, 20 MB | 2,229, 2,496 |
| 10 hellos, replayed | 156 MB | 83, 99 MB | 734, 760 | 5, 5 MB | 745, 957 |
| 40,000 hellos with a valid key, in rotation | 156 MB | 26, 27 MB | 16,401, 16,407 | 6, 4 MB | 159, 202 |

Hellos at that rate overflow their socket, and a step then takes 6 to 23 ms. At the 17,000 a second of the default tests,
nothing is dropped.

## Soak

The figures are the least in each minute, for the whole process.

| Calls | Failed | Peers gone | Heap at 5, 10, 20, 30 min (MB) | Resident, likewise |
|---|---|---|---|---|
| 13.9 million | 0 | 19,372 | 42.2, 43.1, 43.6, 43.7 | 261, 269, 270, 271 |

## Planted bugs

Each faced 1,000 seeds of the swarm and the protocol's own tests. The rows for rules F, G, A and R5 to R7 were added with the second version.

| Bug | Seeds that fail | Tests that fail |
|---|---|---|
| An ack covers the slow call that it should leave out (rule O6) | 8 | 1 |
| A call is said to be cancelled although its handler may have started (rule O4) | 48 | 1 |
| A cancellation that overtakes its request is confirmed and forgotten (rule O4) | 9 | 1 |
| A head counts as whole once its last byte is there (rule M2) | 195 | 5 |
| Without a key, the checksum is not compared (rule K5) | 36 | 1 |
| A bulk packet that fails to open is used all the same (rule K4) | 118 | 3 |
| A call may wait for three seconds (rule D1) | 105 | 10 |
| What is kept for a sender outlives its last message | 939 | 24 |
| A lost session is taken to mean "not executed" (rule O5) | 19 | 2 |
| A message that waits its turn gets no fairness grants (rule G6) | not run | 5 |
| The credit of a silent sender still counts against the cap (rule G5) | not run | 2 |
| A marker at the top priority is taken as proof of loss (rule G4) | not run | 1 |
| A probe does not bring a lost response again (rule R3) | 33 | 8 |
| A message is refused early without proof (rule A3) | not run | 7 |
| A sender serves any number of chunks at a high priority (rule G7) | not run | 1 |
| A short call whose session is lost is sent again in the new one (rule O1) | 9 | 2 |
| A request that became whole after its deadline is run (rule D2) | 0 | 1 |
| Every server, restarted or not, names its sessions from the same start (rule S2) | 230 | 9 |
| A sender serves a repeated grant again, and so uses a nonce twice (rule K4) | 0 | 1 |
| A request is run without its number being marked (rule O2) | 78 | 13 |
| A silent session is not checked before a call is trusted to it (rule S5) | 16 | 2 |
| Numbers below the floor lose their marks (rule O3) | 15 | 3 |
| A retry costs no token (rule R5) | not run | 1 |
| Silent peers may empty the retry budget (rule R5) | not run | 2 |
| A retry that was needed does not pay for the next (rule R5) | not run | 2 |
| A call that fails keeps its place in the window (rule R6) | not run | 5 |
| The rest of a step may be shed after its first call has left (rule R7) | not run | 2 |
| Steps are shed early although none has expired (rule R7) | not run | 4 |
| Any probe gets a copy of a large response (rule R3) | not run | 4 |
| A hedged call is "not executed" if either leg is (rule F7) | 25 | 1 |
| A hedged call ends with its first failure (rule F7) | 42 | 2 |
| A call whose backup is its own server runs there twice (rule F4) | 410 | 1 |
| Hedges cost nothing (rule F6) | 0 | 1 |
| Hedges away from a dead server wait for the budget (rule F6) | 56 | 1 |
| A suspect is never probed (rule F2) | 127 | 3 |
| The caller's own pause counts as its peer's silence (rule F1) | 0 | 1 |
| The first reject ends the waiting calls (rule F3) | 0 | 2 |

The rows for rules F count the tests of failover alone, and the seeds that draw it: `SEEDS=20000000000..20000001000`.

## Faults and overload on real processes

    lanebreak lab SCENARIO --seed N

Seeds 1 to 3 on the release's code, on an idle machine. Whole, Ends and Once held in every run.

| Scenario | Aim | Measured | |
|---|---|---|---|
| `cut` | the calls ride it out | no errors | met |
| `frozen` | the link is full again within 20 ms | no errors or drops. Within 2 ms in one run with `--pcap` | met |
| `saturate` | no stall over 100 ms | 58, 56, 56 ms; no errors or drops | met |
| `incast-loss` | no errors; 7 Gbit/s | none; 9.09, 9.11, 9.11 | met |
| | short P99.9 within 50x, for the worst size and rack | 12x, 14x, 14x | met |
| `overload` | 28 of 50 finish; the rest refused in 250 ms; short P99 under 10x | 30, 30, 30; 111 ms; 2.5x, 2.1x, 2.0x. No short call failed | met |
| `overload`, with hosts that sleep | the same, with no memory reserved | 30, **26**, 30; 111, 134, 111 ms; 1.7x, 1.4x, 1.8x | met in two runs of three |
| `chaos`, once | calls between healthy hosts never fail | none did | met, while the switches have cores |

This VM gives free pages back to its hypervisor, and on some days the first touch of 64 MB takes 140 ms, which is a third of the link's rate. Without
[reserved memory](../../docs/deploying.md#memory), which the lab's busy hosts have, `overload` then finished 20 to 24.

`chaos` has 1,167 kills, pauses, cuts and switch restarts. Its verdict *No errors* breaks if any call fails that had no
outage at either end during its life or in the second before. That is 46,000 of its 380,000 calls, of which 3,400 begin
1.0 to 1.2 s after their server is back. With a busy loop on every core, [earlier code](closing-the-fault-table.md#every-run-of-chaos-before-the-release) failed 6 to 54 of them.

**Stalls.** The longest was 65 ms in the lab's runs above and in [the first version's](the-first-versions-figures.md) on the calm Xeon, but for 69 ms on TUN ports, 80 in `backlog` and **103** in `chaos`. [One on 51 VMs](the-first-version-at-scale.md#steps) was 561.
[Harder loads](../decisions/stalls-without-faults.md), tried on earlier commits, **miss** the 100 ms. A receiver whose thread is 10,000 messages behind stalls them for about 300 ms. Beside short calls
that fill 1 Gbit/s, 50 long messages stall for up to 61 ms in the simulator, 500 for 181 and 2,000 for 316. On real processes the last two stalled for 109 and 234 ms, in one run each.

Of 545 other simulated loads without faults, at bc48525, these kinds still **break promise 5**. [The journal](../decisions/stalls-without-faults.md#what-is-left) says how to make each.

| Load | What breaks |
|---|---|
| Thousands of messages of 6 or 12 KB at one instant, which need 0.4 s or more of one link | stalls of up to 1.6 s, and once an error |
| Short calls that fill a link whose port has 64 KB, beside 50 or 500 long messages | stalls of 0.6 and 1.1 s |

**A load that fits can still get errors**, when it needs 1.3 s or more of one link at once. Behind a shared uplink, up to 6% of the messages were refused. On a receiver's own link of 500 Mbit/s, `mixed` had one to three errors in
8 seeds of 299. [The journal](../decisions/down-not-up.md) has both.

## The long swarm

    CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS=true cargo run --release -- swarm --seeds 110000000..111000000

**None of these million seeds failed.** They had never been tried, and take about an hour of CPU time. An earlier million failed twice at 14db173, which led to [two fixes](what-the-swarm-found.md#a-cancellation-that-came-too-late).
Every rare path that has a counter was reached, in 1,049 seeds or more, but
`dropped_for_room`, which needs a flood. In 15 seeds a call that had to succeed took [over a second](near-misses.md), and 1.11 s at most.

No seed has ever had a wrong byte, a second execution, a late end, a leak or a panic. [Those that failed earlier code](what-the-swarm-found.md#every-long-run-before-the-release) had a needless error or a stall, and
all are in the tests, in `lab/sim/tests/sim/seeds_that_failed.txt`.
