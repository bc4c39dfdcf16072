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

var closes = flag.Int("closes", 200, "how many endpoints to close amid their calls")

// Each endpoint serves its own calls, so it closes as a caller and as a server.
func TestACloseAmidShortAndLongCallsEndsThemAll(t *testing.T) {
	message := append([]byte{0, 0, 8, 0, 0}, make([]byte, 8<<16)...)
	requests := [][]byte{[]byte("short"), message, bytes.Repeat([]byte("long"), 1<<19)}
	for round := range *closes {
		endpoint, err := Open("127.0.0.1:0", Config{
			WithoutKeys: true, Handlers: map[string]Handler{"echo": echo},
			GRPC: func(_ context.Context, request *GRPCRequest) { _ = request.Respond(nil, request.Body, nil) },
		})
		if err != nil {
			t.Fatal(err)
		}
		var calls sync.WaitGroup
		untilClosed := func(call func() error) {
			calls.Go(func() {
				for !errors.Is(call(), ErrClosed) {
				}
			})
		}
		peer := At(endpoint.Address())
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
		endpoint.Close()
		calls.Wait()
		hung.Stop()
	}
}
