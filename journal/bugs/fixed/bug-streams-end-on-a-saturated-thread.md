# Streams end when their thread cannot make all their calls in time

Found as: an independent review, second-10

## How it showed

16,000 idle streams were opened within a second. With both ends on one thread, 5,400 to 10,500 ended "unknown", and in some runs the rest had not finished after 30 s. With a thread for each end, 700 to 2,000 ended.
Opened at 6,000 a second, 241 to 6,000 did. All this is a test build, on three cores of a busy machine.

On the slowed thread of its test, 9,500 to 10,500 ended, and so did all of 100 that were open before the burst (journal-70).

## Cause

Each stream costs three calls a second while all is well. Once those were late every stream pinged too, and pings pass the `Pull`s:
in most seconds 20,000 to 35,000 pings were answered, and under 200 `Pull`s. A stream ends once its news is 1.9 s old.

## Fix

One task pings for all the streams that a thread has opened to one server, 127 in a call (`crates/stream/src/client/pinger.rs`). A stream whose `Open` is late counts
from what its neighbours have heard, at both ends. On three cores no stream has ended since, in either case, and 16,000 calls of 4 s all had their answers within 6 s.
Between two processes with 3,000 streams, three pauses of 0.88 s of either ended none. After a cut of either way, or a death, all had ended by 1.95 s.

That left a thread which was over a second behind. Open streams were saved when pings got a thread of their own (`crates/stream/src/client/aside.rs`).
New ones still ended, since their `Open`s waited for the server's runtime. [Another thread now answers those](bug-a-long-call-behind-a-blocked-thread-times-out.md).

## What was tried

All this came before the two threads. With both ends and both endpoints on **one** core of a busy machine, the test still failed in half its runs. In a like case 20 to 2,100 of 16,000 ended, in 5 runs of 9. In some the `Open` itself ran out of time.
In those that were traced, the client's task got the answer 1.3 s after it had left, and its first ping came too late.

- Holding the `Pull`s of a client with many streams for up to 1.3 s did not help: 7 runs of 12 failed. The burst of `Open`s is the overload. It was not kept.
- The server kept a new stream for up to 1.9 s more while others of the same run of its client lived. That did not help, and was not kept. With and without it, 2 runs of 6 failed beside one busy loop on the same core,
  all 6 beside two, and none alone.
- At most 2,048 `Open`s were out at a time, and the others waited. That helps: beside one or two busy loops on the same core 1 run of 16 failed, against 15. But a server holds the `Open` of a call with a short timeout until it is answered,
  so 6,000 calls of a second each took 3.1 s where they had taken 1.3. Slow calls would hold up everybody's, and those to a dead server would end late. It was not kept.
- Each `Open` gave its turn back as soon as its thread had slept for 20 ms, which is free of that. All 16 runs failed.
- Refusing streams once calls are late would come too late, since the whole burst has been sent by then.

A quiet stream that once ended beside a flood at `proxy out` has [an entry of its own](bug-a-backlog-of-short-messages-held-up-proxy-out.md).

## Test

In `crates/stream/src`, in `server/liveness_tests.rs`, `server/table_tests.rs` and `client/pinger_tests.rs`:

- `streams_whose_calls_are_late_share_their_pings_and_one_that_is_forgotten_ends_alone`
- `a_ping_for_many_streams_is_answered_while_the_servers_runtime_is_blocked`
- `an_open_that_is_late_counts_from_its_clients_last_news_and_no_other_clients`
- `a_stream_whose_open_was_answered_late_counts_from_the_last_ping_of_its_neighbours`

The whole case is `streams_that_are_opened_faster_than_their_thread_can_serve_them_are_refused_or_live`, in `crates/stream/tests/streams/overloads.rs`. It was the expected failure. Its thread spends 150 us more on each stream, so that it falls behind on any machine.

```text
cargo test -p lanebreak-stream --lib -- share_their_pings a_ping_for_many an_open_that_is_late its_neighbours
cargo test -p lanebreak-stream --test streams -- --nocapture opened_faster
```

## Cost

A `Ping` may name more streams, and is answered with those that are forgotten. An older server would renew only the first, so both ends must have this version. Among thousands of streams a ping may be 30 ms late.
An endpoint now counts its streams from a random number, where each was random.

## Review

An independent review found two holes in the fix, and mended them:

- A late `Open` of a client that had died counted from news of its successor at the same address, so its handler outlived it by more than two seconds. The upper half of a stream's
  number now tells them apart. Counting only from older streams was tried first, but on three cores 79 to 372 streams ended in 4 runs of 10. Without that rule none did in 6.
  The tests are `an_open_that_is_late_counts_from_its_clients_last_news_and_no_other_clients` and `the_streams_of_an_endpoint_are_of_one_run_and_its_successors_of_another`.
- A hostile `Ping`, or answer to one, could name millions of streams, and each was looked up. Only 127 now count (`a_ping_or_its_answer_that_names_millions_of_streams_is_no_more_work_than_a_full_one`).

It checked that the tests which changed with the fix differ only in the paths of fields.

A second review read the counting of streams for forks, restarts and guesses, and found nothing: the count belongs to an endpoint, and a stream is found only under its client's address.
The changed tests in `table_tests.rs` assert what they did, and one thing more.

## On trunks

[Trunks](../../decisions/streams-share-a-trunk.md) replaced this fix, and these tests have its load:

    cargo test -p lanebreak-stream -- faster_than_their_thread idle_streams_share names_a_million
