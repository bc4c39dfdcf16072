package lanebreak_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	. "lanebreak"
)

// callEach makes a step of 32 calls, and checks that each response is its own call's byte, repeated.
func callEach(t *testing.T, handler Handler, length int) {
	t.Helper()
	endpoint, peer := open(t, handler)
	var calls []Call
	for n := range byte(32) {
		calls = append(calls, Call{Peer: peer, Method: "work", Request: []byte{n}})
	}
	for n, result := range endpoint.Step(context.Background(), calls...) {
		if result.Err != nil || !bytes.Equal(result.Response, bytes.Repeat([]byte{byte(n)}, length)) {
			t.Fatalf("call %d of %d bytes did not get its own bytes: %v", n, length, result.Err)
		}
	}
}

// reusing gives a handler whose response is overwritten by the function that whenFree is given.
func reusing(length int, whenFree func(context.Context, *Request, func())) Handler {
	return func(ctx context.Context, request *Request) ([]byte, error) {
		buffer := bytes.Repeat(request.Body, length)
		whenFree(ctx, request, func() { clear(buffer) })
		return buffer, nil
	}
}

func TestAHandlerMayReuseItsResponseOnceItsContextHasEnded(t *testing.T) {
	for _, length := range []int{100, 8193, 100_000} {
		callEach(t, reusing(length, func(ctx context.Context, _ *Request, free func()) { context.AfterFunc(ctx, free) }), length)
	}
}

func TestALentResponseIsTheHandlersAgainWhenItHasBeenReturned(t *testing.T) {
	for _, length := range []int{100, 100_000} {
		callEach(t, reusing(length, func(_ context.Context, request *Request, free func()) { request.Lend(free) }), length)
	}
}

func TestALentResponseIsReturnedHoweverItsCallEnds(t *testing.T) {
	for name, end := range map[string]func(context.Context, *Endpoint) error{
		"an error":  func(context.Context, *Endpoint) error { return errors.New("on purpose") },
		"a panic":   func(context.Context, *Endpoint) error { panic("on purpose") },
		"a timeout": func(ctx context.Context, _ *Endpoint) error { <-ctx.Done(); return nil },
		"a close":   func(ctx context.Context, server *Endpoint) error { go server.Close(); <-ctx.Done(); return nil },
	} {
		returned, servers := make(chan struct{}), make(chan *Endpoint, 1)
		server, peer := open(t, func(ctx context.Context, request *Request) ([]byte, error) {
			request.Lend(func() { close(returned) })
			return make([]byte, 100_000), end(ctx, <-servers)
		})
		servers <- server
		go server.Call(context.Background(), peer, "work", nil)
		select {
		case <-returned:
		case <-time.After(20 * time.Second):
			t.Fatal("it was not returned after", name)
		}
	}
}

func TestEachCallOfLendHasItsResponseReturned(t *testing.T) {
	returned := make(chan struct{})
	server, peer := open(t, func(_ context.Context, request *Request) ([]byte, error) {
		for range 2 {
			request.Lend(func() { returned <- struct{}{} })
		}
		request.Lend(nil)
		return make([]byte, 100_000), nil
	})
	server.Call(t.Context(), peer, "work", nil)
	for n := range 2 {
		select {
		case <-returned:
		case <-time.After(20 * time.Second):
			t.Fatalf("only %d of two functions ran", n)
		}
	}
}

// The memory has room for three copies, and all handlers return at once.
func TestResponsesFromASliceThatHasNotChangedShareOneCopy(t *testing.T) {
	const count = 16
	shard := bytes.Repeat([]byte{1}, 1_000_000)
	var started sync.WaitGroup
	started.Add(count)
	_, peer := openWith(t, Config{WithoutKeys: true, MemoryBytes: 4 * len(shard), Handlers: map[string]Handler{
		"get": func(context.Context, *Request) ([]byte, error) {
			started.Done()
			started.Wait()
			return shard, nil
		},
	}})
	caller, _ := open(t, echo)
	for n, result := range caller.Step(t.Context(), slices.Repeat([]Call{{Peer: peer, Method: "get"}}, count)...) {
		if result.Err != nil || !bytes.Equal(result.Response, shard) {
			t.Fatalf("call %d did not get the shard: %v", n, result.Err)
		}
	}
}
