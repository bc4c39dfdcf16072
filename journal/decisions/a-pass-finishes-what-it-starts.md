# A pass finishes what it starts

**The problem.** A mesh of 48 processes on three cores, at twice its capacity, kept 24 to 41% of its best rate, and left over 60,000 calls *unknown*. [The gates alone](gates.md) had kept 68 to 71%.
A server with 19,200 callers took up to 4 s to return from a pause of one. Both had a queue in the outbox, which no rule watched.

A pass opens up to 128 packets and started or shed up to 256 steps, but seals only 32 sends. On an idle host further passes follow at once. A host with a sixteenth of a core makes about 40 passes a second, and its outbox grows.

## The mesh

Each caller printed its state every 250 ms. These are the medians of one run at 280,000 calls a second, with times in milliseconds:

| Second | Open calls | Waiting | A call took | In both sockets and for handlers | **Unstated** | Good, thousands a second |
|---|---|---|---|---|---|---|
| 1 | 581 | 1,608 | 219 | 94 | 106 | 113 |
| 2 | 1,114 | 5,232 | 412 | 164 | 232 | 67 |
| 3.5 | 739 | 660 | 1,483 | 564 | 774 | 7 |
| 6 | 245 | 2,616 | 215 | 174 | 25 | 57 |

On loopback the unstated delay is a wait to be sent. The gates had counted it, as the network's, until [the windows](windows-beside-gates.md) took the network over. That is the regression: with the windows switched off the trace is the same.
The collapse comes when the overload is proven. Each caller then sheds 1.3 s of backlog in a few long passes, while the calls that have left expire in its outbox.

**Chosen**, all in rule R9:

- **Calls**: while the shared gate has a limit, a pass starts or sheds at most 256 waiting calls.
- **Backlog**: it then starts none while earlier frames wait to be sealed. Waiting steps can still be refused, and make larger bundles.
- **Unstated**: a caller that reads late counts an answer's unstated delay against its shared gate.

Ten meshes ran side by side on an idle VM of 32 cores, where each carries about 120,000 calls a second. A cell is one run: thousands of good calls a second, and unknown calls. Commit 7ff5531f has the switches, and `trial.sh` runs them.

| Offered | 160,000 | 200,000 | 320,000, two runs |
|---|---|---|---|
| As it was | 87; 15,549 | 31; 36,489 | 1; 16,834 and 38; 10,293 |
| Calls, backlog | 118; 362 | 87; 417 | 8; 17,436 and 32; 3,364 |
| **Calls, backlog, unstated** | 131; 44 | 98; 37 | 5; 10,940 and 53; 1,126 |
| Calls, backlog, quiet peers | 117; 16 | 96; 350 | 24; 13,931 and 50; 4,786 |
| All four | 121; 111 | 97; 3 | 16; 15,400 and 50; 3,733 |
| All but backlog | 102; 2,026 | 116; 1,425 | 8; 15,276 and 54; 3,386 |
| All four, with 128 calls | 106; 0 | 91; 183 | 5; 11,794 and 47; 1,142 |
| All four, with 512 | 113; 1,914 | 87; 4,141 | 4; 12,070 and 43; 6,039 |

At 640,000 no variant carried over 6,000.

| Dropped | Why |
|---|---|
| *Quiet peers*: their waits count only against the shared gate | No gain beside *unstated*. Applied at every caller, it also held quick methods behind a slow one |
| Bound only the shedding, and not the starting | 9,000 to 49,000 unknown, on a busy machine |
| Keep bundles unsent while the outbox is 10 ms behind | 44,267 unknown there. They have passed the gate, and leave at their last moment |
| Bound the calls of a pass at the windows' queues too | `heavy_loss_amid_more_jitter…` failed five calls, and only a starved host needs the bound |
| Count all of a call's time as a wait for processors | As good in the mesh, but it would take an outage for an overload |

## The hot server

    lanebreak bench --only fleet --fleet-rate 56250

After a pause of a second the server's four cores read 100,000 to 140,000 packets of calls a second, where 56,250 are offered, and about 20,000 each of hellos and of tests of paths.
Requests wait for 100 to 300 ms and hellos for up to 600, so most calls draw retries, and the queue feeds itself.

The rest was traced on a model of a quarter of that size: 4,800 callers, one core and 32,000 calls a second, on a busy machine. Each packet from a quiet caller needs a send of its own, so the outbox grows to thousands of frames.
**Every seal then sorted, scanned and moved all of them, to send 32.** Sorting took 12% of the server's time, moving up to 15%, and the scan up to 4%. So being behind made each call dearer.

**Chosen:** `SortedQueue` sorts only the new frames and those that they pass, and takes from its front without moving the rest. The order is the same, so the simulator's runs are too.

| The model's first pause | Back in, ms | Failed calls |
|---|---|---|
| As it was | 4,349; 4,398; 4,158 | 34,004; 42,937; 22,033 |
| **With `SortedQueue`** | 2,621; 1,152 | 844; 5 |
| Without it: a quiet caller heeds the server's stated wait for 2 s | 4,017; 4,121 | 9,202; 22,381 |
| ...and tests no path whose control was answered late | 4,342 | 35,908 |

The last two rules were dropped, and were not tried beside `SortedQueue`. Commit 5427c94d has their switches.

**The wrong guess** was that repeated hellos keep the one thread that answers them behind. A server that drops the hellos which arrived before their handshake's welcome left spared over half of them in the first 300 ms.
But at full size it was back in 3,609, 1,921 and 1,706 ms, and without that rule in 1,439, 1,015 and 3,988. It also failed 24 calls of `busy_hosts_catch_up_after_a_pause`.

**What is left.** A pause still draws retries from every caller, which TCP's kernel answers for a stopped process. A server still opens more packets in a pass than it can answer.
