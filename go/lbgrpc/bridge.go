package lbgrpc

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/netip"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"lanebreak"
)

// A bridge runs the calls of one endpoint with the gRPC server's handlers and options. Each takes one goroutine: ServeHTTP would
// take four, and more processor time than a whole call by HTTP/2.
type bridge struct {
	server *Server
	local  net.Addr

	// methods has nil for one that streams.
	methods map[string]*method
	// unknown takes all other methods, unless it is nil.
	unknown *method

	needsHTTP2          bool
	maxHeaderBytes      uint32
	maxReceive, maxSend int
	stats               stats.Handler
	// These are nil unless an option forces them on every call.
	codec      codec
	compressor grpc.Compressor
}

type method struct {
	service any
	// A unary method's handler calls the unary interceptors itself.
	*grpc.StreamDesc
}

func newBridge(s *Server, listener net.Listener) *bridge {
	f, inner := s.fields, s.Server
	b := &bridge{
		server: s, local: listener.Addr(), methods: f.methodsOf(inner), needsHTTP2: s.needsHTTP2(listener), maxHeaderBytes: math.MaxUint32,
		maxReceive: *f.maxReceive.of(inner), maxSend: *f.maxSend.of(inner), stats: *f.stats.of(inner), compressor: *f.compressor.of(inner),
	}
	b.codec, _ = f.codec.value(inner).Interface().(codec)
	if unknown := *f.unknownMethods.of(inner); unknown != nil {
		b.unknown = &method{StreamDesc: unknown}
	}
	if limit := *f.maxHeaderBytes.of(inner); limit != nil {
		b.maxHeaderBytes = *limit
	}
	return b
}

func (b *bridge) handle(ctx context.Context, request *lanebreak.GRPCRequest) {
	if !b.server.handling.TryRLock() {
		request.Refuse(uint32(codes.Unavailable), "the server is stopping")
		return
	}
	defer b.server.handling.RUnlock()
	md, _ := parseLines(request.Metadata)
	method, code, why := b.check(ctx, request.Method, md)
	if code != codes.OK {
		request.Refuse(uint32(code), why)
		return
	}

	// The library wrote the address.
	caller := peer.Peer{Addr: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(request.Peer)), LocalAddr: b.local}
	r := &run{bridge: b, request: request, peer: caller, contentType: md["content-type"][0], encoding: take(md, "grpc-encoding")}
	r.accepted = md["grpc-accept-encoding"]
	// The context has the deadline.
	delete(md, "grpc-timeout")
	defer context.AfterFunc(b.server.running, func() { request.Fail(stopped) })()

	ctx = peer.NewContext(runContext{ctx, r}, &r.peer)
	if b.stats != nil {
		ctx = b.stats.TagConn(ctx, &stats.ConnTagInfo{RemoteAddr: caller.Addr, LocalAddr: caller.LocalAddr})
		b.stats.HandleConn(ctx, &stats.ConnBegin{})
		defer b.stats.HandleConn(ctx, &stats.ConnEnd{})
	}
	defer r.closeTransport()
	admitted, err := b.server.admit(ctx, &tap.Info{FullMethodName: request.Method, Header: md})
	if err != nil {
		request.Respond(nil, nil, appendStatus(nil, status.Convert(err)))
	} else if r.serve(admitted, method); b.server.running.Err() != nil {
		request.Respond(nil, nil, stopped)
	}
}

var stopped = unknownOutcome(status.Error(codes.Unknown, "lbgrpc: the server stopped"))

// unknownOutcome gives the trailers of a call whose handler has begun, and whose answer cannot be given.
func unknownOutcome(err error) []byte {
	return appendLine(appendStatus(nil, status.Convert(err)), OutcomeKey, outcomeUnknown)
}

// check finds a call's method, or else a reason not to execute it. It decodes the binary metadata.
func (b *bridge) check(ctx context.Context, name string, md metadata.MD) (*method, codes.Code, string) {
	method, isKnown := b.methods[name]
	if !isKnown {
		method = b.unknown
	}
	switch kinds := md["content-type"]; {
	case b.needsHTTP2:
		return nil, codes.Unauthenticated, "the server's listener or credentials may check clients: call it by HTTP/2, or set its KeysReplaceCredentials"
	case b.server.running.Err() != nil:
		return nil, codes.Unavailable, "the server is stopping"
	case method == nil || strings.LastIndexByte(name, '/') < 1:
		return nil, codes.Unimplemented, "the server has no unary method " + name
	case len(kinds) == 0 || !strings.HasPrefix(kinds[0], baseContentType):
		return nil, codes.Internal, "the content-type is not gRPC's"
	case headerBytes(md) > b.maxHeaderBytes:
		return nil, codes.Internal, fmt.Sprintf("the metadata is over the server's limit of %d bytes", b.maxHeaderBytes)
	case decodeBinary(md) != nil:
		return nil, codes.Internal, "the binary metadata is malformed"
	}
	return method, status.Code(ended(ctx)), "the call has ended"
}

// headerBytes counts as HTTP/2 does: RFC 9113, section 6.5.2.
func headerBytes(md metadata.MD) (total uint32) {
	for name, values := range md {
		for _, value := range values {
			total += uint32(len(name) + len(value) + 32)
		}
	}
	return total
}
