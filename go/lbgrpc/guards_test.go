package lbgrpc_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"lanebreak"
	"lanebreak/lbgrpc"
)

type dialer = func(string, ...grpc.DialOption) (*grpc.ClientConn, error)

var transports = map[string]dialer{"Lanebreak": lbgrpc.NewClient, "HTTP/2": grpc.NewClient}

// tellRole is a handler whose status has its caller's role twice, and whether the call came by Lanebreak.
func tellRole(ctx context.Context) error {
	role, onLanebreak := lbgrpc.Role(ctx)
	return status.Errorf(codes.Aborted, "%v %q %v", metadata.ValueFromIncomingContext(ctx, "lanebreak-role"), role, onLanebreak)
}

func hears(ctx context.Context, t *testing.T, client pb.TestServiceClient, message string, options ...grpc.CallOption) {
	t.Helper()
	if _, err := client.EmptyCall(ctx, nil, options...); status.Convert(err).Message() != message {
		t.Errorf("wanted %q, got %v", message, err)
	}
}

func TestTheMetadataHasTheKeysRoleWhateverTheClientClaims(t *testing.T) {
	address := freeAddress(t)
	serve(t, lbgrpc.NewServer(), address, tellRole)
	for _, ctx := range []context.Context{t.Context(), metadata.AppendToOutgoingContext(t.Context(), "lanebreak-role", "admin")} {
		hears(ctx, t, connect(t, lbgrpc.NewClient, address), `[tester] "tester" true`)
		hears(ctx, t, connect(t, grpc.NewClient, address), `[] "" false`)
	}
}

func TestUnderAPolicyAClientWithNoKeyReachesNoHandlerOrInterceptor(t *testing.T) {
	var runs atomic.Int32
	address, server := freeAddress(t), lbgrpc.NewServer(grpc.UnaryInterceptor(
		func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
			runs.Add(1)
			return &pb.Empty{}, nil
		}))
	server.Config.Allow = map[string][]string{"*": {"*"}}
	serve(t, server, address, nil)
	stranger := connect(t, grpc.NewClient, address)
	expect(t.Context(), t, stranger, codes.PermissionDenied, "")
	if _, err := must(stranger.StreamingOutputCall(t.Context(), nil)).Recv(); status.Code(err) != codes.PermissionDenied {
		t.Error(err)
	}
	if expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.OK, ""); runs.Load() != 1 {
		t.Error(runs.Load(), "runs")
	}
}

func TestATapHandleGuardsBothListeners(t *testing.T) {
	type key struct{}
	address := freeAddress(t)
	serve(t, lbgrpc.NewServer(grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
		if caller, _ := peer.FromContext(ctx); caller.Addr == nil || info.Header["pass-bin"] == nil {
			return nil, fmt.Errorf("no pass for %s", info.FullMethodName)
		}
		return context.WithValue(ctx, key{}, info.Header["pass-bin"][0]), nil
	})), address, func(ctx context.Context) error { return fmt.Errorf("%v", ctx.Value(key{})) })
	for _, dial := range transports {
		client := connect(t, dial, address)
		expect(t.Context(), t, client, codes.PermissionDenied, "")
		hears(metadata.AppendToOutgoingContext(t.Context(), "pass-bin", "sesame"), t, client, "sesame")
	}
}

// serveTLS gives the server's address, and a client of it that has a certificate.
func serveTLS(t *testing.T, demand tls.ClientAuthType, change func(*lbgrpc.Server)) (string, pb.TestServiceClient) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	both := credentials.NewTLS(&tls.Config{Certificates: source.TLS.Certificates, ClientAuth: demand, InsecureSkipVerify: true})
	address, server := freeAddress(t), lbgrpc.NewServer(grpc.Creds(both))
	change(server)
	serve(t, server, address, tellRole)
	conn := must(lbgrpc.NewClient(address, grpc.WithTransportCredentials(both)))
	t.Cleanup(func() { conn.Close() })
	return address, pb.NewTestServiceClient(conn)
}

func TestAServerThatDemandsCertificatesServesOnlyClientsThatHaveOne(t *testing.T) {
	address, certified := serveTLS(t, tls.RequireAnyClientCert, func(*lbgrpc.Server) {})
	expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.Unavailable, "")
	hears(t.Context(), t, certified, `[] "" false`)
}

func TestKeysStandInForTLSThatAsksNothingOfClients(t *testing.T) {
	_, client := serveTLS(t, tls.NoClientCert, func(*lbgrpc.Server) {})
	hears(t.Context(), t, client, `[tester] "tester" true`)
}

func TestKeysStandInForCertificatesIfTheServerSaysSo(t *testing.T) {
	address, _ := serveTLS(t, tls.RequireAnyClientCert, func(server *lbgrpc.Server) { server.KeysReplaceCredentials = true })
	hears(t.Context(), t, connect(t, lbgrpc.NewClient, address), `[tester] "tester" true`)
}

func TestACallForAnotherPeerDoesNotGoToItsConnectionsTargetInstead(t *testing.T) {
	address, _ := serveTLS(t, tls.RequireAnyClientCert, func(*lbgrpc.Server) {})
	expect(t.Context(), t, over(t, lanebreak.At(address)), codes.Unauthenticated, "not-executed")
}

func TestARuleMayAllowAWholeService(t *testing.T) {
	for rule, code := range map[string]codes.Code{"/grpc.testing.TestService/*": codes.OK, "/grpc.testing.Test/*": codes.PermissionDenied} {
		address, server := freeAddress(t), lbgrpc.NewServer()
		server.Config.Allow = map[string][]string{"tester": {rule}}
		serve(t, server, address, context.Context.Err)
		if _, err := connect(t, lbgrpc.NewClient, address).EmptyCall(t.Context(), nil); status.Code(err) != code {
			t.Error(rule, err)
		}
	}
}

func TestACallThroughNetHTTPHasNoKeyEither(t *testing.T) {
	checkHasNoKey(t, func(server *lbgrpc.Server) http.Handler { return server })
}

// Wrappers, such as those for gRPC-Web, take a [*grpc.Server].
func TestACallThroughTheInnerServersServeHTTPHasNoKeyEither(t *testing.T) {
	checkHasNoKey(t, func(server *lbgrpc.Server) http.Handler { return server.Server })
}

func checkHasNoKey(t *testing.T, mount func(*lbgrpc.Server) http.Handler) {
	server := lbgrpc.NewServer()
	server.Config.Allow = map[string][]string{"admin": {"*"}}
	server.AllowWithoutKey = func(method string) bool { return method == pb.TestService_EmptyCall_FullMethodName }
	pb.RegisterTestServiceServer(server, service{empty: tellRole})
	front := httptest.NewUnstartedServer(mount(server))
	front.EnableHTTP2 = true
	front.StartTLS()
	defer front.Close()
	conn := must(grpc.NewClient(front.Listener.Addr().String(), grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{InsecureSkipVerify: true}))))
	defer conn.Close()
	client := pb.NewTestServiceClient(conn)
	hears(metadata.AppendToOutgoingContext(t.Context(), "lanebreak-role", "admin"), t, client, `[] "" false`)
	if _, err := client.UnaryCall(t.Context(), nil); status.Code(err) != codes.PermissionDenied {
		t.Error(err)
	}
}

func TestAListenerThatDemandsCertificatesIsGotRoundOnlyIfTheServerSaysSo(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	both := &tls.Config{
		Certificates: source.TLS.Certificates, ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, NextProtos: []string{"h2"},
	}
	for _, keysSuffice := range []bool{false, true} {
		address, server := freeAddress(t), lbgrpc.NewServer()
		server.KeysReplaceCredentials = keysSuffice
		pb.RegisterTestServiceServer(server, service{empty: tellRole})
		go server.Serve(tls.NewListener(must(net.Listen("tcp", address)), both))
		defer server.Stop()
		conn := must(lbgrpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(both))))
		defer conn.Close()
		uncertified := connect(t, lbgrpc.NewClient, address)
		if keysSuffice {
			hears(t.Context(), t, uncertified, `[tester] "tester" true`, grpc.WaitForReady(true))
		} else {
			hears(t.Context(), t, pb.NewTestServiceClient(conn), `[] "" false`, grpc.WaitForReady(true))
			expect(t.Context(), t, uncertified, codes.Unavailable, "")
		}
	}
}

func TestATapHandlesStatusKeepsItsDetails(t *testing.T) {
	address := freeAddress(t)
	serve(t, lbgrpc.NewServer(grpc.InTapHandle(func(context.Context, *tap.Info) (context.Context, error) {
		return nil, must(status.New(codes.ResourceExhausted, "100% used").WithDetails(&pb.EchoStatus{Message: "later"})).Err()
	})), address, nil)
	for name, dial := range transports {
		_, err := connect(t, dial, address).EmptyCall(t.Context(), nil)
		got := status.Convert(err)
		if details := got.Details(); got.Message() != "100% used" || len(details) != 1 || details[0].(*pb.EchoStatus).Message != "later" {
			t.Error(name, err, details)
		}
	}
}

func TestAHeaderNamedTrailerArrives(t *testing.T) {
	address, values := freeAddress(t), []string{"truck", "Grpc-Status"}
	serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error { return grpc.SetHeader(ctx, metadata.MD{"trailer": values}) })
	for name, dial := range transports {
		var headers metadata.MD
		if expect(t.Context(), t, connect(t, dial, address), codes.OK, "", grpc.Header(&headers)); !slices.Equal(headers["trailer"], values) {
			t.Error(name, headers)
		}
	}
}
