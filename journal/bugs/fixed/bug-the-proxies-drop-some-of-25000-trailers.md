# The proxies dropped some of 25,000 trailers

Found as: an independent review

## How it showed

Through the proxies, a call with 25,000 distinct trailers succeeded with about 400 of them missing.

## Cause

h2 leaves out the fields that its map has no room for, which is 24,576 names. It reports that for headers, and not for trailers.

## Options

Refusing only a full map would keep more calls working. But a map may refuse to grow sooner if its names' hashes collide, so the limit has a margin.

## Fix

`check_head` refuses over 16,384 names, and the call ends `UNKNOWN` with that reason.

## Test

`a_call_has_all_of_its_trailers_or_fails`, in which the call with 25,000 ended `OK` before.

    cargo nextest run -p lanebreak-grpc all_of_its_trailers

## Cost

A response with 16,385 to 24,576 names used to arrive whole, and now fails.
