package lbgrpc

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	"lanebreak"
)

const store = `name: "store.proto" package: "levels" message_type { name: "M" } service {
	name: "Store"
	method { name: "Get" input_type: "M" output_type: "M" options { idempotency_level: NO_SIDE_EFFECTS } }
	method { name: "Put" input_type: "M" output_type: "M" options { idempotency_level: IDEMPOTENT } }
	method { name: "Touch" input_type: "M" output_type: "M" options { idempotency_level: IDEMPOTENT } }
	method { name: "Add" input_type: "M" output_type: "M" }
}`

func TestOnlyAReadOrAMethodThatTheCallerDeclaresGetsABackupAndOnlyAmongReplicas(t *testing.T) {
	var source descriptorpb.FileDescriptorProto
	if err := prototext.Unmarshal([]byte(store), &source); err != nil {
		t.Fatal(err)
	}
	file, err := protodesc.NewFile(&source, nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := protoregistry.GlobalFiles.FindFileByPath(file.Path()); err != nil {
		if err := protoregistry.GlobalFiles.RegisterFile(file); err != nil {
			t.Fatal(err)
		}
	}
	service, err := lanebreak.NewService("127.0.0.1:7400,127.0.0.2:7400")
	if err != nil {
		t.Fatal(err)
	}
	endpoint, err := lanebreak.Open("127.0.0.1:0", lanebreak.Config{WithoutKeys: true, Idempotent: []string{"/levels.Store/Touch"}})
	if err != nil {
		t.Fatal(err)
	}
	defer endpoint.Close()
	for method, isDeclared := range map[string]bool{
		"/levels.Store/Get": true, "/levels.Store/Touch": true,
		"/levels.Store/Put": false, "/levels.Store/Add": false, "/levels.Store/Other": false, "/levels/M": false, "": false,
	} {
		for peer, hasReplicas := range map[lanebreak.Peer]bool{
			service.Any(): true, service.ByKey("key").OrNext(): true,
			service.ByKey("key"): false, service.Member("127.0.0.1:7400"): false, lanebreak.At("127.0.0.1:7400"): false,
		} {
			if hasBackup := peerFor(endpoint, method, peer) == peer.WithBackup(); hasBackup != (isDeclared && hasReplicas) {
				t.Errorf("%q at %+v: a backup: %v", method, peer, hasBackup)
			}
		}
	}
}
