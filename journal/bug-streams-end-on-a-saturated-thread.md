# Streams end when their thread cannot make all their calls in time

Found as: an independent review, second-10

Status: open

## How it showed

16,000 idle streams were opened within a second. With both ends on one thread, 5,400 to 10,500 ended "unknown", and in some runs the rest had not finished after 30 s. With a thread for each end, 700 to 2,000 ended.
8,000 all lived. Opened at 6,000 a second, 16,000 lived in 2 runs of 8, and in 3 of 6 before [the server counted the lag](bug-a-server-ended-a-cut-stream-late.md) and idle streams stopped pinging. All this is a test build, on three cores of a busy machine.

A second review ran that last case on three otherwise idle cores of a busy machine, and **it did not hold in any run**. Before the lag, 33 to 3,500 streams ended (5 runs). With it, 1,800 to 4,300 did (5 runs), and 246 on six cores.
With [holds taken out of the lag](bug-a-servers-own-hold-counted-as-silence.md), 241 to 6,000 did (4 runs).

## Cause

Each stream costs its own calls, three a second while all is well. That thread made about 50,000 a second. Once calls are late every stream pings too, and pings pass the `Pull`s:
in most seconds 20,000 to 35,000 pings were answered, and under 200 `Pull`s. A stream ends once its news is 1.9 s old. Nothing refuses new streams because the old ones are late.

## What was tried

Pings that were spaced by their round trip lost fewer streams with two threads, and with one they made the jam last longer. They were not kept. An idle stream whose `Pull`s are on time no longer pings, which is not enough.
The second review counted calls. There were no pings until `Pull`s were some 40 ms late, at about 30,000 a second, and then up to 40,000 a second. The client's thread, the endpoints' own threads and the server's workers each took about a third of the CPU time,
and no function took over 5%. No packet was dropped. Fewer pings, with holds out of the lag, held in 1 run of 7. Spacing them by their round trip too held in none of 2. Neither was kept.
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
