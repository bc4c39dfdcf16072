# After each lull, a batch waited for a dead cache server again

Found as: W17

## How it showed

With a server dead, a batch that came more than twice `timeout` after the last one waited `timeout`, and did not miss at once.

## Cause

Only batches renewed the probe of a dead server, so after a lull the client knew nothing of the present.

## Fix

A thread renews the probe for as long as the outage lasts.

## Test

`after_a_lull_a_dead_server_is_not_waited_for_again_and_one_that_is_back_is_used` in `crates/cache/tests/cache.rs`:

    cargo test -p lanebreak-cache --test cache after_a_lull

## Cost

A thread and a few small calls a second for each dead server, even while the client is idle. A batch that comes after a lull, but just after
the server is back, misses until a probe has found that out.

## Review

An independent review read how the thread ends when the client is closed or dropped, and ran the test 20 times beside a busy loop. It found nothing.
