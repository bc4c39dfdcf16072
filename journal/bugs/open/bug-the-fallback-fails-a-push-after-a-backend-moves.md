# With the fallback to TCP, a long request can fail after a virtual address has moved

Found as: a test of the lab's networks that began to fail

Kind: Restarts, failover and the rest

Users see: If a virtual address moves to another backend while a router still tracks its old flows, the next long request can time out. With `tcp_fallback=False` it does not.

## How it showed

In 9 runs of 24, the first request of 16 MB after the move ended *unknown* at its deadline. With `LANEBREAK_TCP_FALLBACK=false`, none of 18 did.

## Cause

It is not traced. The old flows are dead and new ones pass, so only some source ports work. The fallback's echoes always leave by the first (`send_by_udp` in `crates/lanebreak/src/lanes/tcp/mod.rs`), whose flow is dead.
So a lane probably falls back in the middle of the request, where it would have found a live path by itself. Why the request then fails is not known.

## Test

    scripts/test-python lab/networks/test_middleboxes.py -k backend_moves

It shows only by chance, so its mark is not strict. The same test without the fallback is an ordinary one.
