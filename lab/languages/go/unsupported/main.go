// Tries each way into lbgrpc, and prints a line for its error. test_grpc_go.py builds it with a grpc-go that has changed.
package main

import (
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"lanebreak"
	"lanebreak/lbgrpc"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	const address = "127.0.0.1:7400"
	time.AfterFunc(time.Minute, func() { panic("it serves") })
	plaintext := grpc.WithTransportCredentials(insecure.NewCredentials())

	_, err := lbgrpc.NewClient(address, plaintext)
	fmt.Println(err)
	over := lbgrpc.Over(must(lanebreak.Open("127.0.0.1:0", lanebreak.Config{})), lanebreak.At(address))
	fmt.Println(must(grpc.NewClient(address, plaintext, over)).Invoke(context.Background(), "/a.B/C", nil, nil))

	server, response := lbgrpc.NewServer(), httptest.NewRecorder()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "a.B"}, nil)
	fmt.Println(server.Serve(must(net.Listen("tcp", address))))
	server.ServeHTTP(response, httptest.NewRequest("POST", "/a.B/C", nil))
	fmt.Println(response.Header().Get("Grpc-Message"))
	fmt.Println(server.Server.Serve(must(net.Listen("tcp", address))))
	server.GracefulStop()
}
