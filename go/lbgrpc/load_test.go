package lbgrpc_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"

	"lanebreak"
	"lanebreak/lbgrpc"
)

func TestARequestCountsAgainstTheMemoryUntilItsHandlerReturns(t *testing.T) {
	address, began := freeAddress(t), make(chan struct{}, 9)
	held, release := context.WithCancel(t.Context())
	server := lbgrpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if simple, _ := request.(*pb.SimpleRequest); simple.GetFillUsername() {
			began <- struct{}{}
			<-held.Done()
		}
		return next(ctx, request)
	}))
	server.Config.MemoryBytes = 8 << 20
	serve(t, server, address, context.Context.Err)
	client := connect(t, lbgrpc.NewClient, address)
	call := func(ctx context.Context, bytes int, isSlow bool, options ...grpc.CallOption) codes.Code {
		_, err := client.UnaryCall(ctx, &pb.SimpleRequest{FillUsername: isSlow, Payload: &pb.Payload{Body: make([]byte, bytes)}}, options...)
		return status.Code(err)
	}
	// One caller waits, and the other gives up on a handler that runs on.
	var waiting, leaving sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	waiting.Go(func() { call(t.Context(), 3<<20, true) })
	<-began
	leaving.Go(func() { call(ctx, 3<<20, true) })
	<-began
	cancel()
	leaving.Wait()
	time.Sleep(time.Second)
	if full, tooLong := call(t.Context(), 3<<20, false), call(t.Context(), 9<<20, false); full != codes.Unavailable || tooLong != codes.ResourceExhausted {
		t.Error(full, tooLong)
	}
	expect(t.Context(), t, client, codes.OK, "")
	release()
	if waiting.Wait(); call(t.Context(), 3<<20, false, grpc.WaitForReady(true)) != codes.OK {
		t.Error("the memory did not come back")
	}
}

// Plain calls of the same client hold all that its share of the memory allows, for longer than a server bears silence.
func TestACallThatHasBegunOutlastsAnOverload(t *testing.T) {
	address, server, began := freeAddress(t), lbgrpc.NewServer(), make(chan struct{})
	overload, relieve := context.WithCancel(t.Context())
	server.Config.MemoryBytes = 1 << 20
	server.Config.Handlers = map[string]lanebreak.Handler{"hold": func(context.Context, *lanebreak.Request) ([]byte, error) {
		<-overload.Done()
		return nil, nil
	}}
	serve(t, server, address, func(ctx context.Context) error {
		close(began)
		<-overload.Done()
		return ctx.Err()
	})
	endpoint := must(lanebreak.Open("127.0.0.1:0", lanebreak.Config{}))
	defer endpoint.Close()
	var calls sync.WaitGroup
	client := connect(t, grpc.NewClient, address, lbgrpc.Over(endpoint, lanebreak.At(address)))
	calls.Go(func() { expect(t.Context(), t, client, codes.OK, "", grpc.WaitForReady(true)) })
	<-began
	refused, noteRefusal := context.WithCancel(t.Context())
	defer noteRefusal()
	for ; refused.Err() == nil; time.Sleep(time.Millisecond) {
		calls.Go(func() {
			if _, err := endpoint.Call(overload, lanebreak.At(address), "hold", make([]byte, 4000)); errors.Is(err, lanebreak.ErrOverloaded) {
				noteRefusal()
			}
		})
	}
	time.Sleep(6 * time.Second)
	relieve()
	calls.Wait()
}

func TestClosingTheListenerLetsTheCallsThatHaveBegunFinish(t *testing.T) {
	address, server, served := freeAddress(t), lbgrpc.NewServer(), make(chan error)
	listener := must(net.Listen("tcp", address))
	pb.RegisterTestServiceServer(server, service{empty: func(ctx context.Context) error {
		listener.Close()
		<-served
		return ctx.Err()
	}})
	go func() { served <- server.Serve(listener) }()
	defer server.GracefulStop()
	expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.OK, "")
}
