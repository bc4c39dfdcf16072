package lbgrpc

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"reflect"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

// The metadata in which a handler finds its caller's role.
const roleHeader = "lanebreak-role"

const lacksKey = "lbgrpc: a call by HTTP/2 has no key, and the server's AllowWithoutKey does not admit this method"

// admitWithoutKey is the tap handle of the HTTP/2 listener and of ServeHTTP, so it comes before all of the user's code.
func (s *Server) admitWithoutKey(ctx context.Context, call *tap.Info) (context.Context, error) {
	// The listener stays open while GracefulStop waits for the calls that came by Lanebreak.
	if s.stopped.Load() {
		return nil, status.Error(codes.Unavailable, "lbgrpc: the server is stopping")
	}
	if !s.allowsWithoutKey(call.FullMethodName) {
		return nil, status.Error(codes.PermissionDenied, lacksKey)
	}
	delete(call.Header, roleHeader)
	return s.admit(ctx, call)
}

// ServeHTTP is that of [grpc.Server]. With a version of grpc-go that is not supported, each call's status says so.
func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if s.unsupported == nil {
		s.Server.ServeHTTP(response, request)
		return
	}
	response.Header().Set("Content-Type", "application/grpc")
	response.Header().Set("Grpc-Status", strconv.Itoa(int(codes.FailedPrecondition)))
	response.Header().Set("Grpc-Message", s.unsupported.Error())
}

func (s *Server) allowsWithoutKey(method string) bool {
	if s.AllowWithoutKey == nil {
		return s.Config.Allow == nil
	}
	return s.AllowWithoutKey(method)
}

// admit asks the user's own tap handle, for either listener.
func (s *Server) admit(ctx context.Context, call *tap.Info) (context.Context, error) {
	if ctx = metadata.NewIncomingContext(ctx, call.Header); s.tap == nil {
		return ctx, nil
	}
	ctx, err := s.tap(ctx, call)
	if _, isStatus := status.FromError(err); !isStatus {
		err = status.Error(codes.PermissionDenied, err.Error())
	}
	return ctx, err
}

// needsHTTP2 reports whether the listener or the server's credentials may refuse a client, which they can do only as it connects.
// A listener that wraps another does not tell whether it checks clients, as one of [tls.NewListener] may.
func (s *Server) needsHTTP2(listener net.Listener) bool {
	_, isPlain := listener.(*net.TCPListener)
	return !s.KeysReplaceCredentials && !(isPlain && s.admitsAnyClient())
}

// admitsAnyClient reports whether the server's credentials are known to ask nothing of a client.
func (s *Server) admitsAnyClient() bool {
	creds := *s.fields.credentials.of(s.Server)
	if reflect.TypeOf(creds) != tlsType {
		return creds == nil || creds == insecure.NewCredentials()
	}
	config := *s.fields.tlsConfig.of(creds)
	return config.ClientAuth == tls.NoClientCert && config.GetConfigForClient == nil && config.VerifyConnection == nil
}
