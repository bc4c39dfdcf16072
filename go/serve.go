package lanebreak

/*
#include <lanebreak.h>

static lb_error *respond(lb_request *request, const char *data, size_t length, uint64_t token) {
	lb_bytes response = {data, length};
	return token ? lb_respond_lent(request, response, token) : lb_respond(request, response);
}
*/
import "C"

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"
	"time"
	"unsafe"
)

// Up to this length a copy costs less than a loan.
const copyBytes = 8192

// A Handler serves a method, on a goroutine for each request. Its context ends when the caller gives up. If it panics, only its
// own call fails. Its response is sent with no copy, so it may be shared but must not be changed afterwards.
type Handler func(ctx context.Context, request *Request) ([]byte, error)

// A GRPCHandler answers as for C's lb_respond_grpc.
type GRPCHandler func(ctx context.Context, request *Request) (headers, body []byte)

// A Request is a whole request. It may be kept.
type Request struct {
	Method   string
	Body     []byte
	Metadata []byte
	// Peer is the address of the caller's endpoint.
	Peer string
	// Role is the name that this endpoint's keys give to the caller's key, if it has one.
	Role string
}

var errNoAnswer = errors.New("the handler gave no answer")

// serve runs a request's handler, and answers once however that ends.
func (e *Endpoint) serve(raw *C.lb_request) {
	ctx, cancel := contextOf(raw)
	defer cancel()
	request := &Request{C.GoString(raw.method), clone(raw.body), clone(raw.metadata), C.GoString(raw.peer), C.GoString(raw.role)}
	var headers, response []byte
	token, err := e.submit(cancel, func(token C.uint64_t) *C.lb_error { return C.lb_watch(raw, token) })
	defer func() {
		if reason := recover(); reason != nil {
			slog.Error("lanebreak: a handler panicked", "method", request.Method, "panic", reason, "stack", string(debug.Stack()))
			err = fmt.Errorf("panic: %v", reason)
		}
		e.answer(raw, headers, response, err)
		e.waiters.remove(token)
	}()
	if err != nil {
		return
	}
	if err = errNoAnswer; raw.is_grpc {
		headers, response = e.grpc(ctx, request)
		err = nil
	} else {
		response, err = e.handlers[request.Method](ctx, request)
	}
}

func contextOf(raw *C.lb_request) (context.Context, context.CancelFunc) {
	if raw.is_grpc {
		return context.WithCancel(context.Background())
	}
	return context.WithTimeout(context.Background(), time.Duration(raw.time_left_us)*time.Microsecond)
}

// answer frees the request. If the answer is unusable, the caller learns that there was none.
func (e *Endpoint) answer(raw *C.lb_request, headers, response []byte, err error) {
	data, length := (*C.char)(unsafe.Pointer(first(response))), C.size_t(len(response))
	if err == nil && !raw.is_grpc && length <= copyBytes {
		C.lb_error_free(C.respond(raw, data, length, 0))
		return
	}
	args := new(arguments)
	switch {
	case err != nil:
		status, _ := errors.AsType[*Status](err)
		if status == nil {
			status = &Status{Message: fmt.Sprint(err)}
		}
		message := strings.ReplaceAll(strings.ToValidUTF8(status.Message, "\uFFFD"), "\x00", "\uFFFD")
		C.lb_error_free(C.lb_fail(raw, C.uint16_t(status.Code), args.text(message)))
	case bool(raw.is_grpc):
		if err := takeError(C.lb_respond_grpc(raw, args.bytes(headers), args.bytes(response))); err != nil {
			slog.Error("lanebreak: a gRPC handler's metadata is unusable", "error", err)
		}
	default:
		args.Pin(data)
		if _, err := e.submit(args.Unpin, func(token C.uint64_t) *C.lb_error {
			request := raw
			raw = nil
			return C.respond(request, data, length, token)
		}); err == nil {
			return
		}
		// The endpoint has closed. This frees the request, unless the library has.
		C.lb_error_free(C.lb_fail(raw, 0, nil))
	}
	args.Unpin()
}
