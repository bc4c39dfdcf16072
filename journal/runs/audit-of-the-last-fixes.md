# An audit of the last fixes

These are two independent audits on six separate VMs, each by someone who wrote none of the library: one of 8141584, and the same again of the mended code, cf1759b.

**On the mended code, Whole, Once and Moves held. Ends was still overrun, by up to 295 ms**, nearly always while the caller's Tokio runtime was late too.
Random loss no longer shut out short calls, as it had at 8141584. The mended code ran on faster VMs, and in trials long pulls that fit were still refused under loss. Fast was not judged.

## Repeated on the mended code

The harness, rules, seeds and plans of faults were [the same](#how), and each run was made once: 1,841,873 calls. Two things differed. **The VMs were faster:** TCP's 50 pulls of 2 MiB took 485 to 714 ms, not 759 to 884,
and the old code was not run on them. And the network's faults fell about 0.6 s earlier against the kills and pauses.

| Promise | Judged | At 8141584 | At cf1759b |
|---|---|---|---|
| Whole | 1,727,009 requests and 1,662,517 responses | Held | Held |
| Once | 1,707,123 calls that ran, and 93,829 "not executed" | Held | Held |
| Ends, at all | 1,815,961 calls | Held | Held: no hang or crash |
| Ends, within 2 s | 1,637,833 | 1,986 did not | **542 did not**, in 24 steps or lone calls, by up to 212 ms |
| Ends, within a shorter timeout and 100 ms | 175,054 | 114 did not | **30 did not**, in 8 steps or lone calls, by up to 295 ms |
| Moves: no needless error | 1,368,141 | 22,907 were shed | Held |
| Moves: no wait of 500 ms within a response | 1,850 | Held | Held: 197 ms at most |
| A backup saves a call from a faulty peer | 38,575 | 272 failed | Held |
| Streams: ended in 2 s of silence | 887 clients and 341 servers | One did not | **One client took 2,048 ms** |
| Streams: ended at their timeout; no needless end | 870; 5,068 | One was late; 37 were shed | Held |
| All other rules: handlers' deadlines, restarts, quorums, failing fast, streams' contents, transfers, the connector and loans | | Held | Held |

- **Loss.** With seed 3, the hottest caller's median short call was 4 to 41 ms in each second of the two spells of loss, and TCP's 5 to 42. In all runs 1,384 calls with shorter timeouts were shed, not 21,653. No rule judges those.
- **Thirty of Rust's 31 overruns came with a late runtime**, all on one host, and all but one within 3 s of a heal or a pause. The ticker was held up for 66% of the delay or more, and the sleeping threads for 29 ms at most.
  Six of them spanned a pause of their own process, and ended about 193 ms after it woke, 3,403 ms after the first began.
- **The other, a step of 41 that took 2,204 ms, is probably the harness's.** Its start was recorded at the instant that its process was stopped for 301 ms. Without that it took 1,903. It is counted above.
- **Python's `call_into` can still end late while its controls are on time.** One call overran, not ten: with a timeout of 20 ms it took 132, while a plain thread woke 2 ms late. So the wait for a worker thread was not the only cause. The rest is not known.
- **The late stream's controls were on time too.** The cut was one-way, and the rule counts from the cut, though the server could still reach the client. It ended 1,906 ms after that server was paused.
- **The traces** had no error, and their slowest call took 1,254 ms. Fifty pulls of 2 MiB took 902 to 1,195 ms, and with 1% loss 1,182 to 1,254 against TCP's 699 to 848. The rolling restart broke no rule.

**The author's trials** used the same harness at twice the rate, and are not counted above. Their records show no wrong byte, double run or false outcome.

| Trial | Calls | Rules broken |
|---|---|---|
| A draft of the window, seed 101, spells of loss | 217,613 | **A pull of 7.4 MB was refused**, where TCP took 426 ms. A Python call of 8 ms took 125, and a Rust call of 30 took 144. A stream's timeout was 106 ms late |
| A second draft | 217,818 | **A pull of 5.8 MB was refused**, where TCP took 619 ms |
| A third draft | 219,560 | A step of 300 with a timeout of 30 ms took 146. The connector recomputed one request, which had reached its decoder 3.4 s into a lease of 4 |
| The mended code, seed 103, four partitions, and no TCP calls | 459,262 | **A Python call of 20 ms took 341**, while a plain thread woke 16 ms late |

In the last, no Rust call overran, and the ticker was at most 70 ms late. That points at the harness's TCP calls as what holds up the runtime. It is one run, with another seed and no kills or pauses, so it does not prove it.
Nothing since the drafts was aimed at the refused pulls.

**A reading of the library's changes** since bc0cccc found no bug, and one weakness, which was not tried. All of a caller's peers share one mean fall, and no fall is capped.
So one jittery peer, or one round trip that falls by 0.6 s, can make the window ignore loss behind up to 50 ms of real queue, until some hundreds of samples have brought the mean down.

The rest of this entry is the first audit, of 8141584.

## How

A harness on the public Rust and Python interfaces records each call's start and end, and each run of a handler. It compares every byte with data drawn from the seed.
The connector's scheduler and worker are driven directly, by stand-in engines. A separate checker judges the record by 43 rules. Each rule was given a spoiled record, and all 43 caught it.
Rules and seeds were fixed before the runs that count. Neither program shares code with the lab, or is kept here.

Each VM had two cores, with a busy loop on each, and `rmem_max` and `wmem_max` of 212,992. The network was a tunnel of about 1 Gbit/s with no priority queues, and TCP used BBR.
Beacons between all hosts showed when each path was cut, and aligned the clocks. *Controls* ran beside the calls: a plain timer for each deadline, a 10 ms ticker on the same runtime, and a sleeping thread on each core.

- **Three runs of 100 s with faults**, seeds 1 to 3, the third at twice the rate of steps. Uneven traffic: calls, one-way messages, steps of up to 300, arrivals, quorums, backups, cancellations, timeouts,
  gathered and scattered messages of up to 8 MiB, streams both ways, rival writers of objects of up to 12 MB in a folder, and the connector with pools in place and staged.
  In all there were 15 kills, 5 drains, 19 pauses of 0.3 to 3.5 s, and 12 partitions of 5 s, half of them one-way. Each run had 10 s of 1% loss, and 10 s of 2% loss with 2% repeated and 5% reordered.
  Rust calls were also made over TCP at the same moment, except short hedged ones.
- **A rolling restart** of all six under the same load, seed 4.
- **Six runs of ten traces without faults**, seeds 1 to 3, with and without 1% loss. Each trace was played by TCP alone and by Lanebreak alone.

An error is *needless* if TCP's calls at those hosts took 1.2 s at most, and neither host was down, cut off or paused for over 0.9 s then or in the second before.
A seed fixes the traces, kills and pauses. It does not quite fix the traffic of a run with faults, whose threads race.

## The verdicts: 1,809,658 calls

| Promise | Judged | Verdict |
|---|---|---|
| Whole | 1,632,215 requests and 1,567,124 responses | Held |
| Once | 1,615,709 calls that ran, and 152,098 "not executed" | Held |
| Ends, at all | 1,779,396 calls. Another 4,844 died with their callers, and quorums cancelled the rest | Held: no hang or crash |
| Ends, within 2 s | 1,607,711 calls | **1,986 did not**, in 134 steps or lone calls. The longest took 2,564 ms |
| Ends, within a shorter timeout and 100 ms | 171,685 calls | **114 did not**, in 13 steps or lone calls |
| No handler starts 100 ms past its deadline | 1,623,511 runs | Held |
| Fast | | Not judged: it needs priority queues and free cores |
| Moves: no wait of 500 ms within a response | 1,834 responses, timed as they were written | Held: 276 ms at most |
| Moves: no needless error | 1,326,165 calls | **22,907 were shed**, all with seed 3 |
| A restart costs no call a second later | 26 restarts, 140,271 calls | Held |
| A backup saves a call from a faulty peer | 38,298 calls | **272 failed**, all with seed 3, under loss |
| Quorums; failing fast to a suspect, in 100 ms | 12,709; 4,731 | Held |
| Streams: once, whole, in order, never falsely complete | 7,146 | Held |
| Streams: ended in 2 s of silence; at their timeout | 929 at the client and 362 at the server; 872 | **One** client took 2,456 ms; **one** timeout was 102 ms late |
| Streams: no needless end | 5,013 | **37 were shed** as they opened. None that had opened was lost |
| Transfers: whole, fenced, ended in 2 s, no needless error | 934 pushes, of which 422 were superseded; 465 pulls; 375 resumed; 227 silences | Held |
| The connector: exact, nothing for a forged or ended offer, no write after freeing, gives up in 2.6 s | 2,788 requests, 1,864 loads compared, 428 forged or for another prompt, 78 silences | Held: 2,041 ms at most |
| Python's lent pages: left alone, and returned once | 8,704 loans | Held |

The rolling restart by itself had no overrun and no needless error, and no hedged call with a live host failed.

## What was found

**Random loss shuts out short calls.** With seed 3, the hottest caller made about 2,600 calls a second. Within two seconds of 1% loss, its median short call went from 19 ms to 1,150 ms, where TCP's took 26.
From four seconds in, just after a pause of another host, it was shedding most steps, and did so until the loss ended. The spell of 2% loss did the same, and steps were shed for over 2 s after it.
Another 10,689 calls failed in that spell where TCP too took over 1.2 s. Seeds 1 and 2 had no such error, but in all 21,653 calls with shorter timeouts were shed, which no rule judges. Every outcome was true.

**Rust's overruns came with a late runtime.** All 137 came as a partition healed or just after a pause. In each, the ticker on the same runtime was held up for 65% of the delay or more,
and the sleeping threads for 51 ms at most. So the host was running, and the runtime was behind. That runtime also carries the harness's TCP calls, which return in a rush then.
The record cannot tell whether they or the library's own reading held it up. The two late streams are of the same kind.

**Python's `call_into` can end late while its controls are on time.** Ten calls overran, all with errors. Three took 2,035 to 2,066 ms, and one with a timeout of 20 ms took 279.
In nine, a plain thread that slept to the same deadline woke within 51 ms, and in five within 7. This points at the library, perhaps at the wait for the lent buffer.

**Long messages that fit were not refused**, though they are slower than TCP's. No trace had an error, including the seven with loss that TCP did not finish in 1.2 s. The slowest call of each, in ms:

| Trace | TCP | Lanebreak | TCP, 1% loss | Lanebreak, 1% loss |
|---|---|---|---|---|
| 50 pulls of 2 MiB, six rounds | 759 to 884 | 1,260 to 1,416 | 855 to 1,372 | 1,344 to 1,539 |
| The same beside steps | 1,012 to 1,142 | 1,250 to 1,331 | 1,049 to 2,334 | 1,379 to 1,398 |
| 50 pushes of 2 MiB | 736 to 887 | 1,149 to 1,239 | 982 to 1,234 | 1,273 to 1,639 |
| 200 pulls of 256 KiB | 444 to 546 | 556 to 1,059 | 705 to 1,020 | 830 to 1,133 |
| 5 pulls of 8 MiB | 424 to 562 | 580 to 870 | 446 to 616 | 1,131 to 1,217 |
| One pull of 32 MiB | 612 to 641 | 914 to 1,017 | 630 to 684 | 1,176 to 1,262 |
| Lone pulls of 7.4 MB | 203 to 327 | 237 to 282 | 242 to 381 | 556 to 616 |
| 1 MiB each way between all | 229 to 291 | 343 to 441 | 273 to 448 | 413 to 519 |
| Steps of 36, for one second | 39 to 48 | 23 to 24 | 1,236 to 2,379 | 46 to 334 |

## The other runs

Four trials, of bc0cccc with seed 100, came first. None had a wrong byte, a double run or a false outcome.

| Trial | Calls | Result |
|---|---|---|
| Loopback, with kills and pauses | 229,933 | No rule broken |
| The VMs, with faults | 225,862 | Under 2% loss with repeats, reordering and a dead peer, 6,551 needless errors; 208 hedged calls and 13 streams failed too. Three steps took up to 2,013 ms, and a Python call of 20 ms took 158 |
| The ten traces | 13,039 | No error |
| Spells of loss, and no other fault | 349,982 | The hottest caller's median reached 285 ms with 1% loss, 1,006 with 2%, 365 with repeats and reordering alone, and 1,626 with all three. Three streams were shed, and two Python calls overran. **A pull of 7.6 MB was refused**, where TCP took 603 ms |

**An earlier audit, of ce16084, was left unfinished.** As a partition healed, seven steps ended after 2.006 to 2.117 s. Short timeouts were overrun by up to 396 ms after a pause, and plain Tokio timers seemed as late.
Three fail-fast calls waited 0.3 to 0.7 s. It saw no error in 21 rounds of 50 pulls of 2 MiB, the worst taking 1,808 ms against TCP's 727.

## Corrections to the audit itself

- In a trial, one call was recorded at 2,017 ms, of which 139 were the harness allocating its buffer. Since then the buffer is made first. Python's timer for each call, and aligning the clocks every 8 s, were also added after the trials.
- The checker blamed a 38th stream, in the rolling restart, for being told "draining" a few milliseconds before the drain began. That is an error of alignment: the clocks moved by up to 34 ms in 8 s in that run, and 14 in the others. The rule was left as it was.

## Not covered

Real switches, NICs and GPUs; real vLLM engines, and more than one rank; more than six hosts; messages over 32 MiB; sustained overload; damaged or forged packets; one dead path among many; loss of power; stepped clocks;
names and key rotation; stalls of requests, and waits for a response's first byte; the budget of hedges; Python's streams and transfers; pushes from files; memory bounds; gRPC, tower and the cache.
