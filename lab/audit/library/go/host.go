// A host in Go, which speaks as the Rust host does, and makes unary gRPC calls to other hosts in Go.
// It paints over each buffer as soon as its call has returned, so that any later read or write shows.
package main

/*
#include "host.h"
*/
import "C"

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
	"lanebreak"
	"lanebreak/lbgrpc"
)

const callPort, grpcPort = "7400", "7410"

var (
	endpoint    *lanebreak.Endpoint
	connections [8]*grpc.ClientConn
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func address(host C.uint8_t, port string) string { return fmt.Sprintf("10.88.0.%d:%s", host+1, port) }

func start(data []byte) *C.uint8_t { return (*C.uint8_t)(unsafe.SliceData(data)) }

func pattern(id, part C.uint64_t, length C.uint32_t) []byte {
	return C.GoBytes(unsafe.Pointer(C.pattern(id, part)), C.int(length))
}

func statusOf(spec C.Spec) lanebreak.Status {
	return lanebreak.Status{Code: uint16(spec.id >> 16), Message: fmt.Sprint("no ", spec.id)}
}

func handle(ctx context.Context, request *lanebreak.Request) ([]byte, error) {
	var head unsafe.Pointer
	if len(request.Metadata) > 0 {
		head = unsafe.Pointer(start(request.Metadata))
	}
	deadline, _ := ctx.Deadline()
	spec := C.begin_run(C.uint64_t(time.Until(deadline))+C.now(), head, start(request.Body), C.size_t(len(request.Body)))
	switch spec.act {
	case C.SLEEP:
		time.Sleep(time.Duration(spec.delay_us) * time.Microsecond)
		C.note(C.Line{kind: C.DONE, t: C.now(), id: spec.id})
	case C.HANG:
		<-ctx.Done()
		C.note(C.Line{kind: C.DONE, t: C.now(), id: spec.id})
		return nil, ctx.Err()
	case C.FAIL:
		return nil, new(statusOf(spec))
	case C.PANIC:
		panic("as asked")
	}
	return pattern(spec.id, 1, spec.response), nil
}

func handleGRPC(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var request wrapperspb.BytesValue
	if err := decode(&request); err != nil {
		return nil, err
	}
	response, err := handle(ctx, &lanebreak.Request{Body: request.Value})
	if err != nil {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	return wrapperspb.Bytes(response), nil
}

// callGRPC gives a unary call's result in the terms of a plain call.
func callGRPC(ctx context.Context, spec C.Spec, request []byte) lanebreak.Result {
	ctx, cancel := context.WithTimeout(ctx, 1900*time.Millisecond)
	defer cancel()
	var response wrapperspb.BytesValue
	var trailer metadata.MD
	err := connections[spec.to].Invoke(ctx, "/audit.Host/Call", wrapperspb.Bytes(request), &response, grpc.Trailer(&trailer))
	failure := &lanebreak.Error{Outcome: lanebreak.ErrOutcomeUnknown, Kind: lanebreak.Kind(1000 + status.Code(err))}
	switch outcome := strings.Join(trailer.Get("lanebreak-outcome"), ""); {
	case err == nil:
		return lanebreak.Result{Response: response.Value}
	case status.Code(err) == codes.Aborted:
		failure.Outcome, failure.Kind = lanebreak.ErrExecuted, lanebreak.ErrHandlerFailed
		failure.Status = lanebreak.Status{Code: statusOf(spec).Code, Message: status.Convert(err).Message()}
	case outcome == "not-executed" || status.Code(err) == codes.Unavailable:
		failure.Outcome = lanebreak.ErrNotExecuted
	case outcome == "executed":
		failure.Outcome = lanebreak.ErrExecuted
	}
	return lanebreak.Result{Err: failure}
}

func prepare(planned *C.Planned) lanebreak.Call {
	spec := planned.spec
	head, body := C.GoBytes(unsafe.Pointer(&planned.spec), C.sizeof_Spec), pattern(spec.id, 0, spec.request)
	call := lanebreak.Call{Peer: lanebreak.At(address(spec.to, callPort)), Method: "tokio", Request: body, Metadata: head}
	if planned.style != C.METADATA {
		call.Request, call.Metadata = append(head, body...), nil
	}
	if spec.backup != C.NOBODY {
		call.Peer = call.Peer.Or(address(spec.backup, callPort))
	}
	if planned.style == C.INTO {
		call.Into = make([]byte, spec.response+1)
	}
	return call
}

func end(spec C.Spec, call lanebreak.Call, result lanebreak.Result, line C.Line) {
	paint := func(data []byte) { C.memset(unsafe.Pointer(start(data)), C.PAINT, C.size_t(len(data))) }
	paint(call.Request)
	isRight := bool(C.is_response(&spec, unsafe.Pointer(start(result.Response)), C.size_t(len(result.Response))))
	if err, failed := errors.AsType[*lanebreak.Error](result.Err); failed {
		outcomes := []lanebreak.Outcome{lanebreak.ErrNotExecuted, lanebreak.ErrExecuted, lanebreak.ErrOutcomeUnknown}
		line.a, line.n = C.uint8_t(1+slices.Index(outcomes, err.Outcome)), C.uint32_t(err.Kind)
		isRight = err.Kind != lanebreak.ErrHandlerFailed || spec.act > C.FAIL || spec.act == C.FAIL && err.Status == statusOf(spec)
	}
	if !isRight {
		line.b = 1
	}
	C.note(line)
	if call.Into != nil {
		paint(call.Into)
		time.AfterFunc(300*time.Millisecond, func() { C.check_paint(spec.id, start(call.Into), C.size_t(len(call.Into))) })
	}
}

func makeStep(step []C.Planned) {
	var calls []lanebreak.Call
	for nth := range step {
		calls = append(calls, prepare(&step[nth]))
	}
	made := C.now()
	for nth := range step {
		C.note_begin(&step[nth], made)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if step[0].timeout > 0 {
		ctx, cancel = context.WithTimeout(ctx, time.Duration(step[0].timeout))
		defer cancel()
	}
	if step[0].cancel_after > 0 {
		time.AfterFunc(time.Duration(step[0].cancel_after), cancel)
	}
	var results []lanebreak.Result
	if step[0].style == C.UNARY_GRPC {
		results = append(results, callGRPC(ctx, step[0].spec, calls[0].Request))
	} else {
		results = endpoint.Step(ctx, calls...)
	}
	ended := C.now()
	for nth, result := range results {
		end(step[nth].spec, calls[nth], result, C.Line{kind: C.END, t: ended, id: step[nth].spec.id, x: made})
	}
}

func followPlan(step *C.Planned) {
	for ; step.width > 0; step = (*C.Planned)(unsafe.Add(unsafe.Pointer(step), int(step.width)*C.sizeof_Planned)) {
		time.Sleep(time.Duration(step.at - C.now()))
		if time.Duration(C.now()-step.at) < 200*time.Millisecond {
			go makeStep(unsafe.Slice(step, step.width))
		}
	}
}

// tick is the control for Go's scheduler.
func tick() {
	for woke := C.now(); ; {
		due := woke + 5*C.MS
		time.Sleep(4 * time.Millisecond)
		if woke = C.now(); woke > due+6*C.MS {
			C.note(C.Line{kind: C.STALL, a: 1, t: woke, x: due})
		}
	}
}

func main() {
	// The log would tell of each panic that was asked for.
	slog.SetDefault(slog.New(slog.DiscardHandler))
	stopped, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	plan, own := C.start_host(), os.Getenv("AUDIT_ADDRESS")
	server := lbgrpc.NewServer()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "audit.Host", Methods: []grpc.MethodDesc{{MethodName: "Call", Handler: handleGRPC}}}, nil)
	go server.Serve(must(net.Listen("tcp", strings.Replace(own, callPort, grpcPort, 1))))
	for host := range connections {
		connections[host] = must(lbgrpc.NewClient(address(C.uint8_t(host), grpcPort), grpc.WithTransportCredentials(insecure.NewCredentials())))
	}
	handlers := map[string]lanebreak.Handler{"tokio": handle, "inline": handle, "blocking": handle}
	endpoint = must(lanebreak.Open(own, lanebreak.Config{Handlers: handlers}))
	C.mark(C.UP)
	go tick()
	go followPlan(plan)

	<-stopped.Done()
	server.GracefulStop()
	// A context that has ended makes Drain return as soon as the drain has begun.
	_ = endpoint.Drain(stopped)
	C.mark(C.DRAINING_CALLS)
	must(0, endpoint.Drain(context.Background()))
	C.mark(C.DRAINED)
	endpoint.Close()
}
