package lbgrpc_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lanebreak/lbgrpc"
)

func TestTheWaitForAServerCountsAgainstTheHandlersDeadline(t *testing.T) {
	address, told := freeAddress(t), make(chan time.Time, 1)
	client, deadline := connect(t, lbgrpc.NewClient, address), time.Now().Add(time.Minute)
	ctx, cancel := context.WithDeadline(t.Context(), deadline)
	defer cancel()
	var call sync.WaitGroup
	call.Go(func() { expect(ctx, t, client, codes.OK, "", grpc.WaitForReady(true)) })
	time.Sleep(time.Second)
	serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error {
		deadline, _ := ctx.Deadline()
		told <- deadline
		return nil
	})
	call.Wait()
	if late := (<-told).Sub(deadline); late.Abs() > 500*time.Millisecond {
		t.Error(late)
	}
}

// The interceptor holds the call up within the gRPC server, as a pause might.
func TestAHandlerDoesNotBeginAfterItsDeadline(t *testing.T) {
	address, ended := freeAddress(t), make(chan error)
	serve(t, lbgrpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		deadline, _ := ctx.Deadline()
		time.Sleep(time.Until(deadline))
		response, err := next(ctx, request)
		ended <- err
		return response, err
	})), address, func(context.Context) error { return status.Error(codes.Aborted, "it began") })
	client := connect(t, lbgrpc.NewClient, address)
	awaitServer(t, address)
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	_, err := client.EmptyCall(ctx, nil)
	if atServer := fromHandler(t, ended); status.Code(err) != codes.DeadlineExceeded || status.Code(atServer) != codes.DeadlineExceeded {
		t.Error(err, atServer)
	}
}

func TestEveryCallThatRunsOutOfTimeSaysSo(t *testing.T) {
	address := freeAddress(t)
	serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
	client := connect(t, lbgrpc.NewClient, address)
	must(client.UnaryCall(t.Context(), nil, grpc.WaitForReady(true)))
	var calls sync.WaitGroup
	for timeout := time.Microsecond; timeout < 2500*time.Millisecond; timeout += timeout / 16 {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if _, err := client.EmptyCall(ctx, nil, grpc.WaitForReady(true)); status.Code(err) != codes.DeadlineExceeded {
				t.Error(timeout, err)
			}
		})
	}
	calls.Wait()
}
