# A large fleet lost calls to a server that had been replaced

Found as: an independent review, record-5, C29 to C31, and the first lead of `once`

## How it showed

A server with 400 quiet callers was killed, and came back with an empty `/dev/shm`. Of 2,000 calls, 136 ended `SessionLost`, seconds after it was back (P28). A container with `--ipc=host` and a new network namespace failed 300 of 300.

## Cause

With over 256 sessions at either end, a request left without a handshake for 10 s. Only the watermarks could then show that it had not run, and nothing can promise that a successor will find them.

## Fix

The rule is deleted, with the guesses about IPC namespaces and aliases that served it. A quiet session is checked by a handshake, in a fleet of any size.
P221 promised the two packets. [No protocol can keep both it and P28](../../decisions/sessions-that-last.md#proofs), so it is [now broken](bug-a-quiet-session-costs-a-fleet-a-handshake.md).

## What else was considered

A congested caller has an exception too. It was removed in the commit "Try a handshake before every call in a quiet session". These are the failed calls of the shrunk `relapse`, on seeds 1 to 20:

| Rule | Failed calls |
|---|---|
| With the exception | At most 1,566, the test's limit |
| Without it | 32,231, and seed 1 never recovers |
| Without it, trusting a session for 995 ms and as of when the call began, which is the most that P28 allows | 8,802 |

That load takes 60% of its switches at two packets a call, and most of its calls find a quiet session. So it fits only without handshakes. A collapse of the whole fleet is worse than a needless *unknown*, so the exception stays, as [an open bug](../open/bug-a-successor-without-watermarks-costs-a-call.md).

## Test

`crates/proto/src/tests/successors.rs`: `a_crashed_host_whose_address_soon_passes_to_another_costs_a_fleet_no_call`, which was an expected failure, and `a_fleets_call_to_a_host_that_died_a_second_ago_is_not_executed`.
The tests there that need a call to leave unchecked now use a session that has just been used.

## Cost

A call after a silence takes a second round trip. One server had 19,200 callers, in `lanebreak bench --only fleet`. These are the ranges of three runs in turn, on 32 idle cores. 06034f89 has all the other fixes until then too.

| | 5,625 calls a second: 44806875 | 06034f89 | 56,250: 44806875 | 06034f89 |
|---|---|---|---|---|
| Packets a call | 2.12 | 3.60 to 3.61 | 2.02 to 2.03 | 2.22 to 2.23 |
| Median call, us | 105 to 117 | 192 to 204 | 117 to 144 | 187 to 204 |
| The server's processor time a call, us | 57 to 61 | 89 to 94 | 23 to 26 | 32 to 35 |
| Paused for 1 s: back in, ms | 88 to 115 | 313 to 315 | 631 to 659 | 988 to 1,131 |
| Killed for 1 s: back in, ms | 208 to 240 | 371 to 389 | 675 to 742 | 1,577 to 1,718 |
| Killed for 1 s: failed calls | 0 | 0 | 0 to 11 | **8,626 to 9,680** |

In the last case TCP fails 9,872 to 10,690.
