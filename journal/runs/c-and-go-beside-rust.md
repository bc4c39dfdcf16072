# C and Go beside Rust

`lab/languages/bench.py` at 5015d12b, on 32 virtual cores of an EPYC. Three runs of each in turn: the median, and the range. During the steps those cores waited for their host for a tenth as long as they ran,
so the tails are longer than on a quiet machine. Rust's is also longer than the lab's own host gets.

| Steps, ms | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 | Gbit/s |
|---|---|---|---|---|---|
| `rust` | 0.72 (0.63 to 0.78) | 1.95 (1.93 to 2.29) | 0.83 (0.71 to 1.01) | 2.27 (2.02 to 3.13) | 8.62 (8.54 to 8.63) |
| `go-into` | 1.24 (1.10 to 2.02) | 5.18 (4.32 to 19.2) | 1.35 (1.30 to 3.73) | 4.44 (4.10 to 50.3) | 8.59 (7.55 to 8.60) |
| The same with `GOGC=off`, one run | 0.98 | 3.26 | 1.28 | 3.88 | 8.61 |
| `go` | 1.42 (1.24 to 1.54) | 6.23 (4.85 to 7.40) | 1.94 (1.88 to 2.31) | 23.3 (19.4 to 75.0) | 8.22 (7.96 to 8.24) |
| `grpc` | 3.9 (2.45 to 232) | 38.5 (19.3 to 5,074) | 39.7 (19.0 to 3,655) | 417 (232 to 6,748) | 6.81 (1.09 to 7.01) |
| `lbgrpc`, one run, in which 178 steps and shards failed | 63 | failed | 4,683 | failed | 1.12 |

| Lone calls | 100 B, µs | 16 MB response, ms | Into a buffer | 16 MB request, ms |
|---|---|---|---|---|
| `rust` | 66 (58 to 83) | 5.6 (5.6 to 6.2) | 5.6 (5.4 to 5.7) | 5.2 (5.0 to 5.6) |
| `c` | 74 (72 to 76) | 5.4 (5.1 to 6.3) | 6.5 (6.1 to 7.4) | 4.9 (4.9 to 5.8) |
| `go` | 125 (123 to 132) | 9.8 (9.3 to 10.2) | 7.0 (6.6 to 7.4) | 10.0 (9.8 to 10.8) |
| `lbgrpc` | 269 (250 to 382) | 19 (18 to 23) | | 26 (24 to 29) |
| `grpc` | 291 (268 to 302) | 22 (21 to 23) | | 22 (19 to 22) |

**Go's flood P99 was to be a third of grpc-go's, and is an eighteenth or less. It was to be within 1.3 of Rust's, and is 2.0 times that with `Into`, and 10 times without.**

- With `Into` the flood costs Go nothing: the gap is there when it is quiet. A Go server wakes three threads for a request where Rust wakes one, which is the likely cause.
- Without it, each shard is allocated, zeroed and copied, a gigabyte a second. The collector is the suspect, since the host also keeps its whole trace on the heap. That was not isolated.
- Most of grpc-go's figure is its want of processor time, and not TCP. [`lbgrpc` needs more still](../decisions/grpc-in-go.md), so this load does not fit it. It has not been timed under a lighter one on free cores.

## Where Go's time goes

0c9555ea has switches and a trace, and lets the caller and the servers differ in language. Each figure is one run on the same 32 cores, and runs of one row differ by up to a third.

| Caller; servers | Change | Flood P50, ms | Flood P99 |
|---|---|---|---|
| Rust; Rust | | 0.60, 0.74 | 1.6, 1.9 |
| Rust; Go | | 0.93 | 2.6 |
| | No collector at the servers | 0.93 | 2.4 |
| | One poll fewer for each waking | 0.87 | 2.2 |
| | That, and handlers on the goroutine that polls | 0.71 | 2.4 |
| | `GOMAXPROCS=1` at the servers | 0.74 | 1.8 |
| Go with `Into`; Rust | | 0.98 | 3.1 |
| Go with `Into`; Go | | 1.66, 1.72 | 5.9, 6.8 |
| | No polling for replies, no timer, one poll fewer | 1.50 | 5.3 |
| Go; Go | | 1.25, 1.45 | 11.2, 8.5 |
| | **One long copy at a time** | 1.30 | 5.5 |
| | That, into memory that is not zeroed | 1.28, 1.31 | 6.5, 7.8 |
| | The host keeps its trace without pointers | 1.21 | 5.2 |
| | All three | 1.32 | 4.4 |

- **Without `Into`**, many shards end together, and their copies take every processor while the collector marks the host's trace. Long copies now have a quarter of the processors, which brings this row level with `Into`. The host was left as it is.
- **A server's** cost is the runtime's second thread: with one processor it is near Rust's. In a profile, Go's scheduler and its monitor thread took 45% of the servers' time. Each goroutine that is made ready wakes one, and each call into C after a sleep the other.
  Handlers on the polling goroutine gain only at the median, and one that blocks would stop the others. That was not kept.
- **A caller** spends nine tenths of a slow step between entering the library and polling its completion, and under 0.1 ms before that. Go at both ends costs more than the sum of the two, which was not explained.

**The aim of 1.3 times Rust's is missed, at 3 to 4 times.**
