# A lone receiver keeps a longer queue than it needs

Found as: an independent review

Kind: Waits of over 500 ms, and queues

Users see: Without priorities, long messages add about 300 us to short calls on a link of 2 Gbit/s, where the first release added 100.

## How it showed

The first release's controller had tests which allowed a queue of 150 us on a quiet link, and of 100 us after ambient delay had ended. In the simulator it keeps 96 us at 2 Gbit/s, and 89 us at 10 Gbit/s after jitter. This one keeps 314 and 129.

## Cause

The target of rule B1 is itself longer than that on a slow link, so that receivers behind one port agree on it. The second figure was not traced.

## Tests

`lab/sim/tests/sim/ambient_delay.rs`, as expected failures.

    cargo test -p lanebreak-sim --test sim -- a_quiet_slow_link the_queue_is_short_again
