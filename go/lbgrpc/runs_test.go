package lbgrpc_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"lanebreak/lbgrpc"
)

// events is a stats handler that describes each event of a call.
type events chan string

type tagKey struct{}

func (events) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (events) HandleConn(context.Context, stats.ConnStats)                       {}

func (events) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	return context.WithValue(ctx, tagKey{}, info.FullMethodName)
}

func (e events) HandleRPC(ctx context.Context, event stats.RPCStats) {
	var detail any
	switch event := event.(type) {
	case *stats.InHeader:
		detail = event.Header["text"]
	case *stats.InPayload:
		detail = []int{event.Length, event.CompressedLength, event.WireLength}
	case *stats.OutPayload:
		detail = []int{event.Length, event.CompressedLength, event.WireLength}
	case *stats.OutHeader:
		detail = event.Header["text"]
	case *stats.OutTrailer:
		detail = event.Trailer["raw-bin"]
	case *stats.End:
		defer func() { e <- "" }()
		detail = event.Error
	}
	e <- fmt.Sprintf("%T %v %v", event, ctx.Value(tagKey{}), detail)
}

func TestAStatsHandlerHearsTheSameAsOverHTTP2(t *testing.T) {
	address, heard := freeAddress(t), make(events, 100)
	serve(t, lbgrpc.NewServer(grpc.StatsHandler(heard)), address, nil)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "text", "a", "raw-bin", "b")
	for _, request := range []*pb.SimpleRequest{
		{Payload: &pb.Payload{Body: make([]byte, 300)}}, {ResponseStatus: &pb.EchoStatus{Code: int32(codes.NotFound), Message: "gone"}},
	} {
		describe := func(dial dialer) (all []string) {
			_, _ = connect(t, dial, address).UnaryCall(ctx, request, grpc.WaitForReady(true))
			for event := fromHandler(t, heard); event != ""; event = fromHandler(t, heard) {
				all = append(all, event)
			}
			return all
		}
		if got, wanted := describe(lbgrpc.NewClient), describe(grpc.NewClient); !slices.Equal(got, wanted) {
			t.Errorf("\n%q\n%q", got, wanted)
		}
	}
}

// reversed is protobuf backwards, as a codec of the first version. reversedV2 is the same for a client.
type (
	reversed   struct{}
	reversedV2 struct{ reversed }
)

func init() { encoding.RegisterCodec(reversed{}) }

func (reversed) Name() string { return "reversed" }

func (reversed) Marshal(value any) ([]byte, error) {
	data, err := proto.Marshal(value.(proto.Message))
	slices.Reverse(data)
	return data, err
}

func (reversed) Unmarshal(data []byte, value any) error {
	slices.Reverse(data)
	return proto.Unmarshal(data, value.(proto.Message))
}

func (c reversedV2) Marshal(value any) (mem.BufferSlice, error) {
	data, err := c.reversed.Marshal(value)
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func (c reversedV2) Unmarshal(data mem.BufferSlice, value any) error {
	return c.reversed.Unmarshal(data.Materialize(), value)
}

func TestAServersCodecsAndItsLimitOnResponsesHoldOnBothTransports(t *testing.T) {
	for name, test := range map[string]struct {
		server  grpc.ServerOption
		subtype string
		code    codes.Code
	}{
		"registered":  {grpc.EmptyServerOption{}, "reversed", codes.OK},
		"forced":      {grpc.ForceServerCodec(reversed{}), "other", codes.OK},
		"not known":   {grpc.EmptyServerOption{}, "other", codes.Internal},
		"long answer": {grpc.MaxSendMsgSize(5), "reversed", codes.ResourceExhausted},
	} {
		address := freeAddress(t)
		serve(t, lbgrpc.NewServer(test.server), address, nil)
		for _, dial := range transports {
			response, err := connect(t, dial, address).UnaryCall(t.Context(), &pb.SimpleRequest{Payload: &pb.Payload{Body: []byte("a message")}},
				grpc.WaitForReady(true), grpc.CallContentSubtype(test.subtype), grpc.ForceCodecV2(reversedV2{}))
			if status.Code(err) != test.code || err == nil && string(response.Payload.Body) != "a message" {
				t.Error(name, response, err)
			}
		}
	}
}

func TestMetadataThatCannotBeSentFailsItsCall(t *testing.T) {
	bad := metadata.Pairs("a name", "with a space")
	for _, set := range []func(context.Context, metadata.MD) error{grpc.SetHeader, grpc.SendHeader, grpc.SetTrailer} {
		address := freeAddress(t)
		serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error { return set(ctx, bad) })
		expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.Internal, "unknown", grpc.WaitForReady(true))
	}
}

func TestStoppingWaitsForAHandlerWhoseCallWasCancelled(t *testing.T) {
	for _, stop := range []func(*lbgrpc.Server){(*lbgrpc.Server).GracefulStop, (*lbgrpc.Server).Stop} {
		var hasReturned atomic.Bool
		address, server := freeAddress(t), lbgrpc.NewServer(grpc.WaitForHandlers(true))
		ctx, cancel := context.WithCancel(t.Context())
		serve(t, server, address, func(ctx context.Context) error {
			defer hasReturned.Store(true)
			cancel()
			<-ctx.Done()
			time.Sleep(2 * time.Second)
			return nil
		})
		expect(ctx, t, connect(t, lbgrpc.NewClient, address), codes.Canceled, "unknown", grpc.WaitForReady(true))
		if stop(server); !hasReturned.Load() {
			t.Error("it did not wait")
		}
	}
}

func TestNilIsAnEmptyMessageEachWay(t *testing.T) {
	address := freeAddress(t)
	serve(t, lbgrpc.NewServer(grpc.UnaryInterceptor(func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
		return nil, nil
	})), address, nil)
	for _, dial := range transports {
		conn := must(dial(address, plaintext))
		defer conn.Close()
		if err := conn.Invoke(t.Context(), pb.TestService_EmptyCall_FullMethodName, nil, new(pb.Empty), grpc.WaitForReady(true)); err != nil {
			t.Error(err)
		}
	}
}
