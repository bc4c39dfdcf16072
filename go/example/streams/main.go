// The example of streams in docs/go.md.
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"

	"lanebreak"
)

func words(_ context.Context, stream *lanebreak.ServedStream) error {
	text, err := stream.Receive()
	if err != nil {
		return err
	}
	for word := range bytes.FieldsSeq(text) {
		if err := stream.Send(word); err != nil {
			return err
		}
	}
	return nil
}

func main() {
	config := lanebreak.Config{WithoutKeys: true, Streams: map[string]lanebreak.StreamHandler{"words": words}}
	endpoint, err := lanebreak.Open("127.0.0.1:0", config)
	if err != nil {
		log.Fatal(err)
	}
	defer endpoint.Close()

	for word, err := range endpoint.Stream(context.Background(), lanebreak.At(endpoint.Address()), "words", []byte("one by one")) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(string(word))
	}
}
