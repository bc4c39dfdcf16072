# Streams end when their thread cannot make all their calls in time

Found as: an independent review

Status: open

## How it showed

16,000 idle streams were opened within a second. With both ends on one thread, 5,400 to 10,500 ended "unknown", and in some runs the rest had not finished after 30 s. With a thread for each end, 700 to 2,000 ended.
8,000 all lived. Opened at 6,000 a second, 16,000 lived in 2 runs of 8, and in 3 of 6 before [the server counted the lag](bug-a-server-ended-a-cut-stream-late.md) and idle streams stopped pinging. All this is a test build, on three cores of a busy machine.

## Cause

Each stream costs its own calls, three a second while all is well. That thread made about 50,000 a second. Once calls are late every stream pings too, and pings pass the `Pull`s:
in most seconds 20,000 to 35,000 pings were answered, and under 200 `Pull`s. A stream ends once its news is 1.9 s old. Nothing refuses new streams because the old ones are late.

## What was tried

Pings that were spaced by their round trip lost fewer streams with two threads, and with one they made the jam last longer. They were not kept. An idle stream whose `Pull`s are on time no longer pings, which is not enough.
One heartbeat for all the streams between two endpoints would remove the cause. That was not tried.

## Test

In `crates/stream/tests/streams/overloads.rs`:

- `streams_that_are_opened_faster_than_their_thread_can_serve_them_are_refused_or_live`

```text
cargo test -p lanebreak-stream --test streams -- streams_that_are_opened_faster_than_their_thread_can_serve_them_are_refused_or_live
```

It depends on timing, and so only reports its result.

## Cost

None.
