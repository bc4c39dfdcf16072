package lanebreak

/*
#include <lanebreak.h>

typedef struct {
	lb_request *request;
	lb_bytes response;
} answer;

// The last of the answers is zero.
static void respond_each(void *answers) {
	for (answer *it = answers; it->request; it++) lb_error_free(lb_respond(it->request, it->response));
}

static void respond_together(uintptr_t answers) { lb_error_free(lb_together(respond_each, (void *)answers)); }

static lb_error *respond_lent(lb_request *request, const char *data, size_t length, uint64_t token) {
	return lb_respond_lent(request, (lb_bytes){data, length}, token);
}
*/
import "C"

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"
	"unsafe"
)

// Up to this length a copy costs less than a loan.
const copyBytes = 8192

// So many goroutines stay for another request, since a new one must first grow its stack.
const maxIdle = 128

// A Handler serves a method, and each request has a goroutine to itself. Its context ends when the caller gives up. If it panics, only its
// own call fails. Its response is copied as soon as it has returned, unless it has called [Request.Lend].
type Handler func(ctx context.Context, request *Request) ([]byte, error)

// A Request is a whole request. It may be kept.
type Request struct {
	Method   string
	Body     []byte
	Metadata []byte
	// Peer is the address of the caller's endpoint.
	Peer string
	// Role is the name that this endpoint's keys give to the caller's key, if it has one.
	Role string

	isLent   bool
	onReturn []func()
}

// Lend has the response sent with no copy. The handler calls it before it returns. Leave the response alone until onReturn runs, or
// for good if that is nil. It runs once, on a goroutine of its own, however the call ends: there a buffer can go back to its pool.
func (r *Request) Lend(onReturn func()) {
	if r.isLent = true; onReturn != nil {
		r.onReturn = append(r.onReturn, onReturn)
	}
}

var noAnswer = &Status{Message: "the handler gave no answer"}

// dispatch gives a request to an idle goroutine, or else to a new one. With no job, it is the next request of gRPC.
func (e *Endpoint) dispatch(job *C.lb_job) {
	e.unstarted.Add(1)
	select {
	case e.requests <- job:
	default:
		go e.work(job)
	}
}

func (e *Endpoint) work(job *C.lb_job) {
	for goesOn := true; goesOn; e.idle.Add(-1) {
		if e.unstarted.Add(-1); job != nil {
			e.serve(job)
		} else {
			e.serveGRPC()
		}
		if goesOn = e.idle.Add(1) <= maxIdle; goesOn {
			job, goesOn = <-e.requests
		}
	}
}

// serve runs a request's handler, and answers once however that ends. A goroutine may begin long after it was made, so it starts
// its request itself.
func (e *Endpoint) serve(job *C.lb_job) {
	started, raw := time.Now(), C.lb_start(job)
	if raw == nil {
		return
	}
	ctx := newContext(e, raw, started)
	body, metadata := clone(raw.body, ctx.deadline), clone(raw.metadata, ctx.deadline)
	request := &Request{Method: C.GoString(raw.method), Body: body, Metadata: metadata, Peer: C.GoString(raw.peer), Role: C.GoString(raw.role)}
	// A goroutine can wait long for a processor as it returns from C, and for the collector as it allocates.
	if time.Until(ctx.deadline) <= 0 && C.lb_expire(raw) {
		return
	}
	var response []byte
	failure := noAnswer
	defer func() {
		if reason := recover(); reason != nil {
			failure = panicked(request.Method, reason)
		}
		// The end of the context may set off a reuse of the response. A short one waits in a batch, so it is copied even if lent.
		release := func() {}
		if failure == nil && (!request.isLent || len(response) <= copyBytes) {
			response, release = snapshot(response)
		}
		ctx.end()
		onReturn := request.onReturn
		e.answer(raw, response, failure, func() {
			release()
			for _, each := range onReturn {
				go each()
			}
		})
	}()
	response, err := e.handlers[request.Method](ctx, request)
	// An error's methods are the user's code too, and may panic.
	failure = statusOf(err)
}

func panicked(method string, reason any) *Status {
	text := describe(reason)
	slog.Error("lanebreak: a handler panicked", "method", method, "panic", text, "stack", string(debug.Stack()))
	return &Status{Message: "panic: " + text}
}

func statusOf(err error) *Status {
	if status, _ := errors.AsType[*Status](err); status != nil || err == nil {
		return status
	}
	return &Status{Message: describe(err)}
}

// describe never panics, as fmt does if a value's method panics with another such value.
func describe(value any) (text string) {
	defer func() {
		if recover() != nil {
			text = fmt.Sprintf("a %T that cannot be printed", value)
		}
	}()
	return fmt.Sprint(value)
}

type shortResponse struct {
	request *C.lb_request
	body    []byte
}

func respondTogether(batch []shortResponse) {
	var args arguments
	defer args.Unpin()
	answers := make([]C.answer, len(batch)+1)
	args.Pin(first(answers))
	for i, each := range batch {
		answers[i] = C.answer{request: each.request, response: args.bytes(each.body)}
	}
	C.respond_together(address(answers))
}

// answer frees the request. If the answer is unusable, the caller learns that there was none. It calls returned, which must not
// block, once a long response is no longer read.
func (e *Endpoint) answer(raw *C.lb_request, response []byte, failure *Status, returned func()) {
	data, length := (*C.char)(unsafe.Pointer(first(response))), C.size_t(len(response))
	if failure == nil && length <= copyBytes {
		returned()
		if e.responses.add(shortResponse{raw, response}) {
			e.responses.sendInTurn(e.unstarted.Load() > 0, respondTogether)
		}
		return
	}
	args := new(arguments)
	end := func() {
		args.Unpin()
		returned()
	}
	switch {
	case failure != nil:
		C.lb_error_free(C.lb_fail(raw, C.uint16_t(failure.Code), args.text(printable(failure.Message))))
	default:
		args.Pin(data)
		if _, err := e.submit(end, func(token C.uint64_t) *C.lb_error {
			request := raw
			raw = nil
			return C.respond_lent(request, data, length, token)
		}); err == nil {
			return
		}
		// The endpoint has closed. This frees the request, unless the library has.
		C.lb_error_free(C.lb_fail(raw, 0, nil))
	}
	end()
}
