# Thousands of idle streams through the proxies fill cores, and fail

Found as: an independent review, bindings-17

Kind: Calls that fail though their load fits

Users see: Each idle call through the proxies costs about three probes and three Lanebreak calls a second. With the client, both proxies and the server on two cores, about 2,000 of 12,000 such calls failed.

## How it showed

A grpc-go client opened 12,000 streams that then idled. 2,573 and 1,887 failed, in two runs (P81). 6,000 filled both cores, and none failed. With no proxies the server took no processor time.

## Cause

By reading: `proxy out` gives each call a connection, which it probes every 350 ms, and each stream pulls every 300 ms.

## What was tried

Nothing yet. One probe for all connections would miss a frozen server that shares its port with a live one. The pulls need a change to the protocol of streams.

## Test

An expected failure in `crates/python/tests/test_proxies.py`, which counts only the probes:

    scripts/test-python -k idle_calls
