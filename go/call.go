package lanebreak

/*
#include <lanebreak.h>

static lb_error *submit(lb_endpoint *endpoint, bool is_grpc, uintptr_t calls, uintptr_t results, size_t count,
                        uint64_t timeout_us, uint64_t token) {
	return is_grpc ? lb_submit_grpc(endpoint, (lb_call *)calls, (lb_result *)results, token)
	               : lb_submit(endpoint, (lb_call *)calls, (lb_result *)results, count, timeout_us, token);
}

static void free_results(uintptr_t results, size_t count) { lb_results_free((lb_result *)results, count); }
*/
import "C"

import (
	"context"
	"errors"
	"runtime"
	"time"
	"unsafe"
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
	raw, err := e.exchange(ctx, calls, false)
	defer free(raw)
	for i := range results {
		switch {
		case err != nil:
			results[i].Err = err
		case raw[i].error != nil:
			results[i].Err = callError(ctx, raw[i].error)
		case calls[i].Into != nil:
			results[i].Response = calls[i].Into[:raw[i].response.length]
		default:
			results[i].Response = clone(raw[i].response)
		}
	}
	return results
}

// CallGRPC is C's lb_submit_grpc, for package lbgrpc. It gives the response's headers and trailers, and its body.
func (e *Endpoint) CallGRPC(ctx context.Context, call Call) (headers, body []byte, err error) {
	raw, err := e.exchange(ctx, []Call{call}, true)
	if err != nil {
		return nil, nil, err
	}
	defer free(raw)
	if raw[0].error != nil {
		return nil, nil, callError(ctx, raw[0].error)
	}
	return clone(raw[0].headers), clone(raw[0].response), nil
}

// exchange returns only once the library has let go of the calls' memory. The results must be freed.
func (e *Endpoint) exchange(ctx context.Context, calls []Call, isGRPC C.bool) ([]C.lb_result, error) {
	if err := ended(ctx); err != nil {
		kind := ErrExpired
		if errors.Is(err, context.Canceled) {
			kind = ErrCancelled
		}
		return nil, &Error{Kind: kind, Outcome: ErrNotExecuted, message: "not executed: " + err.Error(), cause: err}
	}
	var args arguments
	defer args.Unpin()
	raw, results := make([]C.lb_call, len(calls)), make([]C.lb_result, len(calls))
	args.Pin(first(raw))
	args.Pin(first(results))
	for i := range calls {
		call := &calls[i]
		raw[i] = C.lb_call{method: args.text(call.Method), request: args.bytes(call.Request), metadata: args.bytes(call.Metadata)}
		call.Peer.fill(&raw[i], &args)
		if call.Into != nil {
			args.Pin(first(call.Into))
			raw[i].into = C.lb_buffer{data: unsafe.Pointer(first(call.Into)), capacity: C.size_t(len(call.Into))}
		}
	}
	if args.err != nil {
		return nil, args.err
	}
	var timeout C.uint64_t
	if deadline, ok := ctx.Deadline(); ok {
		timeout = C.uint64_t(max(time.Until(deadline).Microseconds(), 0) + 1)
	}

	completed := make(chan struct{})
	token, err := e.submit(func() { close(completed) }, func(token C.uint64_t) *C.lb_error {
		return C.submit(e.handle, isGRPC, address(raw), address(results), C.size_t(len(calls)), timeout, token)
	})
	if err != nil {
		return nil, err
	}
	select {
	case <-completed:
	case <-ctx.Done():
		// At a deadline the library ends each call itself, and says what it knows of each.
		if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > 0 {
			e.cancel(token)
		}
		<-completed
	}
	return results, nil
}

func free(results []C.lb_result) {
	C.free_results(address(results), C.size_t(len(results)))
	runtime.KeepAlive(results)
}

// ended is ctx.Err, but does not wait for the context's timer.
func ended(ctx context.Context) error {
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= 0 && ctx.Err() == nil {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

func callError(ctx context.Context, c *C.lb_error) error {
	err := copyError(c)
	if err.cause == nil {
		err.cause = ended(ctx)
	}
	return err
}
