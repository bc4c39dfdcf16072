# A long request failed at the moment when its server was back

Found as: an independent review, names-13

## How it showed

A call of 9,000 bytes began just after its server was killed. It ended with "the peer does not answer" as soon as the successor was up. One of 8,000 bytes succeeded.

## Cause

The watermark showed that the call had not run. But only the bulk lane had the whole request, so the call could not leave again.

## Fix

A flight keeps a weak reference to a long request, by which it takes the request back from the bulk lane.

The first attempt kept a strong one. That was often the last, so each large request cost the bulk lane an order to free it. Three simulated tests failed with that version.

## Test

`a_long_request_that_its_server_never_saw_succeeds_at_the_successor`, in `crates/proto/src/tests/successors.rs`, failed before the fix.
`a_crash_costs_only_the_calls_that_the_server_had_accepted` expected the failure, and now demands that the long call succeeds and runs once.

## Cost

Three small allocations for each long request.
