# A stranger follows a call and a page

An independent review began with only the README and [the architecture](../../docs/architecture.md), and read the code of 2bcf8476. Nothing was run.
It followed a warm call to a plain address, with an inline handler and `wait()`. A file marked * was only skimmed, or known by its callers. Ciphers, frames and sockets are left out.

## A short call: 30 files

Paths that begin with `proto/` are in `crates/proto/src/express`, and the others are in `crates/lanebreak/src`.

| Stage | Files, as first met |
|---|---|
| Choose a partition | `endpoint/mod.rs`, `lanes/express/mod.rs`, `proto/lane/mod.rs`, `proto/caller/expectations.rs`, `lanes/slot/{mod,ending}.rs` |
| Make a pass | `lanes/express/{partition/submit,combiner,partition/drive,state}.rs` |
| Bundle and send | `proto/lane/calling.rs`, `proto/caller/{mod,bundle,departures,flight*}.rs`, `proto/{outbox*,pass}.rs`, `lanes/express/sender.rs`* |
| Accept | `lanes/express/partition/read.rs`, `proto/server/{mod*,inbound}.rs`, `proto/lane/serving.rs` |
| Run and answer | `lanes/serve/{dispatch,job,request,responses}.rs`, `proto/server/served.rs` |
| Wait | `calling/{call,wait}.rs`, `proto/caller/arrivals.rs` |

## A pulled page of 64 KB: 10 more

| Stage | Files |
|---|---|
| Choose a partition | `crates/proto/src/driver.rs`, `lanes/express/pages.rs` |
| Get credit | `proto/caller/pulls.rs`, `proto/page/{intake*,window*}.rs` |
| Answer | `lanes/serve/bundle.rs`, `proto/server/pages.rs` |
| Receive | `proto/caller/{pages,long*}.rs`, `proto/page/assembly.rs`* |

## The stumbles

**The architecture misled it four times.**

- It sent the call to `admission.rs`, whose `admit` is `#[cold]`. It named 7 of the 30 files, and not `state.rs`, where the library meets the protocol, or `departures.rs`, where a bundle leaves.
- "A quick handler runs on the thread that read the packet." For a short request the handler's kind decides: a blocking one goes to a worker however quick it is.
- It credited `expectations.rs` with choosing a page's partition. That is `Lanes::caller_for`, which a step does not use.
- It did not say that a method's first long response, and a peer's, takes the bulk lane. One call of 64 KB never shows a page.

**Words.** The glossary lacked *pass*, *pull*, *push*, *cork*, *lease*, *slot*, *token*, *echo*, *driver*, *charge*, *envelope*, *inner call*, *link*, *hello* and *welcome*. It has them now.

**Comments** often left out their subject: "What its calls have in common of that", "The duty to end one call", "First, since this may wait". Those that it met in 11 files were rewritten.
Files that were being changed were left, and so were these: "Takes a whole page that `took` so long" (`pulls.rs`), "Whether `call` is one" (`Forecast`), "A reader does both itself" (`drive.rs`).

**Names,** all unchanged:

- *Shard* is a partition in `proto`, but `page::Shard` is a message of over 4 MiB.
- *Held* is a lock's guard, a call that awaits a lookup, a pull that awaits credit, a long poll (`held_ms`), and a server's time in an echo.
- A server keeps its pages, which avoid the bulk lane, in `in_bulk`.
- A caller's `Link` is a channel. `Errand`, `Way`, `obey` and `attend` say nothing until they are read. `take_chunk` consumes an input, and `take_page` removes an entry.

## The verdict

The way was natural at both ends, and not in the middle. The folders and each module's opening lines nearly always named the next file, and `caller/` and `server/` mirror each other.
But a call is only queued by `step`, and leaves later from `finish_pass`, so following function calls comes to a dead end until one has understood the pass.
And the common case is hard to see among the rare ones: `send_unsent` has 100 lines, of which a warm call needs a few. The page was the easier of the two, once the call was known.
