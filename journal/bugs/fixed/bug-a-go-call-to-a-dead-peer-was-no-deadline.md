# A Go call that spent its time on a dead peer did not match `context.DeadlineExceeded`

Found as: an independent review, bindings-14

## How it showed

With a context of 100 ms, 50 errors of 50 were only `ErrUnreachable`. They came 2.5 ms before the deadline.

## Cause

A call that cannot leave gives up with a sixteenth or a thirty-second of its time left, so its context had not quite ended.

## Fix

A call that ends not executed within the last eighth of its time matches `DeadlineExceeded` too.

## Test

`TestACallThatSpendsItsTimeOnADeadPeerMatchesDeadlineExceeded` in `go/errors_test.go`:

    scripts/test languages

## Cost

None.
