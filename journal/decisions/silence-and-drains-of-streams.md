# How long a stream outlasts silence, and how a drain ends

## Silence

A worker that froze for 2 s lost all of its streams, where gRPC survived 5 s. Only Rust had a way out, `patient`, whose 8 s were fixed and which cost a round trip.

**The setting is the pause that is outlasted, and not the limit.** A user knows how long a collection takes, and cannot know that a limit must also cover two holds and a recovery.
So a silence `p` gives a hold of `p / 10`, between 0.4 and 1.6 s, and a limit of `p + 2 * hold + 1.1 s`. A call's deadline allows no longer hold.
The first version left 200 ms for the recovery, as the default does. By reading, that was too little: after a long outage the calls that were out have ended, and the monitor needs up to 400 ms to find the peer again.

Streams with different silences have different trunks. One trunk with a limit for each stream would need a timer for each, which is what trunks did away with.

A stream with a long silence must outlast the loss of its first answer. `patient` did so by putting nothing in that answer. Now the answer is a frame like any other, which the server keeps until the client says that it has it.
Those words wait for up to 100 ms, and share a call. At 5 ms they were an eighth of the cost of `lbgrpc`'s quiet steps.

Three Python servers and a client with 150 streams at a time were stopped in turn for 4.9 s, with a silence of 5 s. No stream whose handler had begun was lost, of 4,700 on each lane.
Those that were opened during a freeze failed, as *not executed* or *unknown*. Opening them again would be safe only at the same process, which a client cannot tell.

## Drains

One subscriber held `drain` open for ever. A drain now tells its handlers, and may have a limit.

| Option | |
|---|---|
| End the handlers' responses cleanly at the limit | A stream that was cut short would look complete |
| Only tell the handlers | One that is stuck, or whose reader has stopped, still hangs a rollout |
| Tell them at once, and break the rest off at the limit | Chosen. The clients get *unknown*, and the drain waits 100 ms at most for them to hear |

`drain` without a limit still waits for every stream, since programs rely on that.

## Members

`any()` counted a stream only while its first call was open. A stream now holds its member's count until it ends. A service does not open a stream again by itself, since only the application knows where to go on.
So it only [reports its members](../../docs/streams.md#following-every-members-events), as whole lists: a reader that is late needs no queue, and cannot miss the last change.

`srv:` takes several names, because Kubernetes gives each named port a name of its own. Its targets go through the code of a listed host name, and so have its checks of reused addresses.
If one name's lookup fails the whole list stays as it was, since half of a list would move keys.
