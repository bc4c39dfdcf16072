# A backlog in rounds

**The problem.** In `lanebreak mesh limit`, 64 processes on four cores carried 0.65 of TCP's rate. A few calls failed first, and a little further on most did.

**The cause.** TCP's server reads all that one connection has, and answers it in one write. So a host that falls behind gets cheaper, until it keeps up.
Our reader took 32 packets in order of arrival, which among 63 peers is hardly more than one each. A host that was a second behind still made a send for nearly every answer, and stayed behind.

## The design

While handlers are quick, a reader takes up to 1,024 requests from its socket, and then serves them peer by peer. It reads no more until they are done, and yields after each 256 or 2 ms.
Without the bound by time, up to 608 requests of 30 us ran between two turns of another task. With it, the most in 25 runs was 209.
At first a round counted as quick unless two requests in a row were slow. An independent review mixed the two kinds, and kept another peer waiting for 928 ms.
Now one in 32 may be slow, a peer's turn lasts for one batch of answers, and the socket is read again after 50 ms.
Slow requests still wait in the socket, where their callers see the queue.
The background thread no longer starts the requests of a reader that has a lease, since it had to make a task of each.

A caller that is itself behind puts its retries off by as long as packets have waited in its socket.

## Each change alone

Four meshes ran side by side on an idle VM of 32 cores, for 3 s each (9ee15439, `mesh.py`). The machine's capacity differed from one column to the next, so compare only within a column.
The last three rows ran straight after the first four. The trial's rounds had no yields. Cells are failed calls, and the step's P99 in seconds.

| Calls a second | 190,000 | 210,000 | 230,000 |
|---|---|---|---|
| TCP | 468; 2.3 | 0; 1.3 | 1,062; 2.3 |
| As it was | 172,040; 2.7 | 66,689; 2.4 | 253,296; 3.6 |
| **Rounds** | 65,615; 2.8 | 0; 1.1 | 0; 1.5 |
| Rounds, and no retry for 1.5 s | 3,701; 1.6 | 0; 1.0 | 9; 1.4 |
| Rounds, and no congestion window | 29,030; 3.7 | 36,210; 4.2 | 19,246; 3.8 |
| Rounds, and neither | 65; 1.1 | 0; 0.7 | 0; 0.6 |
| The same, and Nagle's rule holds requests of up to 2,800 B, for longer | 0; 0.4 | 0; 0.8 | 991; 2.0 |

Putting retries off was tried beyond the limit, on a VM that was then slower (86b0a38c). Cells are failed calls, and probes for a thousand calls.

| Calls a second | 180,000 | 210,000 | 240,000 | 270,000 |
|---|---|---|---|---|
| TCP, failed or late | 413,442 | 509,716 | 827,711 | 980,592 |
| Rounds | 203,828; 79 | 427,973; 59 | 575,200; 51 | 737,107; 44 |
| **and retries put off** | 226,740; 33 | 224,217; 28 | 266,072; 31 | 527,146; 31 |
| and a reader that yields after 200 ms, not 2 | 218,720; 94 | 334,060; 105 | 384,595; 81 | 594,243; 127 |

In the two middle rows another 40,000 to 91,000 calls ended late. So beyond the limit there is still a cliff, but TCP has one too.

**A wrong guess:** that a reader's 2 ms should be processor time, since one that often loses its core gets little done. On a loaded machine that seemed to save probes.
It did not on the idle one, and `tests/healing.rs` failed in three of five runs with it.

## A CPU quota

`lanebreak figures quota --quick` fails 16,254 calls, and TCP none. Without polling or spinning for the lock, and with retries put off, it was 9,802. Three more runs that also lacked relief, retries, windows or Nagle's limits gave 16,400 to 18,000.
So no rule is the cause. In profiles of the throttled host on a loaded machine, spinning took 3 to 10% and the background thread 10 to 25%.
A guess at the second: the quota runs out again within a reader's grace, so two pauses in a row pass for a blocked reader.
