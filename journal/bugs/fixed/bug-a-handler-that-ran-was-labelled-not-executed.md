# A call whose handler ran was labelled `not-executed`

Found as: streams-2

## How it showed

A tonic handler did its work, and then called a draining service with `?`. Its own caller got `UNAVAILABLE` and `not-executed`.

## Cause

A `Status` carries its metadata through `?`, and the server passed the label on as if it were its own.

## Fix

A label that claims an outcome becomes `unknown`, with the code `UNKNOWN` and no pushback, wherever the application hands one over: in a response's headers or
trailers, as a service's error, and as the error of a response's or a request's body. The one service that is believed is `Upstream`, and only about the request that
the server gave it, which carries a count of attempts and refusals. `Upstream` takes `REFUSED_STREAM` for a refusal only in a reset of that stream.

## Test

`crates/grpc/tests/proxies/outcomes.rs`: all three.

    cargo test -p lanebreak-grpc --test proxies outcomes -- --test-threads 1

## Cost

A relay built as `Server::new(Channel)` says *unknown* where its next hop said *not executed*.

## Review

An independent review had a grpcio handler behind the proxies claim `not-executed` in its headers, in trailers with and without a message before them, and beside a second
label. The client saw `unknown` each time.
