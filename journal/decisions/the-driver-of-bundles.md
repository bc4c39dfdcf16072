# The endpoint's driver, made as cheap as a thin one

**The problem.** [The new lane](the-new-lane.md) first ran under a thin driver for Tokio alone, with no watchdog, takeover, blocking callers or metrics. The endpoint's own driver has all of those, and cost
about 1.7 us a call in a profile of `mesh saturated`: two allocations, about 40 atomic operations, two table entries, and a slot of about 340 bytes. A whole call under the thin driver took 3.1 to 3.6 us on that machine.

**Chosen.** Keep the one driver, and change what it does for each call and when it sends. The thin driver is deleted.

| Part | Now | Before |
|---|---|---|
| A request | Its bundle is queued whole under the lock, and routed outside it. One `Bundle` has the peer, the rights, the deadlines, and a bit for each call's claim and cancellation | Routed under the lock, with an allocation and an entry in each of two tables |
| Memory | A request is charged for once it has to wait, or memory is short | Every request, with eight atomic operations |
| Cancellation | Live bundles are a queue of weak references. They are indexed only after 20 ms, or at a cancellation | An entry to add and remove for each request |
| A late request | The watchdog refuses it | Two more tables, and a timer in the pass |
| A response | The core copies it from the handler's buffer, which is dropped after the lock | Copied first, unless it was unique |
| A step | One record with one lock. A call has a cell of 64 bytes and an entry of 80. Names, roles, retries and hedges are in a box that a plain call lacks | A mutex and about 340 bytes for each call |
| Metrics | Counted outside the lock, once for the calls of a step that end together | A hash entry for each call and each request |
| Sending | Timed once a pass | Two readings of the clock for each send |

One reading of the clock is left for each request. The handler before it may have been slow, and none may start after its deadline (P13).

## Figures

On a virtual machine with 32 idle cores (AMD EPYC), three runs of 0.8 s, in turn. The code is a0de022d, whose `K_` variables switch each rule off. `LANEBREAK_LANE=bundles` chose the new lane.

    unshare -Ur lanebreak mesh saturated busy --transport lanebreak --milliseconds 800

| | `saturated`: million calls a second | CPU, us a call | `busy`: CPU, us a call | Step P99, us |
|---|---|---|---|---|
| TCP | 2.76; 2.77; 2.69 | 8.3; 8.3; 8.5 | 20.8; 21.0; 21.6 | 870; 856; 1,098 |
| The thin driver, with two shards | 3.70; 3.49; 3.59 | 6.9; 7.2; 7.1 | 20.7; 20.8; 21.0 | 1,028; 1,044; 1,297 |
| **The endpoint, new lane** | **3.56; 3.44; 3.50** | **6.6; 6.8; 6.7** | **21.2; 21.2; 21.6** | **1,106; 1,203; 1,319** |
| The endpoint, old lane | 2.32; 2.33; 2.07 | 10.9; 10.8; 12.1 | 24.4; 24.1; 24.9 | 1,282; 1,632; 1,327 |
| *The new lane without one rule* | | | | |
| A late poll counts as a success | 2.63; 2.90; 2.62 | 7.7; 7.5; 8.0 | 21.2; 21.7; 21.8 | 1,213; 1,270; 1,308 |
| Sessions are dealt to every partition | 3.27; 3.22; 3.16 | 7.2; 7.3; 7.4 | 22.6; 23.1; 23.4 | 1,153; 1,228; 1,357 |
| Corked calls wait for one turn only | 3.36; 3.32; 3.36 | 7.2; 7.4; 7.3 | | |
| No second worker helps | 3.51; 3.36; 3.22 | 6.8; 7.0; 7.3 | 21.1; 21.9; 21.9 | 1,227; 1,390; 2,107 |

So the endpoint makes 1.24 to 1.30 of TCP's calls, for a target of 1.6. In `busy` it needs 1.00 to 1.02 of TCP's CPU, for a target of 0.85. `mesh hot` failed no call in these runs, with step P99s of 1.9, 2.0 and 4.5 ms.
While the hypervisor took cores away for long spells, it failed calls in three runs of nine, up to 1.8 million. TCP was not run then. In another noisy series TCP failed calls in two runs of three, and the endpoint in none of six.

The main job on the old lane is as it was. Its flood P99 was 1,188 to 1,754 us in six runs before (9f1bc41e), and 1,273 to 1,720 after, with medians of 1,449 and 1,391.
The changes in the first table went in together, and were not timed apart.

## The rules, and why

- **A poll that ends late is a failure.** A waiter polls for 200 us while that pays. But a task on a busy runtime found its result whenever it next ran, and that counted as a success. So polling never stopped under load.
  With a calling partition for each worker too, the saturated P99 was 14 to 33 ms. Polling itself stays: where a thread that sends much did not poll, the main job's P99 was 5 to 31% longer (together with muting, below).
- **A partition for every two workers.** With one socket, a read finds more. A second worker helps a serving partition while it has a backlog, so handlers that compute still get every core.
  A second calling partition on two cores cost 4 to 14% at saturation. The old lane keeps one for each thread, since it does more under its lock.
- **Corked calls wait up to 400 us** while replies keep ending steps, since those tasks make the next steps. To wait the whole time, whatever came, lost the gain: 2.6 to 2.8 million calls a second against 2.8 to 3.3.
- **Tasks that one pass has woken together cork**, whatever the load. The other rule needs every worker to be busy, and on contended cores one is often idle. This came after the table above.
  On six cores of a busy machine, three of them shared with a spinning process, it took a saturated call from 7.0 to 5.1 us of CPU (medians of three; TCP 4.5). Corking whenever another call was open gained no more.
- **A single-threaded runtime gets a calling partition of its own**, once it finds another runtime reading the one that it uses. A server on such a runtime deals all sessions to one. This has a test, and has not been timed.
  Choosing by thread number alone was wrong: a runtime keeps reading the partition that it has left, so two could go on meeting.

## What lost

| Design | Commit | Guess | Found |
|---|---|---|---|
| *Teams*: partitions share one task until it is busy | eb1c17fa | Two partitions cost more because two tasks wake two workers | `busy` took 23.4 to 24.0 us with teams, and 23.5 to 24.4 without. With one task for everything it saved under 1 us, and its P99 was 1.8 to 2.4 times as long. The gain of one partition is in fewer, larger reads |
| *Staging*: a corked step enters the state machine at once, on its own thread | eb1c17fa | Its requests are still in that core's cache | 8.0 to 9.2 us with it, and 8.1 to 9.0 without |
| *Muting*: the socket leaves epoll while a wide step is sent | 1310157c | Early replies wake an idle worker for nothing, which seemed worth 3 us a call | `busy` took 22.7 to 22.8 us with it, and 22.3 without. The other worker is probably woken by requests anyway |
| No read before a call, within 200 us of the last | a0de022d | One system call less for each step of a hot host's peer | 22.0 us either way |
| Always cork | | | No different from the rule on idle cores, and a task that calls and then computes would lose the overlap |
| The corking task wakes itself, in place of `yield_now` | | It saves a system call | No better |

## What is left

A profile of `busy` at eb1c17fa, in microseconds a call:

| | Kernel | Protocol | Driver | Tokio | Copies, allocator | Cipher | Clock | Other | All |
|---|---|---|---|---|---|---|---|---|---|
| The endpoint | 13.5 | 2.6 | 2.2 | 0.8 | 1.3 | 0.6 | 0.4 | 2.0 | 23.4 |
| The thin driver | 14.5 | 2.2 | 0.4 | 0.9 | 0.9 | 0.6 | 0.2 | 1.6 | 21.4 |
| The endpoint, on one single-threaded runtime | 9.6 | 2.0 | 1.7 | 0.4 | 1.1 | 0.5 | 0.3 | 1.5 | 17.0 |

- **The driver's own code still costs five times the thin one's.** The endpoint draws level by making fewer reads and sends. No function of it has over 0.2 us, and most of that seems to be cache misses after a sleep.
- **0.85 of TCP's CPU is 17.9 us, and the kernel, Tokio, the cipher and the benchmark take about 15.** A quarter of the kernel's part is waking threads. Only fewer wakings would reach the target, and those that were tried cost latency.
- **A short call still enters at least 79 source files**, for a target of 30: 44 of the protocol, 30 of the driver, and 5 below them (Callgrind, on steps of one call). Each end takes its partition's lock twice.
  Beside that, a server takes the locks of its queue and of its responses, and a caller that of its step.
- A server writes a watermark for each channel in each pass. One write for all of a pass's channels might save 2%.
- Send threads, the read before a call and the corking of streams' calls changed nothing measurable in the mesh, or were not measured. They exist for other loads, so they stay.
