# A call that has waited nearly all of its time for a successor can end "unknown"

Found as: the black box's rule `closes_are_announced`, in [the last audit](../../runs/the-last-audit.md#the-black-box)

Kind: Restarts, failover and the rest

Users see: A call that has waited nearly all of its two seconds for a restarted server can leave at the last moment, and end *unknown* though it never ran, if all of its request has left and that server is slow to answer.

## How it showed

In `lab/blackbox/run.py --seed 251 tuned-rolling`, on five cores, one call of 10,521 that followed a close ended *unknown* at its timer (P31). That is true, but it never ran, so a safe retry was lost.

Its request had 36 KB. It had waited 1.82 s for its server's successor, and so left with about 80 ms. The caller's short calls then took a few milliseconds, but several long messages to and from that server took 75 to 120 ms.
[An earlier audit](../../runs/earlier-audits.md) saw the like, with 3 ms left.

## Cause

A call stays at its caller only if under 1/32 of its time is left. A request that is still being sent is cancelled with 1/128 left, which is 15 ms (rule D1), and ends "not executed" only if the server's verdict comes by then.
In that run the margin was only about 0.6 ms, by [a bug that is now mended](../fixed/bug-a-call-that-waited-was-withdrawn-too-late.md). What remains is a verdict that takes over 15 ms.

On the virtual network, with the same times, the call ends "not executed" if its grants or its chunks are 100 ms late. If the verdict was late too it ended unknown, even though none of its chunks had left.

## What was tried

The margin is now that of any other call. A larger one would only move the limit, and fail calls that now succeed.
An eighth of the timeout was tried, for calls that have waited for a handshake. Of 100 short calls whose server came after 1.5 to 1.9 s, 14 then succeeded, for 80.
Where answers took 100 ms, it spared 7 unknown outcomes and cost 59 successes. At 300 ms it spared 66 and cost none. It was not kept.

Kept: when the bulk lane stops a request whose last chunk has never left, it says so. It has then dropped the message, so no server can ever have all of it. If the deadline comes before a verdict, the call ends "not executed" (rule O4).
The caller goes by that report alone, and not by its own order to stop, so a bulk thread that is late leaves the call unknown. If the server has answered anything sent since the call left and in its last 250 ms and two round trips, the refusal is what its verdict would have been: `Expired`, or `Cancelled`.
Otherwise it is `Unreachable`, since names and the cache's client must still take the peer for gone.

**It is open that a call whose chunks have all left still ends unknown.** Its caller has then seen just what it would have if the call had run, so it may say nothing else. That is also so for any short call that leaves late.
Which of the two the black box met is not known.

## Test

In `crates/proto/src/tests/restarts.rs`. The case of no grant fails without the fix, and that of late chunks is an expected failure.
Another test stops 2,000 long requests at random points while their server is never heard. It fails if the bulk lane also reports those whose last chunk has left.

    cargo test -p lanebreak-proto --lib -- waited_for_a_successor no_long_request blames_its_server far_away

## Cost

One report between the lanes for each long request that is stopped unfinished. Such a request to a dead or cut-off peer now ends "not executed" at its deadline, where it ended "unknown". In Python that is `Unreachable`, which is no `TimeoutError`.
If the peer died in the call's last 250 ms and two round trips, it takes one more call for a name or the cache's client to give it up.

## Review

An independent review found no false "not executed", by reading and with 5,000 new seeds of the swarm. A request is handed to the bulk lane once and never changes its session. A chunk counts as sent when it is sealed, whatever it answers, and the head never holds the last one.
On real threads, 6,638 long calls and one-way messages had timeouts of 3 to 33 ms. None of the 1,820 that ended "not executed" had run, and 75 of those verdicts were the caller's own.
A stale report would need a later session with the same address and the same 55 random bits. A hedged call says "not executed" only if both legs do. The tests fail without the report, and if it is given for whole requests too.

It found one fault, which is mended. The refusal was always `Unreachable`, so a live server was said not to answer whenever the round trip was over 1/128 of the timeout, and Python's `except TimeoutError` missed the call.

Another review undid that, and its test failed. It then tried round trips of 2 to 280 ms with 44 timeouts each. Every call was "not executed", and a dead server was always `Unreachable`.
But so was a live one for 12 of the 44 at 80 ms, and for 40 at 200 ms: the 250 ms left no time for the answers to two probes. Two round trips are now added, and `a_long_request_that_runs_out_of_time_does_not_blame_a_server_that_is_far_away` fails without either.

A third tried round trips of 1 to 400 ms with 50 to 84 timeouts each. No live server was called `Unreachable`. A dead one always was, and so was one that died 260 ms and two round trips before a timeout of up to 1.9 s.
