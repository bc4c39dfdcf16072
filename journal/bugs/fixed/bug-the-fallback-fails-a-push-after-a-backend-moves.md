# With the fallback to TCP, a long request can fail after a virtual address has moved

Found as: a test of the lab's networks that began to fail

Kind: Restarts, failover and the rest

Users see: If a virtual address moves to another backend while a router still tracks its old flows, the next long request can time out. With `tcp_fallback=False` it does not.

## How it showed

In 9 runs of 24, the first request of 16 MB after the move ended *unknown* at its deadline. With `LANEBREAK_TCP_FALLBACK=false`, none of 18 did.

## Cause

There were two faults, and the first guess named only the lesser.

1. The old flows are dead and new ones pass. The fallback's echoes always left by the lane's own port, whose flow is dead, so it took UDP for blocked and connected.
2. The server did not listen on TCP. That port was the test's control, a Python program whose messages begin with a length of four bytes. It read the start of the handshake as one, which ends with the caller's port, and zeroed that much memory while it held the GIL.
   So Lanebreak's handler, in the same process, could not run. In eight runs the lengths were 0.5 to 3.5 GB and took 0.3 to 1.9 s, and the run with the longest failed.

Any program at that port might have done the same, so the fault is the caller's.

## Fix

- A caller sends one byte, and no more until the server has answered as Lanebreak does (rule C2). That costs a round trip for each connection.
- Echoes also leave by a spare port (rule C4). So a caller with one dead flow does not stay on TCP.

## Tests

    cargo test -p lanebreak --test tcp -- gets_one_byte first_flows_are_dead
    scripts/test-python lab/networks/test_middleboxes.py -k backend_moves

The two in Rust each force one fault, and fail without its fix.
