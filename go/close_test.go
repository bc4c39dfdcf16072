package lanebreak_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"sync"
	"testing"
	"time"

	. "lanebreak"
)

var closes = flag.Int("closes", 200, "how many endpoints to close amid their calls, in each order")

func TestACloseAmidShortAndLongCallsEndsThemAll(t *testing.T) {
	for _, first := range []string{"both", "caller", "server"} {
		closeAmidCalls(t, first)
	}
}

// If both close first, the caller is its own server.
func closeAmidCalls(t *testing.T, first string) {
	message := append([]byte{0, 0, 8, 0, 0}, make([]byte, 8<<16)...)
	requests := [][]byte{[]byte("short"), message, bytes.Repeat([]byte("long"), 1<<19)}
	open := func() *Endpoint {
		endpoint, err := Open("127.0.0.1:0", Config{
			WithoutKeys: true, Handlers: map[string]Handler{"echo": echo},
			GRPC: func(_ context.Context, request *GRPCRequest) { request.Respond(nil, request.Body, nil) },
		})
		if err != nil {
			t.Fatal(err)
		}
		return endpoint
	}
	for round := range *closes {
		endpoint := open()
		server := endpoint
		if first != "both" {
			server = open()
		}
		var calls sync.WaitGroup
		untilClosed := func(call func() error) {
			calls.Go(func() {
				for !errors.Is(call(), ErrClosed) {
				}
			})
		}
		peer := At(server.Address())
		for _, request := range requests {
			into := make([]byte, len(request))
			untilClosed(func() error {
				_, err := endpoint.CallInto(t.Context(), peer, "echo", request, into)
				if err == nil && !bytes.Equal(into, request) {
					t.Error("a wrong response")
				}
				return err
			})
		}
		untilClosed(func() error {
			_, err := endpoint.CallGRPC(t.Context(), Call{Peer: peer, Method: "/a.B/C", Request: message})
			return err
		})
		time.Sleep(time.Duration(round%50) * 300 * time.Microsecond)
		hung := time.AfterFunc(time.Minute, func() { panic("a close hangs") })
		if first == "server" {
			server.Close()
		}
		endpoint.Close()
		calls.Wait()
		server.Close()
		hung.Stop()
	}
}
