package lanebreak_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io"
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
			WithoutKeys: true, Handlers: map[string]Handler{"echo": echo}, Streams: map[string]StreamHandler{"items": echoItems},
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
			untilClosed(func() error {
				last, err := endpoint.LongCall(t.Context(), peer, "items", request)
				if err == nil && !bytes.Equal(last, request) {
					t.Error("a wrong item")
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

func TestACloseAmidAStreamInAnyStateEndsEveryWaitAtBothEnds(t *testing.T) {
	for round := range *closes/8 + 1 {
		for _, state := range []string{"unanswered", "opening", "open", "draining"} {
			for _, sends := range []bool{true, false} {
				closeAmidAStream(t, state, sends, time.Duration(round%25)*300*time.Microsecond)
			}
		}
	}
}

type eitherEnd interface {
	Send(item []byte) error
	Receive() ([]byte, error)
}

// The endpoint is its own server. Both ends only send, or only receive.
func closeAmidAStream(t *testing.T, state string, sends bool, after time.Duration) {
	defer time.AfterFunc(time.Minute, func() { panic("a close hangs: " + state) }).Stop()
	wait := func(end eitherEnd) {
		for item := make([]byte, 1<<20); sends && end.Send(item) == nil; {
		}
		for _, err := end.Receive(); err == nil; _, err = end.Receive() {
		}
	}
	began, ended := make(chan struct{}), make(chan struct{})
	endpoint, err := Open("127.0.0.1:0", Config{WithoutKeys: true, Streams: map[string]StreamHandler{
		"work": func(_ context.Context, stream *ServedStream) error {
			close(began)
			wait(stream)
			close(ended)
			return nil
		},
	}})
	if err != nil {
		t.Fatal(err)
	}
	peer := At(endpoint.Address())
	if state == "unanswered" {
		peer = At("127.0.0.1:9")
	}
	stream, err := endpoint.OpenStream(t.Context(), peer, "work")
	if err != nil {
		t.Fatal(err)
	}
	var waits sync.WaitGroup
	waits.Go(func() { wait(stream) })
	if state == "open" || state == "draining" {
		<-began
		waits.Go(func() { <-ended })
	}
	if state == "draining" {
		waits.Go(func() { _ = endpoint.Drain(t.Context()) })
	}
	time.Sleep(after)
	endpoint.Close()
	waits.Wait()
	if _, err := stream.Receive(); err == nil || err == io.EOF {
		t.Error(state, err)
	}
}
