package lbgrpc

import (
	"context"
	"crypto/tls"
	"net/http"
	"reflect"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

// The metadata in which a handler finds its caller's role.
const roleHeader = "lanebreak-role"

const lacksKey = "lbgrpc: a call by HTTP/2 has no key, and the server's AllowWithoutKey does not admit this method"

// admitWithoutKey is the tap handle of the HTTP/2 listener, so it comes before all of the user's code.
func (s *Server) admitWithoutKey(ctx context.Context, call *tap.Info) (context.Context, error) {
	// From grpc-go 1.86 on, ServeHTTP asks it too. The bridge has admitted its own calls already.
	if runOf(ctx) != nil {
		return ctx, nil
	}
	if !s.allowsWithoutKey(call.FullMethodName) {
		return nil, status.Error(codes.PermissionDenied, lacksKey)
	}
	delete(call.Header, roleHeader)
	return s.admit(ctx, call)
}

// ServeHTTP is that of [grpc.Server], with the same rules for a caller that has no key as the HTTP/2 listener has.
func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	switch {
	case s.unsupported != nil:
		refuse(response, codes.FailedPrecondition, s.unsupported.Error())
	case !s.allowsWithoutKey(request.URL.Path):
		refuse(response, codes.PermissionDenied, lacksKey)
	default:
		request = request.Clone(request.Context())
		request.Header.Del(roleHeader)
		s.Server.ServeHTTP(response, request)
	}
}

func refuse(response http.ResponseWriter, code codes.Code, why string) {
	response.Header().Set("Content-Type", "application/grpc")
	response.Header().Set("Grpc-Status", number(code))
	response.Header().Set("Grpc-Message", why)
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

// needsHTTP2 reports whether the server's credentials may refuse a client, which they can do only in their own handshake.
func (s *Server) needsHTTP2() bool {
	return !s.KeysReplaceCredentials && !s.admitsAnyClient()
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
