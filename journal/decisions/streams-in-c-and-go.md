# Streams in C and Go say when to try again

**Problem.** Tokens travel in streams, and C and Go had none. The rules must stay in `crates/stream`: Go's [own copy of them](../bugs/fixed/bug-gos-grpc-met-again-the-bugs-of-streams.md) once had ten of their old bugs.

## How C waits for an item

| Option | Verdict |
|---|---|
| Submit each receive and send, as a step is | Not built. Each item would cost an operation and a completion even if it were there, and cancelling a receive could lose it |
| Callbacks | Not built. They would run on the library's threads, and each would cross into Go |
| Try, and be given a token when it is worth trying again | Chosen. An item that is there costs one function call, nothing is lent, and giving up a wait loses nothing. `LB_BLOCK` in place of the token blocks |

Both ends have the same handle, so receiving and sending are written once in C, and once in Go. A new stream is announced by a fixed token, as a gRPC call is, so `lb_completion` keeps its layout.
Opening does not wait, and its failure comes from the first receive. That leaves one place for errors, but a stream's peer is known only after that receive.

A stream that has not been accepted when its endpoint closes is "not executed". One that is freed without a word fails, at either end, so it never looks whole.

## Go

`Stream` is an iterator, since leaving a loop is the one way to stop that cannot be forgotten. `OpenStream` is for items both ways. A wait holds no thread.
`Drain(ctx)` keeps its meaning: the context ends only the wait. Cutting streams short is `DrainWithin`, so that no program that passes a deadline today begins to lose work.

**A wrong guess:** that a handler's context should end a little early, as a call's does. A handler that returned `nil` when its context ended then finished its stream before the library cut it, and an independent review saw 105 of 150 such streams look whole.
The context now never ends before the library's deadline, after which no end is clean (`TestAHandlerThatStopsAtItsDeadlineDoesNotEndItsStreamWell`).

## Not done

Items are copied each way. The cost of a token in C and Go has not been measured.

## Test

    scripts/test languages

`lab/languages/test_streams.py` has all sixteen pairs of languages, through deaths and pauses.
