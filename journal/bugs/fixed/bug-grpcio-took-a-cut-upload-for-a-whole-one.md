# grpcio's asyncio server takes a cut upload for a whole one

Found as: an independent review

## How it showed

A handler's `async for` over its requests ended without an error when the call was cut, so the code after the loop ran. It does the same without the proxies.

## Cause

grpcio's asyncio server takes any read that fails for the end of the requests (`_receive_message` drops the error). gRPC's C core completes a waiting read before
it reports a cancellation (`grpc_chttp2_maybe_complete_recv_trailing_metadata` begins with that), so the handler wakes first. The threaded server has the same order, as a race.

## Fix

The server's interceptor, `lanebreak.grpc`, reads once more after the end, and `proxy out` streams no requests to a C core that lacks it.
[The decision](../../decisions/grpcio-is-cured-in-its-server.md) has the design, its numbers, and what is left for a server without the interceptor.
`crates/python/tests/test_grpc.py` and `test_proxies.py` test it, and every expected failure that is listed below became [an ordinary test](../../runs/tests-changed-grpc.md).

    scripts/test-python -k 'test_grpc or test_proxies'

The rest of this entry is about the first fix, which narrowed the bug and could not close it. Its code and tests are in commit 694d3396.

## The first fix

A whole message in the same write as the reset makes the core report the cancellation first. If it is marked as compressed and cannot be decompressed, the handler
gets nothing and is cancelled. `proxy out` ends a cut upload so, if it had not all arrived when it was passed on, and only to a server that shows by its settings that it has
the C core (`crates/grpc/src/proxy/upstream/c_core.rs`). That rests on an order that the core does not document, which the tests pin.

- **The proxy dies, or is paused past the deadline.** A second process has a copy of each such upload's socket, and writes the cut (`standby.rs`). Either may die alone.
- **It does so in a write.** Each write goes through a pipe, by `splice`, so the standby finds exactly the rest there (`stage.rs`).
  With messages of 100 bytes at full speed, 11 of 45 kills and 3 of 15 long pauses had looked complete. Now none of 90 and none of 30 did.
- **It does so within a long message.** A message that takes more than one frame is first copied to shared memory. The standby sends the rest from there, a step after each answer to a probe, and then cuts (`kept.rs`).
  Uploads of 100 bytes to 9 MB a message were killed, or paused past their deadline, with slow and paused servers and with windows of 64 KiB. Of 100, 23 had looked complete. Now none of 1,700 did, some of which were cancelled instead, and no handler got a false byte. Of those, 360 went to grpcio 1.62 and 1.76.
- **No copy can be kept of a message of over 16 MiB**: it finds no room in the 1 GiB that calls share, or `ulimit -f` or a full `/dev/shm` forbids it. It was sent all the same, and the proxy's death within it looked like the upload's end.
  So did a mere cancellation, within one that found no room. Such a message is now never begun: the upload is cut before it, and its client is told why.
- **The standby dies.** Another is started within 0.25 s, and is given the uploads. An upload's head is not written before it has been handed over.
- **There are no descriptors for the standby, or the connection is shared with another upload.** The upload is refused as not executed.
- **A sandbox forbids what the standby needs.** Of 80 uploads that the proxy's death cut, 32 had looked complete where it forbade `exec`, and 3 where it forbade `splice`. Such uploads are now refused as not executed,
  with what to allow. An upload waits until the standby has said that it is at work, since one that is killed for its `exec` seems to have been spawned.
  `sendfile` from shared memory would not do for `splice`. In a model its shared offset was right after each of 200 kills, but wrong in 163 of 200 takeovers from a writer that was running, and at a deadline the standby cannot know that the proxy is not.
  A bare `fork` was not tried. It would help only where `exec` alone is forbidden, and takes `unsafe`.
- **There is no `/proc`.** No standby was started, and 16 of 24 looked complete. The program is now run by its name, and none did.
- **There is no standby, and the runtime of an `Upstream` shuts down.** The socket writes the cut as it is dropped, if it stands between frames and between messages, and then closes without a reset (`socket.rs`). It waits for nothing.
  Runtimes were dropped amid 40 uploads each to grpcio 1.86, with messages of 100 bytes to 2 MB, slow or at full speed, some in a pause of the server. Of 4,200, 2,053 had looked complete. Now 7 did, all with messages of 2 MB.
  No handler got a false message, and no shutdown took over 40 ms.
- **The server stays frozen.** Its connection is kept for as long as its host answers TCP, where it was closed after ten minutes.
- **The server's own timer** would fail the read too. It is 1.2 s late, so that the cut comes first.
- **The server has no compression.** It gets the cut all the same. From 1.85 the core refuses that message, and before that protobuf's parser does.

The tests hold with grpcio 1.85.0 and 1.86.1, and but for the last case with 1.62, 1.76 and 1.84.

## What was tried

**Nothing that is sent beforehand makes a closed socket safe.** A server of 1.86 that waited in a read was left in 71 states: after each byte of a frame of data, of a padded one
and of trailers; within a message; and after a bad flag, a length of 4 GiB, `GOAWAY`, a closed window or a ping. Its socket was then closed, or reset. The asyncio server
saw a clean end all 142 times, and the threaded one 36 times. Nor does a reset with any of eight codes help. So some process must live to write the cut. These cases remain:

- `proxy out` and its standby both die, as with their container, or the proxy dies with `--no-standby`. No fix is possible here. Only grpcio can close the case.
- With no standby, a runtime shuts down within a message, or while the server is behind. The last write was built for this, and leaves those 7 of 4,200. With long messages at full speed it changes nothing:
  3 of 2,400 looked complete without it, and 1 with it. To finish a message, or to see the cut read, takes a wait for the server, and a shutdown must not wait for one that is frozen.
  A thread that outlives the runtime was not built: it would end with the process, which mostly exits next, and the standby is that remedy. A socket follows one upload, so a second on a shared connection gets no cut either.
- The standby finishes a message, its step overflows the server's window, and the handler begins a read within the round trip before the cut comes. The core fails that read at once.
  It takes a handler that has not come to that message within 0.1 s. With steps of 512 KiB and no wait, 4 of 40 uploads to a server with a window of 64 KiB looked complete. As it is now, none of 7,900 did whose handlers took up to 50 ms for a message, on busy cores.
  The standby cannot know the window: a proxy that dies in a read takes the news with it. To wait for more news would keep a handler for ever whose server has already granted all it needs.
- The proxy itself has that race when it resets, within a message, an upload of which the server has taken nothing for 0.2 s. So to know the window would not close it. Within a message no cut can be sent, and a reset fails
  a read that has just begun. Only a wait for the handler is safe, and one that never reads would then never be cancelled.
- `proxy out` dies within a message of up to 16 MiB of which `ulimit -f`, or a full `/dev/shm` without `memfd_create`, allows no copy. The cut before such a message was built, and undone.
  With `ulimit -f 0` it failed every upload of 300 KB, and 2 of 10 that had three messages of 100 bytes, since those need a copy if they come together. With a full `/dev/shm` it failed all 10.
  Their handlers had begun, so none could be retried. That needs no fault at all, and the wrong answer needs the same host and a death within a message.
- To cut an upload before a message that finds no room lets some calls end another when nothing is wrong, which is a lesser fault than the wrong answer. With `--no-standby` the message passes as it comes, and any cut within it is a plain reset.
  To do without both, the proxy was made to send such messages as stored blocks of deflate or gzip, and the standby to fill them with other bytes, which fail the checksum. With messages of 9 MB and more under `ulimit -f`, all of 15 kills were cut,
  also where the client had compressed the message itself, and healthy uploads passed. But with a server that has no compression 2 of 2 still looked complete. With `grpc.per_message_decompression` off, a healthy upload's handler got a false message.
  And a healthy message of exactly the server's limit became 696 bytes too long: the call failed, and its handler saw a clean end. That is two new wrong answers, so it was undone.
  A wait for room was not built: calls that each hold part of a message would wait for each other for ever, and if room were taken by a message's prefix, five bytes could stop every long message.
  Nor was a copy on disk, which [only moves the bound](../open/bug-a-failure-in-a-long-message-was-internal.md). A full disk, or `ulimit -f`, would need this cut all the same.
- Only the first cut on a connection has [the ping](bug-a-cut-fell-between-two-of-grpcios-reads.md) that keeps a busy handler's read from overtaking the reset. So where calls share a connection, a later cut can look complete: without the ping, 1 in 100,000 did.
  The core closes a connection for a few pings, and with it the healthy calls. h2 ends one for the answer to a `SETTINGS` that it did not send.
- The server is paused until 1.2 s past the deadline. When it woke, its own timer beat the waiting cut in 3 tries of 10. With the timer ten minutes late it did in none of 10,
  but that was undone: every healthy upload's handler, and that of a unary call with a long request, was told of ten minutes that it did not have. The core has one
  deadline for both, so no setting mends both. The 1.2 s are the same fault, in small. The audit's scene `proxies` can meet this: eight long pauses gave it three times.
- Before 1.85, with all compression off, a handler that takes raw bytes gets the cut's 16 bytes as a message, and is then cancelled. It used to see a clean end, as every handler did.
  Such a server cannot be told from a newer one: 1.84.5 and 1.85.5 answered 20 odd requests alike. A server of 1.86 with `grpc.per_message_decompression` off does the same.
  Sending no cut would show a clean end to all their handlers, also those that parse, so this is the lesser harm.
- grpcio 1.49, on which every ending that was tried failed, also one that comes in one read.

## Test

`crates/python/tests/test_proxies.py`: all. The expected failures are:

- `test_an_upload_that_the_death_of_proxy_out_and_its_standby_cuts_does_not_look_complete`
- `test_an_upload_that_the_death_of_a_proxy_with_no_standby_cuts_does_not_look_complete`
- `test_an_upload_that_the_death_of_proxy_out_cuts_in_a_message_with_no_copy_does_not_look_complete`
- `test_a_ping_comes_with_each_cut_on_a_connection_that_calls_share`
- `test_an_upload_that_is_cut_does_not_look_complete`, only with grpcio 1.49
- `test_an_upload_whose_deadline_passes_in_a_long_pause_of_its_server_does_not_look_complete`
- `test_an_upload_whose_handler_begins_to_read_just_as_it_is_cut_in_a_message_does_not_look_complete`
- `test_the_handler_of_an_upload_is_told_of_no_more_time_than_it_has`
- `test_a_server_that_does_not_decompress_gives_its_handler_no_false_message`
- in `crates/grpc`, `a_long_message_passes_whatever_room_other_calls_have_taken`, `with_no_standby_an_upload_whose_runtime_shuts_down_within_a_message_is_cut` and `with_no_standby_an_upload_that_breaks_off_in_a_message_that_finds_no_room_is_cut`
- there too, `with_no_standby_a_shutdown_cuts_each_upload_on_a_shared_connection` and `with_no_standby_a_shutdown_cuts_an_upload_whose_server_is_behind`

In `crates/grpc`, the wait for a frozen server has `a_cancelled_calls_connection_stays_however_long_a_c_core_is_frozen`, and the order of the head and the handover has
`an_uploads_head_is_not_written_before_the_standby_has_the_upload`. A message with no room has `an_upload_is_cut_before_a_message_that_finds_no_room`.
The last write has `with_no_standby_an_upload_whose_runtime_shuts_down_between_messages_is_cut` and `a_runtimes_shutdown_puts_no_cut_within_a_message`. Each fails without its fix.

Run them with:

    scripts/test-python -k test_proxies
    cargo test -p lanebreak-grpc -- upstream:: c_core shut

## Cost

For such uploads only: each message is passed on only when it is whole. The handler is told of 1.2 s more than it has, and is still cancelled at the client's deadline.
There is a second process, four more descriptors, and up to four more system calls and a copy for each write of at most 32 KiB. A message of more than one frame
waits until the one before it has been written, and is in memory twice until it has been itself. In a test build, in three runs in turn, uploads of messages of 20 KB to 3 MB took 9 to 31% longer than before the copy. With 100 bytes the difference was within the noise. With few descriptors, uploads are refused where they used to share connections: beyond a fifth of the proxy's limit, or beyond the server's.
In a sandbox that forbids what the standby needs, such uploads fail where they used to pass. That includes unary calls with long requests, and servers in C++. `--no-standby` lets them pass, and the proxy's death can then look like their end.
An upload fails as `UNKNOWN` at a message of over 16 MiB of which no copy can be kept, unless `--no-standby` is given. So does any with a message of over 1,040 MiB. Of 5 messages of 400 MiB at once 2 or 3 failed, and of 24 of 100 MiB none.
The first upload waits for the standby to start: about 0.01 s, or 0.1 s under Python's command.
A staged write holds a page of the kernel's until the server has read it, however short it is.
With no standby, a connection whose upload a shutdown cuts can stay in `TIME_WAIT`, and a handler that would get any other cut's 16 bytes gets this one's too, where it saw a clean end.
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
But where a sandbox forbids `splice`, every upload failed. Such a socket was then written to plainly, so that the standby could not finish a write. Such uploads are now refused before they begin.
It checked the test of the server's timer that was replaced by its opposite. That is right, but the old one stood for a pause that is now only an expected failure.

A fifth attacked the finishing of messages. It killed the proxy in over 4,000 uploads of numbered messages, and no handler got a false or doubled one, or skipped any. Healthy uploads passed where a sandbox forbade
`memfd_create`, `splice`, `pipe2` or `exec`, under a small limit on files, and after the program's file was removed. 3,000 at once passed, with 15,056 descriptors and 147 MiB in the proxy, and 12,007 in the standby, which were given back.
It mended three things, each with a test that failed before:

- A response with the nine bytes of a reset made the standby give a message up, and the cut's own bytes could then end that message. Now only a reset follows a message that is given up, and what came before the first step is not believed (`kept_tests.rs`).
  Such a response between two steps still leaves a plain reset.
- A user who is not root gets pipes of 8 KiB once it has a thousand or more, and longer writes were not staged. Of 320 such uploads 19 looked complete, and now none. Frames are as short as the pipe, and so are writes
  (`of_a_write_that_is_too_long_for_the_pipe_the_frames_that_fit_are_staged`).
- Without `memfd_create` no message was kept, and 3 of 80 looked complete. A file with no name in `/dev/shm` now does as well (`messages_are_kept_where_a_sandbox_forbids_memfd`).

The changed tests are as strict. That of the death of both processes now stops the proxy first, or it would start another standby. That of a death in a message now lets the finished message pass, but not a false one.

A sixth read the fifth's changes, and found no fault. It added the refusal in sandboxes and the start without `/proc`, whose tests in `test_proxies.py` failed before. The test that a write which cannot be spliced is not staged
became one that such a socket gets no stage. It then killed the proxy in 2,240 uploads on busy cores. One looked complete, whose cause [was found later](bug-a-cut-fell-between-two-of-grpcios-reads.md). Before the change none of 1,920 did, and earlier 1 of 3,300.

A seventh attacked the refusal, and changed no behaviour. Bursts of 200 first uploads all passed, and a killed proxy's upload was cut: as root and not, without `/proc`, and under Python's command with and without it.
All of 4,146 uploads passed while the standby was killed 21 times. With a standby that took 4 s to start, uploads waited and passed, or met their deadlines with no handler begun. With one more descriptor free at each try,
11 uploads were refused, of which none reached a handler, and the next passed. The new tests passed twenty times beside busy loops. The changed test is as strict: it has the same socket, and the refusal has a test of its own.

An eighth forbade `fork`, `socketpair`, `pipe2`, `eventfd2` and shared memory in turn. Each upload was refused, but without `socketpair` or `pipe2` its status said to allow `fork` and `exec`.
It now names all four: `an_upload_is_refused_with_what_to_allow_whatever_a_sandbox_forbids` failed before.

A ninth built the stored blocks, and then the cut before a message with no copy. An upload that was cancelled within a message of 1,900 MiB had looked complete, as had one whose proxy was killed there. Now both were cut,
and a message of 1,000 MiB still passed.

A tenth sent healthy uploads with `ulimit -f 0`, a small or full `/dev/shm`, no `memfd_create` and few descriptors. Where no copy could be made, that cut ended ordinary uploads, so it is now only for messages of over 16 MiB.
`test_messages_of_up_to_16_mib_pass_though_the_standby_can_get_no_copy` failed before.
A refused upload also kept its room until the server had read the cut, so the others were refused too: of 5 messages of 400 MiB at once, 0 or 1 passed in three runs. It now gives that back at once, and 2 or 3 did.
`an_upload_is_cut_before_a_message_that_finds_no_room` checks that. Messages of up to 16 MiB all passed beside those, and one of 1,030 MiB did after six cancelled calls.

An eleventh saw both of those tests fail without their fixes. It sent 5,931 uploads with messages of up to 17 MiB, with `ulimit -f` at 0, at 1,024 and unlimited, while each process was now and then paused for 0.6 s. It cancelled two in five.
No cancelled or refused upload looked complete, no handler got a false message, and every healthy upload with none over 16 MiB passed. After 12 of 300 MiB, of which 7 were refused, one of 1,000 MiB passed.
By reading it found that the 16 MiB counted a message's prefix, so one within four bytes of that length could still be refused, by where its pieces were cut. `a_message_of_16_mib_needs_no_shared_room_wherever_it_is_cut` failed before.

A twelfth saw that test fail without its fix too. An `Upstream` with no standby [shows the bug when its runtime shuts down](bug-an-upstreams-shutdown-made-a-cut-upload-look-complete.md#review), as at a death. The last write came of that.

A thirteenth dropped the runtime of such an `Upstream` amid 1,200 uploads to a stand-in for the core, with messages of 0 bytes to 1 MB. No byte was false, no cut lay within a message, and no upload was ended as if whole.
A third got no cut, as is open: most stood within a message, and the others that it looked at had a server that was behind.
