# OpenTelemetry traces a Python endpoint through a subclass

**Problem.** A trial found no way to trace calls, steps and streams but to wrap each by hand, and to choose a format for the metadata. It asked for middleware, or `instrument()`.

| Option | Verdict |
|---|---|
| `Endpoint(middleware=[...])` | Not built. Each of nine methods would look for it on every call, and it would be a new public protocol for blocking, awaited and iterated results alike |
| `instrument(endpoint)`, which patches an instance | Not built. The patches refer to their endpoint, so forgetting it would no longer close it. Handlers that are given to the constructor would serve before they were patched |
| `lanebreak.otel.Endpoint` and `AsyncEndpoint` | Chosen. A program changes one name, and one that does not trace pays nothing. The base class has one hook, around handlers |
| A hook in the Rust core, for all languages | Not built. Each language keeps its current span in its own way, so each binding would still need this code |

The metadata is the bare `traceparent`, which the guide already showed, and which a handler in any language can read. So it has no `tracestate` or baggage, and a call with metadata of its own breaks the trace.
A step is one client span, with a server span for each call. A span for each call would need each call's end, which only `arrivals` gives.

Rust keeps its `tracing` spans, which stop at the network. Go and C have no hook. What tracing costs was not measured.
