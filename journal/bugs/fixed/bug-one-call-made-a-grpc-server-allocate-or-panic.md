# One call made a gRPC server allocate 73 times its length, and another made it panic

Found as: streams-7

## How it showed

A trailer of 16 MiB of zeros took 1,170 MiB. A status whose details were not Base64 panicked in tonic.

## Cause

One byte makes a whole header, and nothing limited them. A head was joined up to 256 MiB. tonic does not check a status's details.

## Fix

Heads and trailers are limited to 1 MiB as HTTP/2 counts them, while they are decoded, and a request's trailers to 8 KiB. No longer item is joined. Details are checked
in trailers, failures and a response's headers, before tonic reads them here or in a generated client.

## Test

`crates/grpc/tests/proxies/memory.rs`: `headers_of_one_byte_each_take_little_memory`, `a_head_that_is_too_long_is_not_joined`,
`a_status_whose_details_are_not_base64_causes_no_panic`.

    cargo test -p lanebreak-grpc --test proxies memory -- --test-threads 1

## Cost

Metadata of over 1 MiB, which passed between two tonic programs, is refused.

## Review

An independent review reran the original cases, which hold. It checked the tests in `wire/tests.rs` and `proxy/tests.rs` that gained an argument: they assert what they did.

The first reproduction makes its `Open` by hand, which [must now be marked as a stream's](bug-a-stream-ran-a-plain-handler-twice.md). A copy marks it, asserts the same, and holds. An independent review checked that copy:
the malformed status reaches the service, and the trailer of 16 MiB is refused by the stream's own bound, before gRPC decodes it. Without the bounds and the check, it takes 1,186 MiB, and panics.
