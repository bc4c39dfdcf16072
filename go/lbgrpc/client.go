// Package lbgrpc runs the unary methods of generated gRPC clients and servers on Lanebreak, after a change of one line each:
//
//	conn, err := lbgrpc.NewClient(target, options...) // was grpc.NewClient
//	server := lbgrpc.NewServer(options...)            // was grpc.NewServer
//
// Streaming methods stay on HTTP/2, at the same address. docs/go.md lists what a unary call cannot do.
package lbgrpc

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"lanebreak"
)

// OutcomeKey is in the trailers of each status that the transport made, as "not-executed", "executed" or "unknown".
const OutcomeKey = "lanebreak-outcome"

const (
	// A message begins with a flag for compression, and its length.
	prefixBytes = 5
	// This is gRPC's own default.
	maxReceiveBytes = 4 << 20
	// A call that waits for its server to be ready tries again after this long.
	retryAfter = 100 * time.Millisecond
)

// shared is the endpoint of every connection that NewClient makes. It lasts as long as the process.
var shared struct {
	sync.Mutex
	endpoint *lanebreak.Endpoint
}

// NewClient is [grpc.NewClient], with unary calls on Lanebreak. The target is HOST:PORT, with or without "dns:///" or
// "passthrough:///". The keys are in the file that LANEBREAK_KEY_FILE names. For other settings, or a service, see [Over].
func NewClient(target string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	address := strings.TrimPrefix(strings.TrimPrefix(target, "dns:///"), "passthrough:///")
	parsed, err := url.Parse("//" + address)
	if err != nil || parsed.Host != address || parsed.Port() == "" {
		return nil, fmt.Errorf("lbgrpc: the target %q is not HOST:PORT; for a service, use lbgrpc.Over", target)
	}
	if parsed.Hostname() == "" {
		address = "localhost" + address
	}
	shared.Lock()
	defer shared.Unlock()
	if shared.endpoint == nil {
		if shared.endpoint, err = lanebreak.Open("0.0.0.0:0", lanebreak.Config{}); err != nil {
			return nil, err
		}
	}
	return grpc.NewClient(target, append(slices.Clip(options), Over(shared.endpoint, lanebreak.At(address)))...)
}

// Over sends a connection's unary calls to peer from your endpoint. It must come after every option that adds a unary
// interceptor, since it is one that calls no other.
func Over(endpoint *lanebreak.Endpoint, peer lanebreak.Peer) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, _ grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		call := unaryCall{endpoint: endpoint, conn: conn, maxSend: math.MaxInt32, maxReceive: maxReceiveBytes}
		err := call.invoke(ctx, lanebreak.Call{Peer: peer, Method: method}, request, reply, options)
		for _, option := range options {
			switch option := option.(type) {
			case grpc.HeaderCallOption:
				*option.HeaderAddr = call.headers
			case grpc.TrailerCallOption:
				*option.TrailerAddr = call.trailers
			case grpc.OnFinishCallOption:
				option.OnFinish(err)
			}
		}
		return err
	})
}

type unaryCall struct {
	endpoint *lanebreak.Endpoint
	conn     *grpc.ClientConn

	codec               encoding.CodecV2
	contentType         string
	maxSend, maxReceive int
	waitsForReady       bool
	metadata            metadata.MD

	headers, trailers metadata.MD
}

func (c *unaryCall) invoke(ctx context.Context, call lanebreak.Call, request, reply any, options []grpc.CallOption) error {
	if err := c.configure(ctx, call.Method, options); err != nil {
		return err
	}
	message, err := c.codec.Marshal(request)
	if err != nil {
		return status.Errorf(codes.Internal, "lbgrpc: cannot marshal the request: %v", err)
	}
	defer message.Free()
	if message.Len() > c.maxSend {
		return status.Errorf(codes.ResourceExhausted, "lbgrpc: the request has %d bytes, and may have %d", message.Len(), c.maxSend)
	}
	call.Request = make([]byte, prefixBytes+message.Len())
	binary.BigEndian.PutUint32(call.Request[1:], uint32(message.CopyTo(call.Request[prefixBytes:])))

	body, err := c.attempt(ctx, call)
	for c.waitsForReady && status.Code(err) == codes.Unavailable && slices.Contains(c.trailers[OutcomeKey], "not-executed") {
		select {
		case <-ctx.Done():
		case <-time.After(retryAfter):
		}
		body, err = c.attempt(ctx, call)
	}
	switch length := len(body) - prefixBytes; {
	case err != nil:
		return err
	case length < 0 || body[0] != 0 || int(binary.BigEndian.Uint32(body[1:])) != length:
		return status.Error(codes.Internal, "lbgrpc: the response is not one uncompressed message")
	case length > c.maxReceive:
		return status.Errorf(codes.ResourceExhausted, "lbgrpc: the response has %d bytes, and may have %d", length, c.maxReceive)
	}
	if err := c.codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(body[prefixBytes:])}, reply); err != nil {
		return status.Errorf(codes.Internal, "lbgrpc: cannot unmarshal the response: %v", err)
	}
	return nil
}

func (c *unaryCall) configure(ctx context.Context, method string, options []grpc.CallOption) error {
	c.metadata, _ = metadata.FromOutgoingContext(ctx)
	subtype := ""
	for _, option := range options {
		switch option := option.(type) {
		case grpc.MaxSendMsgSizeCallOption:
			c.maxSend = option.MaxSendMsgSize
		case grpc.MaxRecvMsgSizeCallOption:
			c.maxReceive = option.MaxRecvMsgSize
		case grpc.FailFastCallOption:
			c.waitsForReady = !option.FailFast
		case grpc.ContentSubtypeCallOption:
			subtype = option.ContentSubtype
		case grpc.ForceCodecV2CallOption:
			c.codec, subtype = option.CodecV2, cmp.Or(subtype, strings.ToLower(option.CodecV2.Name()))
		case grpc.ForceCodecCallOption, grpc.CustomCodecCallOption:
			return status.Error(codes.Internal, "lbgrpc: only a CodecV2 is supported")
		case grpc.PerRPCCredsCallOption:
			added, err := option.Creds.GetRequestMetadata(ctx, "https://"+c.conn.Target()+path.Dir(method))
			if err != nil {
				return status.Errorf(codes.Unauthenticated, "lbgrpc: the call's credentials failed: %v", err)
			}
			c.metadata = metadata.Join(c.metadata, metadata.New(added))
		}
	}
	c.contentType = strings.TrimSuffix("application/grpc+"+subtype, "+")
	if c.codec == nil {
		if c.codec = encoding.GetCodecV2(cmp.Or(subtype, "proto")); c.codec == nil {
			return status.Errorf(codes.Internal, "lbgrpc: no CodecV2 is registered as %q", subtype)
		}
	}
	return nil
}

// attempt makes the call once, and gives the response's body.
func (c *unaryCall) attempt(ctx context.Context, call lanebreak.Call) (body []byte, err error) {
	c.headers, c.trailers = nil, nil
	if c.conn.GetState() == connectivity.Shutdown {
		return nil, status.Error(codes.Canceled, "lbgrpc: the client connection is closed")
	}
	if call.Metadata, err = requestHeaders(ctx, c.contentType, c.metadata); err != nil {
		return nil, err
	}
	lines, body, err := c.endpoint.CallGRPC(ctx, call)
	if err != nil {
		outcome := "unknown"
		if errors.Is(err, lanebreak.ErrNotExecuted) {
			outcome = "not-executed"
		}
		c.trailers = metadata.Pairs(OutcomeKey, outcome)
		return nil, status.FromContextError(err).Err()
	}
	headers, rest := parseLines(string(lines))
	trailers, _ := parseLines(rest)
	if len(trailers) == 0 {
		// gRPC calls this "trailers only".
		headers, trailers = trailers, headers
	}
	if err := errors.Join(decodeBinary(headers), decodeBinary(trailers)); err != nil {
		return nil, status.Errorf(codes.Internal, "lbgrpc: the response's binary metadata is malformed: %v", err)
	}
	c.headers, c.trailers = headers, trailers
	return body, takeStatus(trailers).Err()
}
