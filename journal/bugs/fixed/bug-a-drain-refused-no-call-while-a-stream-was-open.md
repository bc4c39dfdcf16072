# A drain refused no plain call while a stream was open

Found as: an independent review of 0e476101, suspects-4 and design-3

## How it showed

One stream of 5 s was open. From 0.5 s into the drain, all 60 new calls ran, in Go and in Python, and Go's `/readyz` stayed at 200 (P30, P184).

## Cause

Streams need their endpoint to go on taking calls. So C, Python, the commands and tonic's `serve` each waited for the streams, and only then drained the endpoint. Two of them withdrew readiness first.

## Fix

`Endpoint::drain_after` owns the order, and all four use it, as the guides do. It fails readiness and refuses plain calls at once, waits for the streams, and then drains.
A long request that was announced before it goes on, and withdrawals pass, as in any drain.

`Endpoint::drain` itself does not wait for streams. Programs call it after `drain_within`, and a stream whose reader has stopped would hold them for good.

## Test

    cargo nextest run -p lanebreak-stream refuses_plain_calls

## Cost

One test of a field for each request. A handler of a stream can no longer make plain calls to its own endpoint during a drain.
