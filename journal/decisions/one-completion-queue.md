# One completion queue under Python, C and Go

**Problem.** Go and C++ had only the gRPC sidecars, which an independent review found slower than plain gRPC. Python had a bell, an inbox, operations and loans of its own, on the library's hidden
interface. A second binding would have had to get the same races right again.

**Decision.** `crates/completion` has `Loans`, `Operation` and `Queue`, on the public API alone. An operation is any future, so the crate knows nothing of calls, transfers or streams. A request is a completion that nobody submitted.

| Question | Choice | Why |
|---|---|---|
| One descriptor? | An epoll of an eventfd and the endpoint's readers, edge-triggered | One design serves asyncio, Go's poller and a pool of threads. It costs one more `epoll_wait` a pass |
| What does cancelling do? | It drops the work, and completes when the memory is back | `Call::cancel` would tell whether the handler ran, but may wait for a dead peer. A cancelled step thus loses the results that had arrived |
| Who reads a call's reply? | The queue, if the call is polled within `Reader::relied_on` | It used to go by the thread's id, and goroutines move |
| How many queues in C? | One for each endpoint | One handle fewer. A program with many loops opens many endpoints |
| Settings in C? | Pairs of text | A new one changes no layout |
| Long messages in Go? | Copied, unless the caller gives a buffer | A slice of the library's memory could outlive it |

Python's package lost 308 lines. Medians of 15 runs in turn, on ten cores of a crowded machine, where single runs vary twofold:

| Microseconds | Before | After |
|---|---|---|
| Threads: a lone call; a step of 36 | 75; 4,385 | 78; 4,196 |
| asyncio: a lone call; a step of 36; each of 64 calls at once | 197; 1,213; 38 | 178; 1,084; 32 |

A step costs a threaded server four times what it costs asyncio, as it did before. That has not been traced.

## Making Go quick

The first version (5d8a7770) was the obvious one: submit, park, and let one goroutine drain the queue from Go's network poller. cgo was never the cost. Waking threads was, and then packets.
These trials are from the same crowded machine, so only large differences count.

| Change | Before | After |
|---|---|---|
| The caller polls briefly, by the library's own policy (`lb_step_or_submit`). A lone call to a C server | 122 µs and 3.5 wakings, with C at 45 | 66 µs and 1.1, with C at 66 |
| Handlers' contexts set their timers lazily, and their goroutines are used again. A lone call from C | 30 µs more than a C server | 14 more |
| Those, with answers that leave together and long copies made in C. The main job's flood P50, as a multiple of Rust's. These were not measured apart | 35 and 68 | 2.2 |
| Lone calls of many goroutines leave together, and none polls in company. 36 goroutines: processor time a call, as a share of grpc-go's | 0.95 | 0.52 and 0.67 |

`lanebreak::together` is the one addition to the driver: a cork that the application holds. It replaced `Responder::respond_all` (b1a88cd4), which served only answers.

An independent audit found that a busy Go scheduler ended 5,000 calls up to 5.8 s late. The polling goroutine took 64 completions and went back to the network poller, which a busy runtime visits once a round.
It now takes them all: 4,000 calls end in 8 rounds instead of 69 (`TestABusyScheduler…`).

cgo's pointer check follows a pinned pointer into the user's object, and panics if that is a struct with other pointers. So arrays cross as numbers.
