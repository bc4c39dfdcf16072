package lbgrpc

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"net/url"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"lanebreak"
)

// A bridge gives the calls of one endpoint to the gRPC server, as requests of HTTP/2.
type bridge struct {
	server *Server
	local  net.Addr

	isUnary            map[string]bool
	takesUnknownMethod bool
	needsHTTP2         bool
	maxHeaderBytes     uint32
}

func newBridge(s *Server, listener net.Listener) *bridge {
	b := &bridge{server: s, local: listener.Addr(), isUnary: map[string]bool{}, needsHTTP2: s.needsHTTP2(listener), maxHeaderBytes: math.MaxUint32}
	for name, service := range s.GetServiceInfo() {
		for _, method := range service.Methods {
			b.isUnary["/"+name+"/"+method.Name] = !method.IsClientStream && !method.IsServerStream
		}
	}
	b.takesUnknownMethod = *s.fields.unknownMethods.of(s.Server) != nil
	if limit := *s.fields.maxHeaderBytes.of(s.Server); limit != nil {
		b.maxHeaderBytes = *limit
	}
	return b
}

func (b *bridge) handle(ctx context.Context, request *lanebreak.GRPCRequest) {
	md, _ := parseLines(request.Metadata)
	// It would count from whenever it was read. The context has the deadline.
	delete(md, "grpc-timeout")
	if code, why := b.check(ctx, request.Method, md); code != codes.OK {
		request.Refuse(uint32(code), why)
		return
	}

	// The library wrote the address.
	remote := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(request.Peer))
	run := &run{role: request.Role, identity: request.Identity, peer: peer.Peer{Addr: remote, LocalAddr: b.local}, done: make(chan struct{})}
	defer run.wait()
	ctx, cancel := context.WithCancel(run.attach(ctx))
	defer cancel()
	defer context.AfterFunc(b.server.running, cancel)()

	response := &recorder{request: request, header: http.Header{}, cancel: cancel}
	admitted, err := b.server.admit(ctx, &tap.Info{FullMethodName: request.Method, Header: md})
	if err != nil {
		response.fail(err, "")
		return
	}
	response.record(b.server.Server, (&http.Request{
		Method: http.MethodPost, ProtoMajor: 2, URL: &url.URL{Path: request.Method}, Header: headerOf(admitted),
		RemoteAddr: request.Peer, Body: io.NopCloser(bytes.NewReader(request.Body)),
	}).WithContext(admitted))
	switch {
	case b.server.running.Err() != nil:
		response.fail(status.Error(codes.Unknown, "lbgrpc: the server stopped"), outcomeUnknown)
	case response.err != nil:
		response.fail(response.err, outcomeUnknown)
	case !response.hasStatus() && ended(admitted) != nil:
		response.fail(ended(admitted), outcomeUnknown)
	default:
		response.send()
	}
}

// check finds any reason not to execute a call, and decodes its binary metadata.
func (b *bridge) check(ctx context.Context, method string, md metadata.MD) (codes.Code, string) {
	switch isUnary, isKnown := b.isUnary[method]; {
	case b.needsHTTP2:
		return codes.Unauthenticated, "the server's listener or credentials may check clients: call it by HTTP/2, or set its KeysReplaceCredentials"
	case b.server.running.Err() != nil:
		return codes.Unavailable, "the server is stopping"
	case !isUnary && (isKnown || !b.takesUnknownMethod):
		return codes.Unimplemented, "the server has no unary method " + method
	case headerBytes(md) > b.maxHeaderBytes:
		return codes.Internal, fmt.Sprintf("the metadata is over the server's limit of %d bytes", b.maxHeaderBytes)
	case decodeBinary(md) != nil:
		return codes.Internal, "the binary metadata is malformed"
	}
	return status.Code(ended(ctx)), "the call has ended"
}

// headerOf gives a context's metadata, which a tap handle may have changed, as HTTP has it.
func headerOf(ctx context.Context) http.Header {
	md, _ := metadata.FromIncomingContext(ctx)
	header := make(http.Header, len(md))
	for name, values := range md {
		for _, value := range values {
			header.Add(name, encodeBinary(name, value))
		}
	}
	return header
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
