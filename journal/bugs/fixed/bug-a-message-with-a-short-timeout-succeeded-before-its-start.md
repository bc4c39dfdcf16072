# A one-way message with a short timeout succeeded before its handler had started

Found as: an independent review of 0e476101, history-1

## How it showed

An idle Go server got messages of 4 MB with timeouts of 4 to 24 ms, and was killed as soon as `send` returned. About a third of the confirmed messages had never reached their handler (P16).

## Cause

A handler that gives no sign counts as started after 50 ms and the time for a copy. That wait was cut to half of the time that the message had left, so that it could still succeed. Go was then still copying the request.

The same mistake had a second form: the wait went by the clock, so a pause of the whole server counted as time in the handler.

## Fix

The wait is never cut. A message whose time runs out first ends *unknown*, which is true. The wait is counted in ticks of 10 ms, so a pause of the process counts as one tick at most.
The review's script then had 78 messages confirmed, and none of them lost. [One thread that alone stands still](../open/bug-a-one-way-message-succeeds-while-its-thread-stands-still.md) is still open.

## Test

    cargo test -p lanebreak --test api -- too_short_to_show a_pause_of_the_whole_server

## Cost

A message with a timeout under 50 ms ends *unknown* if its handler runs for longer than that timeout without yielding. Such a handler costs the watchdog a waking every 10 ms until its message is confirmed.
