package lbgrpc_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"

	"lanebreak"
	"lanebreak/lbgrpc"
)

// over gives a client of peer. Its connection leads nowhere.
func over(t *testing.T, peer lanebreak.Peer) pb.TestServiceClient {
	endpoint := must(lanebreak.Open("127.0.0.1:0", lanebreak.Config{}))
	t.Cleanup(func() { endpoint.Close() })
	return connect(t, grpc.NewClient, endpoint.Address(), lbgrpc.Over(endpoint, peer))
}

// stopping gives the address of a server that is in GracefulStop, and a function that lets it finish.
func stopping(t *testing.T) (string, func()) {
	address, server, began, release := freeAddress(t), lbgrpc.NewServer(), make(chan struct{}), make(chan struct{})
	serve(t, server, address, func(context.Context) error {
		close(began)
		<-release
		return nil
	})
	var both sync.WaitGroup
	client := connect(t, lbgrpc.NewClient, address)
	both.Go(func() { expect(context.Background(), t, client, codes.OK, "", grpc.WaitForReady(true)) })
	<-began
	both.Go(server.GracefulStop)
	for err := error(nil); status.Code(err) != codes.Unavailable; {
		_, err = client.UnaryCall(t.Context(), nil)
	}
	finish := sync.OnceFunc(func() {
		close(release)
		both.Wait()
	})
	t.Cleanup(finish)
	return address, finish
}

func TestAHedgedCallRunsOnceOnAHealthyServerWhileTheOtherStops(t *testing.T) {
	var runs atomic.Int32
	leaving, _ := stopping(t)
	healthy := freeAddress(t)
	serve(t, lbgrpc.NewServer(), healthy, func(context.Context) error {
		runs.Add(1)
		time.Sleep(100 * time.Millisecond)
		return nil
	})
	both := must(lanebreak.NewService(healthy + "," + leaving))
	for nth, peer := range []lanebreak.Peer{
		lanebreak.At(healthy).Or(leaving), lanebreak.At(leaving).Or(healthy), lanebreak.At(healthy).Or(healthy),
		lanebreak.At(healthy).Or(strings.Replace(healthy, "127.0.0.1", "localhost", 1)),
		both.ByKey("key").WithBackup(), both.Any().WithBackup(), both.Member(healthy).WithBackup(),
	} {
		if expect(t.Context(), t, over(t, peer), codes.OK, ""); runs.Load() != 1 {
			t.Errorf("peer %d: %d runs", nth, runs.Load())
		}
		runs.Store(0)
	}
}

func TestAHedgedCallRunsOnceOnAServerThatHasBothAddresses(t *testing.T) {
	var runs atomic.Int32
	address := freeAddress(t)
	at := func(host string) string { return strings.Replace(address, "127.0.0.1", host, 1) }
	serve(t, lbgrpc.NewServer(), at("0.0.0.0"), func(context.Context) error {
		runs.Add(1)
		time.Sleep(300 * time.Millisecond)
		return nil
	})
	both := must(lanebreak.NewService(address + "," + at("127.0.0.2")))
	for nth, peer := range []lanebreak.Peer{lanebreak.At(address).Or(at("127.0.0.2")), both.Any().WithBackup()} {
		expect(t.Context(), t, over(t, peer), codes.OK, "")
		if count := runs.Swap(0); count != 1 {
			t.Errorf("peer %d: %d runs", nth, count)
		}
	}
}

// There are more calls than the budget of hedges allows.
func TestWithABackupADeadPeerCostsNoCall(t *testing.T) {
	healthy := freeAddress(t)
	serve(t, lbgrpc.NewServer(), healthy, context.Context.Err)
	client := over(t, lanebreak.At(strings.Replace(healthy, "127.0.0.1", "127.0.0.2", 1)).Or(healthy))
	var calls sync.WaitGroup
	for range 100 {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 1800*time.Millisecond)
			defer cancel()
			expect(ctx, t, client, codes.OK, "")
		})
	}
	calls.Wait()
}

func TestAHedgedCallIsNotExecutedOnlyIfNeitherServerBeganIt(t *testing.T) {
	leaving, _ := stopping(t)
	other, _ := stopping(t)
	expect(t.Context(), t, over(t, lanebreak.At(other).Or(leaving)), codes.Unavailable, "not-executed")
	address, server := freeAddress(t), lbgrpc.NewServer()
	serve(t, server, address, func(ctx context.Context) error {
		go server.Stop()
		<-ctx.Done()
		return nil
	})
	expect(t.Context(), t, over(t, lanebreak.At(leaving).Or(address)), codes.Unknown, "unknown")
}

func TestACallByKeyWaitsForItsOwnerToRestart(t *testing.T) {
	address, finish := stopping(t)
	var call sync.WaitGroup
	client := over(t, must(lanebreak.NewService(address)).ByKey("key"))
	call.Go(func() { expect(t.Context(), t, client, codes.OK, "") })
	time.Sleep(time.Second)
	finish()
	serve(t, lbgrpc.NewServer(), address, context.Context.Err)
	call.Wait()
}

func TestAPlainHandlerOfTheSameNameIsNotRun(t *testing.T) {
	address := freeAddress(t)
	plain := must(lanebreak.Open(address, lanebreak.Config{Handlers: map[string]lanebreak.Handler{
		pb.TestService_EmptyCall_FullMethodName: func(context.Context, *lanebreak.Request) ([]byte, error) {
			t.Error("it ran")
			return nil, nil
		},
	}}))
	defer plain.Close()
	expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.Unimplemented, "not-executed")
}

func TestAHedgedCallMovesOnFromTwoMembersThatAreDown(t *testing.T) {
	members := []string{freeAddress(t), freeAddress(t), freeAddress(t), freeAddress(t)}
	for _, address := range members[:2] {
		serve(t, lbgrpc.NewServer(), address, context.Context.Err)
		expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.OK, "", grpc.WaitForReady(true))
	}
	client := over(t, must(lanebreak.NewService(strings.Join(members, ","))).Any().WithBackup())
	var calls sync.WaitGroup
	for range 100 {
		calls.Go(func() { expect(t.Context(), t, client, codes.OK, "") })
	}
	calls.Wait()
}
