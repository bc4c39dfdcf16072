package lbgrpc_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"lanebreak"
	"lanebreak/lbgrpc"
)

var plaintext = grpc.WithTransportCredentials(insecure.NewCredentials())

// service answers EmptyCall with a function of the test's, and echoes everything else.
type service struct {
	pb.UnimplementedTestServiceServer
	empty func(context.Context) error
}

func (s service) EmptyCall(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	return &pb.Empty{}, s.empty(ctx)
}

func (service) UnaryCall(ctx context.Context, request *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	md, _ := metadata.FromIncomingContext(ctx)
	_, hasDeadline := ctx.Deadline()
	if err := errors.Join(
		grpc.SetHeader(ctx, metadata.MD{"text": md["text"], "deadline": {fmt.Sprint(hasDeadline)}}),
		grpc.SetTrailer(ctx, metadata.MD{"raw-bin": md["raw-bin"]}),
	); err != nil {
		return nil, err
	}
	if wanted := request.ResponseStatus; wanted != nil {
		detailed, _ := status.New(codes.Code(wanted.Code), wanted.Message).WithDetails(wanted)
		if request.FillUsername {
			return nil, detailed.Err()
		}
		return nil, status.Error(detailed.Code(), detailed.Message())
	}
	return &pb.SimpleResponse{Payload: request.Payload}, nil
}

func (service) StreamingOutputCall(_ *pb.StreamingOutputCallRequest, stream pb.TestService_StreamingOutputCallServer) error {
	return stream.Send(&pb.StreamingOutputCallResponse{})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// freeAddress also gives the test a key, whose role is "tester".
func freeAddress(t *testing.T) string {
	file := filepath.Join(t.TempDir(), "cluster.key")
	must(0, os.WriteFile(file, []byte("tester "+strings.Repeat("5a", 32)), 0o600))
	t.Setenv("LANEBREAK_KEY_FILE", file)
	// The port lies below those that the kernel gives to clients, and is free for both TCP and UDP.
	for range 1000 {
		address := fmt.Sprint("127.0.0.1:", 10_000+2*(ports.Add(1)+int64(os.Getpid()))%20_000)
		if listener, err := net.Listen("tcp", address); err == nil && listener.Close() == nil {
			if endpoint, err := lanebreak.Open(address, lanebreak.Config{}); err == nil && endpoint.Close() == nil {
				return address
			}
		}
	}
	panic("no port is free")
}

var ports atomic.Int64

func serve(t *testing.T, server *lbgrpc.Server, address string, empty func(context.Context) error) {
	pb.RegisterTestServiceServer(server, service{empty: empty})
	listener, served := must(net.Listen("tcp", address)), make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
}

func connect(t *testing.T, dial func(string, ...grpc.DialOption) (*grpc.ClientConn, error), address string, options ...grpc.DialOption) pb.TestServiceClient {
	conn := must(dial(address, append(options, plaintext)...))
	t.Cleanup(func() { conn.Close() })
	return pb.NewTestServiceClient(conn)
}

// expect makes an EmptyCall, and checks its code and what it says of its outcome.
func expect(ctx context.Context, t *testing.T, client pb.TestServiceClient, code codes.Code, outcome string, options ...grpc.CallOption) {
	t.Helper()
	var trailers metadata.MD
	_, err := client.EmptyCall(ctx, &pb.Empty{}, append(options, grpc.Trailer(&trailers))...)
	if status.Code(err) != code || strings.Join(trailers[lbgrpc.OutcomeKey], "") != outcome {
		t.Errorf("wanted %v and %q, got %v and %v", code, outcome, err, trailers)
	}
}

// awaitServer returns once a server answers on Lanebreak. It calls a method that is absent, so no interceptor runs.
func awaitServer(t *testing.T, address string) {
	conn := must(lbgrpc.NewClient(address, plaintext))
	defer conn.Close()
	if err := conn.Invoke(t.Context(), "/no.Service/Method", &pb.Empty{}, &pb.Empty{}, grpc.WaitForReady(true)); status.Code(err) != codes.Unimplemented {
		t.Fatal(err)
	}
}

// fromHandler fails the test, rather than hang it, if its call never reaches the handler.
func fromHandler[T any](t *testing.T, sign <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-sign:
	case <-time.After(time.Minute):
		t.Fatal("the call has not reached its handler")
	}
	return value
}

// expectFailure is the mark of an open bug, which must show.
func expectFailure(t *testing.T, bug string, shows bool) {
	t.Helper()
	if !shows {
		t.Error(bug, "no longer shows: take its mark off")
	}
}

type token string

func (t token) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"Text": string(t)}, nil
}

func (token) RequireTransportSecurity() bool { return false }

func TestAUnaryCallLooksTheSameAsOverHTTP2(t *testing.T) {
	address := freeAddress(t)
	serve(t, lbgrpc.NewServer(grpc.MaxRecvMsgSize(6<<20), grpc.ChainUnaryInterceptor(
		func(ctx context.Context, request any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
			if len(metadata.ValueFromIncomingContext(ctx, "deny")) > 0 {
				return nil, status.Error(codes.Unauthenticated, info.FullMethod)
			}
			return next(ctx, request)
		})), address, nil)
	tag := grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, in, out any, conn *grpc.ClientConn, next grpc.UnaryInvoker, options ...grpc.CallOption) error {
			return next(metadata.AppendToOutgoingContext(ctx, "raw-bin", conn.Target()), method, in, out, conn, options...)
		})
	ours, theirs := connect(t, lbgrpc.NewClient, address, tag), connect(t, grpc.NewClient, address, tag)
	sized := func(bytes int) *pb.SimpleRequest {
		return &pb.SimpleRequest{Payload: &pb.Payload{Body: []byte(strings.Repeat("0123456", bytes/7))}}
	}
	failing := &pb.EchoStatus{Code: int32(codes.NotFound), Message: "100% gone+\n☺"}
	for name, test := range map[string]struct {
		code    codes.Code
		request *pb.SimpleRequest
		pairs   []string
		timeout time.Duration
		options []grpc.CallOption
	}{
		"empty":             {},
		"metadata":          {pairs: []string{"text", "a: b", "text", "", "raw-bin", "\x00\n\xff"}},
		"bad metadata":      {code: codes.Internal, pairs: []string{"text", "a\ndeny:b"}},
		"credentials":       {options: []grpc.CallOption{grpc.PerRPCCredentials(token("secret"))}},
		"far deadline":      {timeout: 100_000 * time.Hour},
		"past deadline":     {code: codes.DeadlineExceeded, timeout: -1},
		"status":            {code: codes.NotFound, request: &pb.SimpleRequest{ResponseStatus: failing}},
		"details":           {code: codes.NotFound, request: &pb.SimpleRequest{ResponseStatus: failing, FillUsername: true}},
		"denied":            {code: codes.Unauthenticated, pairs: []string{"deny", "yes"}},
		"long":              {request: sized(5 << 20), options: []grpc.CallOption{grpc.MaxCallRecvMsgSize(6 << 20)}},
		"too long to get":   {code: codes.ResourceExhausted, request: sized(5 << 20)},
		"too long to serve": {code: codes.ResourceExhausted, request: sized(7 << 20)},
		"too long to send":  {code: codes.ResourceExhausted, request: sized(99), options: []grpc.CallOption{grpc.MaxCallSendMsgSize(9)}},
	} {
		describe := func(client pb.TestServiceClient) string {
			ctx := metadata.AppendToOutgoingContext(t.Context(), test.pairs...)
			if test.timeout != 0 {
				var cancel func()
				ctx, cancel = context.WithTimeout(ctx, test.timeout)
				defer cancel()
			}
			var headers, trailers metadata.MD
			response, err := client.UnaryCall(ctx, test.request, append(test.options, grpc.Header(&headers), grpc.Trailer(&trailers))...)
			if status.Code(err) != test.code {
				t.Errorf("%s: %v", name, err)
			}
			if test.code != codes.OK && test.code != codes.NotFound && test.code != codes.Unauthenticated {
				// Each transport has its own words for these.
				return ""
			}
			return fmt.Sprintf("%x %v %v %q %q %q", sha256.Sum256(response.GetPayload().GetBody()), err,
				status.Convert(err).Details(), headers["text"], headers["deadline"], trailers["raw-bin"])
		}
		if got, wanted := describe(ours), describe(theirs); got != wanted {
			t.Errorf("%s:\n%s\n%s", name, got, wanted)
		}
	}
	must(must(ours.StreamingOutputCall(t.Context(), &pb.StreamingOutputCallRequest{})).Recv())
}

func TestAPolicyJudgesEachMethodAndTheRoleCannotBeForged(t *testing.T) {
	address, server := freeAddress(t), lbgrpc.NewServer()
	server.Config.Allow = map[string][]string{"tester": {pb.TestService_EmptyCall_FullMethodName}}
	server.AllowWithoutKey = func(method string) bool { return method == pb.TestService_EmptyCall_FullMethodName }
	serve(t, server, address, func(ctx context.Context) error {
		if role, _ := lbgrpc.Role(ctx); role != "tester" {
			return status.Error(codes.Unauthenticated, role)
		}
		return nil
	})
	client := connect(t, lbgrpc.NewClient, address)
	expect(metadata.AppendToOutgoingContext(t.Context(), "lanebreak-role", "admin"), t, client, codes.OK, "")
	expect(t.Context(), t, connect(t, grpc.NewClient, address), codes.Unauthenticated, "")
	if _, err := client.UnaryCall(t.Context(), nil); status.Code(err) != codes.PermissionDenied {
		t.Fatal(err)
	}
}

func TestAGracefulStopRefusesNewCallsAndFinishesOneOfOverTwoSeconds(t *testing.T) {
	address, server := freeAddress(t), lbgrpc.NewServer()
	client := connect(t, lbgrpc.NewClient, address)
	serve(t, server, address, func(context.Context) error {
		go server.GracefulStop()
		time.Sleep(2200 * time.Millisecond)
		expect(t.Context(), t, client, codes.Unavailable, "not-executed")
		return nil
	})
	expect(t.Context(), t, client, codes.OK, "")
}

func TestWithNoServerACallIsUnavailableUnlessItWaitsForReady(t *testing.T) {
	address, done := freeAddress(t), make(chan struct{})
	client := connect(t, lbgrpc.NewClient, "dns:///"+address)
	go func() {
		defer close(done)
		expect(t.Context(), t, client, codes.OK, "", grpc.WaitForReady(true))
	}()
	expect(t.Context(), t, client, codes.Unavailable, "not-executed")
	serve(t, lbgrpc.NewServer(), address, func(context.Context) error { return nil })
	<-done
}

func TestAClosedConnectionAndAnUnusableTargetAreErrors(t *testing.T) {
	conn := must(lbgrpc.NewClient(freeAddress(t), plaintext))
	conn.Close()
	expect(t.Context(), t, pb.NewTestServiceClient(conn), codes.Canceled, "")
	for _, target := range []string{"xds:///kv:7400", "unix:/tmp/socket", "no-port", ""} {
		if _, err := lbgrpc.NewClient(target, plaintext); err == nil {
			t.Errorf("%q was taken", target)
		}
	}
}

func TestSlowCallsToAServiceRunOnceEachWhileAMemberStops(t *testing.T) {
	var runs atomic.Int32
	var addresses []string
	servers := []*lbgrpc.Server{lbgrpc.NewServer(), lbgrpc.NewServer()}
	for _, server := range servers {
		addresses = append(addresses, freeAddress(t))
		serve(t, server, addresses[len(addresses)-1], func(context.Context) error {
			runs.Add(1)
			time.Sleep(1200 * time.Millisecond)
			return nil
		})
	}
	endpoint := must(lanebreak.Open("127.0.0.1:0", lanebreak.Config{}))
	defer endpoint.Close()
	members := must(lanebreak.NewService(strings.Join(addresses, ",")))
	client := connect(t, grpc.NewClient, addresses[0], lbgrpc.Over(endpoint, members.Any()))
	var calls sync.WaitGroup
	for i := range 200 {
		calls.Go(func() { expect(t.Context(), t, client, codes.OK, "") })
		if time.Sleep(5 * time.Millisecond); i == 100 {
			calls.Go(servers[0].GracefulStop)
		}
	}
	if calls.Wait(); runs.Load() != 200 {
		t.Error(runs.Load(), "runs")
	}
}

func TestASlowCallWhoseServerStopsIsUnknownEvenIfItWaitsForReady(t *testing.T) {
	address, server := freeAddress(t), lbgrpc.NewServer()
	serve(t, server, address, func(ctx context.Context) error {
		time.Sleep(700 * time.Millisecond)
		go server.Stop()
		<-ctx.Done()
		return nil
	})
	expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.Unknown, "unknown", grpc.WaitForReady(true))
}

func TestAHandlerCannotPassOnTheOutcomeOfAnotherCall(t *testing.T) {
	address := freeAddress(t)
	var runs atomic.Int32
	serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error {
		if runs.Add(1) > 1 {
			return errors.New("it ran twice")
		}
		must(0, grpc.SetTrailer(ctx, metadata.Pairs(lbgrpc.OutcomeKey, "not-executed")))
		return status.Error(codes.Unavailable, "as my own call was")
	})
	expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.Unknown, "unknown", grpc.WaitForReady(true))
}

func TestAnInterceptorSeesItsCallerAsATCPAddress(t *testing.T) {
	address := freeAddress(t)
	serve(t, lbgrpc.NewServer(grpc.UnaryInterceptor(
		func(ctx context.Context, _ any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
			caller, _ := peer.FromContext(ctx)
			if from, ok := caller.Addr.(*net.TCPAddr); !ok || !from.IP.IsLoopback() || from.Port == 0 {
				return nil, fmt.Errorf("%#v", caller.Addr)
			}
			return &pb.Empty{}, nil
		})), address, nil)
	expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.OK, "")
}

func TestAListenerWithNoPortIsServedByHTTP2(t *testing.T) {
	listener, server := bufconn.Listen(1<<16), lbgrpc.NewServer()
	pb.RegisterTestServiceServer(server, service{empty: context.Context.Err})
	go server.Serve(listener)
	defer server.Stop()
	dialer := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })
	expect(t.Context(), t, connect(t, grpc.NewClient, "passthrough:///bufnet", dialer), codes.OK, "")
	if _, err := lbgrpc.NewClient("passthrough:///bufnet", dialer, plaintext); !strings.Contains(fmt.Sprint(err), "bufconn") {
		t.Error(err)
	}
}
