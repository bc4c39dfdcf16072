# The mended core beside the first release

This follows [the first such comparison](the-new-core-beside-the-first-release.md), after its regressions had been worked on. All runs were on an idle AMD EPYC VM of 32 cores.

## The main job

`lanebreak figures default fifo push busy --quick`, seeds 881 to 883, in turn: f04bb619, and 2e13d597, which is the library of 694d3396 under a later lab. No call of either failed.

| Flood P99, ms | 694d3396 | f04bb619 | `tcp-careful` | Gbit/s, old; new |
|---|---|---|---|---|
| `default` | 1.72, 1.92, 1.50 | 1.86, 1.67, 1.52 | 1.95, 3.01, 3.41 | 8.87; 8.85 |
| `fifo` | 1.74, 1.92, 1.82 | 2.05, 1.94, 1.89 | 2.60, 2.66, 2.46 | 8.96; 8.84 |
| `push` | 2.03, 2.77, 2.20 | **17.0, 9.78, 2.56** | 5.31, 5.16, 3.80 | 8.82; 8.60 |
| `busy` | 15.7, 16.4, 17.2 | 16.3, 15.1, 17.5 | 9.4, 10.3, 11.0 | 5.65; 6.93 |

- `default` is as it was. `fifo` is 6% worse at P99, and 16% at the median.
- **`push` is still worse**, and its outliers are not traced. Its median is 1.01 ms, for 0.83.
- `busy` is level again in these three runs, at 23% more goodput. In other series about three runs in ten reached 20 to 65 ms.

## One run each, at e9efc924

- `lanebreak mesh limit --rate 160000 --milliseconds 2500`: 207,000 calls a second, and TCP the same. At that rate a step's P50 was 266 ms, and TCP's 693.
- `lanebreak bench --only fleet` is in [the guide](../../docs/scale.md#quiet-sessions). TCP's callers dial again for as long as a call has time, and write only to a connection that seems open.
  We take their failures for calls that were written while the kernel was still closing the dead server's 19,200 sockets, but did not trace them.
- `mesh busy`, `hot` and `crowded` ran while the hypervisor took a seventh of all cores' time. Both transports collapsed in `hot`. `busy` had 1.54 of TCP's P50 and 1.11 of its processor time, and `crowded` 1.65 and 1.39.

## Responses without grants

When loss and jitter begin behind a simulated port of 10 KB, 3 to 18 of 200 lone calls fail. [Invited responses](../decisions/a-page-alone.md) cause that.

## Parts of the audit, again

One run each, with seed 9417. At 0efd78c4 `calls` and `tuned` held, `rust` had 23 needless errors for 27, and `paths` **495 for 113**. At aaf40943 `nat` and `streams` held.

## C and Go

An independent review found these. All have since been mended, with tests in `crates/c/tests/api.c` and `go/lbgrpc`.

- `lb_together` from `atexit`, or from a static destructor, fails and skips its work.
- The library's threads block no signals, so a daemon that blocks SIGTERM only after `lb_open` is killed by it. `lb_poll` does not return for a signal.
- A call on a thread with 64 KB of stack crashes. 128 KB is enough.
- With `lbgrpc`, `Server.Stop` ends an open call 1.8 s late, as unknown, and a pause of the server of that length fails a call whose deadline is longer.
  `peer.Addr` is no `*net.TCPAddr`, and a `bufconn` listener is refused.
