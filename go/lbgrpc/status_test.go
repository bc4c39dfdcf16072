package lbgrpc_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	_ "unsafe"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"lanebreak/lbgrpc"
)

func TestAStatusWithDetailsAndTextThatIsNotUTF8ReachesItsClient(t *testing.T) {
	address := freeAddress(t)
	serve(t, lbgrpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, _ any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		must(0, grpc.SetTrailer(ctx, metadata.Pairs("shard", "7")))
		return nil, must(status.New(codes.NotFound, "caf\xe9").WithDetails(&pb.Empty{})).Err()
	})), address, nil)
	for name, dial := range transports {
		var trailers metadata.MD
		_, err := connect(t, dial, address).EmptyCall(t.Context(), nil, grpc.Trailer(&trailers))
		if got := status.Convert(err); got.Code() != codes.NotFound || got.Message() != "caf\uFFFD" || trailers["shard"] == nil {
			t.Error(name, err, trailers)
		}
	}
}

func TestAHandlerThatPassesOnTheTransportsStatusEndsUnknown(t *testing.T) {
	address := freeAddress(t)
	_, refusal := connect(t, lbgrpc.NewClient, address).EmptyCall(t.Context(), nil)
	if status.Code(refusal) != codes.Unavailable {
		t.Fatal(refusal)
	}
	returned := make(chan error, 1)
	serve(t, lbgrpc.NewServer(), address, func(context.Context) error { return <-returned })
	for name, dial := range transports {
		for err, wanted := range map[error]codes.Code{
			refusal:                           codes.Unknown,
			fmt.Errorf("paying: %w", refusal): codes.Unknown,
			status.FromProto(status.Convert(refusal).Proto()).Err():    codes.Unknown,
			status.Errorf(status.Code(refusal), "paying: %v", refusal): codes.Unknown,
			status.Errorf(codes.Aborted, "paying: %v", refusal):        codes.Aborted,
			status.Error(codes.Unavailable, "the handler's own"):       codes.Unavailable,
		} {
			returned <- err
			if _, got := connect(t, dial, address).EmptyCall(t.Context(), nil); status.Code(got) != wanted || len(returned) > 0 {
				t.Fatal(name, got)
			}
		}
	}
}

// connections is a stats handler that reports each connection.
type connections chan *stats.ConnTagInfo

func (c connections) TagConn(ctx context.Context, info *stats.ConnTagInfo) context.Context {
	c <- info
	return ctx
}
func (connections) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }
func (connections) HandleRPC(context.Context, stats.RPCStats)                       {}
func (connections) HandleConn(context.Context, stats.ConnStats)                     {}

func TestHandlersAndStatsHandlersSeeTheLocalAddress(t *testing.T) {
	address, seen := freeAddress(t), make(connections, 1)
	serve(t, lbgrpc.NewServer(grpc.StatsHandler(seen)), address, func(ctx context.Context) error {
		caller, _ := peer.FromContext(ctx)
		return fmt.Errorf("%T %v %v", caller.LocalAddr, caller.LocalAddr, (<-seen).LocalAddr)
	})
	for _, dial := range transports {
		hears(t.Context(), t, connect(t, dial, address), "*net.TCPAddr "+address+" "+address)
	}
}

// The package authz calls this, and refuses every call for which it gives nil. To import that would add Envoy's modules.
//
//go:linkname getConnection google.golang.org/grpc/internal/transport.GetConnection
func getConnection(context.Context) net.Conn

func TestTheAuthorizationInterceptorFindsAConnection(t *testing.T) {
	address := freeAddress(t)
	serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error {
		if conn := getConnection(ctx); conn != nil {
			return fmt.Errorf("%v", conn.LocalAddr())
		}
		return nil
	})
	for _, dial := range transports {
		hears(t.Context(), t, connect(t, dial, address), address)
	}
}

func TestAHandlersOwnStatusOutlastsTheTrailersOfAnotherCall(t *testing.T) {
	address, returned := freeAddress(t), make(chan codes.Code, 1)
	serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error {
		must(0, grpc.SetTrailer(ctx, metadata.Pairs(lbgrpc.OutcomeKey, "not-executed")))
		return status.Error(<-returned, "the handler's own")
	})
	for _, dial := range transports {
		returned <- codes.NotFound
		expect(t.Context(), t, connect(t, dial, address), codes.NotFound, "")
		returned <- codes.Unavailable
		expect(t.Context(), t, connect(t, dial, address), codes.Unknown, "unknown")
	}
}
