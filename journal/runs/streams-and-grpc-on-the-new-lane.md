# Streams and gRPC on the lane of bundles

The targets of [streams](../decisions/streams-share-a-trunk.md) and of [gRPC](../decisions/a-quick-grpc-call-wakes-no-thread.md) were last measured on the old lane. This measures them again, and says why five are missed.

    pip install '.[bench]' && cargo build --release --bin lanebreak --example tokens && lab/languages/build --release
    unshare -rn python crates/python/bench/streams.py
    python lab/languages/bench_grpc.py --runs 2 --milliseconds 1500

Each cell has three runs, on 32 virtual cores of an AMD EPYC that ran nothing else. The rows ran side by side, each on three to eight cores of its own, which slowed the stock libraries too by a fifth to a quarter.
The commit is "Spare a quick gRPC call some allocations", on a411f261. Ratios are to the rival in the same run.

| | Target | Old lane | Now | |
|---|---|---|---|---|
| Python: CPU a token over pyzmq's, 256 streams | 0.5 | 0.73 | 0.84, 0.77, 0.89 | Missed |
| The same in us: Python; pyzmq; Rust | | | 22.7, 21.2, 23.8; 26.9, 27.6, 26.7; 9.8, 10.5, 9.8 | |
| Python: a token's median delay over pyzmq's, 1,024 streams | 1 | 0.83 | 0.81, 0.60, 0.79 | Met |
| The same in ms: Python; pyzmq; Rust | | | 9.5, 8.8, 11.8; 11.7, 14.6, 14.9; 3.8, 4.1, 4.4 | |
| 400 idle streams, % of a core: Rust; Python | 3 | 3.2; 4.0 | 4.9, 4.6, 4.7; 6.5, 5.9, 6.6 | Missed, and see below |
| 19,200 with a silence of 30 s: Rust; Python | 25 | 42; 48 | 68, 71, 81; 84, 88, 193 | Missed, and see below |
| Token P99 in a flood of 9.3 Gbit/s, over the quiet one | 2 | 1.9 | 1.25, 1.84, 2.10 | Met in two runs of three |
| The same in ms: quiet; flood | | | 1.43, 1.04, 1.03; 1.79, 1.91, 2.16 | |
| `lbgrpc` over grpc-go: P50; CPU | 1; 1 | 1.35; 1.41 | 1.14, 1.05, 1.15; 1.20, 1.11, 1.21 | Missed |
| tonic over stock tonic: P50; CPU | 1; 1 | 1.20; 1.10 | 0.94, 1.06, 1.08; 0.87, 0.97, 0.99 | CPU is met in these runs, and P50 missed |
| grpcio through the proxies: P50; CPU | CPU 1.5 | 1.85; 1.93 | 1.43, 1.72, 1.81; 1.47, 1.77, 1.87 | Missed |
| CPU with 16 steps at a time: `lbgrpc`; tonic; the proxies | | 1.51; 0.66; 2.06 | 1.57, 1.39, 1.60; 0.60, 0.73, 0.75; 2.04, 1.87, 2.10 | |

a411f261 ran in turn with it, with only the rows of Go and tonic. `lbgrpc` had 1.16, 1.22, 1.22; 1.18, 1.27, 1.27, and tonic 1.05, 1.15, 1.17; 0.96, 1.05, 1.08.
Its machine was quieter, so the difference is no measure of that commit. The profile suggests 3 to 4% of `lbgrpc`'s time, which is within the noise.

## The worst gap: idle trunks

An idle trunk sent only its one packet each way for each hold. But a quarter of the router's time went to the lane's timers: a call was reviewed every 250 ms in case its timeout had fallen, even while its server held it for 1.6 s.
A held call now sets no timer within its hold. A trunk's own timer also fired once a hold with nothing to do, and no longer does.
One profile of 19,200 in Rust, on a busy machine, fell from 68% of a core to 41%. The two changes were not measured apart.
Three runs in turn on four cores that tests were also using were mixed: 400 streams took 4.4, 3.6 and 4.4% before, and 3.5, 3.5 and 2.6% after; 19,200 took 74, 78 and 148% before, and 99, 155 and 41% after.
So **the gain is not yet shown on an idle machine**, and the table is from before these changes. The runs near or over 100% were not traced. They look like the backlog that feeds itself, which late answers caused before.

## Why the others are missed

| Target | What stands in the way |
|---|---|
| A token at 0.5 | The benchmark's generators and readers, with no transport at all, take 10.0, 11.0 and 11.6 us: 0.4 of pyzmq's cost. That leaves 2.7 us for both ends, where Rust's whole cost is 10. The largest function in its profile has 6% |
| Idle streams | Noticing a death in 2 s takes 2.5 calls a second to each peer, and a call's deadline allows no fewer than 0.6. So the targets allow 30 and 21 us a call, each to a peer whose state has left the cache, by way of two threads |
| `lbgrpc` at 1 | At each end about 37% is Go, 20% the kernel, 12% `malloc` and under 10% the streams and gRPC in Rust. A call made about 60 allocations at each end. No function has over 7%, so no one change saves the sixth that is needed |
| The proxies at 1.5 | In a profile they took 0.6 of what grpcio's own processes did, in two more processes that each wake for one call. They do not poll. So 1.5 needs grpcio's stubs in process |

## Checks on the new lane

- `scripts/check-closes 3000` passes in all four languages. Its default is 20,000.
- Of the 33 reproductions of earlier finds in clients and gRPC, 30 hold. clients-14, grpc-7 and grpc-15 fail [as they did before](the-fourth-searches-and-fixes.md).
- The audit's scenes of streams and gRPC were not part of this run.
