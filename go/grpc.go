package lanebreak

/*
#include <lanebreak.h>

static lb_error *grpc_submit(lb_endpoint *endpoint, uintptr_t call, uintptr_t result, uint64_t timeout_us, uint64_t token) {
	return lb_grpc_submit(endpoint, (lb_call *)call, (lb_result *)result, timeout_us, token);
}
*/
import "C"

import (
	"cmp"
	"context"
	"math"
	"time"
)

// CallGRPC is for the package lbgrpc. It makes a unary call of gRPC, in the terms of the C library's lb_grpc_submit.
func (e *Endpoint) CallGRPC(ctx context.Context, call Call) ([]byte, error) {
	s := newSubmission(ctx, []Call{call})
	defer s.free()
	deadline, hasDeadline := ctx.Deadline()
	if s.deadline = deadline; !hasDeadline {
		s.deadline = time.Now().Add(math.MaxInt64)
	}
	if err := cmp.Or(s.err, tooLate(ctx)); err != nil {
		return nil, err
	}
	s.token, s.err = e.submit(func() { close(s.completed) }, func(token C.uint64_t) *C.lb_error {
		var timeout C.uint64_t
		if hasDeadline {
			timeout = s.timeout()
		}
		return C.grpc_submit(e.handle, address(s.calls), address(s.results), timeout, token)
	})
	if s.submitted.Done(); s.err != nil {
		return nil, s.err
	}
	select {
	case <-s.completed:
	case <-ctx.Done():
		e.hurry(s)
	}
	if failure := s.results[0].error; failure != nil {
		return nil, s.callError(ctx, failure)
	}
	return clone(s.results[0].response, s.deadline), nil
}

// A GRPCHandler is for the package lbgrpc. Its request counts against the endpoint's memory until it returns.
type GRPCHandler func(ctx context.Context, request *GRPCRequest)

// A GRPCRequest is the C library's lb_grpc_request. Only its handler's goroutine may answer it, and only the first answer counts.
type GRPCRequest struct {
	Request
	raw *C.lb_grpc_request
}

// SendHeaders sends the response's headers ahead of the rest.
func (r *GRPCRequest) SendHeaders(headers []byte) error {
	var args arguments
	defer args.Unpin()
	return takeError(C.lb_grpc_send_headers(r.raw, args.bytes(headers)))
}

// Respond ends the call, with headers unless some have been sent.
func (r *GRPCRequest) Respond(headers, message, trailers []byte) error {
	var args arguments
	defer args.Unpin()
	return takeError(C.lb_grpc_respond(r.raw, args.bytes(headers), args.bytes(message), args.bytes(trailers)))
}

// Refuse ends the call as not executed, with one of gRPC's codes for an error.
func (r *GRPCRequest) Refuse(code uint32, message string) {
	var args arguments
	defer args.Unpin()
	C.lb_error_free(C.lb_grpc_refuse(r.raw, C.int(code), args.text(printable(message))))
}

// serveGRPC takes the next request, and runs the handler.
func (e *Endpoint) serveGRPC() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var raw *C.lb_grpc_request
	var taken time.Time
	token, _ := e.submit(cancel, func(token C.uint64_t) *C.lb_error {
		taken, raw = time.Now(), C.lb_grpc_take(e.handle, token)
		return nil
	})
	defer e.waiters.remove(token)
	if raw == nil {
		return
	}
	request := &GRPCRequest{raw: raw}
	defer func() {
		request.raw = nil
		C.lb_grpc_free(raw)
	}()
	deadline := taken.Add(math.MaxInt64)
	if raw.time_left_us > 0 {
		deadline = taken.Add(time.Duration(min(raw.time_left_us, math.MaxInt64/1000)) * time.Microsecond)
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	body, headers := clone(raw.message, deadline), clone(raw.headers, deadline)
	request.Request = Request{Method: C.GoString(raw.method), Body: body, Metadata: headers, Peer: C.GoString(raw.peer), Role: C.GoString(raw.role), Identity: C.GoString(raw.identity)}
	e.grpc(ctx, request)
}
