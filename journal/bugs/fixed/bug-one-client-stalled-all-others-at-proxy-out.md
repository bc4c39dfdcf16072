# One client stalled or ended every other client's calls at `proxy out`

Found as: streams-4

## How it showed

Two uploads that no handler read, or 100 open streams, made another client's call hang. Thirty timeouts, or 80 unread streams of empty messages, ended another's
stream. One unread stream of tokens held 310 MiB, and an unread upload did the like at `proxy in`.

## Cause

All calls shared one HTTP/2 connection, and so the server's window and limits. Each waiting frame pinned the whole buffer that it was read into.

## Fix

Each call has a connection of its own from a pool, and one whose call was cut short is closed. At most 64 are being opened at a time, so that no backlog overflows,
and a request is written only once the server has spoken. The commands raise their limit on descriptors. If the proxy or the server still has too few, further calls
share connections as before, and are not refused. At both proxies each frame is copied out of h2 as it arrives, and the window opens as the copies are read.

## Test

`crates/grpc/tests/proxies/isolation.rs`: all five. In `memory.rs`, the three tests of what `nobody_reads`.

    cargo test -p lanebreak-grpc --test proxies isolation -- --test-threads 1

## Cost

A descriptor for each open call, in `proxy out` and in the server, and a TCP handshake for a call that finds no idle connection. One more copy of responses' bytes.
With this fix and [the gate](bug-proxy-in-dropped-a-connection-and-a-handler-ran-twice.md), 64 grpc-go callers made 8,100 to 10,000 small calls a second through both proxies,
against 10,300 to 12,000 (development builds on four shared cores, three runs each). One caller, and messages of 1 MB, showed no difference beyond the noise.
Calls that have to share can still stall each other, which is [an open bug](../open/bug-calls-that-share-a-connection-stall-each-other.md). When the server first runs out, new calls wait 1.5 s before they share. A server with few descriptors may now have all of them taken by calls.

## Review

An independent review ran storms of cancellations from grpc-go beside another client, against grpc-go and Java servers. On loopback no call failed. On another address
[the ports ran out](bug-cancelled-calls-used-up-the-ports-of-proxy-out.md), which is mended. A server that ended connections after 0.3 s, or 20 ms idle, failed none of 3,845 calls.
Of 15,000 idle streams to grpc-go, and 8,000 to grpcio, none that had opened was lost. They saturated the three cores of that run, and up to 2% failed to open: most
*not executed*, and up to 9 *unknown*.
