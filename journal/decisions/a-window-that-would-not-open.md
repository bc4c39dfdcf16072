# A window that would not open

## The problem

On 51 VMs near saturation (`machines-steps-51 --scale 12`), calls stalled for up to 973 ms with no fault inflicted. That breaks promise 5.
One such run had been seen before, and we had put it down to a lost packet and a long timer.

That was half of it. The records give each call's start, its handler's start and its end. In the worst runs the responses took 3 to 20 ms and the requests 200 to 900,
and one run had lost nothing in any socket. One session's requests arrived four at a time, every 50 ms. So they were waiting at home, behind the [session's window](stalls-without-faults.md).

A single copy makes a session heed any queue of over 2 ms, for the next few thousand calls. A busy VM adds 50 ms to a round trip, whatever the window: the same session later had twenty calls
out, at the same 50 ms. So the window shrank to its least, for nothing. It bore a longer queue only as its calls waited, at 1 ms for each 20, which makes 50 ms of someone else's delay into a second of our own.
And it then grew by one call in each of those long round trips.

The simulator had not shown this, since its delays are all queues that a smaller window does cure.

## The options

A unit test now models that session: 500 calls a second, a round trip of 50 ms, and one loss in a thousand. Its opposite is a real queue: 30 or 79 callers that offer 110% of 1 Gbit/s for a second, simulated with three seeds.

| | Longest wait in the model, ms | Longest stall (and drops) with 30 callers | with 79 |
|---|---|---|---|
| As it was | 1,154 | 135 (0) | 170 (712) |
| A step of growth for each 10 ms of a round trip | 478 | | |
| What calls wait beyond 50 ms is borne as queue | 436 | | |
| Both | 150 | 210 (804) | 305 (5,401) |
| **Both, but beyond 100 ms** | 196 | 149 (66) | 203 (1,382) |

The last costs a true overload least. At 100.5% of the link nothing changed, and on 100 Mbit/s the faster growth took the stall from 102 ms to 49.

## The other half

With the window mended, the stalls that were left were lost requests. The estimate of the round trip had reached 150 ms, and a call that lost two or three packets waited that long for each.
No wait now exceeds 50 ms and its jitter. That cost no more probes on the VMs: 33 to 42 thousand a run, where there had been 36 to 46.

Every run on the VMs, in ms. Old and new took turns, but the machines' neighbours decide much. These trials had the 50 ms of the fourth row.

| | Longest stall | Step P99 |
|---|---|---|
| As it was | 405, 973, 875, 75, 602, 338 | 192, 674, 342, 66, 382, 114 |
| The window mended | 456, 410, 743 | 187, 263, 172 |
| and the wait capped | 485, 90, 44, 499 | 193, 120, 81, 168 |

## What is left

In the two bad runs one machine's network held packets for 100 to 200 ms and dropped some. Mending a lost request takes a wait, a probe's round trip and the copy's way, and two losses in a row then come to nearly half a second.
That is too near the limit to call cured, and of three runs of the release, on another 51 VMs, one stalled for 561 ms. The others stalled for 56 and 140.

Sending the copy unasked, once a later call has been answered, would save a round trip each time. It was not built: a slow handler among fast ones looks just the same, and each of its requests would be sent twice.
