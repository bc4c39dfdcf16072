# A transfer failed as "fallen silent" though its server drained and was back at once

Found as: an independent review

Status: open

## How it showed

In the audit's scene `folder`, a `serve` with slow syncs got SIGTERM and was back after 0.33 s. A pull failed as `Silent`, 0.29 s after it began. With 25 such drains under small copies, 10 and 11 copies failed
needlessly in two runs, and none at 416700f. So it is new. It breaks P63: a server that is back within about 1.5 s is no error.

## Cause

Read in the code, and not traced. Since 1e72242, a call that a closing server says will never run ends at once, as `Unreachable` (`end` in `crates/proto/src/express/caller/mod.rs`).
`check_ping` (`crates/transfer/src/ping.rs`) takes that for a ping that went unanswered for its whole time, however soon it came.

## What was tried

Nothing yet. A ping that fails before its time could be sent again, with the time that it has been watched.

## Test

`crates/python/tests/test_transfers.py`: `test_pushes_go_on_when_a_server_with_a_slow_disk_drains_and_is_back_at_once`. It is a race, so its mark is not strict.
It showed in 19 runs of 20, and in none of 4 at 416700f.

    scripts/test-python -k slow_disk_drains

## Cost

None known.
