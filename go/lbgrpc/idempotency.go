package lbgrpc

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	"lanebreak"
)

// peerFor gives the calls of a method a backup, if there are replicas and its .proto file says that it may run twice.
func peerFor(method string, peer lanebreak.Peer) lanebreak.Peer {
	if peer.HasReplicas() && isIdempotent(method) {
		return peer.WithBackup()
	}
	return peer
}

// isIdempotent reads the option idempotency_level of "/package.Service/Method".
func isIdempotent(method string) bool {
	name := protoreflect.FullName(strings.Replace(strings.TrimPrefix(method, "/"), "/", ".", 1))
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(name)
	descriptor, isMethod := found.(protoreflect.MethodDescriptor)
	if !isMethod {
		return false
	}
	options, _ := descriptor.Options().(*descriptorpb.MethodOptions)
	return options.GetIdempotencyLevel() != descriptorpb.MethodOptions_IDEMPOTENCY_UNKNOWN
}
