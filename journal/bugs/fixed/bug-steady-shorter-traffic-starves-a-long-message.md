# Steady shorter traffic starves a long message until it is refused

Found as: bulk-1

## How it showed

Simulated, at 10 Gbit/s: beside 8 Gbit/s of messages of 128 KB, one of 256 MB was refused, though the capacity left over would
carry it. On real sockets 6 of 25 pulls of 64 MB were refused beside steady pulls of 1 MB, where TCP took 0.2 to 0.5 s.

## Cause

The plan makes a message urgent when it would be late at the rate of the whole link. But an urgent message got only the first of
eight places, and the seven other flows filled the link.

## Fix

While a message is urgent and there is a queue, normal ones fare like deferred ones. With no queue they are not held back, so a slow
urgent sender does not leave the link idle. The urgent flow's window grows and is cut as those of all the flows that give way would be
together (rules G3 and B1). In the simulated `starve`, on plain hosts, 64 MB now take 0.6 s for 1.7.

## Test

`lab/sim/tests/sim/long_messages.rs`: `cargo test -p lanebreak-sim --test sim a_long_message_is_not_starved`

## Cost

The shorter messages wait for the long one sooner. In that `starve` their median is about 180 ms for 120, and the slowest 365 for 260.
Pages at 80% of a link, beside two messages of 48 MB, have a median of 44 ms for 16, and the slowest takes 142 for 59.

## Review

An independent review ran 138 random simulated loads against 416700f: messages of 9 KB to 2 MB, pushed and pulled, in bursts, beside long ones and steps, with loss, jitter, pauses and busy cores. None had an error that had none before.
On real processes, the long request of `lab starve` at 31% came within 0.7 s in six runs of six.
