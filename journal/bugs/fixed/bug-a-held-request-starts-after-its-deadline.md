# A handler started long after its call's deadline

Found as: proto-8

## How it showed

A caller of wide steps was stopped for 3 s. After 4 of 10 such pauses, some handlers started 1.1 s after their calls' deadline. On a virtual clock, requests that the network holds start
0.9 to 43 s after their calls have ended. The outcome, "unknown", is true.

## Cause

`time_left` is fixed when a request is queued, and the server counted only that, from the request's arrival (rule D1). Time in the caller's queue and in the network was not counted.

## Fix

A server tells its clock, in each welcome and every 100 ms beside its answers. Each request states its deadline on that clock, and no handler starts after that (rule D4).
A reading is old when it arrives, so the stated deadline errs early, by the way back.

It can be far too early, if the caller's clock has stood still or the reading was held up. So a request that seems late on arrival is not refused. It is left unrecorded, and its caller is told the time and asked for it again.
Only a caller that still waits does so. For the same reason the stated deadline decides only whether a handler starts: one that runs is stopped by the old, later deadline, or by its caller.

Having the server track the least `arrival - stamp` was not built. It cannot tell a held request from a clock that has stood still, and errs late by the way there.

## Test

`crates/proto/src/tests/deadlines.rs`: `a_request_that_the_network_has_held_past_its_deadline_does_not_start`, and others for both sides: long paths, and clocks that drift, stand still or come round.

    cargo test -p lanebreak-proto --lib deadlines

## Cost

- Wire version 2. A request's frame and a welcome each have 4 more bytes, and a session's answers 13 more every 100 ms.
- A caller whose clock has stood still pays a round trip, once. If it stood for just under a call's timeout, that call has only the rest in which to start.
- Clocks are now compared by their rates. A server whose clock is slower by 100 parts in a million can start a handler about 0.3 ms late, and one whose clock has stood still, later by that time, until it is next heard.
- `Request::deadline` is [still the later one](../open/bug-a-handler-was-told-of-more-time-than-it-had.md).
- The table of simulated scenarios moved as any change of a packet's length moves it. The worst: the short calls' P99 went from 181 to 199 us in `shuffle` and from 38 to 41 ms in `saturate`, the peak port from 6 to 50 KB in the two `uplink-path` scenarios, and `steps-kill` has 267 errors for 266.

## Review

An independent review read the change for loops, wraps and hostile readings, and found none. It mended two ways in which a held request could still start late:

- A stream's handler starts on a task of its own, which looked only at the later deadline. It now looks at the stated one: `a_handler_does_not_start_late_if_its_open_was_held_on_its_way`, in `crates/stream/src/server/liveness_tests.rs`.
- A caller's thread that was held up in its turn dated a reading by the turn's start, and so stated deadlines too late for up to a second. A reading is now dated by its packet's arrival:
  `a_request_does_not_start_late_if_its_caller_was_held_up_in_the_turn_that_read_the_clock`.

The library's own check had no test. It now has `a_request_that_was_held_on_its_way_and_then_waits_for_its_runtime_does_not_start_late`, in `crates/lanebreak/tests/api/deadlines.rs`.
One more cost was seen by reading: a welcome that was held up leaves the calls that waited for it that much less time in which to start.

A second review only read the dating by arrival. A reading that is dated after the turn's start is carried back correctly, and the driver bounds each date by the time of reading.
