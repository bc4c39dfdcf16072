// grpc-go, stock or through lbgrpc, as an actor in the table of gRPC's cases. ../../README.md says what an actor does.
package main

import (
	"encoding/json"
	"math"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"lanebreak/lbgrpc"
)

// This is testbed.Blob on the wire.
type blob = wrapperspb.BytesValue

var bothWays = grpc.StreamDesc{StreamName: "Streaming", ClientStreams: true, ServerStreams: true, Handler: streaming}

func main() {
	isStock, part, address, rest := os.Args[1] == "stock", os.Args[2], os.Args[3], os.Args[4:]
	switch part {
	case "call":
		call(dial(isStock, address))
	case "serve":
		serve(isStock, address, rest)
	case "forward":
		forward(address, dial(isStock, rest[0]))
	}
}

func dial(isStock bool, address string) *grpc.ClientConn {
	newClient := lbgrpc.NewClient
	if isStock {
		newClient = grpc.NewClient
	}
	unlimited := grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32))
	return must(newClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), unlimited))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func report(fields map[string]any) { must(os.Stdout.Write(append(must(json.Marshal(fields)), '\n'))) }
