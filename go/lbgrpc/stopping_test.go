package lbgrpc_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestAGracefulStopThatWaitsForAUnaryCallRefusesNewCallsByHTTP2(t *testing.T) {
	address, _ := stopping(t)
	client := connect(t, grpc.NewClient, address)
	if _, err := client.UnaryCall(t.Context(), nil); status.Code(err) != codes.Unavailable {
		t.Error("a call got", err)
	}
	if _, err := must(client.StreamingOutputCall(t.Context(), nil)).Recv(); status.Code(err) != codes.Unavailable {
		t.Error("a stream got", err)
	}
}
