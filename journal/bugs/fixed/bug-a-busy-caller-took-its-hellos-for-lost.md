# A caller that was behind took its own hellos for lost

Found as: a trace of stress-2 on real processes

## How it showed

[A nearly full host](bug-a-nearly-full-host-sheds-calls-when-a-partition-heals.md) shed about a thousand calls even with no partition. No packet was dropped, but its shared window counted an overflow and fell to two slots.

## Cause

- A hello timed out while its welcome lay in the caller's own socket. The retry took another path, whose socket had no backlog, so its welcome was read first. That passes for a lost hello. Calls already allowed for that wait.
- Hellos left only when no frame was waiting. Some were answered 310 ms after they were queued, by idle peers on the same machine.

## Fix

A hello's timeout includes the wait in the socket. Once 32 of a caller's sends have passed its handshake packets, the two take turns (rule W6). A server's do not, since its resets must follow its goodbyes.
Without the partition, retries fell from 942 to 128 by the first change, at a slightly lighter load. With it, 475 and 698 calls failed, for 1,613 and 1,347.

## Test

    cargo test -p lanebreak-proto --lib late_hellos

## Cost

A step of over 32 sends can wait for as many handshake packets as it has further sends.
