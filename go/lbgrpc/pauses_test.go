package lbgrpc_test

import (
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"

	"lanebreak/lbgrpc"
)

func TestAQuickHandlersResponseOutlastsAPauseWhileItTravels(t *testing.T) {
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		server := lbgrpc.NewServer(grpc.UnaryInterceptor(func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
			time.AfterFunc(150*time.Millisecond, func() { fmt.Println("answered") })
			return &pb.SimpleResponse{Payload: &pb.Payload{Body: make([]byte, 4_000_000)}}, nil
		}))
		// At this rate the response takes 0.6 s.
		server.Config.LinkGbps = 0.05
		serve(t, server, address, nil)
		select {}
	}
	address := freeAddress(t)
	server, nextLine := inAnotherProcess(t, address)
	var pause sync.WaitGroup
	defer pause.Wait()
	pause.Go(func() {
		nextLine()
		must(0, server.Signal(syscall.SIGSTOP))
		time.Sleep(3 * time.Second)
		must(0, server.Signal(syscall.SIGCONT))
	})
	if _, err := connect(t, lbgrpc.NewClient, address).UnaryCall(t.Context(), nil, grpc.WaitForReady(true)); err != nil {
		t.Error(err)
	}
}

// Of calls that are made throughout a pause, some reach their handlers at the very end of a Lanebreak call's time.
func TestAPauseGivesNoDeadlineToACallThatHasNone(t *testing.T) {
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error {
			if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
				fmt.Println("a handler was cancelled")
			}
			return nil
		})
		select {}
	}
	address := freeAddress(t)
	server, nextLine := inAnotherProcess(t, address)
	client := connect(t, lbgrpc.NewClient, address)
	expect(t.Context(), t, client, codes.OK, "", grpc.WaitForReady(true))
	var calls sync.WaitGroup
	for _, pause := range []time.Duration{1890, 1920, 1950} {
		must(0, server.Signal(syscall.SIGSTOP))
		resumes := time.After(pause * time.Millisecond)
		for range 50 {
			calls.Go(func() {
				if _, err := client.EmptyCall(t.Context(), nil); status.Code(err) == codes.DeadlineExceeded {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		<-resumes
		must(0, server.Signal(syscall.SIGCONT))
		calls.Wait()
	}
	must(0, server.Kill())
	if line := nextLine(); line != "" {
		t.Error(line)
	}
}
