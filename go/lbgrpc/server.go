package lbgrpc

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"

	"lanebreak"
)

// A server that stops waits at most this long for its clients to acknowledge the news.
const lastWord = 500 * time.Millisecond

// A Server is a [grpc.Server] that also serves its unary methods on Lanebreak. Those calls have the same handlers,
// interceptors, stats handlers, codecs and limits on messages.
type Server struct {
	*grpc.Server
	// Config has the settings of the endpoint. It may be changed before Serve.
	Config lanebreak.Config
	// AllowWithoutKey says which methods may be called by HTTP/2, as streams are. Such a caller has no key, and so no role. If
	// this is nil, all may be called unless Config has an Allow, and then none may.
	AllowWithoutKey func(fullMethod string) bool
	// KeysReplaceCredentials lets a key's holder call a server whose transport credentials check clients, as mutual TLS does.
	// Without it, such a server takes every call by HTTP/2. So does one whose listener is not a plain [*net.TCPListener].
	KeysReplaceCredentials bool

	fields *serverFields
	// unsupported says why nothing can be served with this version of grpc-go.
	unsupported error
	// tap is the user's own tap handle, if there is one.
	tap tap.ServerInHandle
	// running ends with Stop.
	running context.Context
	cancel  context.CancelFunc
	// Each handler of a call by Lanebreak holds this for reading.
	handling sync.RWMutex

	mutex     sync.Mutex
	endpoints []*lanebreak.Endpoint
	stopped   atomic.Bool
}

// NewServer is [grpc.NewServer], with unary methods on Lanebreak too.
func NewServer(options ...grpc.ServerOption) *Server {
	s := &Server{Server: grpc.NewServer(append(slices.Clip(options), grpc.ChainUnaryInterceptor(startInTime))...)}
	s.running, s.cancel = context.WithCancel(context.Background())
	if s.fields, s.unsupported = findServerFields(); s.unsupported != nil {
		// It could be reached past this package, and would have no guards.
		s.Server.Stop()
		return s
	}
	handle := s.fields.tap.of(s.Server)
	s.tap, *handle = *handle, s.admitWithoutKey
	s.fields.surround(s.Server)
	return s
}

// Serve serves HTTP/2 on the listener, and Lanebreak on the UDP port of the same number and the next. A listener that has no
// port, such as bufconn's or a Unix socket, gets only HTTP/2. It fails at once with a version of grpc-go that is not supported.
func (s *Server) Serve(listener net.Listener) error {
	if s.unsupported != nil {
		listener.Close()
		return s.unsupported
	}
	if listener.Addr().Network() != "tcp" {
		return s.Server.Serve(listener)
	}
	endpoint, err := s.open(listener)
	if err != nil {
		listener.Close()
		return err
	}
	// If only the listener has closed, the calls that have begun go on.
	defer briefly(func() { retire(endpoint) })
	return s.Server.Serve(listener)
}

// Stop cancels every call, tells its client, and frees the ports.
func (s *Server) Stop() {
	s.cancel()
	briefly(s.retireAll)
	for _, endpoint := range s.lastEndpoints() {
		endpoint.Close()
	}
	s.Server.Stop()
	if s.unsupported == nil && *s.fields.waitsForHandlers.of(s.Server) {
		s.awaitHandlers()
	}
}

// GracefulStop refuses new calls as not executed, and waits for those that have begun: first on Lanebreak, and then on HTTP/2.
func (s *Server) GracefulStop() {
	s.retireAll()
	s.Server.GracefulStop()
	s.awaitHandlers()
}

// awaitHandlers also waits for those whose calls have ended.
func (s *Server) awaitHandlers() {
	s.handling.Lock()
	defer s.handling.Unlock()
}

func (s *Server) retireAll() {
	var all sync.WaitGroup
	for _, endpoint := range s.lastEndpoints() {
		all.Go(func() { retire(endpoint) })
	}
	all.Wait()
}

func retire(endpoint *lanebreak.Endpoint) {
	// It fails only if the endpoint has been closed already.
	_ = endpoint.Drain(context.Background())
	endpoint.Close()
}

// briefly starts work, and waits for it for at most lastWord.
func briefly(work func()) {
	ctx, done := context.WithTimeout(context.Background(), lastWord)
	go func() {
		defer done()
		work()
	}()
	<-ctx.Done()
}

// lastEndpoints gives the endpoints, and lets no other be opened.
func (s *Server) lastEndpoints() []*lanebreak.Endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopped.Store(true)
	return s.endpoints
}

func (s *Server) open(listener net.Listener) (*lanebreak.Endpoint, error) {
	config, bridge := s.Config, newBridge(s, listener)
	if config.GRPC = bridge.handle; bridge.needsHTTP2 {
		slog.Warn("lbgrpc: every call must come by HTTP/2, since the server's listener or credentials may check clients; see KeysReplaceCredentials")
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopped.Load() {
		return nil, grpc.ErrServerStopped
	}
	endpoint, err := lanebreak.Open(listener.Addr().String(), config)
	if err == nil {
		s.endpoints = append(s.endpoints, endpoint)
	}
	return endpoint, err
}
