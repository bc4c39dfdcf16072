package lanebreak

// #include <lanebreak.h>
import "C"

import (
	"context"
	"errors"
	"time"
)

// A Call is one call of a step. Its slices must be left alone until the step returns, and are not used after that.
type Call struct {
	Peer    Peer
	Method  string
	Request []byte
	// Metadata reaches the handler beside the request: a W3C traceparent, for instance.
	Metadata []byte
	// Unless Into is nil, the response is written straight to its start. It may overlap only its own request.
	Into []byte
}

// A Result is how one call of a step ended. Its error is an [*Error].
type Result struct {
	Response []byte
	Err      error
	// Member is the address that last had a lone call to a service, if that had no Into and no backup.
	Member string
}

// Call gives the response to request. It ends with ctx, and within two seconds.
func (e *Endpoint) Call(ctx context.Context, peer Peer, method string, request []byte) ([]byte, error) {
	result := e.Step(ctx, Call{Peer: peer, Method: method, Request: request})[0]
	return result.Response, result.Err
}

// CallInto is like Call, but writes the response straight to the start of into, and gives its length. That saves a long
// response an allocation and a copy.
func (e *Endpoint) CallInto(ctx context.Context, peer Peer, method string, request, into []byte) (int, error) {
	if into == nil {
		into = []byte{}
	}
	result := e.Step(ctx, Call{Peer: peer, Method: method, Request: request, Into: into})[0]
	return len(result.Response), result.Err
}

// Step makes all the calls at once, and gives a result for each, in order. One call's failure stops no other. But an unusable
// argument fails them all before any has left, and a cancellation of ctx fails them all too.
func (e *Endpoint) Step(ctx context.Context, calls ...Call) []Result {
	results := make([]Result, len(calls))
	s := newSubmission(ctx, calls)
	defer s.free()
	if err := tooLate(ctx); err != nil {
		s.err = err
	}
	if s.err == nil {
		e.run(ctx, s)
	}
	for i, raw := range s.results {
		switch {
		case s.err != nil:
			results[i].Err = s.err
		case raw.error != nil:
			results[i] = Result{Err: s.callError(ctx, raw.error), Member: C.GoString(raw.peer)}
		case calls[i].Into != nil:
			results[i].Response = calls[i].Into[:raw.response.length]
		default:
			results[i] = Result{Response: clone(raw.response, s.deadline), Member: C.GoString(raw.peer)}
		}
	}
	return results
}

// tooLate gives the error of a call whose context has ended before it is made.
func tooLate(ctx context.Context) error {
	err, kind := ended(ctx), ErrExpired
	if err == nil {
		return nil
	} else if errors.Is(err, context.Canceled) {
		kind = ErrCancelled
	}
	return &Error{Kind: kind, Outcome: ErrNotExecuted, message: "not executed: " + err.Error(), cause: err}
}

// ended is ctx.Err, but does not wait for the context's timer.
func ended(ctx context.Context) error {
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= 0 && ctx.Err() == nil {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

func (s *submission) callError(ctx context.Context, c *C.lb_error) error {
	err := copyError(c)
	if err.cause == nil {
		err.cause = ended(ctx)
	}
	// A call that cannot leave gives up shortly before its deadline, while it can still say "not executed".
	if err.cause == nil && err.Outcome == ErrNotExecuted && !s.deadline.IsZero() && time.Until(s.deadline) < s.deadline.Sub(s.began)/8 {
		err.cause = context.DeadlineExceeded
	}
	return err
}
