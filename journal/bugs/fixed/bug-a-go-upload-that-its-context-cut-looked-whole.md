# A Go upload that its context had cut short looked whole

Found as: an independent review of 0e476101, bindings-1

## How it showed

A client sent the parts from a channel, whose producer closed it when the context ended, and then called `Finish`. The handler read 7 parts of 100, and then `io.EOF`, in 130 of 1,600 uploads (P47).

## Cause

The context's end only started a goroutine, which cancelled the stream. `Finish` could come before that ran.

## Fix

`Finish` looks at the context, and cancels the stream if that has ended. The same program then saw none whole of 1,600. `Send` needs no such look: an item that is sent late is still a true one.

Only the stream's own context counts. A producer that stops for another context, even the parent of that one, can still be a moment sooner, as in grpc-go.

## Test

`TestRequestsThatAreFinishedAfterTheirContextHasEndedDoNotLookWhole` in `go/stream_test.go`, and the table of uploads:

    scripts/test-python lab/languages/test_streams.py -k upload

## Cost

One look at the context for each `Finish`.
