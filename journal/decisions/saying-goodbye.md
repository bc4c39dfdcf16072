# An endpoint that closes says so

## The problem

One soak of three had a whole step end "outcome unknown: the peer restarted". Its peers close and bind ten times a second, on
ports that the kernel picks, and a caller trusts a session for 750 ms after its last answer (rule S5). So the guess was a new peer
on the port of one that had just gone. A test that closes a server, binds another there and calls it failed in that way five times of five.
The soak's own ports were not recorded, so this shows that the cause is enough, not that it was the one.

No promise was broken, but every quick restart of a drained server did the same to its busy callers.

## Options, by reasoning; only the last was built

- Send the lost calls again in the new session. The caller cannot know that the old server never ran them.
- Trust a session for less time. Every caller that pauses would pay a round trip more often, and a window would remain.
- An authenticated goodbye that lists what was run. It could settle calls under way too, but is a new frame and a new proof.
- Send the RESET that exists already. It is only a hint: the caller greets before it trusts the session with another call.
  No outcome rests on it, so forging or losing it does no harm that was not possible before, and the wire is unchanged.

## What it gives

That test passes, and a call begun just after a close with no successor ends "not executed" where it was "unknown". A call that
crosses the RESET still ends unknown, as does one just after a crash. The RESET is sent once, and only to the confirmed
sessions heard from in the past two seconds, 16,384 at most for each express thread.

## Arriving too late

An audit of rolling restarts had 2 calls in 11,446 reach the successor with 4 ms left, and end *unknown*. That was true, but had they stayed at home they would have ended *not executed*, which is safe to retry.
So a call no longer leaves in the last 1/32 of its time, which is 59 ms by default. It costs the calls that would have made it: a shrunken `chaos` went from 693 errors to 723, and to 756 with a sixteenth.
A call that leaves a little earlier can still run out of time.

## A hello that came too early

A later audit had all 137 calls that one host was holding for a restarted server end *unknown*, 11 ms after the server was back. The outcome was true, and none had run, but they should have succeeded.
The server had six express threads. Its sockets are bound one by one, and only then is the kernel told how to steer between them. A hello in that gap gave the caller a session on a thread that its calls never reached.
The right thread then disowned the session, and the caller waited out rule S6's 10 ms and gave it up.

| Option | Why, or why not |
|---|---|
| Each thread drops hellos from peers that are not its own | Exact, but a test on every packet of the express lane, for a gap that comes once |
| A filter that drops everything until the steering is in place | The kernel counts those as drops, which we report as a full buffer |
| **Empty the sockets once the steering is in place** | Chosen. To the caller it is a lost hello, which it repeats |

A test that sends while it binds 50 groups of 32 sockets failed 20 times of 20 before, and none of 300 after. A packet that the kernel has routed, but not yet queued, can still slip through: that takes a core that stops in just that microsecond.
