# Long calls are slow in gVisor

Found as: an independent review

Kind: Calls that fail though their load fits

Users see: In gVisor a call moves 10 to 35 MB/s, so one of 32 MB or more can fail as `ResponseRefused`. Where the path carries jumbo frames, an `mtu` of 9000 makes it about six times as fast.

## How it showed

Between two processes in Debian's `runsc`, on loopback, with a development build on a busy machine. No packet was lost. Each figure is one run.

| | TCP | Lanebreak | With an `mtu` of 9000 |
|---|---|---|---|
| 16 MB | 0.07 s | 1.14 s | 0.19 s |
| 32 MB | 0.05 s | 1.84 s | 0.30 s |
| 100 MB | 0.10 s | Fails | 0.86 s |

## Cause

That gVisor has no UDP offloads, so each packet takes a `sendmsg`. A small C program measured 62 µs for one there, against 2 µs outside, which allows 24 MB/s at 1,500 bytes. TCP moves megabytes in one system call.
That gVisor also refuses `IP_MTU`, and a session that does not know its route's MTU stays at 1,500 bytes.

## Options

| Option | Result |
|---|---|
| Send a batch by one `sendmmsg` where there is no offload | Built and removed (the commit "Try sendmmsg where a socket has no segmentation offload"). The C program fell to 12 µs a packet in batches of 32. But in three runs 32 MB still took 0.7 to 1.3 s, and 100 MB always failed. One run lost 2,107 chunks. With an `mtu` of 9000, 100 MB took 0.8 s, about as before. Why the gain was so small was not found |
| Let the interface's MTU stand in for the route's | Not built. It would not help on a network of 1,500 bytes |

Even 12 µs a packet allows only 126 MB/s at 1,500 bytes, where TCP moves about 1 GB/s. So no option here keeps P22 for every load.

## Test

`packets_grow_though_the_kernel_does_not_tell_a_routes_mtu`, in `crates/lanebreak/tests/sandbox.rs`, is an expected failure. It shows the packets' size, and not the speed.

    cargo test -p lanebreak --test sandbox packets_grow
