# Send threads read the answers

**The problem.** The main job's flood P99 was 0.45 of careful TCP's, for a goal of 0.33. [The table](../runs/where-the-time-goes.md) showed the same tail without the flood, and much of it at the caller:
a step's answers lie unread while its worker sends another step, or waits behind the worker that does.

**The method.** Runs differ by more than most changes do. So all hosts drew the switches at random every 40 ms, through 88 s of continuous flood, on an idle AMD EPYC VM of 32 cores with Linux 6.18.
Each row is the half with a switch less the half without, in microseconds, over 86,000 steps. *Tail* is the mean from P97 to P99.5. Changes under about 50 are noise.

## First round

TRIAL1 has the switches, and `lab/timeline/trials.py` there. Over all draws the P50 was 563, the tail 1,254 and the P99 1,387.

| Switch | P50 | Tail | P99 |
|---|---|---|---|
| *Each of the caller's Tokio workers is pinned to a core* | -18 | -335 | -406 |
| **Send threads go on to read the socket, for 400 us** | -31 | -231 | -269 |
| The caller's workers get a time slice of 100 us; the servers' | -11; -16 | -61; -28 | -73; -24 |
| The reading task never retires | -4 | -56 | -64 |
| The caller's bulk threads keep to the upper half of its cores; the servers' | -5; +1 | -30; +55 | -49; +49 |
| The servers' workers are pinned | -3 | -25 | -32 |
| Answers wait 250 us for each other, not 50 | -2 | -21 | -16 |
| The largest send goes first | -7 | -13 | 0 |
| Three send threads are woken, not two | -6 | -10 | -20 |
| Five sends are always shared | -5 | +2 | +17 |
| Steps that ended together do not cork | +1 | +11 | +13 |
| Waiters poll for 600 us | -5 | +21 | +56 |
| The timer is always moved lazily | +3 | +33 | +33 |
| No idle worker is called to the sends | +11 | +38 | +28 |
| Waiters do not poll; do not yield between polls | +26; -5 | +94; +101 | +99; +146 |
| Send threads are woken before the step is sealed, and spin | +17 | +160 | +194 |
| The sender does not yield after calling them | -5 | +169 | +217 |

With the first two, the caller's short slice and no retiring, two further runs both had a P99 of 978 us. That is a third of TCP's.
**The wrong guesses** were the order of sends, waking early, and keeping bulk threads apart. The servers hardly matter.

## Second round

The workers are the application's, so the library must not pin them. TRIAL2 tried to get the same effect with its own threads. A send thread always read here. This VM was slower: 649, 1,323 and 1,446 over all draws.

| Switch | P50 | Tail | P99 |
|---|---|---|---|
| **Idle send threads are woken before busy ones** | -2 | -84 | -119 |
| **The reader stops once each send has had an answer** | +7 | -49 | -85 |
| Two send threads may read at once | -5 | +102 | +147 |
| Polls last 400 us, not 200 | -8 | +43 | +75 |
| The waiter leaves the polling to the send thread | +6 | -20 | -27 |
| The worker leaves all sends to them | +8 | -18 | -26 |
| The worker hands over the whole step, unsealed | +41 | +160 | +213 |
| A worker that starts a step soon after another moves itself to another core, and is then let go | +26 | +100 | +137 |

On busy cores (one run, 19,000 steps, P99 9.4 ms) a reading send thread took 2.3 ms off the P99. A short slice for the caller's workers took off 1.5, and one for the servers' halved the P50 and left the P99.

## What was kept

The three bold rows. One send thread polls, by the waiters' own rule of credit, so it stops where answers take long. It does not poll with under four cores, which is a precaution and was not measured.

RESULT

## What stands in the way

The kernel wakes the application's workers on one core while others are idle, and only pinning them cures that: it is worth 400 us of the P99. An application that owns its cores can pin them in Tokio's `on_thread_start`.
This kernel may do so more than others ([steps share one core](steps-share-one-core.md)). On busy cores a step waits for a worker three times, as over TCP, and each wait can last a tick.
