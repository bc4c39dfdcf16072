# Recovery, paths and terms on the new lane

## Paths, addresses and terms

Sections P, V and T hold as they are. The old lane's policies are sound and own their state, so `Steering`, `Prober`, `Doubts`, `Tokens` and `OwnAddresses` are shared, and only what feeds them is new (`caller/{network,terms}.rs`).

| Question | Chosen | Why |
|---|---|---|
| What a session's channels share | A new channel begins with the latest token, terms and round trip. Open ones test by themselves | To follow another channel, each packet would read shared state. A fault of the path costs each channel one test |
| The choice of path | By shard | Only a shard knows which of its tries a timeout is for |
| A welcome that saw an unfamiliar address (V3) | It is ignored, and the next hello leaves when the most urgent call's patience ends | No session exists meanwhile, so its calls stay *not executed* |
| A TEST for a channel that has not opened | It is answered as for an address that is not validated | The path may be dropping every packet that would open it |
| What explains stuck calls, so that tests are put off (T3) | A round trip 110 ms above the least | The old lane asked its congestion window, which has gone |

## Loss recovery

**The problem.** In the first form each bundle backed off by itself, to 40 ms, and asked the budget when its own timer fired. A paused server then had to read every caller's retries of every bundle before any new call.
In the scoreboard's `outages`, 7 of 17 ordinary loads failed 13,457 calls, where the old lane failed none.

**R4.** *Policy* (`caller/pace.rs`): a channel's timeout is at least twice its latest response time, up to 40 ms, and 1.25 times its latest round trip, up to two and a half timeouts. A try is not retried while echoes show its server reading older ones.
An answer to a retry counts as a repair only if the channel has counted a lost packet since the first try (W10). Otherwise the retry was needless, and raises the floor.

**R5.** *Policy* (`caller/retries.rs`): overdue bundles wait for the budget by channel. Channels that answer go by deadline. One that has left two retries unanswered is *silent*: it waits as long as its silence, up to 200 ms, and may use only half of the bucket.
Hellos, and the questions to a successor, back off likewise.

A server echoes the latest stamp, so one that reads a request and its copy together seems to answer the copy. The old lane had a flag for that in each piece. The count of losses was already on the wire.

An echo's `served` replaces the old lane's stopwatch, which worked that time out from stamps. Without it, a push on a path of 30 ms was put down to its handler for 442 ms.

### Figures

Simulated. `lanebreak scoreboard --quick`, ordinary loads, against the old lane. Gates were being tuned meanwhile, so the last step is not of these rules alone.

| `outages`, 17 loads | Failing loads | Errors | Bystanders | Step P99 over the old lane's |
|---|---|---|---|---|
| Each bundle by itself | 7 | 13,457 | 1,147 | 2.24 |
| With R4 and R5 | 4 | 1,349 | 130 | 1.70 |
| With later gates, and hellos that back off | 1 | 0 | 74 | 1.12 |

The backoff of hellos alone took that load's bystanders from 214 to 74. In `fitting`, `slow-peers` and `late-callers` no ordinary load fails, and the step P99 is 1.01, 0.80 and 0.99 of the old lane's.

Each rule was then switched off alone, on those four families.

| Without | Failed calls, ordinary; rare | Verdict |
|---|---|---|
| Nothing | 246; 19,798 | The old lane has 0 and 5,820. Most of the rare ones are steps that a gate shed amid jitter of 200 ms |
| The channel's own round trip | 207; 21,675 | Kept, on weak evidence |
| A floor of its own for one late server | 245; 19,861 | Kept for a scripted test |
| The wait for the server's socket | 341; 19,979 | Kept |
| The wait for our own socket | 246; 19,798 | Kept for a scripted test |
| Repairs by counted losses | 237; 19,839 | Kept, though it gains nothing here: otherwise a needless retry earns two tokens and lowers the floor |
| A ceiling from the bundle's own round trip | 246; 19,947 | Kept for a scripted test |
| Response times from needless retries | 170; 19,977 | Removed |

The three scripted tests were run with those rules off together, and not one by one. So **the wrong guess** was that the timeout's formula mattered. Nearly all of the gain is from backing off by channel.

The swarm found one fault. Retries were sent only by a pass that had read its socket, though their timer could lie at zero, and the simulator spun on it.
