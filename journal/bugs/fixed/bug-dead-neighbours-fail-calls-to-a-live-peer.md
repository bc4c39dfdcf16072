# Calls to many dead hosts of the same subnet made calls to a healthy one fail

Found as: bulk-8

## How it showed

With 240 dead addresses being called, and Linux's default `wmem_max`, 43 to 87 of some 600 short calls to a live peer failed. With
send buffers of 4 MiB none did.

## Cause

A packet that waits for ARP counts against its socket for 3 s. Hellos to the dead peers go round all paths, every socket filled, and
what was for live peers was dropped too.

## Fix

Each express port has a reserve socket. A packet that finds its own socket full takes that, unless the kernel lists its next hop as an unresolved
neighbour (`lanebreak/src/lanes/express/neighbours.rs`). Going by the kernel's list covers every kind of packet, and a live peer that has not been called before.
No try is put off, so a peer that returns is noticed as soon as before.

## Test

`crates/lanebreak/tests/links/main.rs`, as root: `cargo test -p lanebreak --test links neighbours`

## Cost

While a socket is full, the list of neighbours is read every 50 ms, and each peer's route every second, by a thread that sends; not measured. Up to seven more sockets. It does not help where a sandbox
refuses netlink.

## Review

An independent review saw the test fail with netlink refused, and otherwise pass 9 runs of 9, six beside busy loops. Only its mark had changed. No test fills a socket through dead gateways:
only the look-up of a gateway is tested. Tables of thousands of neighbours were not tried.
