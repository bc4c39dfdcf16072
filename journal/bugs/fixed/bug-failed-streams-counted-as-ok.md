# Failed streams counted as `ok`, and healthy ones spoiled the short calls' latency

Found as: an independent review

## How it showed

Ten streams failed after their first item. Both ends counted about 30 `ok` calls, and no error. One healthy stream of five items a second lifted the mean at `size="2KiB"` from 0.18 to 18 ms.

## Cause

The metrics saw only the calls that move a stream. A stream's failure travels in a successful call, and a server holds such a call for up to 1.4 s on purpose.

Long calls and gRPC calls are streams. gRPC has the mistake once more, since its status travels in a stream that ends well. A transfer's calls were counted as the application's too: those that are told "busy" as errors, and those that wait for a disk or a neighbour as slow short calls.

## Options

- Judging the inner calls, as by counting the last `Pull` as an error, would tie the metrics to how a stream is moved. It would still count one stream many times.
- Adding streams to `lanebreak_calls_total` would mix results that take minutes with those that take microseconds, and that metric has no outcome for a cancellation.
- Leaving inner calls out altogether would hide an overload that only transfers meet.

## Fix

`operations.rs` counts each stream and transfer once, with its duration. A client's `Receiver`, a server's run of its handler and a transfer's job each hold an `Operation`, and say how it ended. gRPC adds its status. None of that depends on the calls between the ends.

Inner calls have their own counter, and are left out of the latencies by size. A stream's are left out of those by method too.

A server does not count a stream whose `Open` its endpoint refused unread, since the endpoint cannot tell that call from a stream's others. Its client counts it. A server of transfers counts only their calls, by method.

## Test

`crates/stream/tests/streams/metrics.rs`, `crates/grpc/tests/proxies/metrics.rs` and `the_metrics_count_each_transfer_once_and_its_calls_apart`.

    cargo nextest run -p lanebreak-stream -p lanebreak-grpc -p lanebreak-transfer metrics

## Cost

Each end of a stream makes one allocation, reads the clock twice and takes one shared lock. It was not timed. Charts that followed streams, gRPC or transfers by the calls' metrics must move to the new ones.
