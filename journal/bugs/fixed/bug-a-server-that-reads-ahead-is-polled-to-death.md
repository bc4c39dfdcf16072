# A server that reads ahead is polled until it cannot catch up

Found as: an independent audit

Kind: Calls that fail though their load fits

Users see: A nearly full server with inline handlers and hundreds of callers never works off the backlog of a pause, and thousands of calls fail.

## How it showed

The audit's scene `behind` failed 2,588 calls of 26,066. The server sent and received 8.0 datagrams a call, where 694d3396 has 2.3 and fails none.

## Cause

[To be fair to its peers](bug-a-flood-of-offers-shuts-out-another-caller.md), a reader left its handlers for the socket every 50 ms. So the backlog waited in the server, and not in its socket.
Each call's retry was then answered with WORKING, and the call was polled until its turn came. A parked call holds no slot, so no window saw the queue either.

## Fix

A reader does not read ahead while 32 peers or more take turns, since no few of them have then caused the backlog. The scene holds on that seed, with 2.4 datagrams a call. On seed 9417 no call fails, but 2,965 wait over 500 ms, which was not traced.

## Test

    lab/audit/run --seed 7311 behind

`fair_queue_tests.rs` checks only the count of peers. The simulator's servers do not read ahead.

## Cost

A flood from 32 addresses delays other callers, as it did in 694d3396. [That was mended later](bug-a-flood-from-32-addresses-delayed-other-callers.md).
