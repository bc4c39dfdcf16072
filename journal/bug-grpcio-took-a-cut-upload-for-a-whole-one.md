# grpcio's asyncio server takes a cut upload for a whole one

Found as: an independent review

Status: open

It is mended for a cancellation, a deadline, the loss of the client or of `proxy in`, a pause of `proxy out`, a short one of the server, a drain, the death of `proxy out`
between two messages or in a short one, and a server without compression. What is left is under "What was tried".

## How it showed

A handler's `async for` over its requests ended without an error when the call was cut, so the code after the loop ran. It does the same without the proxies.

## Cause

grpcio's asyncio server takes any read that fails for the end of the requests (`_receive_message` drops the error). gRPC's C core completes a waiting read before
it reports a cancellation (`grpc_chttp2_maybe_complete_recv_trailing_metadata` begins with that), so the handler wakes first. The threaded server has the same order, as a race.

## Fix

A whole message in the same write as the reset makes the core report the cancellation first. If it is marked as compressed and cannot be decompressed, the handler
gets nothing and is cancelled. `proxy out` ends a cut upload so, if it had not all arrived when it was passed on, and only to a server that shows by its settings that it has
the C core (`crates/grpc/src/proxy/upstream/c_core.rs`). That rests on an order that the core does not document, which the tests pin.

- **The proxy dies, or is paused past the deadline.** A second process has a copy of each such upload's socket, and writes the cut (`standby.rs`). Either may die alone.
- **It does so in a write.** A write from one place for a cut to the next goes through a pipe, by `splice`, so the standby finds exactly the rest there (`stage.rs`).
  With messages of 100 bytes at full speed, 11 of 45 kills and 3 of 15 long pauses had looked complete. Now none of 90 and none of 30 did.
- **The server's own timer** would fail the read too. It is 1.2 s late, so that the cut comes first.
- **The server has no compression.** It gets the cut all the same. From 1.85 the core refuses that message, and before that protobuf's parser does.

The tests hold with grpcio 1.85.0 and 1.86.1, and but for the last case with 1.62, 1.76 and 1.84.

## What was tried

**Nothing that is sent beforehand makes a closed socket safe.** A server of 1.86 that waited in a read was left in 71 states: after each byte of a frame of data, of a padded one
and of trailers; within a message; and after a bad flag, a length of 4 GiB, `GOAWAY`, a closed window or a ping. Its socket was then closed, or reset. The asyncio server
saw a clean end all 142 times, and the threaded one 36 times. Nor does a reset with any of eight codes help. So some process must live to write the cut. These cases remain:

- `proxy out` and its standby both die, as with their container. No fix is possible here. Only grpcio can close the case.
- `proxy out` dies, or is paused until 1.2 s past the deadline, within a message that takes more than one write, or one of over 64 KiB. Of uploads that were killed at full speed, 1 of 45 looked
  complete with messages of 20 KB, and 2 and 3 of 25 with 100 KB and 3 MB. Not built: staging all the frames of a message together, which would serve for those that fit a pipe and HTTP/2's window.
  Filling a message up instead would deliver false bytes, and keeping the socket open would keep the handler.
- The server is paused until 1.2 s past the deadline. When it woke, its own timer beat the waiting cut in 3 tries of 10. With the timer ten minutes late it did in none of 10,
  but that was undone: every healthy upload's handler, and that of a unary call with a long request, was told of ten minutes that it did not have. The core has one
  deadline for both. The 1.2 s are the same fault, in small. The audit's scene `proxies` can meet this: eight long pauses gave it three times.
- Before 1.85, with all compression off, a handler that takes raw bytes gets the cut's 16 bytes as a message, and is then cancelled. It used to see a clean end, as every handler did.
  Such a server cannot be told from a newer one: 1.84.5 and 1.85.5 answered 20 odd requests alike. A server of 1.86 with `grpc.per_message_decompression` off does the same.
  Sending no cut would show a clean end to all their handlers, also those that parse, so this is the lesser harm.
- grpcio 1.49, on which no ending that was tried works.
- The server is frozen for over ten minutes, the message was too long to be held, or the upload has no standby, for want of descriptors or because that died.

## Test

`crates/python/tests/test_proxies.py`: all. The expected failures are:

- `test_an_upload_that_the_death_of_proxy_out_and_its_standby_cuts_does_not_look_complete`
- `test_an_upload_that_the_death_of_proxy_out_cuts_in_a_message_does_not_look_complete`
- `test_an_upload_whose_deadline_passes_in_a_long_pause_of_its_server_does_not_look_complete`
- `test_the_handler_of_an_upload_is_told_of_no_more_time_than_it_has`
- `test_a_server_that_does_not_decompress_gives_its_handler_no_false_message`

Run them with:

    scripts/test-python -k test_proxies
    cargo test -p lanebreak-grpc --lib -- a_cut_is_on_offer standby::

## Cost

For such uploads only: each message is passed on only when it is whole. The handler is told of 1.2 s more than it has, and is still cancelled at the client's deadline.
There is a second process, three more descriptors, and up to four more system calls and a copy for each write, whose time was not measured.
A staged write holds a page of the kernel's until the server has read it, however short it is.
A handler that has stopped reading learns of a cut 0.2 s late. `proxy out` may take two seconds longer to exit.
See also [the question that the server is asked](bug-a-server-without-deflate-refused-every-upload.md).

## Review

An independent review cut 170 uploads of 10 bytes to 3 MB at random moments, on grpcio 1.62 and on 1.86, and none looked complete. Gzip and deflate from the client, and
messages of 40 MB, passed. Under pauses it found four ways in which a cut upload still looked complete. Each is mended, with a test that failed before:

- A frozen server that was given up saw only a closed connection when it woke. The connection now stays until the cut has been read.
- A pause of 0.85 s across the deadline let the server's timer, then 0.5 s late, fire first.
- A server that was paused in the middle of a message got a plain reset after 0.1 s. It now gets one only if it answers a probe and still takes nothing.
- A draining `proxy out` exited before such a cut was written. `Upstream::drain` waits for it.

A second review checked that the tests which were moved to a server in a process of its own assert what they did, and added the test of the long pause.

A third attacked the standby. With the pipe, 69 uploads of mixed lengths that finished or were killed, some in a pause of the server, gave no handler a false byte. After 90 uploads that finished, were cancelled or timed out, and after the server's death, neither process had a descriptor more. The standby left
with a drained proxy, and cut the upload after `SIGKILL`, `SIGQUIT` and `SIGABRT`, and after `SIGKILL` under Python's command. It added the pipe, changed three things, and added the last four expected failures:

- `SIGHUP` to a whole service, which reloads the proxy's keys, killed the standby, as `SIGINT` did. It now ignores both: `test_the_signals_that_a_whole_service_is_sent_do_not_end_the_standby` failed before.
- The server's timer is 1.2 s late again. The test that it was ten minutes late became one that it is not.
- The standby cut 0.4 s after the deadline, which closes the connection, so a pause of under 0.9 s could end calls that shared it. It now waits 0.9 s. That was found by reading, and has no test of its own.

A fourth read the pipe for races between the proxy and the standby, and found none. Uploads of numbered messages that were cut or killed in a pause gave no handler a false or doubled one.
But where a sandbox forbids `splice`, every upload failed. Such a socket is now written to plainly, so that the standby cannot finish a write: `a_write_that_could_not_be_spliced_is_not_staged`.
It checked the test of the server's timer that was replaced by its opposite. That is right, but the old one stood for a pause that is now only an expected failure.
