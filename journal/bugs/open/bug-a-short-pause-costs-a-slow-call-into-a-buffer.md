# A short pause of its member costs a slow call into a buffer

Found as: an independent review of the fix for history-4

Kind: Restarts, failover and the rest

Users see: A declared `call_into` through a service's `any()` or `or_next()` leaves a member that is silent for 100 ms, and starts again at the next. If its handler takes longer than the time that is then left, the call ends *unknown*, though the first member was back in time.

## How it showed

A handler took 1.1 s, and its process was stopped for 0.3 s after 0.7 s. 8 calls of 8 ended `TimedOut`. On 0e476101, with no pause, or with no buffer, all ended well after 1.1 s.

## Cause

Such a call has [a standby](../fixed/bug-a-call-into-a-buffer-stayed-with-a-dead-member.md) in place of a backup, so its first try ends when the second begins.

## What was considered

Nothing was built. To stay once half of the time has gone would not save this call, which moves at 0.8 s. A longer patience would cost the calls whose member has died.
A cure keeps both tries, and lends the buffer to the one whose response begins first. A try now takes its buffer when it is submitted.

## Test

    cargo test -p lanebreak --test services briefly_silent
