# When a partition heals, a busy caller's calls end after 2 s

Found as: audit-2

Status: open

## How it showed

A host with two cores, and two busy loops on each, makes 12,000 calls a second and is cut off for 2.6 s. In four runs 787 to 5,741 calls ended after 2 s, the latest at 2,466 ms, while sleeping threads on the same cores were on time. Hundreds overran shorter timeouts.

## Cause

One welcome releases every call that waited for that peer, thousands, in one turn under the partition's lock (`express/caller/dispatch.rs`). Meanwhile every call, poll and read spins for 40 us on the application's threads.
The guard that needs no lock fired at 1.95 s whatever the call's timeout.

## What was tried

An independent review's sketch mended the spinning and the guard: 682 late calls where there had been 4,034. What is left is the rush itself.

In the test below the runtime's own timers were as late as its calls, since its workers took the long turns of the rush. Now the endpoint's own thread takes those while the partition is behind its timers, and the application leaves its calls as mail (`express/catch_up.rs`).
The latest call of a run was 210 to 458 ms late before (6 runs), and 74 to 115 ms after (6 runs). The promise allows 100, so this stays open. [The audit's scene](audit-after-the-first-fixes.md) had 150 and 864 calls over 2 s in two runs before this change, and 1,448 and 3,424 in two after it.
So an independent review ran that scene eight times, on one commit with the change on and with it switched off, in turn:

| Seed | Calls over 2 s, on | off | The latest in ms, on | off | Shorter timeouts overrun, on | off | The worst overrun in ms, on | off |
|---|---|---|---|---|---|---|---|---|
| 31 | 1,710 | 2,170 | 2,120 | 2,204 | 47 | 69 | 200 | 212 |
| 32 | 2,154 | 196 | 2,188 | 2,043 | 75 | 33 | 243 | 140 |
| 33 | 0 | 3,468 | | 2,143 | 0 | 212 | | 242 |
| 34 | 1,993 | 2,617 | 2,159 | 2,131 | 183 | 474 | 219 | 216 |
| All | 5,857 | 8,451 | 2,188 | 2,204 | 305 | 788 | 243 | 242 |

With it fewer calls were late on three seeds of four, and the worst were as late. Runs differ by more than the two sides do, so this shows no harm and proves no gain. The change stays.

Releasing the waiting calls 256 a turn, with no spinning for a lock that has been asked for, gave 144 to 167 ms by itself (3 runs), and was not kept.
Not tried: not sending the calls with too little time left to be answered.

## Test

`crates/lanebreak/tests/healing.rs`. It depends on timing, so it only reports its result. It needs root and `nft`.

    cargo test -p lanebreak --test healing

## Cost

While a partition is behind, one thread does its work. If that thread stops just then, tasks hold back for up to 100 ms. One more reading of the clock for each call. Not measured.

## Review

An independent review found a lost waking. If the own thread stopped while it caught up, a call that a task had left to it stayed in the mail until its deadline, since nothing woke that task after the 100 ms. Now the watchdog does. `a_call_that_was_left_to_the_own_thread_is_sent_though_that_has_stopped` (`express/deadlines_tests.rs`) failed without that.
It also made 13,156 calls to a live peer while 20,000 others timed out at once, 24 times, with a close, a drain or neither. None hung, the slowest took 63 ms, and none failed on an endpoint that stayed open.

A second review saw that test fail without the watchdog's part. In 96 rounds it left calls to the stopped thread: from threads, tasks and `block_on`, on both kinds of runtime, one or 200 at once. Every short call was answered within 0.4 s.
A long call times out while that thread is stopped, whether or not it was catching up.
