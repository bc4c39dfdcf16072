# `close` can return with a port still bound

Found as: runtime-13

## How it showed

When two threads closed at once, P+1 was still bound in nine cases of ten. With no descriptor to spare, P stayed bound.

## Cause

The second thread found the bulk lane's handles gone, and did not wait. Releasing a socket needed a new one.

## Fix

Every caller waits for the bulk threads, unless it is itself a lane's thread. The socket that takes the others' places is made when the endpoint starts.

## Test

`crates/lanebreak/tests/api/lifecycle.rs`: `close_frees_the_ports_though_two_threads_call_it` and `..._there_are_no_descriptors_left`.

    cargo test -p lanebreak --test api close_frees

## Cost

One more descriptor for each endpoint. `Socket::release` became `release_to`. A `close` on a lane's own thread now waits for neither lane.

## Review

An independent review bound both endpoints' addresses again at once after each of 222 rounds of load, in which they were also closed from destructors. Every bind succeeded.
