# A paused client kept `proxy in` from exiting, long after its deadline

Found as: an independent review, ops-16

## How it showed

A grpcio client was stopped during a call with a deadline of 2 s and an answer of 3 MB. `proxy in` still ran 40 s after SIGTERM. An idle connection that did not answer held a drain for 6.1 s.

## Cause

Three waits knew nothing of deadlines: for the call's status to be written, for the socket to take it, and for the socket to send it. And every connection got five seconds to read, even with nothing to read.

## Fix

The ledger keeps each call's deadline until its answer has left the socket, and no wait outlasts the latest. The five seconds count from the last answer.

## What else was considered

A fixed limit would cut off a call that has no deadline, whose client would then see `UNAVAILABLE` of a call that ran. The latest deadline of all a connection's calls would let one old call without any hold the drain for good.

## Test

    cargo test -p lanebreak-grpc --test proxies -- past_its_deadline an_idle_connection

The review's script now sees an exit after 1.1 s. It was given `--server-checks-uploads`, since its server has no interceptor.

## Cost

Three more system calls for each write that follows the end of a call.
