package lbgrpc

import (
	"context"
	"encoding/binary"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"lanebreak"
)

var direct func(context.Context, *lanebreak.Request) []byte

// RegisterService is a trial: with DIRECT set, the first method is called without the gRPC server.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, impl any) {
	s.Server.RegisterService(desc, impl)
	if direct = s.handle; os.Getenv("DIRECT") != "" {
		direct = func(ctx context.Context, r *lanebreak.Request) []byte {
			md, _ := parseLines(string(r.Metadata))
			reply, _ := desc.Methods[0].Handler(impl, metadata.NewIncomingContext(ctx, md), func(m any) error { return proto.Unmarshal(r.Body[5:], m.(proto.Message)) }, nil)
			body, _ := proto.MarshalOptions{}.MarshalAppend(make([]byte, 5, proto.Size(reply.(proto.Message))+64), reply.(proto.Message))
			binary.BigEndian.PutUint32(body[1:], uint32(len(body)-5))
			return encodeResponse(body, []byte("\ngrpc-status:0\n"))
		}
	}
}
