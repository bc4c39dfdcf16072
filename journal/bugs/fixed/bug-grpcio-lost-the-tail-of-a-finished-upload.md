# grpcio's asyncio server lost the tail of a finished upload, and took the rest for all of it

Found as: an independent review

## How it showed

In the audit's scene `proxies`, the server behind `proxy out` was paused for 3 s. Clients finished their uploads meanwhile, and were then told `UNKNOWN`.
When the server woke, handlers left their `async for` without an error, having read as few as 5 of 18 messages. With eight such pauses in a run it happened
12 to 19 times in each of three runs, a few of them at a deadline. A cancellation within a pause of half a second does the same. It breaks P79 and P86.

## Cause

gRPC's C core reads its socket in small portions, and notices that a connection has been closed before it has read what came earlier. It then fails the read that is waiting, which grpcio takes
for the end. That order is inferred, from what mends it. Once `END_STREAM` had been written, `proxy out` closed the connection straight after a reset, and no standby kept it if the proxy died.
The reset could also discard an end that h2 had yet to write.

## Fix

The reset follows the end, so it finds no read waiting, and is sent as early as before. The connection then stays until the server has been heard from, as after [a cut](bug-grpcio-took-a-cut-upload-for-a-whole-one.md)
(`reset_after_end` in `crates/grpc/src/proxy/upstream/c_core.rs`). The standby keeps the upload until then too. A server that has been given up is still probed, since it may wake just before a call listens for it.

Of 160 finished uploads that were cancelled or given up in a pause, 43 lost their tail, and now none did. With the proxy killed in the pause, 19 of 80 did, and now none.
Handlers that slept between their reads were cancelled, before and after.

With eight pauses of the server, the audit had 9 complaints. In two runs it now had 4, which were not read, and 3. Those three were at a deadline, in a pause that outlasted the server's own timer,
which is part of [the open bug](bug-grpcio-took-a-cut-upload-for-a-whole-one.md). The scene as it is passed.

## Test

`crates/python/tests/test_proxies.py`: `test_a_finished_upload_that_is_cut_before_a_paused_server_has_read_it_does_not_look_complete`. It is a race. Without their parts of the fix its three cases failed in 11 runs of 16, 5 of 8 and 3 of 8.

    scripts/test-python -k a_finished_upload
    lab/audit/run proxies

`a_cut_is_on_offer_only_between_messages_and_frames_however_the_writes_fall` now expects the offer to stand after the end of the request.

## Cost

For servers on the C core only. The connection of any cancelled call stays for 0.2 s more, or until a paused server wakes, and a drain waits up to two seconds for that.
An upload keeps the standby's descriptors for 0.2 s after its end, unless it is answered sooner. If its server is paused until 0.9 s past its deadline, the standby closes its connection,
which other calls share only when descriptors have run out.

## Review

An independent review cancelled, timed out or killed 1,800 short uploads that had all arrived, half of them in a pause of the server. No handler saw a clean end before its last message.

It found one hole. Any bytes from the server counted as its having read the end, so a server that was more than 0.2 s behind, and sent a window update meanwhile, still had its connection closed.
Now only the answer to a probe that was sent after the end counts (`caught_up`). `a_cancelled_calls_connection_stays_while_a_c_core_that_is_behind_says_other_things`, in
`crates/grpc/tests/proxies/cut_messages.rs`, failed before. The plain write where `splice` is forbidden was only read, and nothing was found.
