# A caller took a response that was read too late

Found as: an independent review of 0e476101, a lead in its report on the lanes

## How it showed

A handler may reuse a `Lent` response with no `on_return` after two seconds. The review suspected that a server which wakes from a pause reads a grant before its timers, and sends from that memory later.
That does harm only if the caller still takes the bytes. On the virtual clock it did: a caller that had paused too read its socket before its timers, and the call succeeded with chunks that arrived two seconds after it was made. It was not tried on real processes.

## Cause

Only timers ended a call, and they fire after the socket has been read, so that a pause of the caller's own costs no answer that came in time.

## Fix

In both lanes, a caller ignores a chunk of a response that reached its host 100 ms or more after the deadline (rule D3). Whatever was read after the two seconds arrives later than that.
A check at the server would not do, since a pause can fall between its reading of the clock and its copy.

## Test

It fails on 0e476101.

    cargo nextest run -p lanebreak-proto a_response_that_arrives_two_seconds_after

## Cost

One comparison for each chunk. Where the kernel gives no time of arrival, a caller that has paused past its call's end gets a timeout for a long response that lay in its socket.
