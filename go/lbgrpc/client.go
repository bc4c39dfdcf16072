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
	"crypto/rand"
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

const (
	// A message begins with a flag for compression, and its length.
	prefixBytes = 5
	// This is gRPC's own default.
	maxReceiveBytes = 4 << 20
	// A call that was not executed waits at most this long before it tries again.
	maxBackoff = 256 * time.Millisecond
	// A call that may have begun stops asking once its server has been silent for so long.
	maxSilence = 9 * time.Second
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
		return nil, fmt.Errorf("lbgrpc: the target %q is not HOST:PORT; use lbgrpc.Over for a service, and grpc.NewClient for bufconn or a Unix socket", target)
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
// interceptor, since it is one that calls no other. A peer with a backup suits only handlers that take under half a second,
// and under half of their deadline.
func Over(endpoint *lanebreak.Endpoint, peer lanebreak.Peer) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, byHTTP2 grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		call := unaryCall{endpoint: endpoint, conn: conn, maxSend: math.MaxInt32, maxReceive: maxReceiveBytes}
		err := call.invoke(ctx, lanebreak.Call{Peer: peer, Method: method}, request, reply, options)
		outcome := strings.Join(call.trailers[OutcomeKey], ",")
		if outcome == notExecuted && status.Code(err) == codes.Unauthenticated {
			// The server wants the connection's credentials.
			return byHTTP2(ctx, method, request, reply, conn, options...)
		}
		err = withClaim(err, outcome)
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
	for backoff := time.Millisecond; c.triesAgain(err, backoff); backoff = min(2*backoff, maxBackoff) {
		sleep(ctx, backoff)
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

func (c *unaryCall) triesAgain(err error, backoff time.Duration) bool {
	// A service avoids a member that has said that it is stopping, and any server may soon have a successor.
	isPassing := c.trailers[stoppingKey] != nil && backoff < maxBackoff
	return status.Code(err) == codes.Unavailable && slices.Contains(c.trailers[OutcomeKey], "not-executed") && (c.waitsForReady || isPassing)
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
	ticket := rand.Text()
	if call.Metadata, err = requestHeaders(ctx, ticket, c.contentType, c.metadata); err != nil {
		return nil, err
	}
	result := c.endpoint.Step(ctx, call)[0]
	later := lanebreak.Call{Peer: call.Peer, Method: call.Method}
	if result.Member != "" {
		later.Peer = lanebreak.At(result.Member)
	}
	follow := func(ctx context.Context, verb string) lanebreak.Result {
		later.Metadata = []byte(ticket + "\n" + verb)
		return c.endpoint.Step(ctx, later)[0]
	}
	hasAsked := false
	defer func() {
		if hasAsked || errors.Is(result.Err, lanebreak.ErrOutcomeUnknown) {
			go follow(context.Background(), releaseVerb)
		}
	}()
	for heard := time.Now(); ; result, hasAsked = follow(ctx, askVerb), true {
		if result.Err != nil {
			if !isSilence(result.Err, hasAsked) || hasEnded(ctx) || time.Since(heard) > maxSilence {
				return nil, c.fail(ctx, result.Err, hasAsked)
			}
			sleep(ctx, maxBackoff)
			continue
		}
		heard = time.Now()
		if body, c.headers, c.trailers, err = decodeResponse(result.Response); err != nil {
			return nil, status.Errorf(codes.Internal, "lbgrpc: the response is malformed: %v", err)
		}
		if c.trailers[stoppingKey] != nil {
			c.endpoint.ReportDraining(call.Peer, result.Member)
		}
		if c.trailers[pendingKey] == nil {
			return body, takeStatus(c.trailers).Err()
		}
	}
}

// isSilence reports whether the server may have the call, and may yet answer.
func isSilence(err error, hasAsked bool) bool {
	return errors.Is(err, lanebreak.ErrTimedOut) || errors.Is(err, lanebreak.ErrInterrupted) ||
		hasAsked && (errors.Is(err, lanebreak.ErrExpired) || errors.Is(err, lanebreak.ErrUnreachable) || errors.Is(err, lanebreak.ErrOverloaded))
}

// hasEnded allows for the library's ending a call a moment before its time is up.
func hasEnded(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return ctx.Err() != nil || ok && time.Until(deadline) < time.Second/10
}

func sleep(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}

// fail gives the status for a failure of the transport. Clients retry Unavailable, so that is only for a handler that has not run.
func (c *unaryCall) fail(ctx context.Context, err error, hasAsked bool) error {
	code, outcome, message := codes.Unavailable, "not-executed", err.Error()
	switch {
	case hasAsked:
		code, outcome, message = codes.Unknown, "unknown", "lbgrpc: the handler may have run, but asking for its response failed: "+message
	case errors.Is(err, lanebreak.ErrResponseTooLarge):
		code, outcome = codes.ResourceExhausted, "executed"
	case !errors.Is(err, lanebreak.ErrNotExecuted):
		// Even if Lanebreak's handler ran, the gRPC server may have given up before it reached the method.
		code, outcome = codes.Unknown, "unknown"
	case errors.Is(err, lanebreak.ErrUnknownMethod):
		code = codes.Unimplemented
	case errors.Is(err, lanebreak.ErrForbidden):
		code = codes.PermissionDenied
	case errors.Is(err, lanebreak.ErrRequestTooLarge):
		code = codes.ResourceExhausted
	case errors.Is(err, lanebreak.ErrInvalidArgument):
		code = codes.Internal
	case errors.Is(err, lanebreak.ErrClosed):
		code = codes.Canceled
	}
	if hasEnded(ctx) && errors.Is(err, context.DeadlineExceeded) {
		code = codes.DeadlineExceeded
	} else if errors.Is(err, context.Canceled) {
		code = codes.Canceled
	}
	c.headers, c.trailers = nil, metadata.Pairs(OutcomeKey, outcome)
	return status.Error(code, message)
}
