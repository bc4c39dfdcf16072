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
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"lanebreak"
)

const (
	// This is gRPC's own default.
	maxReceiveBytes = 4 << 20
	// A call that was not executed waits at most this long before it tries again.
	maxBackoff = 256 * time.Millisecond
)

// shared is the endpoint of every connection that NewClient makes. It lasts as long as the process.
var shared struct {
	sync.Mutex
	endpoint *lanebreak.Endpoint
}

// NewClient is [grpc.NewClient], with unary calls on Lanebreak. The target is HOST:PORT, with or without "dns:///" or
// "passthrough:///". The keys are in the file that LANEBREAK_KEY_FILE names. For other settings, or a service, see [Over].
func NewClient(target string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	address, err := addressOf(target)
	if err != nil {
		return nil, err
	}
	if _, err := findConnFields(); err != nil {
		return nil, err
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

func addressOf(target string) (string, error) {
	address := strings.TrimPrefix(strings.TrimPrefix(target, "dns:///"), "passthrough:///")
	parsed, err := url.Parse("//" + address)
	if err != nil || parsed.Host != address || parsed.Port() == "" {
		return "", fmt.Errorf("lbgrpc: the target %q is not HOST:PORT; use lbgrpc.Over for a service, and grpc.NewClient for bufconn or a Unix socket", target)
	}
	if parsed.Hostname() == "" {
		address = "localhost" + address
	}
	return address, nil
}

// Over sends a connection's unary calls to peer from your endpoint. It must come after every option that adds a unary
// interceptor, since it is one that calls no other. If the peer has replicas, a method gets a backup if its idempotency_level is
// NO_SIDE_EFFECTS, or the endpoint's Config.Idempotent lists it.
func Over(endpoint *lanebreak.Endpoint, peer lanebreak.Peer) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, byHTTP2 grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		call := unaryCall{endpoint: endpoint, conn: conn, maxSend: math.MaxInt32, maxReceive: maxReceiveBytes}
		err := call.invoke(ctx, lanebreak.Call{Peer: peerFor(endpoint, method, peer), Method: method}, request, reply, options)
		if slices.Contains(call.trailers[OutcomeKey], notExecuted) && status.Code(err) == codes.Unauthenticated {
			// The server wants the connection's credentials. But the connection may lead to another server.
			if address, _ := addressOf(conn.Target()); peer == lanebreak.At(address) {
				return byHTTP2(ctx, method, request, reply, conn, options...)
			}
		}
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
	fields   *connFields

	codec               encoding.CodecV2
	contentType         string
	maxSend, maxReceive int
	waitsForReady       bool
	wantsMetadata       bool
	metadata            metadata.MD

	headers, trailers metadata.MD
	encoding          string
}

func (c *unaryCall) invoke(ctx context.Context, call lanebreak.Call, request, reply any, options []grpc.CallOption) (err error) {
	if c.fields, err = findConnFields(); err != nil {
		c.trailers = metadata.Pairs(OutcomeKey, notExecuted)
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	if !strings.HasPrefix(call.Method, "/") || strings.Contains(call.Method, "#") {
		c.trailers = metadata.Pairs(OutcomeKey, notExecuted)
		return status.Errorf(codes.Unimplemented, "lbgrpc: the method %q is not /package.Service/Method", call.Method)
	}
	if err := c.configure(ctx, call.Method, options); err != nil {
		return err
	}
	message, err := marshal(c.codec, request)
	if err != nil {
		return status.Errorf(codes.Internal, "lbgrpc: cannot marshal the request: %v", err)
	}
	defer message.Free()
	if message.Len() > c.maxSend {
		return status.Errorf(codes.ResourceExhausted, "lbgrpc: the request has %d bytes, and may have %d", message.Len(), c.maxSend)
	}
	call.Request = frame(message)

	body, err := c.attempt(ctx, call)
	for backoff := time.Millisecond; c.triesAgain(err); backoff = min(2*backoff, maxBackoff) {
		sleep(ctx, backoff)
		body, err = c.attempt(ctx, call)
	}
	if err != nil {
		return err
	}
	if body, err = unframe(body, c.encoding, c.maxReceive); err != nil {
		return err
	}
	if err := c.codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(body)}, reply); err != nil {
		return status.Errorf(codes.Internal, "lbgrpc: cannot unmarshal the response: %v", err)
	}
	return nil
}

func (c *unaryCall) triesAgain(err error) bool {
	return c.waitsForReady && status.Code(err) == codes.Unavailable && slices.Contains(c.trailers[OutcomeKey], notExecuted)
}

func (c *unaryCall) configure(ctx context.Context, method string, options []grpc.CallOption) error {
	c.metadata, _ = metadata.FromOutgoingContext(ctx)
	subtype := ""
	var creds credentials.PerRPCCredentials
	for _, option := range options {
		switch option := option.(type) {
		case grpc.HeaderCallOption, grpc.TrailerCallOption:
			c.wantsMetadata = true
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
			creds = option.Creds
		}
	}
	if c.contentType = baseContentType; subtype != "" {
		c.contentType += "+" + subtype
	}
	if c.codec == nil {
		if c.codec = encoding.GetCodecV2(cmp.Or(subtype, "proto")); c.codec == nil {
			return status.Errorf(codes.Internal, "lbgrpc: no CodecV2 is registered as %q", subtype)
		}
	}
	return c.addCredentials(ctx, method, creds)
}

// attempt makes the call once, and gives the response's body.
func (c *unaryCall) attempt(ctx context.Context, call lanebreak.Call) (body []byte, err error) {
	c.headers, c.trailers = nil, nil
	if c.conn.GetState() == connectivity.Shutdown {
		return nil, status.Error(codes.Canceled, "lbgrpc: the client connection is closed")
	}
	if call.Metadata, err = requestHeaders(c.contentType, c.metadata); err != nil {
		return nil, err
	}
	response, err := c.endpoint.CallGRPC(ctx, call)
	if err != nil {
		return nil, c.fail(err)
	}
	limit := *c.fields.maxHeaderBytes.of(c.conn)
	if body, isPlain := plainSuccess(response); isPlain && limit == nil && !c.wantsMetadata {
		return body, nil
	}
	c.headers, response = parseLines(response)
	c.trailers, body = parseLines(response)
	if limit != nil && max(headerBytes(c.headers), headerBytes(c.trailers)) > *limit && c.trailers[OutcomeKey] == nil {
		c.headers, c.trailers = nil, nil
		return nil, status.Errorf(codes.Internal, "lbgrpc: the response's metadata is over the client's limit of %d bytes", *limit)
	}
	if err := errors.Join(decodeBinary(c.headers), decodeBinary(c.trailers)); err != nil {
		return nil, status.Errorf(codes.Internal, "lbgrpc: the response's binary metadata is malformed: %v", err)
	}
	c.encoding = take(c.headers, "grpc-encoding")
	return body, takeStatus(c.trailers).Err()
}

func sleep(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}

// fail gives the status of a call that this end has refused or ended. The library gives that of every other failure.
func (c *unaryCall) fail(err error) error {
	code, outcome := status.FromContextError(err).Code(), outcomeUnknown
	if errors.Is(err, lanebreak.ErrNotExecuted) {
		outcome = notExecuted
	}
	if errors.Is(err, lanebreak.ErrInvalidArgument) {
		code = codes.Internal
	} else if errors.Is(err, lanebreak.ErrClosed) {
		code = codes.Canceled
	}
	c.trailers = metadata.Pairs(OutcomeKey, outcome)
	return status.Error(code, err.Error())
}
