package lbgrpc

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	"lanebreak"
)

// peerFor gives the calls of a method a backup, if there are replicas and the method only reads or the caller has declared it.
func peerFor(endpoint *lanebreak.Endpoint, method string, peer lanebreak.Peer) lanebreak.Peer {
	if peer.HasReplicas() && (endpoint.IsIdempotent(method) || hasNoSideEffects(method)) {
		return peer.WithBackup()
	}
	return peer
}

// hasNoSideEffects reads the option idempotency_level of "/package.Service/Method". The level IDEMPOTENT is not enough: it marks
// a write, whose late copy could undo a later write.
func hasNoSideEffects(method string) bool {
	name := protoreflect.FullName(strings.Replace(strings.TrimPrefix(method, "/"), "/", ".", 1))
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(name)
	descriptor, isMethod := found.(protoreflect.MethodDescriptor)
	if !isMethod {
		return false
	}
	options, _ := descriptor.Options().(*descriptorpb.MethodOptions)
	return options.GetIdempotencyLevel() == descriptorpb.MethodOptions_NO_SIDE_EFFECTS
}
