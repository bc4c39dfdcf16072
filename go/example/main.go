// A server and its client in one program.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"

	"lanebreak"
)

func shout(_ context.Context, request *lanebreak.Request) ([]byte, error) {
	return bytes.ToUpper(request.Body), nil
}

func main() {
	config := lanebreak.Config{WithoutKeys: true, Handlers: map[string]lanebreak.Handler{"shout": shout}}
	endpoint, err := lanebreak.Open("127.0.0.1:0", config)
	if err != nil {
		log.Fatal(err)
	}
	defer endpoint.Close()

	peer := lanebreak.At(endpoint.Address())
	results := endpoint.Step(context.Background(),
		lanebreak.Call{Peer: peer, Method: "shout", Request: []byte("hello")},
		lanebreak.Call{Peer: peer, Method: "whisper"},
	)
	fmt.Println(string(results[0].Response), errors.Is(results[1].Err, lanebreak.ErrNotExecuted))
}
