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

That gVisor has no UDP offloads, so the time goes with the number of packets. It also refuses `IP_MTU`, and a session that does not know its route's MTU stays at 1,500 bytes.

## Options

Nothing was built. The interface's MTU could stand in for the route's. That would not help on a network of 1,500 bytes.

## Test

`packets_grow_though_the_kernel_does_not_tell_a_routes_mtu`, in `crates/lanebreak/tests/sandbox.rs`, is an expected failure. It shows the packets' size, and not the speed.

    cargo test -p lanebreak --test sandbox packets_grow
