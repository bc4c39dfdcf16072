# If a closing server's one packet was lost, its caller's next call ended "unknown"

Found as: W15

## How it showed

A server closes, and the network loses its RESET. A call that begins 100 ms later ends *unknown*, though the successor is up. So does a call that crosses the RESET.

## Cause

A close sends one RESET for each session, once (rule S3). Without it the caller trusts the session for 750 ms. Once the request has left, no successor can say whether the old server ran it.

## Fix

A goodbye is now four packets, of which any one ends the caller's trust. Two have a sealed CLOSED frame, which names the first call that the server has not heard of, and promises that none from there on will run (rule S3).
So a call that crosses the goodbye ends "not executed", with no need for the server to stay. It ends when it did before: when a successor answers, or at its deadline.

No goodbye can be sure to arrive. The loss of all four packets, or of both CLOSEDs, is [an open bug](bug-a-goodbye-that-is-all-lost-costs-the-next-call.md).

## Test

`crates/proto/src/tests/restarts.rs`: `a_goodbye_that_is_lost_once_still_spares_the_next_call`, `a_call_that_crosses_a_goodbye_is_not_executed_and_the_one_before_it_is_unknown`, and two more.

    cargo test -p lanebreak-proto --lib goodbye

## Cost

A new frame in wire version 2. A close sends four packets to each recent caller, where it sent one.

## Review

An independent review found no false "not executed". `no_call_that_a_goodbye_calls_not_executed_has_run` closes a server amid short, long and one-way calls that are lost, repeated and reordered, on 200 seeds.

It found that a session which had been idle for 2 s got no goodbye, though a welcome had just made its caller trust it. It now does: `a_caller_that_has_only_just_checked_its_session_is_told_goodbye_too`.
A session's [first call](bug-a-first-call-that-crosses-a-goodbye-ends-unknown.md) still gets none.

A second review ran the test of closes on 5,000 more seeds, with that goodbye in place, and found no false "not executed".

A third found that there was only one CLOSED, so its loss left a crossing call unknown. It is now sent twice, in packets of their own.
`a_call_that_crosses_a_goodbye_is_not_executed_whichever_one_packet_of_it_is_lost` failed before.

A fourth read how the second CLOSED is taken. It says what the first does, is sealed for its own session, and can only end trust, so a late or repeated one makes no outcome false.
With 199 callers, each gets its four packets. The format is as it was, and so are the vectors and the dissector.
