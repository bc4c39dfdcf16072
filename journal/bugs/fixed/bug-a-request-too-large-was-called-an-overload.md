# A request that was larger than the server's memory was told to try again

Found as: an independent review

## How it showed

It ended "overloaded, retry in 50 ms", though no retry could succeed.

## Cause

The dispatcher screens a long request before the bulk lane can call it too large, and knew only one reason for a lack of room.

## Fix

It says *too large* of a request that would not fit in an empty server.

## Test

`crates/lanebreak/tests/api/memory.rs`: `a_request_that_could_never_fit_is_too_large_and_not_an_overload`.

    cargo test -p lanebreak --test api could_never_fit

## Cost

None known.

## Review

An independent review saw the test fail without the fix. It sent 58 lengths around an idle server's memory, with and without metadata. Each succeeded or was too large, and none was called an overload.
