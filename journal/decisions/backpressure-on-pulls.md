# Backpressure on pulls

## The problem

`lanebreak figures pages-10` offers a caller 50,000 pages of 20 KB a second. On ten cores, of which the caller has three, 85,000 to 137,000 of its 140,000 pages failed.
TCP failed none, but only because the lab gives it no deadline: its median page took 2 to 3.6 s. So that load does not fit. The fault was that our goodput fell to almost nothing, and that 30,000 a second, which does fit, collapsed too.

[Earlier attempts](../bugs/fixed/bug-a-backlog-of-pages-feeds-itself.md) had made each waiting message cheaper, and had found a flat profile. Thread by thread it was not flat, in a build from just before the last changes to the controller. Plans took over a quarter of the bulk threads' time at the caller and a fifth at the
stores, and timers a fifth of the caller's background thread. The cipher was not in sight. With 60,000 messages waiting, the scheduler sent a few dozen grants a second.

## Options

One run each, at 50,000 a second, on ten cores of a busy machine. The first four rows had debug assertions on.

| | Failed | Scheduled grants | Fairness grants | Polls |
|---|---|---|---|---|
| As it was | 134,773 | 6,000 | 27,000 | 396,000 |
| No fairness grants | 128,997 | 12,000 | 0 | 396,000 |
| Plans up to 500 ms apart | 138,802 | 1,000 | 40,000 | 353,000 |
| Both, and no polls | 109,689 | 31,000 | 0 | 1,000 |
| As it was | 137,151 | 3,000 | 25,000 | 417,000 |
| **Pulls wait at the caller**, two runs | 0; 25,522 | 142,000; 115,000 | 6,000; 25,000 | 4,000; 16,000 |

So **the wrong guess** was that waiting only had to be cheap. Even when it was free, the requests, handlers and heads of all that was offered came first, and left too little for the bytes. It is receive livelock, and the cure is to refuse work before investing in it.

Cells are failed calls, and the slowest call in seconds.

| Pages a second, cores and rack | Before | Now | `tcp-dscp` |
|---|---|---|---|
| 30,000; ten; the kernel's | 62,267 | 0; 0.8 | 0; 0.3 |
| 30,000; four; the kernel's | 71,873 | 0; 1.4 | not run |
| 15,000; four; the kernel's | 14,205 | 0; 0.7 | not run |
| 15,000; four; processes | 27,685 | 0; 1.2 | 0; 1.5 |

On ten cores of an idle machine, 50,000 a second now fail no call in two runs. The slowest takes 0.7 and 0.8 s, and short calls have a P99 of 7 ms. Over TCP those are 2.1 and 1.5 s, and 1,165 and 749 ms.

A page still costs the hosts up to twice what it costs over TCP. The simulator shows the collapse too: with one core and 30,000 a second, 50,564 calls failed, and none does now.
Offered 2.5 times what it can carry, a simulated caller finishes as many pages as ever, and 99.5% of the others end *not executed*.

## The design (rule R8)

- **Which calls?** Nothing in a request says how long its response will be. A queue for all of a peer's calls would put steps behind pages. So a call waits only if its method has had long responses, and it has a large buffer or the method has had no short one for 2 s.
  The lab had a method for each row. Its methods now tell short calls from the others, which is what the rivals are told.
- **When?** Only at a CPU-limited host. Where the link is the limit, waiting in the bulk lane is harmless, and keeps shortest-first and a byte every 50 ms.
- **Not for a burst.** A crowd must stand for 150 ms. So thousands of pages at one instant all leave, and keep moving as before.
- **How many?** A fixed window would be too small for slow handlers or a long path. The scheduler says only whether it has over 1,000 messages. Each pull that ends is replaced by none if so, and by two if not.
  In a trace the scheduler then held 840 to 1,160 messages, but for one swing to 2,100. Other values than these were not tried.
- **At least how many?** At first 32 for each peer. An independent review showed that others' bursts then cost a peer with handlers of 400 ms 171 of its 1,400 calls. The least window now grows with the handler's time, and none fails.

Pushes were not covered, since their caller could not see that the receiver was behind. [Now it is told](backpressure-on-pushes.md).
