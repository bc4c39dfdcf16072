# Streams stopped for good, with no error, when 1 MiB could not cross in 1.9 s

Found as: streams-3

## How it showed

On a link of 100 Mbit/s, 55 of 60 streams waited over 10 s for an item, where TCP's all moved. One stream stopped on 4 Mbit/s. With the second port blocked, a stream neither moved nor ended.

## Cause

A `Push` or `Pull` took up to 1 MiB. If it ran out of time, the same chunk was sent again for ever, while pings kept the stream alive.

## Fix

A chunk travels in parts, by offset (`parts.rs`), whose length follows how long the last took (`client/pace.rs`). The shortest is one packet of the express lane, so a stream moves even with
the second port blocked. An `Open` and its answer, which are never sent again, are short unless they hold a whole direction. A direction that has lost calls for 60 s, with none answered between,
ends the stream with an error that says what to check. A refusal neither renews that limit nor uses it up, since an overload is promised not to end a stream.

One run of each, through `tbf`, with no stream ended:

| Link | Streams | Longest wait for an item | Goodput |
|---|---|---|---|
| 100 Mbit/s | 200 uploads | 4.7 s | the link's |
| 1 Gbit/s | 600 | 4.1 s | 886 Mbit/s |
| 1 Gbit/s | 1,600 | 3.8 s | 871 Mbit/s |

While a chunk's items waited for its last part, the last two rows had 15 and 14 s, and 54 of the 1,600 had a first answer of 64 KiB refused. With every packet of over 700 bytes dropped, a stream
ended after 64 s. Twenty streams outlasted 75 s in which 97% of their endpoint's other calls failed, with waits of up to 17 s.

## Test

In `crates/stream/tests/streams/links.rs`:

- `a_stream_moves_both_ways_on_a_slow_link`
- `streams_that_share_a_link_all_move`
- `a_stream_moves_by_short_calls_where_long_ones_cannot_travel`

```text
cargo test -p lanebreak-stream --test streams -- a_stream_moves_both_ways_on_a_slow_link streams_that_share_a_link_all_move a_stream_moves_by_short_calls_where_long_ones_cannot_travel
```

Those need root, `tc` and `nft`. `src/client/stall_tests.rs` and `pace_tests.rs` test the limit, and `tests/streams/overloads.rs` an overload of over 30 s.

## Cost

The wire of `Push` and `Pull` changes, and `Doubt::Stalled` is new. A request or response of over 64 KiB, or a first item of over 4 KiB that is not the last, takes a round trip more, and
a stream takes four more to reach parts of 1 MiB. After a lost call its parts stay short for about 8 s. Behind a blocked second port a stream is slow, and nothing says why.

## Review

An independent review put a relay under 60 two-way streams, which lost calls and answers, repeated calls up to 1.5 s late, and cut parts short. Of 7,000 items none was wrong, repeated or skipped, and no stream ended.
It found that [a long trailer still went with the first call](bug-a-long-trailer-failed-a-stream-on-a-slow-link.md), and checked the tests that follow the new wire. It did not try long round trips. By reading, parts never grow where a call takes over 0.4 s.
