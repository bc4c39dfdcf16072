# Thousands of idle streams through the proxies fill cores, and fail

Found as: an independent review, bindings-17

Kind: Calls that fail though their load fits

Users see: Each idle call through the proxies costs about three probes and one to three Lanebreak calls a second. With the client, both proxies and the server on two cores, over 1,000 of 12,000 such calls failed, and on a busy machine nearly all.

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

## Test

An expected failure in `crates/python/tests/test_proxies.py`, which counts only the probes:

    scripts/test-python -k idle_calls

The longer pulls have their own:

    cargo test -p lanebreak-stream --lib -- many_idle an_idle_stream
