# A stranger's reading

A reader who knew TCP and QUIC, and nothing of Lanebreak, wrote programs from the README and its install page. Then they explained three mechanisms
back from `crates/proto` and [the protocol](../../docs/protocol.md), without this journal. Only documents were changed.

## Using it

A server and a client in Rust, as a crate outside the repository, and the same in Python, in a fresh environment. Both built and ran at the first try,
in 37 and 64 seconds on a busy machine of 32 cores. Each client made one step against each server, on loopback: a short call, a response of 64 MB, a handler that fails,
an unknown method, a handler that sleeps for 3 s, and a port where nobody listens. All four pairs gave the right six results, in 1.9 s.
A missing key, a wrong key, a port in use and a `str` for a body each gave an error that said what to do.

| Stumble | Mended |
|---|---|
| The README shows no error. Nothing there led to `outcome()`, or said that a Python step returns its exceptions | Yes, in prose |
| A Python response equals `bytes` in the example, but is a `memoryview` | Yes |
| An endpoint has two ports in the README, and sixteen in getting started | Yes: it listens on two |
| The README's `keygen` line leaves a key that everybody can read | A warning. The command is unchanged |
| `pip install .` did not say where, or that it brings the command | Yes |
| Do the two seconds include the handler? They do | Yes |
| "Getting started" is for Python alone | The link says so. Rust has no such page |
| The error for a missing key tells a Rust and a Python user alike to "ask for `without_keys`", and not where | No: it is code |

## How a caller recovers

Nothing is acknowledged but by its answer, and the server has no timer for loss. On a timeout the caller sends something cheap: the request again if it has at most
512 bytes, and else a probe that follows it through the same queue. The server answers with how the call stands. Only MISSING or ANSWERED, for a probe that left after the last repair,
has anything large sent again. The duplicate table makes every copy harmless. A call that is with its handler or in the bulk lane is only polled.

Unlike TCP's, the state is one set for all peers, since a session is too idle to learn. The timeout is RFC 6298's, and backs off to no more than 40 ms, unless the estimate itself is longer. So it is
not backoff that bounds the load, but a token bucket: a retry costs one, a clean answer earns a tenth, and a retry that proved needed earns two. Dead peers may use only the upper half.

The window counts tries, and is all but absent until a quarter of the answers show a queue: long delay, or loss together with some delay. Random loss does not shut it, and peers whose own
answers are clean go past it. Behind it steps wait in order. One whose first call has left is never shed, and any other is shed whole, so "not executed" is certain. Once a step has run out
of time there, the rest may wait for only a sixteenth of theirs, which keeps the queue short until the overload ends.

## How a receiver grants

A long message announces itself with 64 bytes, and sends nothing more unasked. A grant names chunks, so it is at once flow control, congestion control and the request for a repair.

- **Order.** Fewest bytes left goes first, until a deadline is near. The best message of each of the best eight flows may have credit, and no flow gets all of it while another could use some.
- **Windows.** Each flow has TCP's: slow start, a cut to 0.7 for a loss, and DCTCP's cut for marks. A chunk is lost only when something later has overtaken it. Silence brings a probe, whose marker does the overtaking.
  A sender that does not answer keeps its grants, but they stop counting, so a dead one does not hold the link.
- **Pace.** All grants together leave at the believed rate of the bottleneck, times 0.5 to 1.25 by how the delay stands to a target. If cutting the rate does not lower the delay, that is somebody else's queue:
  the cut is undone and the target moves above it. Total credit is capped a little above what the path holds.
- **Beside all that,** a message that has had nothing for 48 ms gets one chunk at the top priority.

## How admission defers and refuses

Every 10 ms the receiver lays its messages out by deadline, and Moore and Hodgson's algorithm drops the largest until the rest fit. At the measured rate, which is a guess, that only *defers* them:
they go last, one of them still gets a little credit in case the guess is low, and the next plan may take them back. At the link's known rate it is proof, and they are *refused* at once.
With no known rate, a message is refused only just before its deadline, in time for the caller to hear "not executed". A refused response is "executed", since its handler has run.
Of those that fit, the ones with little laxity go by deadline. Memory is given with the first scheduled grant, so a waiting message costs little.

## Where the document and the code disagreed

All were mended in the document, on the assumption that the code is what was meant.

| Rule | It said | The code |
|---|---|---|
| A3 | Without proof, a message is refused only when due | A deferred one that is 96 ms old goes a plan sooner |
| A1 | Laxity counts all messages that are due before, every 10 ms | Deferred ones are taken out first, and plans are further apart above 5,000 messages |
| B4 | A flow over the delay target gets at most `max(128 KiB, cap / 8)` | Not the best flow when the next is deferred: it gets 7/8 of the cap. **This may be an oversight in the code** |
| G3 | A grant must fit the window and the cap | With no credit out, one always goes |
| G6 | An absent message counts for no plan | An absent request is still refused when due |
| R6 | A try counts until answered, but for retries to silent peers | It counts until its call is parked or ends. Polls and bypassing calls do not count either |
| R7 | The first step is shed when too little time is left | Only after it has waited half of its time. The sentence could not be parsed without the code |

## Words that had to be guessed

Now defined where they are first needed, or in the glossary: *batch*, *poll*, *ping*, *allowed time*, *plan*, *passing*, `probation`, `shallow_for`, `bottleneck_rtt`, `proof`, `base_rtt`, and whose `srtt` G5 means.
A *retry* is a packet and never a new call, which is not what it means in gRPC.

Some words still have several meanings. The document now tells most of them apart, but only renaming would cure it:

- *silent* is a peer (R5) or a message (G5), beside `silence` (F1), *absent*, *away* and *suspect*;
- *urgent* is a call (R6) or a message (A1), and *short* a message, a call, or time (B2);
- `timeout` is the wait for a retry (R4), a call's whole time (R7), or the wait for a probe (G5), and `rate` is B2's or A1's;
- `credit` is granted bytes (G3), or trust in other paths (P3).

The order of the sections also remains: P uses flows, grants and the target before G and B define them, and G3 needs A1, A2 and B2 to B4.
B2 was the hardest rule. The comment at the top of `bottleneck.rs` explains it better than its formulas do.

## A second reading

Another reader did the same after the window's cure, Nagle's algorithm and the pacer's cushion had gone in, and checked the formulas of W9, R2, R4 to R7, G3 to G6, B1 to B4, A1 to A3 and A5 against the code line by line.
A service in Rust and one in Python, from the README alone, ran at the first try. All four pairs gave the right results for a short call, 32 MiB each way, a failing handler and an unknown method.
Only Python's errors name the method. The three accounts above still hold, with these changes:

- **Recovery.** A parked call is polled every 40 to 80 ms, whatever it waits for. The window aims at 50 ms of queue, and at 2 ms only while heavy loss shows a shallow buffer.
  While a session's answers show a queue, its small requests leave together, four times for each length of that queue.
- **Granting.** The queue that is aimed at grows with how late the receiver's threads are. A few losses with no queue cut no window, and one bad interval lowers no rate. The fairness grant comes after 47 ms.
- **Admission.** While some messages are urgent, a sixteenth of the link is saved up for the shortest to pass them. A stalled sender loses its buffer only to a message that it is in the way of.

No formula was wrong. These were incomplete, and were mended in the document:

| Rule | What was missing |
|---|---|
| W9 | Its `rtt` is not R6's: it includes both sockets' waits. A held request's timeout runs meanwhile |
| R3 | A poll waits for the timeout if that is over 80 ms |
| R6 | The short target lasts until losses have been light for two seconds, not two seconds in all. One burst does count behind a long queue |
| B2 | The rate has a floor, and a lone stall skips the change of phase too |
| A1, A2 | Who passes could not be worked out from the prose. Newcomers may spend all that is saved, and a passing message is never deferred |
| A5 | One buffer is taken at each plan, and "its own" peer was ambiguous |

One doubt, by reading alone, proved true. Frames that W9 holds outlived a lost session by up to 50 ms, under its name. A hostile member that gave out that name again in that time
got them, and the session's count of queued bytes wrapped: harmless in a release build, and a panic with overflow checks. A lost session's frames now go with it, and a test does what that member would.
