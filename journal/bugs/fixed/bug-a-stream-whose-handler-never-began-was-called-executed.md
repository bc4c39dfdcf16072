# A stream whose handler never began was called *executed*

Found as: an independent review

## How it showed

In [a stress of 140,000 streams](../../runs/a-third-search-of-streams.md), one client dropped its `Sender` just after the stream had opened, and was told *executed*. The handler never began. It breaks P16.

## Cause

The client took the fate of the `Open` for that of the handler. But the server answers an `Open` before the handler's task has run, and a `Close` or a crash can come first.
Likewise an `Open` that was dropped without an answer: the server's runtime may have shut down before the handler began.

## Fix

Both end *unknown*, with `Doubt::BrokenOff`. The `Open` cannot wait for the handler instead, since one that holds its thread would then hold the answer.

## Test

In `crates/stream/tests/streams/lateness.rs`. Both failed before:

- `a_stream_that_is_cancelled_before_its_handler_has_begun_is_not_said_to_have_run`
- `an_open_that_was_begun_and_dropped_does_not_show_that_its_streams_handler_ran`

`dropping_either_half_or_a_timeout_drops_the_handler` asserted the old outcome, and now asserts the new one.

    cargo test -p lanebreak-stream --test streams -- said_to_have_run begun_and_dropped

## Cost

Such streams are *unknown* also when the handler did run. The text of a proxy's status that denies or doubts that the handler ran is cut to 184 bytes.

## Review

An independent review saw both tests fail without the fix. The changed test asserted the bug, and is as exact as it was.

It undid one part. A first answer that was refused in an overload had become *unknown* too, and `UNKNOWN` in gRPC, against P85. But no answer of up to 256 bytes is ever refused (rule O7), and a server's refusal of a stream has five.
So that is *executed* again: `a_stream_whose_first_answer_is_refused_was_executed`. Only the text of a proxy's own status could make a longer answer with no handler behind it, and it is now cut to fit:
`a_status_that_doubts_or_denies_that_the_handler_ran_is_too_short_for_a_server_to_refuse`. Both failed before.

A second review followed each way in which an answer is refused, and each status that is made before a handler begins, and found that this holds. But the cut to 184 bytes took the advice from a refused upload's status
if its server's address had about 30 characters or more. Those statuses now leave the address out.
`test_a_refused_upload_is_told_what_to_do_however_long_the_address_of_its_server_is`, in `crates/python/tests/test_proxies.py`, fails without that.
