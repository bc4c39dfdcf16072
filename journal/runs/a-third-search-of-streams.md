# A third search of streams and gRPC

An independent review looked for lost data, wrong answers and hangs in `crates/stream` and `crates/grpc`, after the earlier fixes. It found one false outcome, and one hole in a fix.

## Reading

It followed repeated, stale and differently cut parts; each way in which a pipe ends; receivers that are passed on; every source of *not executed* and `UNAVAILABLE`; bodies that are polled after a failure;
and what h2 sends when a stream or a connection is dropped. The hole is in [the wait for a server on the C core](../bugs/fixed/bug-grpcio-lost-the-tail-of-a-finished-upload.md#review).

## Stress

The harness was not kept. Two clients kept 24 two-way streams open each, by four ways: plain streams, tonic over Lanebreak, tonic through `proxy out`, and through both proxies. Each node was a process. Items had up to 1.5 MB, and
clients gave up, timed out, or dropped their senders at random. Every second or so a process was killed, drained or paused for up to 2.5 s, a port was cut one way, or up to 20% of packets were lost.

Both ends' logs were joined, and checked for a handler that ran twice, a false or misplaced item, a cut direction that looked whole, a false success, a false *not executed* or *executed*, and a hang.

Four runs had 345 faults and 143,000 streams, of which 58,000 succeeded. One check failed, once: [a stream was called *executed* though its handler never began](../bugs/fixed/bug-a-stream-whose-handler-never-began-was-called-executed.md).

Uploads to grpcio had [a stress of their own](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md#fix). Python's streams were only read in part, and no other language's gRPC was tried.
