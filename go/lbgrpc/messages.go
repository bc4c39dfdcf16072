package lbgrpc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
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

// frameCompressed uses the forced compressor, or else any that is registered under the name.
func frameCompressed(message mem.BufferSlice, name string, forced grpc.Compressor) ([]byte, error) {
	registered := encoding.GetCompressor(name)
	if forced == nil && registered == nil {
		return frame(message), nil
	}
	out := bytes.NewBuffer([]byte{1, 0, 0, 0, 0})
	var err error
	if forced != nil {
		err = forced.Do(out, message.Materialize())
	} else {
		err = compress(registered, out, message.Materialize())
	}
	binary.BigEndian.PutUint32(out.Bytes()[1:], uint32(out.Len()-prefixBytes))
	return out.Bytes(), err
}

func compress(compressor encoding.Compressor, out io.Writer, message []byte) error {
	writer, err := compressor.Compress(out)
	if err != nil {
		return err
	}
	_, err = writer.Write(message)
	return errors.Join(err, writer.Close())
}

// unframe gives the one message of a body.
func unframe(body []byte, encodingName string, maxBytes int) (message []byte, err error) {
	if len(body) < prefixBytes || int(binary.BigEndian.Uint32(body[1:])) != len(body)-prefixBytes {
		return nil, status.Error(codes.Internal, "lbgrpc: the body is not one message")
	}
	maxBytes = min(maxBytes, maxMessageBytes)
	if message = body[prefixBytes:]; body[0] != 0 {
		compressor := encoding.GetCompressor(encodingName)
		if compressor == nil {
			return nil, status.Errorf(codes.Internal, "lbgrpc: no compressor is registered as %q", encodingName)
		}
		if message, err = decompress(compressor, message, maxBytes+1); err != nil {
			return nil, status.Errorf(codes.Internal, "lbgrpc: cannot decompress the message: %v", err)
		}
	}
	if len(message) > maxBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "lbgrpc: the message is longer than %d bytes", maxBytes)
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

// A codec is the part of [encoding.CodecV2] that a server's forced codec has too.
type codec interface {
	Marshal(value any) (mem.BufferSlice, error)
	Unmarshal(data mem.BufferSlice, value any) error
}

// codecNamed chooses as a server of grpc-go does: a codec of either version, or else protobuf's.
func codecNamed(name string) codec {
	name = cmp.Or(strings.ToLower(name), "proto")
	if first := encoding.GetCodec(name); first != nil {
		return codecV1{first}
	} else if second := encoding.GetCodecV2(name); second != nil {
		return second
	}
	return codecNamed("")
}

type codecV1 struct{ encoding.Codec }

func (c codecV1) Marshal(value any) (mem.BufferSlice, error) {
	data, err := c.Codec.Marshal(value)
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func (c codecV1) Unmarshal(data mem.BufferSlice, value any) error {
	return c.Codec.Unmarshal(data.Materialize(), value)
}
