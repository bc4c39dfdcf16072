# Who owns a stream's end, its turns and its pauses

## The problem

A review of 0e476101 found a dozen faults in streams. Most were a rule that one language had and another lacked. tonic guarded against a late finish, and Rust and Go did not. Go waited for a close, and C did not. Python's servers gave way to their loop, and its readers did not.

## What was chosen

| Rule | Its owner | The copies that have gone |
|---|---|---|
| A cancelled upload never ends cleanly | `Sender::write`, since the responses stop the requests as they are dropped | tonic's `is_dropped`, and the `Drop` of `Blame` |
| No Python code runs between an item and its reader, unless its failure cuts the source short | `Source` | The tracing wrapper of a caller's stream |
| A close stops every sender | The trunk, and for an opening stream the sweep | None. Go's own wait stays, since its tokens stop at a close |
| A token is given only while it is awaited | C's `Waiter` | A waker for each try |
| The order of a drain | `Endpoint::drain_after` | Those of C, Python, the commands and tonic |
| What counts as a server's own pause | `sweep_at`, for the sweep and for a new trunk | |

These parts were meant to shrink, and have grown by about 200 lines. The rules that were missing are longer than the copies that went.

## Each way to end

`UPLOADS` in `lab/languages/test_streams.py` is the table that all must pass. After a cancellation, a timeout or a close, the client still finishes.

| The upload ends by | Rust | C | Go | tonic, proxies | Its handler sees |
|---|---|---|---|---|---|
| A finish | `finish` | `lb_stream_finish` | `Finish` | The body's end | Whole |
| A cancellation | Dropping the responses: **was wrong** | `lb_stream_cancel` | The context: **was wrong** | Dropping or cancelling the call | Cut |
| Its timeout | Yes | Yes | **Was wrong** | Yes | Cut |
| Its endpoint's close | Yes | Yes | Yes | | Cut |
| Letting go | Dropping the sender | `lb_stream_free` | `Close` | | Cut |
| Its client's death | Yes | Yes | Yes | Yes | Cut |

Python and `lbgrpc` send one request, whole. In every language, responses end cleanly only by the handler's result, in `server/run.rs`. The same file of tests has each language's error and death as a server. Only Python's readers could lose an item, [in two ways](../bugs/fixed/bug-an-interrupt-lost-an-item-of-a-traced-stream.md).

The same review found a cache's later calls going to a server without the name that its first had demanded. Streams and gRPC calls do not: a new test replaces the server by one with another name, for a name, a service and an identity, with and without an answer to the `Open`. It passes on 0e476101 too.

## Options that lost

None of these was built or measured.

| Option | Why not |
|---|---|
| The tracing wrapper closes its source on any exception | A second thread could read to the end before that close |
| C's send polls the opening too | A Rust sender would still hang |
| C takes its waker back when a try is ready | A token that did wait could still come after a free |
| A Python reader gives way after 64 items | With 50 ms for each, its loop's calls would time out |
| One turn for all the readers of a loop | With many streams each pass takes over a millisecond, so every token would cost a second pass |
| A Python generator in a task gives way by the clock too | One that sleeps between tokens would pay a pass for each |
| After a late answer, two calls with no hold | One is enough, and a bound on the age of the news needs no test of what is late |
| A place is always freed as its end leaves | Clients that confirm nothing could hold 16,384 more streams of megabytes each |

## Wrong guesses

- That Tokio's budget in `recv` and `ready` was the whole cure. A handler that spends its budget at each poll starves the waits beside it, which cancel it. That was so for any busy handler already, and a new test shows it on 0e476101.
- That a drain could refuse every plain request that reaches its handlers' table. A long one that was announced before the drain has begun, and must go on.
- That `Each.__anext__` was safe after its `try`. That holds only from Python 3.11.
