# Short queues beside short calls

## The problem

After [the changes for long paths and late hosts](long-paths-and-late-hosts.md), steps were slower than in the first release in four places. Each was traced before anything was tuned, and each had a cause of its own.

| Load | Flood P99, ms: 694d3396; d6b6849f | Where the steps waited |
|---|---|---|
| `lanebreak figures push` | 2.0 to 2.8; 2.6 to 17 | For the kernel's table of descriptors, and probably for cores |
| The main job on 51 VMs | 23; 620 | In a queue that the margin for jitter allowed |
| 25 pushers at 1 Gbit/s, all on two cores | 3 to 5; 11 to 13 | At the port, behind grants that were booked ahead |
| The audit's `fifo`: fifty pushers | 3 to 10; 9 to 172 | At a full port, which the receiver took for its path |

At 82d8e442 most trials below have a switch in the environment.

## `push`

In the slow runs, the slowest steps all began 42 to 50 ms into the first wave. `perf record -e sched:sched_switch --filter prev_state==2 -g` showed the caller's workers asleep in `socket()`, under `expand_files`, while its cores idled.
The first source ports are opened then. A process with threads waits for an RCU grace period when its table of descriptors grows, and steps took 13 to 37 ms. **An endpoint now enlarges the table when it binds.**

The rest was not the NIC's queue, though that had been the guess, and so one limit for all threads was not built. Six threads each had the least limit, 16 KiB, and so sent 5 KB at a time.

| 32 idle cores, before either mend | Flood P50; P99, ms, apart from that stall |
|---|---|
| 694d3396 | 0.82, 0.84; 1.8, 2.2 |
| d6b6849f | 0.97, 1.03; 3.1, 3.5 |
| No stripes | 0.95; 3.1 |
| Six times the limit, and so longer bursts and a longer queue | 1.12, 1.14; 2.9, 2.9 |
| That, with two threads and no stripes | 0.86, 0.87; 2.0, 2.1 |
| `tcp-careful` | 1.17; 4.9 |

So **a burst is now at least 27 us of the measured rate**, whatever the limit. On ten cores of a busy machine the median was 0.96 and 1.11 ms with bursts of 32 KB, for 1.33 and 2.07. The run of both mends on 32 cores was spoilt by a hypervisor that took 13% of them.

## Late hosts

On two shared cores the receiver sent 5,000 grants where the first release sent 39,000. Booking ahead by the lateness lengthened the round trip, and so made runs of 64 KB. Those passed for jitter, which widened the margin to 2 to 5 ms. And 5% of loss was tolerated.

| 25 pushers at 1 Gbit/s on two cores; medians of three runs | Gbit/s | Short calls' P50, ms |
|---|---|---|
| 694d3396 | 0.76 | 0.44 |
| d6b6849f | 0.90 | 2.9 |
| No booking ahead | 0.84 | 2.0 |
| Runs of at most about 130 us | 0.83 | 1.6 |
| No margin for a late host's jitter | 0.85 | 2.7 |
| The rate rises no faster than the pace, as in BBR | 0.82 | 2.6 |
| Neither booking ahead nor that margin | 0.77 | 0.55 |

It is a real trade, so the receiver now chooses. **While its endpoint has short calls, or the host's other endpoints receive too, it makes up for only 200 us of lateness, or one base round trip.** It does not spare the queue once a message is short of time, or the host is CPU-limited.
In a later series that gave 0.76 Gbit/s and 0.9 ms, where the first release had 0.76 and 1.0, and d6b6849f 0.85 and 2.8.

On the VMs, booking ahead cost nothing, and the margin was all of it. With the margin for jitter capped at 4, 1 and 0.5 times the base or the lateness, P99 was 445, 140 and 28 ms, at 1.7, 1.5 and 1.2 Gbit/s. With none it was 25 ms at 1.05, and TCP had 494 at 1.0. **The cap is now 0.5.**

The earlier change's 40% more drops came apart like this, each undone alone on 60 simulated shared ports: a lost grant that counts once, -26%; 5% of loss at late hosts, -15%; growth by 3%, -9%; the cuts for marks, -1%.
The first now needs a delay within the least queue, unless time is short, and the second does not apply while the queue is spared. None of them alone explained the 17% of step P99.

## Latecomers

A server has timed only each session's handshake. So a flow's base was the least that its own grants had taken, and a flow that began behind a queue took that for its path. It added a margin, and the next flow took both.
The audit's trace showed a real queue of 7 ms, of which the pacer saw 1 to 2. The first guess, that ambient delay ratchets, was wrong: it was zero.

**A session now keeps its least round trip, and fairness grants are timed**, so that a waiting flow learns its base early. With a first form of that, the audit's `fifo` had 2.6, 6.3 and 4.1 ms.
But with exact bases, sixty receivers behind one uplink kept their aims on 25 and 42 seeds of 48, for 31 and 48. So a fairness grant now corrects only an error of over 500 us, which leaves 31 and 47.

## Two more faults

- **`starve-tuned` overflowed a socket.** The suspect was the credit of silent messages. But the trace had none, and lost chunks whenever credit passed about 6.2 MB of the kernel's 8.4. Linux frees what has been read only a quarter at a time.
  Credit is now five eighths of the buffer. Two runs on ten cores then dropped nothing there and failed no call. The slowest took 0.7 s, and TCP's 1.6.
- **Pages behind 50 Mbit/s stalled on one seed in 25.** After a pause the rate went back to the link's known 25 Gbit/s, and multiplied the ambient delay into 5 MB of credit. That part of the cap now goes by the rate of reading.

## Faster ports

The step P99s of 8 and 908 ms at ports of 25 and 40 came with `--scale`, which also multiplies the steps, up to 180,000 calls a second. `fifo-25` and `fifo-40` keep the steps as they are.
One run each on 32 cores, at d6b6849f: 2.02 ms for 1.65 when quiet, at 0.99 of `tcp-dscp`'s goodput; and 2.07 for 1.82, at 0.94.

## The cost, and what was not kept

An independent review's scoreboard of 696 loads had 25% fewer drops and 2% less goodput. Errors rose from 42 to 144, nearly all in `crowds:127`, which fails on 11 draws of 24, and on 10 without these changes.

| Not kept | Result |
|---|---|
| The rate rises no faster than the pace | Drops -3%, goodput -0.6% |
| Startup slows once it meets a queue, as in HyStart++ | Drops -3%. The first overshoot stays |
| Startup learns less ambient delay | Drops -2% |

## What each rule is for

[The controller's own entry](the-bulk-controller.md#each-rule-alone) has a load for its main rules. These were switched off as well.

| Rule | What fails without it |
|---|---|
| Rarer fairness grants at a late host | `marks_do_not_keep_a_busy_receivers_link_idle`, and two more tests of pages |
| Their longer wait at such a host, alone | `starve` on one busy core: 5% fewer calls finish, with 65% more fairness grants |
| A larger margin for a slower receiver | `neighbours_without_ecn_drop_little_…`: 5,576 drops |
| Quicker repeats; a quicker line when it is overdue; a smaller share when shut out | Twelve likely tests pass without any one. Without all, and that margin, two backlogs amid loss stall for 507 ms |
| A bound on each thread's credit | Nothing. **It is deleted** |
| `LEAST_SHARE`; the slow fall of a CPU-limited host's rate | No simulated load was found. They stay, since real hosts were not tried enough |
