# An audit of the release

This is an independent audit on six separate VMs, by someone who wrote none of the library. The last full check was of 95f0df7.

**Whole and Once held. Every call ended within 2 s, though one step overran a shorter timeout of its own. Moves is not kept on busy hosts**: the last
check had no needless error, but the same long-message code had three in the check before it. Fast was not judged.

## How

A harness on the public Rust and Python interfaces records each call's start and end, and each run of a handler. It compares every byte with data drawn from the seed.
A separate checker judges the record by 49 rules. Each rule was given a spoiled record, and all 49 caught it. Neither program shares code with the lab, or is kept here.

Each VM had two cores, with a busy loop on each, and `rmem_max` and `wmem_max` of 212,992. The network was a tunnel of about 1 Gbit/s, with no priority queues.
Clocks were aligned before each run, and drifted by 3 ms at most.

- **Three runs of 60 s with faults**, the third at three times the rate of steps. Uneven traffic: calls, steps of up to 300, arrivals, quorums, backups, cancellations, timeouts, gathered and
  scattered messages of up to 8 MiB, streams both ways, three rival writers of one object, and the vLLM connector between stand-in engines, with pools in place and staged.
  In all there were 9 kills, 3 drains, 12 pauses of 0.3 to 3.5 s, 6 partitions of 5 s (half of them one-way), and 3 spells of 1 to 3% loss, two with repeated and reordered packets.
  Each plain Rust call was also made over TCP at the same moment, to tell whether the load fitted.
- **Three runs of twelve traces without faults**, each played by TCP alone and by Lanebreak alone. They run from steps only to 50 pulls of 2 MiB at once. TCP finished all 36 within 1.2 s.

An error is *needless* if TCP's calls at those hosts took 1.2 s at most, and neither host was down, cut off or paused for over 0.9 s then or in the second before (three, for Python).
A seed fixes the traces and the kills and pauses. It does not quite fix the traffic of a run with faults, whose threads race.

## The last check: 511,682 calls

| Promise | Judged | Verdict |
|---|---|---|
| Whole | 485,761 requests and 473,373 responses, 8,112 of them into scattered buffers | Held |
| Ends, within 2 s | 511,182 calls. The other 500 died with their callers | Held |
| Ends, within a shorter timeout and 100 ms | 16,225 calls | **One step of 24 did not**: see below |
| Once | 485,761 calls that ran, and 17,597 "not executed" | Held |
| Fast | | Not judged: it needs priority queues and free cores |
| Moves: no wait of 500 ms | 3,939 responses, timed as they were written | Held |
| Moves: no needless error | 439,366 calls | None this time, but **not kept**: see below |
| A restart costs no call a second later | 12 restarts | Held |
| Backups and quorums | 85,658 hedged calls, of which 1,519 ran on both hosts; 5,610 saved from a faulty peer; 5,404 quorums | Held |
| Streams: once, in order, never falsely complete, ended in 2 s | 2,321, of which 213 met a crash or a partition | Held |
| Transfers: whole, fenced, ended in 2 s | 236 pushes, 93 superseded, 8 resumptions; 230 pulls | Held |
| The connector: exact, nothing for a forged offer, no read or write after freeing, gives up in 2.6 s | 1,188 requests, 848 loaded, 156 forged or for another prompt, 15 with a silent peer | Held |
| Python's lent pages: left alone, and returned once | 3,728 calls, 3,320 loans | Held |

## What was found

**Long messages that fit can be refused on busy hosts.** In the last check, traces with long messages took 1.3 to 4.5 times as long as over TCP. A load that TCP needs
half a second or more for is therefore at risk. Every such error had a true outcome. These are all the runs of the hardest trace, 50 pulls of 2 MiB from five hosts:

| Code | Seed | TCP, ms | Lanebreak, ms | Refused |
|---|---|---|---|---|
| Before a7c6d64 | 1 | 923 | 1,910 | **1** |
| The same, with 4 MiB socket buffers | 1 | 1,048 | 1,864 | 0 |
| a7c6d64 | 1 | 590 | 1,371 | 0 |
| 7d82c91 | 1, 2, 3 | 615, 855, 1,084 | 1,247, 2,031, 1,651 | 0, **3**, 0 |
| 95f0df7 | 1, 2, 3 | 705, 896, 1,097 | 1,313, 1,428, 1,459 | 0, 0, 0 |

Nothing about long messages changed between the last two rows, so the last is no sign of a cure. With 1% loss and some reordering, two lone pulls of 7.4 MB were refused before a7c6d64,
where TCP took 304 and 508 ms. That commit changed the response to loss, and none has been refused since, but one took 1,859 ms against TCP's 201.

**A restart cost a call 4.8 s later**, at 7d82c91, while a third host was cut off. The call ended "unknown". The handshake was being skipped whenever the caller's window bound. 95f0df7 narrows that, and states
the remaining exception in the promises. It did not recur, but it had been one call in 360,000, so that is weak evidence.

**A step with a timeout of 30 ms ended after 189 ms**, at 95f0df7, with a true "not executed". It was made 1 ms after its process woke from a pause of 3.5 s. TCP calls from that process then took 46 to 192 ms,
so its threads were probably short of a core. The record cannot prove that.

## Two corrections to the audit itself

- One rule took the signal to a draining client for its death, and so blamed a stream's handler that ended 1.88 s after the client really closed. It now counts from the client's recorded end, with the same 2 s.
- At 7d82c91, four calls of the trace with the three refusals were recorded at 2.02 to 2.03 s. Their start had been noted before the harness filled 100 MiB of buffers, and their handlers ran 0.16 s or more later.
  A second stamp, just before the call, was added during the last check. It came up to 154 ms after the first. No call of the last check passed 2 s by either stamp. Lanebreak's times in the table above are from the first, so they include that delay.

## Not covered

Real switches, NICs and GPUs; real vLLM engines, and more than one rank; more than six hosts; messages over 32 MiB and objects over 3 MiB; sustained overload; damaged or forged packets; one dead path among many;
loss of power; stepped clocks; names and key rotation; one-way messages; stalls of requests, which the interface does not show; Python's streams and transfers; a stream's and a server's memory bounds; gRPC, tower and the cache.
