package lanebreak_test

import (
	"context"
	"fmt"
	"testing"

	. "lanebreak"
)

func BenchmarkResponse(b *testing.B) {
	for _, length := range []int{100, 64_000, 16_000_000} {
		response, into := make([]byte, length), make([]byte, length)
		for i := range response {
			response[i] = byte(i)
		}
		endpoint, err := Open("127.0.0.1:0", Config{WithoutKeys: true, Handlers: map[string]Handler{
			"copied": func(context.Context, *Request) ([]byte, error) { return response, nil },
			"lent": func(_ context.Context, request *Request) ([]byte, error) {
				request.Lend(nil)
				return response, nil
			},
		}})
		if err != nil {
			b.Fatal(err)
		}
		for _, method := range []string{"copied", "lent"} {
			b.Run(fmt.Sprint(length, "/", method), func(b *testing.B) {
				for b.Loop() {
					if _, err := endpoint.CallInto(b.Context(), At(endpoint.Address()), method, nil, into); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		endpoint.Close()
	}
}
