# A gRPC server was told of time that its client had already spent

Found as: an independent review

## How it showed

A server believed in 3.0 s when its client had 2.14 left.

## Cause

`grpc-timeout` was passed on as it came.

## Fix

A server writes what is left until `Exchange::deadline`, which [allows for the time on the way](bug-a-streams-handler-believed-in-time-already-spent.md), into `grpc-timeout`,
and `proxy out` does so again once it has a connection. They add 20 ms, so that the client's timer still fires first. Time that a request spends in a TCP socket is
not known, as in plain gRPC.

## Test

`crates/grpc/tests/proxies/deadlines.rs`: `a_server_is_told_only_of_the_time_that_is_left`.

    cargo test -p lanebreak-grpc --test proxies deadlines -- --test-threads 1

## Cost

None known.

## Review

An independent review paused `proxy out` for 0.8 s of a 3 s deadline, and a grpcio server was told of 2.23 s. An upload to gRPC's C core is
[told of more](bug-grpcio-took-a-cut-upload-for-a-whole-one.md), on purpose.
