package lbgrpc

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"lanebreak"
)

// A Server is a [grpc.Server] that also serves its unary methods on Lanebreak. Those calls pass through the same server, with
// its interceptors, stats handlers, codecs and limits on messages.
type Server struct {
	*grpc.Server
	// Config has the settings of the endpoint. It may be changed before Serve.
	Config lanebreak.Config
	// AllowWithoutKey says which methods may be called by HTTP/2, as streams are. Such a caller has no key, and so no role. If
	// this is nil, all may be called unless Config has an Allow, and then none may.
	AllowWithoutKey func(fullMethod string) bool
	// KeysReplaceCredentials lets a key's holder call a server whose transport credentials check clients, as mutual TLS does.
	// Without it, such a server takes every call by HTTP/2.
	KeysReplaceCredentials bool

	// tap is the user's own tap handle, if there is one.
	tap  tap.ServerInHandle
	jobs jobs

	mutex     sync.Mutex
	endpoints []*lanebreak.Endpoint
	stopped   bool
}

// NewServer is [grpc.NewServer], with unary methods on Lanebreak too.
func NewServer(options ...grpc.ServerOption) *Server {
	s := &Server{Server: grpc.NewServer(append([]grpc.ServerOption{grpc.StatsHandler(peerTyper{})}, options...)...)}
	handle := setting[tap.ServerInHandle](s.Server, "opts", "inTapHandle")
	s.tap, *handle = *handle, s.admitWithoutKey
	mendStatuses(s.Server)
	return s
}

// Serve serves HTTP/2 on the listener, and Lanebreak on the UDP port of the same number and the next. A listener that has no
// port, such as bufconn's or a Unix socket, gets only HTTP/2.
func (s *Server) Serve(listener net.Listener) error {
	if listener.Addr().Network() != "tcp" {
		return s.Server.Serve(listener)
	}
	endpoint, err := s.open(listener.Addr())
	if err != nil {
		listener.Close()
		return err
	}
	defer endpoint.Close()
	return s.Server.Serve(listener)
}

// Stop cancels every call, tells its client, and frees the ports.
func (s *Server) Stop() {
	s.jobs.refuseNew()
	s.jobs.cancelAll()
	// The wait ends as soon as the clients have acknowledged the news.
	ctx, cancel := context.WithTimeout(context.Background(), time.Second/10)
	defer cancel()
	s.closeEndpoints(ctx)
	s.Server.Stop()
}

// GracefulStop refuses new calls as not executed, and waits for those that have begun: first on Lanebreak, and then on HTTP/2.
func (s *Server) GracefulStop() {
	s.jobs.refuseNew()
	s.jobs.unfinished.Wait()
	s.closeEndpoints(context.Background())
	// This comes last, since it would cut off the calls that came by ServeHTTP.
	s.Server.GracefulStop()
}

// closeEndpoints drains each first, until ctx ends.
func (s *Server) closeEndpoints(ctx context.Context) {
	s.mutex.Lock()
	s.stopped = true
	s.mutex.Unlock()
	for _, endpoint := range s.endpoints {
		_ = endpoint.Drain(ctx)
		endpoint.Close()
	}
}

func (s *Server) open(address net.Addr) (*lanebreak.Endpoint, error) {
	if s.needsHTTP2() {
		slog.Warn("lbgrpc: every call goes by HTTP/2, since the server's credentials check clients; see KeysReplaceCredentials")
	}
	handle := func(ctx context.Context, request *lanebreak.Request) []byte { return s.handle(ctx, address, request) }
	config := s.Config
	config.Handlers = map[string]lanebreak.Handler{}
	maps.Copy(config.Handlers, s.Config.Handlers)
	for name, service := range s.GetServiceInfo() {
		for _, method := range service.Methods {
			if !method.IsClientStream && !method.IsServerStream {
				config.Handlers["/"+name+"/"+method.Name] = s.jobs.handler(handle)
			}
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopped {
		return nil, grpc.ErrServerStopped
	}
	endpoint, err := lanebreak.Open(address.String(), config)
	if err == nil {
		s.endpoints = append(s.endpoints, endpoint)
	}
	return endpoint, err
}

// handle gives a call to the gRPC server as a request of HTTP/2.
func (s *Server) handle(ctx context.Context, local net.Addr, request *lanebreak.Request) []byte {
	if s.needsHTTP2() {
		return failure(codes.Unauthenticated, notExecuted, "lbgrpc: the server's credentials need HTTP/2")
	}
	md, _ := parseLines(string(request.Metadata))
	maps.DeleteFunc(md, func(name string, _ []string) bool { return strings.ToLower(name) == roleHeader })
	if request.Role != "" {
		md.Set(roleHeader, request.Role)
	}
	header := make(http.Header, len(md))
	for name, values := range md {
		header[http.CanonicalHeaderKey(name)] = slices.Clone(values)
	}
	if err := decodeBinary(md); err != nil {
		return failure(codes.Internal, notExecuted, err.Error())
	}
	ctx = context.WithValue(context.WithValue(ctx, roleKey{}, request.Role), http.LocalAddrContextKey, local)
	remote, _ := netip.ParseAddrPort(request.Peer)
	ctx = peer.NewContext(ctx, &peer.Peer{Addr: net.TCPAddrFromAddrPort(remote), LocalAddr: local})
	ctx, err := s.admit(ctx, &tap.Info{FullMethodName: request.Method, Header: md})
	if err != nil {
		return failure(status.Code(err), "", status.Convert(err).Message())
	}
	response := recorder{header: http.Header{}}
	s.ServeHTTP(&response, (&http.Request{
		Method: http.MethodPost, ProtoMajor: 2, URL: &url.URL{Path: request.Method}, Header: header,
		RemoteAddr: request.Peer, Body: io.NopCloser(bytes.NewReader(request.Body)),
	}).WithContext(ctx))
	if response.refused {
		return failure(codes.Internal, "not-executed", response.body.String())
	}
	response.WriteHeader(http.StatusOK)
	response.endSection()
	return encodeResponse(response.body.Bytes(), response.lines)
}

// A recorder is an [http.ResponseWriter] that writes the lines of the headers, and takes whatever is set later for trailers.
type recorder struct {
	header  http.Header
	lines   []byte
	body    bytes.Buffer
	refused bool
}

func (r *recorder) Header() http.Header { return r.header }

func (r *recorder) Flush() { r.WriteHeader(http.StatusOK) }

func (r *recorder) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	// The room is for the lines, which follow the message.
	r.body.Grow(len(data) + len(r.lines) + 64)
	return r.body.Write(data)
}

func (r *recorder) WriteHeader(code int) {
	if r.lines == nil {
		r.refused = code != http.StatusOK
		delete(r.header, "Trailer")
		r.endSection()
	}
}

// endSection moves the fields that have been set to the lines.
func (r *recorder) endSection() {
	for name, values := range r.header {
		name = strings.ToLower(strings.TrimPrefix(name, http.TrailerPrefix))
		// A handler may pass on the trailers of a call of its own, whose outcome says nothing of this one's.
		if strings.HasPrefix(name, "lanebreak-") {
			continue
		}
		for _, value := range values {
			// A newline must not begin another field.
			line := name + ":" + value
			r.lines = append(append(r.lines, strings.ReplaceAll(line, "\n", " ")...), '\n')
		}
	}
	r.lines = append(r.lines, '\n')
	clear(r.header)
}
