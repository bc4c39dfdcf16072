# A backlog of short messages held up all of `proxy out`, and ended a quiet stream

Found as: an independent review, in search of why streams-4 failed in one run of 119

## How it showed

The review's test of streams-4 keeps a quiet stream open through `proxy out` for 30 s, beside 80 that flood it with empty messages. The proxy and the client share a runtime of four workers.
At 4485740, on a crowded machine, the quiet stream once ended *unknown*, for want of an answer (P81, P84). It did not in 117 more runs, beside up to twenty busy loops a core.

An independent review then paused only those workers, for 0.8 s, while the server went on writing. The stream ended in 11 of 48 runs, mostly with that error, and a plain timer of the runtime was up to 2.7 s late.
Busy loops slow the server as much as the proxy, which may be why they never showed it. Nothing was recorded that could prove this of the first failure, which a hold-up of the whole process for over 0.9 s would explain too.

## Cause

h2 reads for as long as there are bytes, up to Tokio's limit of 128 reads. After a pause that is tens of thousands of frames in one poll, for each connection, and a worker runs 61 tasks before it looks at its timers and sockets.
So a pause that a stream must ride out was followed by a second or more in which no ping was made and no other call moved.

## Fix

A connection to the server yields to other tasks after each 8 KiB that it reads. `proxy in` already read in turns. Then the stream ended in none of 24 such runs, and the timer was at most 1.06 s late.

A backlog now takes many turns, and the answer to a probe may lie behind it. So a probe's interval does not end while there is more to read, or the flood's own calls would be given up.

That brought a bug, which a second review found. h2 now writes between turns, as to answer a ping, and fails every call if a write fails. So a response of 40 KB that had all come before its server closed the connection
ended *unknown* after 16 KB, where it had been whole. A write to a connection that the server has closed is now dropped, and h2 learns of the end from a read, after all that came.

## Test

Three in `crates/grpc/src/proxy/upstream/connection_tests.rs`. The second review saw each fail without its part of the fix:

    cargo test -p lanebreak-grpc --lib connection::tests

## Cost

One response of 16 KB messages moved 480 to 590 MB/s, against 510 to 580 (a test build on four shared cores, four runs each in turn).

## Review

A third review saw the last test fail without the dropped writes, and could not break them. A server closed or reset 1,600 connections after up to 30 pings and 30 KB of response, half of them during an upload, and half within a frame.
Every response that had ended was whole, every other failed, nothing hung, and no such connection was offered to another call.
By reading: both errors are final, so no later write can leave a hole in an upload. And *not executed* still takes the server's own `REFUSED_STREAM`, or a call that was never started.
