# A one-way message's Go handler was cancelled at its sender's timeout

Found as: an independent review, a lead beside bindings-14

## How it showed

The send succeeded, and 1.9 s later the handler's context ended with `DeadlineExceeded`. An asyncio handler runs on.

## Cause

Go gave every handler its request's deadline. For a one-way message that limits only the start.

## Fix

`lb_is_one_way` tells them apart, and such a handler's context has no deadline.

## Test

`test_the_context_of_a_one_way_message_does_not_end_with_its_senders_timeout` in `lab/languages/test_serving.py`:

    scripts/test languages

## Cost

None.
