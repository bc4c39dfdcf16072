# Which buffers are copied

## Problem

[Handlers that reused an array](../bugs/fixed/bug-a-reused-buffer-sent-another-calls-bytes.md) sent wrong bytes, with no error. The bindings read every long message in place, and left it to a warning in the guides to keep the application away.

## The rule

A message is read in place only if it is immutable, if it is lent by name, or if the code that handed it over is blocked until the reading has ended. Any other is copied as it is handed over.
Python's rule is in `crates/python/src/snapshot.rs`, and Go's in `go/serve.go`.

| Language | Place | Verdict |
|---|---|---|
| Python | A handler's response | **Now copied**, unless `Lent`. An `async` handler's is copied before any other task runs |
| | A request of an `AsyncEndpoint`: calls, steps, quorums, one-way messages and long calls | **Now copied** when the coroutine is made, unless `Lent`. Nothing says whether it will be awaited at once |
| | The requests of `arrivals` | **Now copied**, unless `Lent`: the caller runs between results |
| | The requests that a generator yields to a step | **Now copied** as each is yielded, unless `Lent`. |
| | A request of a blocking `call`, `send` or `quorum`, or of a step that is a list or a tuple | In place. The thread is blocked, and `quorum` waits for the calls that it cancels |
| | A cancelled or interrupted call | Sound before: the cancellation waits until the lanes have let go |
| | A stream's request and items, and a long call's response | Copied before, at once |
| | Metadata | Copied before, when the call starts. Its type is `bytes` |
| | Lists of parts, and `Pages` | Part by part: a long immutable part is shared, and the rest are copied. `Pages` copies only its pages |
| | Tensors | As arrays. A tensor is always writable |
| | `Cache.set` | In place: it blocks |
| | `push` and `MemoryStore.insert` | In place, and [hashed twice](../bugs/fixed/bug-a-changing-array-arrived-as-two-versions.md). A pushed one is also hashed as it is handed over, unless `Lent` |
| | Buffers to fill | In place |
| | The connectors | No new copy. vLLM's prefill side answers with `Lent`, and its requests are `bytes`. LMCache's and SGLang's use the cache's client |
| Go | A handler's response | **Now copied**, unless the handler has called `Request.Lend`, which is new |
| | `Call`, `CallInto` and `Step` | In place. They block, even after a cancellation, until the library has let go |
| | Requests and responses that arrive | Copied before, into Go's memory |
| | `lbgrpc` | Copied before, in both directions, before the codec's buffers are freed |
| C | `lb_respond`, metadata and `lb_grpc_*` | Copied before |
| | `lb_respond_lent`, and the requests of `lb_submit` | Lent until their token completes, as the header says. Unchanged |
| | `lb_step` | In place: it blocks |

### What counts as immutable

A `bytes`, a message that has arrived, and any read-only `memoryview` or NumPy view of those. The read-only flag alone proves nothing:

- A read-only view may show a writable array, so the views are followed to the memory's owner.
- NumPy unpickles an array into a `bytes` and then writes there, so a writable array on the way ends the search.
- A read-only `mmap` changes with its file.
- `MemoryStore.get` gives a read-only view of whatever was inserted, so the store remembers which objects may change.

### One copy for many messages

While a copy is in use, a message from the same address and length is compared with it, and shares it if nothing has changed.
At first only the requests of one step shared. [A constant shard then filled its server's memory](../bugs/fixed/bug-copies-of-one-shard-filled-a-servers-memory.md).

### What no copy can cure

A write from another thread that races with the handing over. In Go that includes `defer pool.Put(buffer)` and `defer mutex.Unlock()` in a handler, which free the slice before the handler has returned it.
The copy shortens that race from the whole sending to one `copy`, and the race detector now sees it. Only `Lend` ends it. Python's `with lock: return array` is the same race, and both are [listed as a limit](../bugs/open/bug-a-response-that-is-unlocked-before-its-return-can-change.md).

## Options

| Option | Verdict |
|---|---|
| Keep the warnings | The default gave wrong answers |
| Copy whatever is not `bytes` | An echo or a proxy would copy every message that it passes on |
| Trust the read-only flag | Wrong in the four ways above |
| Skip the copy if nobody else refers to the array | It would help `return a + b`. But counts of references differ between versions of Python, and miss an array that wraps foreign memory. Not built |
| Hash a response before and after, as transfers do | The call would fail where it can succeed, and two hashes cost more than a copy |
| Leave a coroutine's request in place | It keeps `await endpoint.call(...)` free of copies, but `gather` and `create_task` send wrong bytes. `Lent(array)` gets the old speed |

## Cost

Measured on loopback, on four cores of a machine with a load of 30 to 80, so only the differences at 16 MB stand clear of the noise. Each range is of three runs.

| | 100 B | 64 KB | 16 MB |
|---|---|---|---|
| Python: the copy alone | 0.2 µs | 3.7 to 4.1 µs | 1.4 to 3.2 ms |
| Python: a call whose response is `bytes` | 77 to 100 µs | 237 to 346 µs | 4.4 to 6.3 ms |
| The same with an array | 81 to 109 µs | 325 to 475 µs | 8.2 to 12.5 ms |
| Python: a coroutine whose request is `bytes` | 70 to 99 µs | 247 to 287 µs | 4.1 to 5.9 ms |
| The same with an array | 70 to 88 µs | 336 to 342 µs | 7.4 to 11.2 ms |
| Go: a call whose response is lent | 63 to 65 µs | 135 to 397 µs | 3.4 to 6.2 ms |
| The same, copied | 66 to 73 µs | 152 to 407 µs | 7.1 to 10.9 ms |

    python crates/python/bench/copies.py
    go -C go test -run none -bench Response

So on loopback a copied message of 16 MB takes about twice as long, and Python holds the GIL for the copy. The array's case comes first in each pair, and was also slower before the change, by 0.2 to 3.8 ms.
C gained no copy, and was not timed.
