# A transfer failed as "fallen silent" though its server drained and was back at once

Found as: an independent review

## How it showed

In the audit's scene `folder`, a `serve` with slow syncs got SIGTERM and was back after 0.33 s. A pull failed as `Silent`, 0.29 s after it began. With 25 such drains under small copies, 10 and 11 copies failed
needlessly in two runs, and none at 416700f. So it is new. It breaks P63: a server that is back within about 1.5 s is no error.

## Cause

Read in the code, and not traced. Since 1e72242, a call that a closing server says will never run ends at once, as `Unreachable` (`end` in `crates/proto/src/express/caller/mod.rs`).
A transfer took that for a ping that went unanswered for its whole time, however soon it came.

## Fix

A ping that ends early proves nothing, and [the next](bug-one-lost-ping-ended-a-transfer.md) follows within 100 ms (`crates/transfer/src/client/ping.rs`). It counts only once the peer has been watched
for a ping's whole time, or if the peer is a suspect, so that an endpoint that fails fast still does.

## Test

`crates/python/tests/test_transfers.py`: `test_pushes_go_on_when_a_server_with_a_slow_disk_drains_and_is_back_at_once`. It is a race.
It showed in 19 runs of 20, in none of 4 at 416700f, and in none of 25 with the fix. `ping_tests.rs` has the rule.
Of 14 more runs on three crowded cores one failed, which took 29 s and not 4. That its server was away for too long is an inference. The test now skips if a restart took over 1.5 s.

    scripts/test-python -k slow_disk_drains

## Cost

None known.

## Review

An independent review read the rule, ran the project's tests of restarts, and [attacked the shared pings](bug-one-lost-ping-ended-a-transfer.md#review) with outages and loss. It found nothing. It did not repeat the race with a draining server.
