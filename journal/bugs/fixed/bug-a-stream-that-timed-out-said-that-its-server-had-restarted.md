# A stream that ran out of time said that its server had restarted

Found as: a test that failed in 4 to 10 runs of 100

## How it showed

An `lbgrpc` call with a timeout of 50 ms ended `UNKNOWN`, "the peer restarted or forgot the session", and not `DEADLINE_EXCEEDED`. A stream in any language could end `SessionLost` for `TimedOut`.

## Cause

A server broke a stream off if its handler returned after its deadline, or could not start by then. The client was to blame any failure on its own deadline, which it took to have passed.
But the server's deadlines can be the earlier. A bundle states the earliest deadline of its calls, which may differ by a 128th of their time, and `start_by` is early by the way back (rule D4).
Go's outbox puts calls of different ages into one bundle, so `lbgrpc` showed it first. A trace showed a handler that had returned at its deadline, and its end arriving 15 us before the client's.

## Fix

Such a run now says nothing. The stream ends by its client's own timer, and the server forgets it at its timeout, which is never sooner.

A new ending on the wire, "out of time", was the other way. It would end a stream up to 15 ms before its timeout, and gRPC could not tell it from a silent server, which is `TimedOut` too but not `DEADLINE_EXCEEDED`.

## Test

A relay shortens the `Open`'s deadline by 500 ms. Both tests failed before. Two streams that were opened 12 ms apart showed nothing, since polling a call sends its bundle.

    cargo test -p lanebreak-stream --test streams a_stream_times_out_though

## Cost

The server keeps such a stream until its timeout, or until its client's `Close`.
