# Turning each mechanism off

`proto` should have fewer lines than the first version's 10,001, and about 100 named constants. It had 10,909 and 178, without its tests. **Both aims are missed.**

## What went

| Change | |
|---|---|
| `derive_more` and `hex` | in place of ten implementations of traits, and of printing and parsing a key |
| A long message is described once | The bulk lane had copied it field by field |
| Seven constants were three things | The two seconds of a call, the time for which a session is kept, and the longest timeout |
| A call that is with its handler is polled like any other parked call, every 40 to 80 ms | It was polled after twice its age, from 5 ms on. In `noise-handlers` a call takes 2.49 packets for 2.64, with the same P99. If an answer and its notice are both lost, the repair is now later |
| A request is withdrawn with 1/128 of its time left | There was also a cap of 12 ms, on what is 15 at most |

That is about a hundred lines and six constants. Other cures of the same round added more, and the release has 11,074 lines and 183 constants.
40,000 new seeds of the swarm, a quarter from each range, then passed.

## What each mechanism is for

Thirty-four small mechanisms were given a switch, and turned off one at a time under the protocol's tests. If those passed, the simulator's were run, with its table of scenarios and 6,000 seeds of the swarm.
The caller's window and backlog, the outbox and the pacer were left out. Two went, as above. Twenty are needed:

| Turned off | What fails |
|---|---|
| Withdrawing a request before its deadline | It ends in doubt |
| A timeout's ceiling; its wait for a slow handler; the short lossy spell at the start | A test each of recovery or of steps |
| Ignoring an overtaken round trip | A path that holds packets is taken for an overload |
| The notice of an answer; the top priority for an old copy | A lost or starved head waits |
| A smaller earning for a slow handler | Only the budget's own test |
| Passing; refusing a plan sooner | A mid-size message waits for a wave; a hopeless call costs the others |
| Keeping a sender's path | Each new flow meets the cut again |
| Polls that share packets; a chunk at a time after a silence | Long messages that are shut out clog the port, and sixty receivers behind one uplink fail their test |
| Calling off a path's trial; growing an unused queue limit | The same sixty receivers. The second also slows a first shard |
| Waiting for a server's socket | Slow hosts do not come back after a pause |
| A larger share for fairness grants | A built-in scenario breaks a promise |
| Asking again for a hedge; the least window | Seeds of the swarm |
| Not timing the welcomes of `connect` | No test, but `hot-port` takes 44 ms in place of 10 |

Twelve fail no test, and move the table little or not at all. Each is one to ten lines, and was kept for a case that the table does not show. These reasons are argued, not measured here.

| Kept | For |
|---|---|
| A reordering window that adapts, and one that is longer around a change of path | RACK has the first. Without either, the longest stall on a lossy path rose from 96 to over 130 ms in one row |
| A loss counting for four congested rounds | The same, to 144 ms in two rows |
| A sender that makes up for waking late | Busy cores on a slow link, where a real call was refused |
| An allowance for a peer's clock | A least round trip keeps an error for good |
| A repair earning once | A response of six packets would earn twelve tokens |
| A sender ignoring an absent receiver | Dead receivers must prove no overload |
| No growth while a sender holds its grants | RFC 7661 |
| A probe as soon as a sender is back; probes 200 ms apart at most | A stall after a long outage |
| A suspect's first probes coming sooner | An adopted or briefly suspect peer is cleared sooner |
| More credit for other ports once one has worked | Random loss must not pass for a firewall |

## What was not done

- One estimator for RFC 6298 in both lanes saved two lines, and its rounding moved 15 rows of the table.
- A crate for sets of ranges would save 60 lines. It was not tried: the duplicate table stands on them, and they keep their usual one range inline.
- Leaving short messages to `malloc` saves 89 lines and six constants, and [doubles a call's allocations](putting-the-house-in-order.md#memory-two-ways-where-there-were-five).

Losing all twelve would not give a tenth of the lines that are over. The rest are features that the first version lacked: hedging, suspects, paths, gathered payloads and partitions.
