# With no fault at all, calls are shed because they take 30 ms

Found as: known-2, proto-4

## How it showed

One caller makes 45,000 calls a second on an idle network. Handlers of 20 ms fail none, of 30 ms 24%, and of 50 ms 40 to 45%. A round trip of 45 ms fails 48%.

## Cause

The window is 1,024 even with no congestion, and a call keeps its place while its handler runs, for up to 40 ms. The first probe of each slow call also holds one of 64 retry tokens for a round trip, and an empty budget counts as congestion.

## Fix

The 1,024 are only the first ceiling. It grows by slow start while calls wait for it and nothing is congested, and shrinks while it is half unused (rule R6).
In a session whose last call was found with its handler, a call's first probe is a poll, and costs no token.

## Test

`lab/sim/tests/sim/fitting.rs`: `calls_that_take_tens_of_milliseconds_are_not_shed`.

    cargo test -p lanebreak-sim --test sim calls_that_take_tens_of_milliseconds_are_not_shed

`crates/proto/src/tests/slow_handlers.rs`: `a_steady_rate_of_calls_is_not_shed_because_their_handlers_are_slow`.

    cargo test -p lanebreak-proto --lib slow_handlers

## Cost

A caller whose ceiling has grown can send a larger burst into a port before its window binds. A server with slow handlers that falls silent gets one probe more for each call.

## Review

An independent review read the change and ran the first reproduction again, which holds. In the bursts and hot ports of `recovery`, on one seed, no call failed, as at 416700f. A burst straight after the ceiling has grown was not tried.
