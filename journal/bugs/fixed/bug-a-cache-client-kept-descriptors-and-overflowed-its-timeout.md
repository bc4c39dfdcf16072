# A closed cache client kept every stream's descriptors, and an endless timeout made one panic

Found as: an independent review

## How it showed

After `close`, a client with eight streams kept 120 file descriptors on three cores, and more on more, until it was dropped. With `timeout: Duration::MAX`, the second batch of an outage panicked.

## Cause

A closed endpoint keeps its descriptors, and each stream is an endpoint. The timeout was cut to two seconds for calls, but not for the probes' sums.

## Fix

`close` dropped every stream but one, until [closing an endpoint came to free its descriptors](bug-a-closed-endpoint-keeps-its-descriptors.md). The timeout is cut once, for both.

## Test

`a_closed_client_keeps_no_more_file_descriptors_for_having_had_many_streams` and `a_timeout_that_is_longer_than_any_call_does_no_harm_in_an_outage` in `crates/cache/tests/cache.rs`.

    cargo test -p lanebreak-cache --test cache

## Cost

None.

## Review

An independent review saw both tests fail without the fix, and pass twenty times beside busy loops.

For a while the first test waited up to 10 s for threads that were ending. It now demands that no descriptor is left when `close` returns.
