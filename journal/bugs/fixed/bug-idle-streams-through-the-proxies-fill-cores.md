# Thousands of idle streams through the proxies fill cores, and fail

Found as: an independent review, bindings-17

## How it showed

A grpc-go client opened 12,000 streams that then idled. 2,573 and 1,887 failed, in two runs (P81). 6,000 filled both cores, and none failed. With no proxies the server took no processor time.

## Cause

`proxy out` gives each call a connection, which it probes every 350 ms. Each stream also pulls, and is pinged for.

## What was tried

Two cures were built. These are percent of a core for 3,000 idle calls, one run each, on two cores of a very busy machine:

| | Server | `proxy out` | `proxy in` | Of 12,000 calls, failed |
|---|---|---|---|---|
| Before | 40 | 62 | 46 | 1,432 and 12,000 |
| Longer pulls | 41 | 48 | 38 | 1,358, 7,444 and 10,031 |
| Those, and 1,024 probes in an interval | | | | 11,834 |
| Those, and next to no probes | 0 | 35 | 49 | |

So the probes are all of the server's cost, and about a quarter of `proxy out`'s. The failures follow the machine's load, and show no gain from either cure.

- **Longer pulls were kept.** If a client has 500 streams at a server, a `Pull` that follows an empty one is held for 1.4 s, and the streams live by their shared pings. A call's deadline allows no more.
  The wire is the same. 1,000 such calls outlasted a pause of 0.88 s of either proxy, also with the previous release as `proxy in`.
- **Probing a sample was committed and undone.** It probed every connection as soon as one was silent. But a frozen server with few of a shared port's connections would keep its calls for over two seconds, and the calls failed all the same.

The guess that pulls and probes are the whole cost was wrong. With both cut, the proxies still took most of a core. About 30% of `proxy in`'s time was on the pings' thread, mostly in locks: it scans all streams every 6 ms.
Not tried: a longer `REST_FOR_A_STREAM`, and one held call for all of a client's idle streams.

## Fix

All streams between two endpoints now share their calls, which ends the pulls and the pings' scans.

A server's connections take turns to be probed, 64 in an interval, first come first served. One that waits has no timer. If a probe in its turn is unanswered for 100 ms, every connection is probed at once, so a frozen server still loses all of its calls within two seconds.

**A wrong guess:** that the alarm could wait for the end of the interval, if the other connections were then given one interval less. A connection that got its turn just before the alarm kept its call for 2.1 s.

## Cost

This is the sample that was undone before, with the same weakness, now chosen as the lesser harm. Up to 64 open calls, nothing changes. With more, a frozen process that shares its port with live ones is found only when one of its connections has a turn.
If it has a sixteenth of them, that is the first interval 98 times in 100. If it has one of 12,000, that takes up to 66 s. A process that dies is noticed at once, since its kernel resets its connections.

Nothing tells which process holds a connection, short of reading other users' descriptors, so the sample cannot be chosen better.

## Test

    scripts/test-python -k idle_calls
    cargo test -p lanebreak-grpc --lib take_turns

The first was an expected failure with 20 calls, and now has 1,000, with the same limit for each. Twenty calls are still all probed.
