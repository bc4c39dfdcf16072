package lbgrpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	// A message begins with a flag for compression, and its length.
	prefixBytes = 5
	// This is Lanebreak's own limit.
	maxMessageBytes = 256 << 20
)

func frame(message mem.BufferSlice) []byte {
	framed := make([]byte, prefixBytes+message.Len())
	binary.BigEndian.PutUint32(framed[1:], uint32(message.CopyTo(framed[prefixBytes:])))
	return framed
}

// unframe gives the one message of a response's body.
func unframe(body []byte, encodingName string, maxBytes int) (message []byte, err error) {
	if len(body) < prefixBytes || int(binary.BigEndian.Uint32(body[1:])) != len(body)-prefixBytes {
		return nil, status.Error(codes.Internal, "lbgrpc: the response is not one message")
	}
	maxBytes = min(maxBytes, maxMessageBytes)
	if message = body[prefixBytes:]; body[0] != 0 {
		compressor := encoding.GetCompressor(encodingName)
		if compressor == nil {
			return nil, status.Errorf(codes.Internal, "lbgrpc: no compressor is registered as %q", encodingName)
		}
		if message, err = decompress(compressor, message, maxBytes+1); err != nil {
			return nil, status.Errorf(codes.Internal, "lbgrpc: cannot decompress the response: %v", err)
		}
	}
	if len(message) > maxBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "lbgrpc: the response is longer than %d bytes", maxBytes)
	}
	return message, nil
}

func decompress(compressor encoding.Compressor, message []byte, mostBytes int) ([]byte, error) {
	reader, err := compressor.Decompress(bytes.NewReader(message))
	if err != nil {
		return nil, err
	}
	if closer, ok := reader.(io.Closer); ok {
		defer closer.Close()
	}
	return io.ReadAll(io.LimitReader(reader, int64(mostBytes)))
}

// acceptedEncodings names the usual compressors that are registered. grpc-go does not publish its list.
func acceptedEncodings() string {
	isMissing := func(name string) bool { return encoding.GetCompressor(name) == nil }
	return strings.Join(slices.DeleteFunc([]string{"gzip", "deflate", "snappy", "zstd", "lz4"}, isMissing), ",")
}

// noteEncodings tells the gRPC server which compressors a call's client has, as ServeHTTP does not.
func (f *serverFields) noteEncodings(ctx context.Context) {
	if runOf(ctx) != nil {
		known := f.encodings.of(grpc.ServerTransportStreamFromContext(ctx))
		*known = strings.Join(metadata.ValueFromIncomingContext(ctx, "grpc-accept-encoding"), ",")
	}
}
