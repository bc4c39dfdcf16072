# With no fault at all, calls are shed because they take 30 ms

Found as: known-2

Status: open

## How it showed

One caller makes 45,000 calls a second on an idle network. Handlers of 20 ms fail none, of 30 ms 24%, and of 50 ms 40 to 45%. A round trip of 45 ms fails 48%.

## Cause

The window is 1,024 even with no congestion, and a call keeps its place while its handler runs, for up to 40 ms. The first probe of each slow call also holds one of 64 retry tokens for a round trip, and an empty budget counts as congestion.

## What was tried

An independent review's sketch grew the ceiling by slow start while nothing was congested, and made a slow call's first probe free. It passed the test, and is not finished.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim calls_that_take_tens_of_milliseconds_are_not_shed

## Cost

None yet.
