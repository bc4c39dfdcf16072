# What the old lane's tests found in the new one

**The problem.** When [the lane of bundles](the-new-lane.md) became the only one, 57 scripted tests, three of the swarm's seeds and two of the endpoint's tests failed. Each held the lesson of an old bug.
This entry has those that were not about windows or pages. All figures are from the virtual clock.

## The watermark is back in the welcome

A call that crossed a crash needed four round trips: RESET, HELLO, INHERIT, and its own. At 600 ms that did not fit.

| Option | Verdict |
|---|---|
| INHERIT and WATERMARK frames, as first built | A round trip more, a stage of a bundle, a map, and a timer with its own backoff |
| Both, with the welcome for the first partition | Two ways to do one thing |
| **The HELLO names the sender's channel, and the WELCOME has its watermark** | Eight bytes more in each. Two frames, the stage and the map go |

**The wrong guess** was that one HELLO stands for many channels, so that the others would still need a frame. That is true of first contact. But a partition with open calls gets a RESET of its own, and has always answered by its own HELLO.

## Suspects: the promises stay

[The monitor](one-monitor-of-liveness.md) had bought fewer probes with two promises. With over 40 dead ports a call waited for two timeouts (P38), and a port inherited its host's silence (P39).

| Option | Hellos a second for a dead rack of 320 ports | Verdict |
|---|---|---|
| 100 a second, and a call renews old evidence | 218 to 242, on real processes | A returned peer stays in `suspects()` for its turn, which is 24 s among 2,400. A service sends it nothing meanwhile |
| Every port each 400 ms, as bcfcbf23 did in each partition | 800, calculated | Twice what the promises need |
| Every port each 800 ms | 400, calculated | One lost probe hides a lone process's return for 1.6 s. The old test of 200 suspects forbids it |
| **400 ms, and 800 ms where a host has several watched ports** | under 450 | Every call ends at once. The first answer from a host has its other ports tried afresh |

A refused call also brings a probe forward, so a port that is often called is tried twice a second. What is left: if the only probe to the first process of a returning host is lost, a lone call a second later can be refused.

Inheritance went. It failed calls to a process that was starting beside a dead one after 100 ms, where it should have had 2 s. A silent host's known ports are now probed eight at a time, and count their silence from that probe.
So they are suspect 100 ms after the first. **The cost:** a port that was never called needs its own 2 s.

## An idle peer sleeps

With the congestion windows back, an idle peer cost 2,559 bytes, where P116 allows 2,000.

| Option | Bytes | Verdict |
|---|---|---|
| Box the peer, so that the table's slack is small | about 2,200, calculated | Not enough |
| Box the window too, and drop it when idle | about 1,900, calculated | The next field would break it again |
| Keep only the channel's numbers, as a server does | about 1,400, calculated | A fleet's pair is quiet for 3.4 s on average, so half of its calls would derive keys |
| **After 2.5 s keep the channel, with its keys, and the path** | **1,591** | New fields of a peer or a link cost an idle peer nothing |

Waking costs three allocations. That has not been timed.

## The other faults

| Find | Cause | Cure |
|---|---|---|
| A server drew 320 copies of each request in 6 ms | A STATUS with an invented stamp passed for the answer to a new probe | An echo counts as no later than the latest probe |
| Copies piled up at a caller that could not send | Nothing knew that one was waiting | The outbox holds the only other reference to a block, so its count tells |
| A narrow step took 369 us behind a wide one, for a bound of 250 | Frames left by age alone | A pass's requests go first if they are a quarter of what waits, or less |
| A paused caller's next call was refused once | A reading of the server's clock had lain in the socket, and replaced a good one | The wait counts, as far as the reading before bears it out |
| A far server was blamed for a call that ran out of time | The round trip was the bulk lane's, which stops at 50 ms | The true one |
| Calls waited up to 650 ms, and not their turn of under 400, as a server worked off a pause | Light callers took the backlog for an overload, and began limits | No limit begins for a light caller while a wait that began at 200 ms or more is falling. Doing so for all callers failed five tests of the gates |
| A server that had another's session name could not be called | The same nonce got the same name | A refused name ends the handshake |

The swarm's seeds were each played with 400 draws of chance, which told a fault from bad luck. The old lane failed on none of these draws.

| Seed | Failing draws, before; after | Cause |
|---|---|---|
| 55000000164 | 259; 0 | Each probe of a suspect counted as its handshake's first, so all had the marks that the path dropped |
| 55000000052 | 283; 0 | A backup seemed to have begun after the first leg left. Its tenure was ignored, its start drifted with the allowance for its clock, and a withheld leg never asked again. The last two cures took it to 234, and the first to 0 |
| 50000000993 | 169; 12 | Polls shared packets that were too large for the path, while relayed grants made the server seem to answer. A bundle that is ignored now starts a test by itself. **The rest is not traced** |
| 10000103427 | 85; 0 | Before its first answer a caller has one token, and a silent peer took it every time |
| 50000110984 | 45; 0 | A dead peer took every turn to try an unmarked hello. Each handshake now gets one after 800 ms |
| 50000000765 | 9; 0 | Each silent peer's path was tested only at its next retry. A fault that is found now has them all tested |

Fresh seeds then found two faults of the day's own work, in 7 of 6,000: the owed hello was sent marked for ever if its channel had given marks up, and a stale estimate of a queue kept a lone request's path from being tested.

## Two bugs that only seemed mended

Two expected failures had stopped showing. [The suspect behind two dead paths](../bugs/open/bug-one-of-many-suspects-returns-late.md) returned every 400 ms, in step with the probes: at other moments it takes 1.15 s, as before.
[The test of a path amid jitter](../bugs/open/bug-jitter-puts-off-the-test-of-a-path.md) had become quicker, until the windows came back. Both stay open.
