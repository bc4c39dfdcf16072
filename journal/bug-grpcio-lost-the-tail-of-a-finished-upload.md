# grpcio's asyncio server lost the tail of a finished upload, and took the rest for all of it

Found as: an independent review

Status: open

## How it showed

In the audit's scene `proxies`, the server behind `proxy out` was paused for 3 s. Clients finished their uploads meanwhile, and were then told `UNKNOWN`.
When the server woke, handlers left their `async for` without an error, having read as few as 5 of 18 messages. With eight such pauses in a run it happened
12 to 19 times in each of three runs, a few of them at a deadline. A cancellation within a pause of half a second does the same. It breaks P79 and P86.

## Cause

[The cut](bug-grpcio-took-a-cut-upload-for-a-whole-one.md) is only written while an upload is unfinished. Once `proxy out` has written `END_STREAM`, a cancellation or a server that is
given up gets a plain reset (`send_or_cut` in `crates/grpc/src/proxy/upstream/c_core.rs`). That was read in the code. The rest is inferred: gRPC's C core drops the messages
that it has not yet delivered when it reads the reset, and fails the read that is waiting, which grpcio takes for the end. Handlers that were given one more message were cancelled.

## What was tried

Nothing yet. The end of an upload could be held back until the server has acknowledged a probe that follows its last message, so that a cut can still be written.
Or the reset of a finished upload could wait for such a probe.

## Test

`crates/python/tests/test_proxies.py`: `test_a_finished_upload_that_is_cancelled_before_a_paused_server_has_read_it_does_not_look_complete`. It is a race, and showed in 14 runs of 23, so its mark is not strict.

    scripts/test-python -k a_finished_upload
    lab/audit/programs/run proxies

## Cost

None known.
