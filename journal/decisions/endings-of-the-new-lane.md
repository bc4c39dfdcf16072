# How the new lane drains, closes and drops a key

**The problem.** The old lane's goodbye is a CLOSED and a RESET for each session, and a session is in one partition at each end. In [the new lane](the-new-lane.md) a session has channels, which open with no round trip and lie in different shards.
So a closing server may never have heard of the channel in which a call is crossing its goodbye, its shards close one after another, and declared calls raise no watermark. P222 must hold all the same: such a call ends *not executed*, at once.

## The rules

These replace their namesakes in [the protocol](../../docs/protocol.md) when the old lane goes.

**S3.** A closing server says **goodbye** in each channel, by a CLOSED. Its `first` is no lower than one above the highest number that the channel has accepted, declared or not. Its `mask` has a bit for each channel of the session that the server has opened.
**The server then accepts no call in that channel, nor in any that the mask lacks, and welcomes nobody.** The caller's calls from `first` on, and all in those other channels, end *not executed*. It sends no further call in the session.
A channel whose first packet comes after the close gets its goodbye in answer to that. *Policy:* a CLOSED is sent three times, and a closed server reads on for up to 250 ms while a session that it has just welcomed has no channel.

**S4.** A session is **unconfirmed** until its first channel is opened. *Policy:* the oldest of 16,384 unconfirmed sessions makes way for a new one.

**S9.** A draining server refuses new calls, and repeats DRAINING in each channel in which it keeps an accepted bundle, until those are acknowledged or expire. A long request that has been announced goes on in a drain, and not after a close.

**K8.** A server forgets the sessions of a key that it has dropped, with all of their channels.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Which number CLOSED names | The highest that was *accepted* | The watermark, which would tell a declared call that had run that it had not. And the highest that was *recorded*, as [the wire's first draft](wire-version-4.md) had it. That is true too, but a call whose refusal was lost during the drain then ends *unknown*, which a test of the old lane forbids |
| A channel that the server has never heard of | CLOSED lists the opened channels, and the caller's shards share that. The shard with the crossing call sees it at that call's first timeout | Lingering for every session that might yet open a channel, which is every session. Sending a CLOSED in all eight channels, for eight times the keys and packets |
| Shards that close in turn | The first close shuts the acceptor. A shard that is then asked to open a channel closes itself | A barrier across the shards' locks |
| An answer that a goodbye has overtaken | The goodbye is kept in the session for good | Only withdrawing the trust, as for a RESET. The late answer proves the session again, and the next call leaves for a dead server |
| Redundancy | Three CLOSEDs, in packets of their own | Two CLOSEDs and two RESETs. A RESET spares the next call but not the crossing one, and needed a rule for which callers are recent |
| Thousands of goodbyes | A queue, which fills the outbox whenever that is empty | All at once. Ten thousand callers of eight shards need 240,000 frames, and the outbox holds 32,768 |
| A hello after the close | Dropped, so its calls wait for the successor | A welcome, as in the old lane. Its session was owed no goodbye |
| Where the keys are | In the acceptor, beside the sessions | In each shard. A shard that got two changes late would expel a session that another had just welcomed under the newer key |
| Who forgets a session | Any shard that has one of its channels. Unconfirmed ones are in one queue, with one timer | A timer in the shard that welcomed it. A flood of replayed hellos would leave a minute's worth of timers behind the sessions that it displaced |
| A caller's close | One last pass, and then every call ends | Ending them first. A step only forms a bundle, so a stream's last word would never have left |
| Bundles that wait for a successor's watermark | One ordered map for the shard. The first of a channel's asks for all | A list for each peer, which was searched for each bundle that joined it, and an INHERIT for each bundle |

## What is left

- **A call that moves to a successor takes one round trip more than in the old lane**, since the watermark is not in the welcome. With round trips of 600 ms, a call that crosses a crash runs out of time before it hears, and ends *unknown*. `a_restart_costs_no_call_of_such_a_caller_while_its_calls_wait` shows it.
  The welcome is as long as the hello already (K7), and other shards would still need INHERIT, so a second way was not built. [That was wrong](what-the-old-tests-found.md#the-watermark-is-back-in-the-welcome), and INHERIT has gone.
- A channel that was never opened learns of the close only if another channel of its session gets its goodbye, or its own packet reaches a lingering server.
- An endpoint's count of sessions is of channels, so it leaves out unconfirmed sessions.

## Checks

`bundles/tests/endings.rs` has a test for most rows, and 300 seeds in which shards drain, close and restart amid loss. `lab/planted/bundles-*.patch` has the old server's planted bugs again, and those that channels make possible.
