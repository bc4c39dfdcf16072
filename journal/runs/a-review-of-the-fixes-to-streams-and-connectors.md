# A review of the fixes to streams and connectors

An independent review read the changes since 0e476101 to streams, gRPC, the bindings and the engines' connectors, and tried them on separate processes. The engines were vLLM 0.32 and LMCache on a CPU.

## Found and fixed

Both came with a fix, and kill an engine that lived in 0e476101.

- [A decoder without caches died of a request that had left its image out](../bugs/fixed/bug-a-decoder-without-caches-died-of-an-image-that-was-left-out.md).
- [Moving an adapter's folder killed its engine](../bugs/fixed/bug-moving-an-adapters-folder-killed-its-engine.md).

## Left open

An idle stream had a silence of 3 s, and its server was stopped twice for 2.8 s.

| Seconds between the pauses | 0.1 | 0.3 | 0.6 | 1.5 |
|---|---|---|---|---|
| Streams that ended | 3 of 12 | 0 of 12 | 0 of 12 | 0 of 32 |
| In 0e476101 | 12 of 12 | 3 of 12 | 0 of 12 | Not tried |

With four pauses in a row, 1 of 3 ended at 0.3 s too. By the code, the client has found the server silent, and calls it only every 150 ms. The server needs two of those calls for fresh news.
No cure was tried. It has no test, since no way was found to force it.

## What held

| Tried | Result |
|---|---|
| Drains of Python's two endpoints and Go's, by UDP and by TCP, each with two streams open and two requests of 20 MiB on their way | All of those finished. 762 new calls and one-way messages, of 8 bytes to 1 MiB, ended `Draining`, and none ran |
| 126 series of four pauses of up to 0.85 s, 0.02 to 0.6 s apart, at either end or each in turn | No stream ended |
| 25,000 calls of tonic and grpcio, 38,000 calls and streams of C and Python, and 23,000 calls of `lbgrpc`, through 63 kills, drains, pauses, cuts and losses | No second run, false outcome, wrong item or cut upload that looked whole |
| 4,600 calls and streams to a gevent server whose signals' handler raised every 50 ms | None ran twice or hung |
| A stream of tokens from a gevent or eventlet server, beside 16 busy callers | No gap was over 20 ms |
| Twelve odd values of a request's parameters under LMCache | The engine lived |
| The tests of 0e476101 for C's interface, for Go and `lbgrpc` but the one on backups, and for Python's streams, tracing, greenlets and guides | All pass on the new code |

SGLang's keys and the admin ports of data parallelism were only read.

## The changed tests

No limit, timing, workload or seed is looser. No new test was found that could pass without its fix, by reading.

| Test | Verdict |
|---|---|
| `a_request_that_ends_after_its_call_was_dropped_does_not_look_whole` | Stricter: it has a real call and a real handler |
| Go's test of backups | It rightly reverses one case, keeps the rest, and adds a declared method |
| `closes.rs`, `api.c`, `forged.rs`, and the stand-ins for SGLang and LMCache | Only helpers and fields have changed |

The new tests of closes in Go and Python assume that a stream opens, so a stall of two seconds could fail them. Rust's allows for that.

## The proofs

[That on retries](../bugs/open/bug-a-retry-policy-repeats-calls-when-proxy-in-dies.md) is sound for a program's own retry. For a policy's retry it shows a choice between two harms, as its entry says, and no impossibility.

[That on altered models](../bugs/open/bug-engines-share-kv-though-other-code-altered-a-model.md) did not cover a replaced layer. With PyTorch, the connector missed one, and the list of modules showed it with no reading of any weight. The entry now counts that as a bug.

## Leads

- The sweep of openings now keeps each stream's requests for up to 100 ms, even if it was refused. A caller that retries large ones holds that many copies. Only read.
- In Go, a producer that watches the parent of its stream's context can finish before that context has ended. Only read.
- Under LMCache with vLLM's caches off, media with a `uuid` no longer share KV. Only read.
