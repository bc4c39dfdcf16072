# Stripes

## The problem

A message belonged to one thread at each end. One call of 64 MB moved at 20 Gbit/s on any number of cores, where sixteen calls reached 50.
It also took one flow, which clouds limit to 5 Gbit/s.

## Designs

| Design | For | Against |
|---|---|---|
| Cut the message into several at the handoff, each with its own tag | The scheduler would not change | Rank, admission, memory and turns would all go by parts. An overload could refuse a part of every message. Both ends must agree on the number |
| Other threads only seal and open | No change on the wire | Their sends pass each other, which looks like loss, and one thread still makes the kernel's copy |
| **A grant names a stripe** | The message keeps one rank and one window. The receiver decides run by run, so an incast is untouched | Loss must be found for each stripe, and threads must share a buffer |

Only the last was built (rules G9 and G10).

- **Nonces.** The stripe is in the grant's number, which is in the nonce, and it picks the thread. So threads need no shared replay window.
  One that helps keeps its window until the message's bytes are gone.
- **Buffers.** `ReceiveBuffer::run_at` lends one run at a time, and a safe implementation may move its memory between calls. So the buffer is borrowed once,
  whole, and cut into sections with a lock each. `self_cell` holds the borrow, and there is no `unsafe`. With one stripe, sections gave 14.1 Gbit/s for 14.8.
- **Ends.** No thread waits for another to let go. A burst counts as sent before it is sealed, so a request is never reported as cut short while another thread sends its last chunk.

## Figures

Gbit/s, four cores an end, between namespaces, cold buffers, MTU 1500. The machines were shared and ran at about half of their best speed,
so compare only within a table, and ignore differences under 15%. Runs of eight grants were patched in for the first. [The rates](../runs/bulk-rates.md) has the finished code's figures.

| One call of 64 MB; medians of three | |
|---|---|
| No stripes, runs of grants | 18.8 |
| Eight stripes on eight paths, one grant a send | 37.6 |
| The same with runs | 41.6 |
| Eight stripes on one path | 52.3 |
| **Four stripes on four paths** | 51.0 |
| Eight on eight, woken by a timer and not by each batch | 45.6 |
| Eight on eight, polling for 30 us | 48.3 |

| The same call behind a limit of 5 Gbit/s a flow; separate runs | |
|---|---|
| TLS, one connection | 4.7 |
| No stripes | 4.3 |
| Four stripes, with the limiter at the sender: under the second version's controller; under the third's | 5.0; 9.3 |
| **Eight stripes** | 17.9 |
| Eight, and no path ever rests | 19.7 |

So there were eight stripes up to 25 Gbit/s, and one for each thread above that. Why a second path for each thread costs so much was not found.
Choosing by the thread's credit before the stripe's did not mend it.

**That rule costs the policed case.** The finished code had medians of 10.1 and 10.7 behind the limit, and 16.1 and 11.7 with eight stripes at any rate. Single runs range from 6 to 23.
The guess was that the policer's burst passes for a fast link. But taking all eight after a loss (fc0fba81) gave 8.7, and going by the plan's slower measure too (05060e82) gave 11.1. Both also rested
a lossy path later, which failed `uplink-path-loss`, and both were taken back. Four connections of TLS get 18.3, each with a window of its own. Here one path's loss cuts the window of all.

## The policer, traced

A trace of each stripe's losses showed the cause, and it was neither guess. A path that rested gave its stripe to the settled path, which was policed too. That one then lost more, and the stripe that was left alone lost least.
So every other path counted as bad beside it, and three stripes of four ended up on one flow. Runs of up to 1 MB also overflowed the policer's queue of 128 KB.

One call of 64 MB on an idle machine, in Gbit/s. Medians of three runs in turn, and of five with no policer.

| | Behind 5 Gbit/s a flow | No policer |
|---|---|---|
| Before | 10.7 | 34.0 |
| (a) A path is compared with the settled one, and not with the soundest | 12.5 | |
| (b) Eight stripes at any rate | | 30.4 |
| (c) A run is half of its stripe's part of the window, and not half of all | | 35.8 |
| a and b | 12.5 | |
| a and c | 16.1 | |
| b and c | 16.1 | 35.8 |
| All three | 26.8 | |
| **a and c, and eight stripes after a loss** | 25.0 | |

The finished code had 21.5 (18 to 27) on another idle machine. Alone, (a) failed `uplink-path-loss`, since the first stripe kept the losses of a path that its flow had left. They are now forgotten at a move.
A path must lose in one run of eight to rest. One of two did better still behind the policer (29 for 17, on a busy machine), but cost the lossy uplink's worst wave of 24 a tenth. One of four cost nearly as much, and gained nothing.
Letting a stripe sit out while its path rests was worse: 12.9 for 20.4, on a busy machine.

On the bulk scoreboard's 231 quick loads, these changes left errors and goodput as they were, and drops and step P99 within 3%.

## What went wrong

- **Stripes for every long message** cost a fifth with sixteen calls at once (27 for 34). Threads that all have a flow gain nothing by sharing them. Such flows now only take a path each.
- **A sender dropped a probe that another stripe's had followed.** That stripe's lost chunks then came only by turns. Two of the swarm's first thousand seeds with stripes failed so.
- **Resting a path after three losses in a row** misses two lossy paths whose losses alternate, and a stripe's path also overrode its flow's trials. Calls failed in `uplink-path-loss` and
  `steps-path-loss`. A path is now compared with the soundest, and trials stand.
- **An nftables meter is no policer for this.** Its bucket holds a second's bytes for each flow, so it showed 37 Gbit/s on four flows of 5. `scripts/bench-bulk` uses HTB.

## Not measured

No NIC was used. On one, several paths also spread a message over receive queues. A caller that sends on eight paths has a queue limit (G8) for each of
their sockets, so on a link of unknown rate its short calls may wait behind more of its own bulk than before.
