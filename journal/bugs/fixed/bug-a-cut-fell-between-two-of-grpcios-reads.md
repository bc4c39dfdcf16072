# One cut upload in some thousands looked complete to grpcio

Found as: an independent review

## How it showed

Of 7,460 uploads whose `proxy out` was killed on busy cores, grpcio's asyncio server took two for whole, although the standby lived to [cut](bug-grpcio-took-a-cut-upload-for-a-whole-one.md) them.
In longer series it was 9 of 64,000. A cancellation or a deadline could do the same.

## Cause

There were two, and neither had to do with the moment of the death. Both were found with a client that writes HTTP/2's frames itself.

**The cut came in two reads.** The core must parse the false message and the reset together, and they were sent in one write. But it fills each of its buffers to the last byte before it takes another,
even when it is idle, and those are multiples of 8 KiB. If one ended within the reset's 13 bytes, the message alone failed the handler's read. Of 60,400 cuts after a message of a random length, 46 looked complete,
and all of those lay at the same place in 8 KiB.

**A read overtook the reset.** With that mended, 1 of 100,000 still did, whose handler was busy with messages that had waited. It became 42 of 39,800 when the core's threads ran at idle priority on the handler's processor,
and none of 80,600 when a frame that the core must answer came with the cut. By its source, the core unlocks a connection just before it reports a reset, unless it has something to write. A read that begins in between fails first.

## Fix

`crates/grpc/src/proxy/upstream/cut.rs`. The proxy and the standby count the bytes of the connection. A cut that would straddle a multiple of 8 KiB is moved on by `PRIORITY` frames, which the core skips.
And a `PING` follows the reset. With it none of 27,100 looked complete at idle priority, against 12 of 13,700 without. Through the proxies, on busy cores, none did of 48,400 whose proxy was killed and 4,000 that were cancelled.

An upload that was finished and then cancelled had the second race too, and its handler lost the messages that it had yet to read: 31 of 25,100 at idle priority. A ping now follows that reset as well, and none of 25,000 did.

Only the first cut on a connection has a ping, since the core may close a connection for a few. That matters only where calls share one, for want of descriptors, and is part of [the open bug](bug-grpcio-took-a-cut-upload-for-a-whole-one.md).
`SETTINGS` would not be counted so, but h2 ends a connection for an answer that it did not expect.

Like the cut itself, both rest on what the core does not document. The first holds with grpcio 1.62 and 1.86. The second did not show with 1.62.

## Test

In `crates/python/tests/test_proxies.py`, for a cancellation and for the proxy's death. Each failed before:

- `test_an_upload_that_is_cut_at_the_end_of_one_of_its_servers_buffers_does_not_look_complete`
- `test_a_ping_comes_with_a_cut_and_nobody_is_warned_of_its_answer`. It looks for the ping, since the race cannot be forced from outside the core.
- `test_a_ping_comes_with_the_reset_of_a_finished_upload_whose_handler_has_more_to_read`, for a cancellation

In `crates/grpc`, `cut_tests.rs` tries every place, and `the_standby_counts_its_own_writes_in_placing_the_cut` a message that the standby finishes.

    scripts/test-python -k "servers_buffers or a_ping_comes"
    cargo test -p lanebreak-grpc --lib -- upstream::cut own_writes

## Cost

A cut, and the reset of any cancelled call to such a server, is 17 bytes longer, and one in 270 up to 42 more. h2 warns of the ping's answer. The command leaves that out, and a program that embeds `Upstream` may see it in its log.

## Review

An independent review undid the padding and the ping, and the Python tests failed. It then ran 17,000 calls of which three in five were cancelled: on one connection, on three, and on their own, and in two of those runs to a server that forgives only one ping.
No healthy call failed, no handler got a false byte, and no cut upload looked complete. By the code, a connection gets at most one ping from the proxy and one from the standby, h2 only warns of the answer,
`PRIORITY` frames take none of a window, and servers without the C core get neither.

A reset that h2 wrote behind another frame had no ping. It has now: `a_ping_follows_a_reset_that_is_written_behind_another_frame_and_none_follows_data_that_looks_like_it` failed before,
and the Python test asks for a ping in each of its three tries, and not in one. The later cuts on a shared connection got an expected failure.
