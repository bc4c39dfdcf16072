# Two tests of timing failed where a hypervisor took the cores

Found as: an independent review

## How it showed

On a virtual machine that lost a third of its processor time, `scripts/test` failed two tests that pass alone.

To repeat that, a real-time loop took a third of each of the test's four cores, in random bursts of 3 or 5 ms on average. Compilers ran there too, so these figures are rough.

| Test | Failed under that load |
|---|---|
| `a_busy_server_whose_runtime_blocks_answers_a_ping_within_milliseconds` | 3 runs of 4 |
| `a_busy_callers_calls_end_in_time_when_a_partition_heals` | 1 of 4, with a call 197 ms late and a plain timer 37. A copy that logged its wakings failed 3 of 15 |

## The takeover

**Cause.** A reader's lease is three times the longest recent gap between its reads, and a gap is remembered for 32 times its length. So after one hold-up of 4 ms, a takeover within 6 ms needs about 100 ms of peace.
The test kept one server, and such a machine never gives it that. The first guess, that a slow host only gets too few tries, was wrong: more tries would not help.

**Replacement.** Each try has a new server, and counts only if the runtime has read its last 50 requests. The limit is still 6 ms. It passed 12 runs of 12 under the load.

An independent review planted four faults. Both tests caught a longer lease and a longer grace. Only the old one caught a lag that grows with use.
So `a_readers_lease_does_not_grow_with_use` makes the 5,000 calls, and fails with that fault. `express/lag_tests.rs` checks that a hold-up is forgotten.

## The healing

**A wrong guess.** It is not [the unbounded round of reads](bug-one-read-kept-a-runtimes-only-worker.md). Only a serving partition reads in rounds, and this test's crowded endpoint only calls.

**Cause.** The copy that logged showed no one place. A late call had waited for a core at the watchdog, at its worker or at the runtime, for up to 125 ms each. One poll that only took its results lasted 142 ms.
The control is a thread that does little and waits once, for 30 to 49 ms.

**Replacement.** Time in which the kernel reports either core as stolen counts neither for a call nor for the control. The load and the 100 ms are the same, so with no stolen time it is the same test.
The first form added the two cores' times, and left the control alone. The review objected that a stop of the whole machine then counts three times, and it now counts once.

The path from an overdue call to its task still has three threads. No change to it was tried.

## Both

Compilers and simulations had shared the tests' cores at idle priority. The stages on the real clock now start after those have ended.

The new test of the lease itself failed 9 runs of 75 on shared cores. It took a gap between the runtime's reads to lie within two calls, but the background thread answers calls while the runtime is held up.
It now measures the gaps between the reads themselves, with no allowance. No review has seen that.
