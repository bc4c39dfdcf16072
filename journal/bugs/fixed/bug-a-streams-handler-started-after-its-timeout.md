# With `handler_on`, a stream's handler started after its stream had timed out

Found as: streams-14

## How it showed

On a runtime that was late, the handler began 0.5 s after its client had been told of the timeout. Python's streams are served this way.

## Cause

The call counted as started on the thread that read it, and nothing looked at the time again on the runtime.

## Fix

The call waits as a queued job, and is started on the runtime, unless it has expired or been cancelled. The handler's own task looks at the stream's deadline once more before it begins.

## Test

In `crates/stream/tests/streams/lateness.rs`:

- `a_handler_on_a_late_runtime_does_not_start_after_its_stream_has_timed_out`

```text
cargo test -p lanebreak-stream --test streams -- a_handler_on_a_late_runtime_does_not_start_after_its_stream_has_timed_out
```

## Cost

Calls that wait for that runtime now count towards `handler_queue`.

## Review

An independent review read the fix and reran the first reproduction, and found nothing.
