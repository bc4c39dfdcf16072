package lbgrpc

import (
	"cmp"
	"context"
	"io"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"lanebreak"
)

// A run is one call that came by Lanebreak, and the [grpc.ServerStream] of its handler.
type run struct {
	*bridge
	request *lanebreak.GRPCRequest
	peer    peer.Peer
	// The request's headers say these. accepted has the compressors of the client.
	contentType, encoding string
	accepted              []string

	ctx         context.Context
	transport   lazyTransport
	hasReceived bool
	// body has the messages that were sent, each with its prefix.
	body []byte
	// failure is that of a message. It ends the call, whatever the handler then returns.
	failure error
}

// serve runs the handler, and tells any stats handler what grpc-go would.
func (r *run) serve(ctx context.Context, method *method) {
	name, began := r.request.Method, time.Time{}
	if r.ctx = ctx; r.stats != nil {
		md, _ := metadata.FromIncomingContext(ctx)
		r.ctx, began = r.stats.TagRPC(ctx, &stats.RPCTagInfo{FullMethodName: name}), time.Now()
		r.report(&stats.InHeader{FullMethod: name, RemoteAddr: r.peer.Addr, LocalAddr: r.local, Compression: r.encoding, Header: md})
		r.report(&stats.Begin{BeginTime: began, IsClientStream: method.ClientStreams, IsServerStream: method.ServerStreams})
	}
	var err error
	if method == r.unknown {
		info := &grpc.StreamServerInfo{FullMethod: name, IsClientStream: true, IsServerStream: true}
		err = (*r.server.fields.streamInterceptor.of(r.server.Server))(nil, r, info, method.Handler)
	} else {
		err = method.Handler(method.service, r)
	}
	result, isStatus := status.FromError(cmp.Or(r.failure, err))
	if !isStatus {
		result = status.FromContextError(err)
	}

	headers, trailers := r.closeTransport()
	if r.stats != nil {
		r.report(&stats.OutHeader{Header: headers, Compression: r.compression()})
		r.report(&stats.OutTrailer{Trailer: trailers})
		defer r.report(&stats.End{BeginTime: began, EndTime: time.Now(), Error: result.Err()})
	}
	if len(r.body) > prefixBytes+maxMessageBytes {
		tooLong := status.Errorf(codes.ResourceExhausted, "lbgrpc: the response is longer than %d bytes", maxMessageBytes)
		r.request.Respond(nil, nil, unknownOutcome(tooLong))
		return
	}
	if result.Code() != codes.OK && len(result.Proto().GetDetails()) > 0 {
		delete(trailers, detailsKey)
	}
	r.request.Respond(r.headerLines(headers), r.body, appendMetadata(appendStatus(nil, result), trailers))
}

func (r *run) report(event stats.RPCStats) { r.stats.HandleRPC(r.ctx, event) }

func (r *run) headerLines(md metadata.MD) []byte {
	lines := appendLine(nil, "content-type", r.contentType)
	if name := r.compression(); name != "" {
		lines = appendLine(lines, "grpc-encoding", name)
	}
	return appendMetadata(lines, md)
}

// compression names the response's compressor, if it has one.
func (r *run) compression() string {
	if r.compressor != nil {
		return r.compressor.Type()
	}
	return r.transport.compression()
}

func (r *run) messageCodec() codec {
	if r.codec != nil {
		return r.codec
	}
	return codecNamed(strings.TrimLeft(r.contentType[len(baseContentType):], "+;"))
}

func (r *run) Context() context.Context        { return r.ctx }
func (r *run) SetHeader(md metadata.MD) error  { return r.transportStream().SetHeader(md) }
func (r *run) SendHeader(md metadata.MD) error { return r.transportStream().SendHeader(md) }
func (r *run) SetTrailer(md metadata.MD)       { _ = r.transportStream().SetTrailer(md) }

func (r *run) RecvMsg(into any) error {
	if r.hasReceived {
		return io.EOF
	}
	r.hasReceived = true
	message, err := unframe(r.request.Body, r.encoding, r.maxReceive)
	if err != nil {
		return r.fail(err)
	}
	if err := r.messageCodec().Unmarshal(mem.BufferSlice{mem.SliceBuffer(message)}, into); err != nil {
		return r.fail(status.Errorf(codes.Internal, "lbgrpc: cannot unmarshal the request: %v", err))
	}
	if wire := len(r.request.Body); r.stats != nil {
		r.report(&stats.InPayload{Payload: into, Length: len(message), CompressedLength: wire - prefixBytes, WireLength: wire, RecvTime: time.Now()})
	}
	return nil
}

func (r *run) SendMsg(response any) error {
	message, err := r.messageCodec().Marshal(response)
	if err != nil {
		return r.fail(status.Errorf(codes.Internal, "lbgrpc: cannot marshal the response: %v", err))
	}
	defer message.Free()
	framed, err := frameCompressed(message, r.compression(), r.compressor)
	if err != nil {
		return r.fail(status.Errorf(codes.Internal, "lbgrpc: cannot compress the response: %v", err))
	}
	length := len(framed) - prefixBytes
	if length > r.maxSend {
		return r.fail(status.Errorf(codes.ResourceExhausted, "lbgrpc: the response has %d bytes, and may have %d", length, r.maxSend))
	}
	// A second message makes the call fail at its client, so no more need be kept.
	if r.body == nil {
		r.body = framed
	} else {
		r.body = append(r.body, 0)
	}
	if r.stats != nil {
		r.report(&stats.OutPayload{Payload: response, Length: message.Len(), CompressedLength: length, WireLength: len(framed), SentTime: time.Now()})
	}
	return nil
}

func (r *run) fail(err error) error {
	r.failure = cmp.Or(r.failure, err)
	return err
}
