# A handler that had run passed on another call's `UNAVAILABLE`, and was run again

Found as: an independent review, clients-4 and bindings-1. A review of the fix found rpcs-2 and rpcs-5

## How it showed

A Go handler did its work, called a second server that was down, and returned that error. Its client retried `UNAVAILABLE`, as the guide says, and the handler ran three times. That happened with `lbgrpc`, and with stock grpc-go behind the proxies.

## Cause

The transport's statuses were known only by the trailer `lanebreak-outcome`. tonic's errors carry their trailers, but those of Go do not.

## Fix

A status that claims an outcome ends its text with `(lanebreak-CODE)`. A server that is given that code with that mark sends `UNKNOWN`. A handler that chooses another code is left alone.
`lbgrpc` applies the same rule on its HTTP/2 listener.

The first fix (b9c14c02) marked Go's statuses with a detail. It did not reach the proxies, and `status.Errorf(status.Code(err), "...: %v", err)` lost it.
The `FAILED_PRECONDITION` about a missing interceptor has no room for a mark. No client retries that code.

On streams, a Go handler that copied another call's trailers had even its own `NOT_FOUND` turned into `UNKNOWN` (rpcs-2). By HTTP/2 the copied `not-executed` reached the client (rpcs-5).
On both listeners `lbgrpc` now drops that trailer, or says `UNKNOWN` if the code is `UNAVAILABLE` (`TestAHandlersOwnStatusOutlastsTheTrailersOfAnotherCall`).

## Test

`a_refusal_that_is_passed_on_without_its_metadata_is_recognised_unless_its_code_was_changed` in `crates/grpc/tests/proxies/outcomes.rs`, and `TestAHandlerThatPassesOnTheTransportsStatusEndsUnknown` in `go/lbgrpc/status_test.go`:

    scripts/test languages

## Cost

A server's refusal has 17 bytes less for its reason. A handler that keeps the code, and drops both text and metadata, makes the status its own.
