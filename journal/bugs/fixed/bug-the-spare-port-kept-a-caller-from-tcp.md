# The spare port kept a caller from TCP

Found by: an independent review, on real processes

## How it showed

UDP passed by only one source port in four, and the server had `tcp=True`. Of 120 new callers, 8 got `Unreachable` for 2 to 3.5 s. Before echoes had a spare port, none of 184 did.

## Cause

An echo that returned to the spare port showed that UDP worked, so the caller did not connect. But no lane can send by that port, and the lanes' own were all dead.

## Fix

The spare port is used only once TCP has carried the packets for a second, to learn that UDP is back. A caller that then finds no path falls back again.
A first try used it from the moment of the fallback. The caller then left TCP within a millisecond, 1 of 120 still had an error, and the test below failed. With the round, none of 120 had one.

## Test

    cargo test -p lanebreak --test tcp an_echo_that_no_call
