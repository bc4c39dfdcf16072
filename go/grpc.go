package lanebreak

/*
#include <lanebreak.h>

typedef struct {
	lb_grpc_request *request;
	lb_bytes headers, message, trailers;
	lb_error *error;
} grpc_answer;

// The last of the answers is zero. A request whose answer is unusable is kept.
static void grpc_finish_each(void *answers) {
	for (grpc_answer *it = answers; it->request; it++) {
		if (it->message.length || it->trailers.length) it->error = lb_grpc_respond(it->request, it->headers, it->message, it->trailers);
		if (!it->error) lb_grpc_free(it->request);
	}
}

static void grpc_finish_together(uintptr_t answers) { lb_error_free(lb_together(grpc_finish_each, (void *)answers)); }
*/
import "C"

import (
	"context"
	"net/url"
	"sync"
	"time"
)

// CallGRPC is for the package lbgrpc. It makes a unary call of gRPC, in the terms of the C library's lb_grpc_submit.
func (e *Endpoint) CallGRPC(ctx context.Context, call Call) ([]byte, error) {
	s := newSubmission(ctx, []Call{call})
	defer s.free()
	s.isGRPC = true
	if s.deadline, _ = ctx.Deadline(); s.err == nil {
		s.err = tooLate(ctx)
	}
	if s.err == nil {
		e.run(ctx, s)
	}
	if s.err != nil {
		return nil, s.err
	}
	if failure := s.results[0].error; failure != nil {
		return nil, s.callError(ctx, failure)
	}
	return clone(s.results[0].response, s.deadline), nil
}

// A GRPCHandler is for the package lbgrpc. Its request counts against the endpoint's memory until it returns.
type GRPCHandler func(ctx context.Context, request *GRPCRequest)

// A GRPCRequest is the C library's lb_grpc_request. Only its first answer counts.
type GRPCRequest struct {
	Request
	cancel context.CancelFunc
	last   lastAnswer
	mutex  sync.Mutex
	// raw is nil once the handler has returned.
	raw *C.lb_grpc_request
}

func (r *GRPCRequest) use(work func(args *arguments) *C.lb_error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var args arguments
	defer args.Unpin()
	if r.raw == nil {
		return
	}
	if err := takeError(work(&args)); err != nil {
		failUnusable(r.raw, err)
		r.cancel()
	}
}

// SendHeaders sends the response's headers ahead of the rest.
func (r *GRPCRequest) SendHeaders(headers []byte) {
	r.use(func(args *arguments) *C.lb_error { return C.lb_grpc_send_headers(r.raw, args.bytes(headers)) })
}

// Respond ends the call once its handler has returned, with headers unless some have been sent. Only the handler's goroutine may
// call it, and the slices must not change.
func (r *GRPCRequest) Respond(headers, message, trailers []byte) {
	r.last.headers, r.last.message, r.last.trailers = headers, message, trailers
}

// Fail ends the call before its handler has returned, with trailers that have the status. It cancels the handler's context.
func (r *GRPCRequest) Fail(trailers []byte) {
	defer r.cancel()
	r.use(func(args *arguments) *C.lb_error {
		return C.lb_grpc_respond(r.raw, C.lb_bytes{}, C.lb_bytes{}, args.bytes(trailers))
	})
}

// Refuse ends the call as not executed, with one of gRPC's codes for an error.
func (r *GRPCRequest) Refuse(code uint32, message string) {
	r.use(func(args *arguments) *C.lb_error {
		return C.lb_grpc_refuse(r.raw, C.int(code), args.text(printable(message)))
	})
}

// serveGRPC takes the next request, runs the handler, and frees the request however that ends.
func (e *Endpoint) serveGRPC() {
	var raw *C.lb_grpc_request
	ctx := newServedContext()
	defer ctx.cancel()
	token, _ := e.submit(ctx.giveUp, func(token C.uint64_t) *C.lb_error {
		taken := time.Now()
		if raw = C.lb_grpc_take(e.handle, token); raw != nil {
			ctx.setDeadline(taken, raw.time_left_us)
		}
		return nil
	})
	defer e.waiters.remove(token)
	if raw == nil {
		return
	}
	request := &GRPCRequest{raw: raw, cancel: ctx.cancel, last: lastAnswer{request: raw}}
	defer func() {
		request.mutex.Lock()
		request.raw = nil
		request.mutex.Unlock()
		e.finishGRPC(request.last)
	}()
	timed, stop := ctx.timed()
	defer stop()
	body, headers := clone(raw.message, ctx.deadline), clone(raw.headers, ctx.deadline)
	request.Request = Request{Method: C.GoString(raw.method), Body: body, Metadata: headers, Peer: C.GoString(raw.peer), Role: C.GoString(raw.role)}
	e.grpc(timed, request)
}

type lastAnswer struct {
	request                    *C.lb_grpc_request
	headers, message, trailers []byte
}

// finishGRPC answers a request, and frees it.
func (e *Endpoint) finishGRPC(answer lastAnswer) {
	if len(answer.message) > copyBytes {
		finishTogether([]lastAnswer{answer})
	} else if e.grpcAnswers.add(answer) {
		e.grpcAnswers.sendInTurn(e.unstarted.Load() > 0, finishTogether)
	}
}

func finishTogether(batch []lastAnswer) {
	var args arguments
	defer args.Unpin()
	answers := make([]C.grpc_answer, len(batch)+1)
	args.Pin(first(answers))
	for i, it := range batch {
		answers[i] = C.grpc_answer{it.request, args.bytes(it.headers), args.bytes(it.message), args.bytes(it.trailers), nil}
	}
	C.grpc_finish_together(address(answers))
	for _, it := range answers {
		if err := takeError(it.error); err != nil {
			failUnusable(it.request, err)
			C.lb_grpc_free(it.request)
		}
	}
}

// failUnusable ends a call as INTERNAL, since its handler's metadata cannot be sent.
func failUnusable(request *C.lb_grpc_request, reason error) {
	var args arguments
	defer args.Unpin()
	why := url.PathEscape("cannot send the handler's metadata: " + reason.Error())
	trailers := []byte("grpc-status:13\ngrpc-message:" + why + "\nlanebreak-outcome:unknown\n")
	C.lb_error_free(C.lb_grpc_respond(request, C.lb_bytes{}, C.lb_bytes{}, args.bytes(trailers)))
}
