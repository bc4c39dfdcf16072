package lanebreak_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "lanebreak"
)

// openStreams starts a client, and a server whose stream "work" has this handler.
func openStreams(t *testing.T, handler StreamHandler) (client, server *Endpoint, peer Peer) {
	t.Helper()
	server, peer = openWith(t, Config{WithoutKeys: true, Streams: map[string]StreamHandler{"work": handler}})
	client, _ = openWith(t, Config{WithoutKeys: true})
	return client, server, peer
}

func echoItems(_ context.Context, stream *ServedStream) error {
	for item, err := range stream.Requests() {
		if err == nil {
			err = stream.Send(item)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// untilEnded gives a handler that sends one item, and then reports its context's error.
func untilEnded() (StreamHandler, <-chan error) {
	ends := make(chan error, 100)
	return func(ctx context.Context, stream *ServedStream) error {
		_ = stream.Send([]byte("first"))
		<-ctx.Done()
		ends <- ctx.Err()
		return ctx.Err()
	}, ends
}

// begun gives a stream whose first response has come.
func begun(ctx context.Context, t *testing.T, client *Endpoint, peer Peer) *Stream {
	t.Helper()
	stream, err := client.OpenStream(ctx, peer, "work")
	if err == nil {
		_, err = stream.Receive()
	}
	if err != nil {
		t.Fatal(err)
	}
	return stream
}

func TestAStreamYieldsItsItemsAndThenItsHandlersError(t *testing.T) {
	client, _, peer := openStreams(t, func(_ context.Context, stream *ServedStream) error {
		request, _ := stream.Receive()
		for _, item := range []string{string(request), "", stream.Method + " " + string(stream.Metadata)} {
			_ = stream.Send([]byte(item))
		}
		if _, err := stream.Receive(); err != io.EOF || string(request) == "panic" {
			panic("on purpose")
		}
		return &Status{Code: 7, Message: "on purpose"}
	})
	for request, wanted := range map[string]Status{"fail": {7, "on purpose"}, "panic": {0, "panic: on purpose"}} {
		var got []string
		for item, err := range client.Stream(t.Context(), peer, "work", []byte(request), WithMetadata([]byte("trace"))) {
			if got = append(got, string(item)); err != nil {
				got = append(got, fmt.Sprint(matches(t, err, ErrExecuted, ErrHandlerFailed).Status))
			}
		}
		if !slices.Equal(got, []string{request, "", "work trace", "", fmt.Sprint(wanted)}) {
			t.Errorf("%q", got)
		}
	}
}

func TestManyStreamsCarryItemsOfAnyLengthBothWaysAtOnce(t *testing.T) {
	client, server, peer := openStreams(t, echoItems)
	var all sync.WaitGroup
	for nth := range 16 {
		item := func(i int) []byte { return bytes.Repeat([]byte{byte(nth + i)}, []int{0, 9, 70_000, 5, 3 << 20}[i%5]) }
		stream, _ := client.OpenStream(t.Context(), peer, "work")
		all.Go(func() {
			defer stream.Finish()
			for i := range 9 {
				if err := stream.Send(item(i)); err != nil {
					t.Error(err)
				}
			}
		})
		all.Go(func() {
			count := 0
			for got, err := range stream.Responses() {
				if count++; err != nil || !bytes.Equal(got, item(count-1)) {
					t.Error(nth, count, err)
				}
			}
			if count != 9 || stream.Peer() != server.Address() {
				t.Error(count, stream.Peer())
			}
		})
	}
	all.Wait()
}

func TestALongCallOutlastsTwoSecondsAndGivesTheLastItem(t *testing.T) {
	client, _, peer := openStreams(t, func(_ context.Context, stream *ServedStream) error {
		_ = stream.Send([]byte("progress"))
		time.Sleep(2200 * time.Millisecond)
		return stream.Send([]byte("done"))
	})
	if last, err := client.LongCall(t.Context(), peer, "work", nil); err != nil || string(last) != "done" {
		t.Error(last, err)
	}
}

func TestLeavingTheLoopOrEndingTheContextEndsTheHandlers(t *testing.T) {
	handler, ends := untilEnded()
	client, _, peer := openStreams(t, handler)
	for range client.Stream(t.Context(), peer, "work", nil) {
		break
	}
	matches(t, <-ends, context.Canceled)

	ctx, cancel := context.WithCancel(t.Context())
	stream := begun(ctx, t, client, peer)
	time.AfterFunc(50*time.Millisecond, cancel)
	_, err := stream.Receive()
	matches(t, err, ErrOutcomeUnknown, ErrCancelled, context.Canceled)
	matches(t, <-ends, context.Canceled)
	matches(t, stream.Send(nil), ErrStreamEnded)
	_, err = client.LongCall(ctx, peer, "work", nil)
	matches(t, err, ErrNotExecuted, context.Canceled)

	ctx, cancel = context.WithTimeout(t.Context(), 2500*time.Millisecond)
	defer cancel()
	_, err = client.LongCall(ctx, peer, "work", nil)
	matches(t, err, ErrOutcomeUnknown, ErrTimedOut, context.DeadlineExceeded)
	<-ends
}

func TestRequestsThatWereCutShortDoNotLookWhole(t *testing.T) {
	ends := make(chan error)
	client, _, peer := openStreams(t, func(_ context.Context, stream *ServedStream) error {
		_ = stream.Send(nil)
		_, err := stream.Receive()
		ends <- err
		return err
	})
	begun(t.Context(), t, client, peer).Close()
	matches(t, <-ends, ErrInterrupted)
}

// An unheardContext ends without waking anybody, as any context has until the goroutine that follows it runs.
type unheardContext struct {
	context.Context
	hasEnded atomic.Bool
}

func (c *unheardContext) Err() error {
	if c.hasEnded.Load() {
		return context.Canceled
	}
	return nil
}

func TestRequestsThatAreFinishedAfterTheirContextHasEndedDoNotLookWhole(t *testing.T) {
	ends := make(chan error)
	client, _, peer := openStreams(t, func(_ context.Context, stream *ServedStream) error {
		_ = stream.Send(nil)
		_, err := stream.Receive()
		ends <- err
		return err
	})
	ctx := &unheardContext{Context: context.Background()}
	stream := begun(ctx, t, client, peer)
	ctx.hasEnded.Store(true)
	stream.Finish()
	matches(t, <-ends, ErrInterrupted)
	_, err := stream.Receive()
	matches(t, err, ErrOutcomeUnknown, ErrCancelled)
}

func TestAReaderThatStopsHoldsUpItsWriterUntilItLeaves(t *testing.T) {
	var sent atomic.Int32
	ends := make(chan error)
	client, _, peer := openStreams(t, func(_ context.Context, stream *ServedStream) (err error) {
		for item := make([]byte, 1<<20); err == nil; sent.Add(1) {
			err = stream.Send(item)
		}
		ends <- err
		return err
	})
	stream := begun(t.Context(), t, client, peer)
	if time.Sleep(time.Second); sent.Load() > 9 {
		t.Error(sent.Load(), "MiB were sent")
	}
	stream.Close()
	matches(t, <-ends, ErrStreamEnded)
}

func TestADrainTellsHandlersAndItsTimeoutCutsTheRest(t *testing.T) {
	deaf, ends := untilEnded()
	client, server, peer := openStreams(t, func(ctx context.Context, stream *ServedStream) error {
		if len(stream.Metadata) == 0 {
			return deaf(ctx, stream)
		}
		_ = stream.Send(nil)
		<-stream.Draining()
		return nil
	})
	polite, _ := client.OpenStream(t.Context(), peer, "work", WithMetadata([]byte("polite")))
	_, _ = polite.Receive()
	stubborn, drained := begun(t.Context(), t, client, peer), make(chan error)
	go func() { drained <- server.DrainWithin(2 * time.Second) }()
	_, err := polite.Receive()
	matches(t, err, io.EOF)
	_, err = client.LongCall(t.Context(), peer, "work", nil)
	matches(t, err, ErrNotExecuted, ErrDraining)
	_, err = stubborn.Receive()
	matches(t, err, ErrOutcomeUnknown)
	matches(t, <-ends, context.Canceled)
	if err := <-drained; err != nil {
		t.Error(err)
	}
}

func TestClosingEitherEndpointEndsAStreamAtBoth(t *testing.T) {
	for _, closesClient := range []bool{true, false} {
		handler, ends := untilEnded()
		client, closed, peer := openStreams(t, handler)
		stream := begun(t.Context(), t, client, peer)
		if closesClient {
			closed = client
		}
		time.AfterFunc(50*time.Millisecond, func() { closed.Close() })
		_, err := stream.Receive()
		if matches(t, err, ErrOutcomeUnknown); errors.Is(err, context.DeadlineExceeded) {
			t.Error("it has no deadline:", err)
		}
		matches(t, <-ends, context.Canceled)
	}
}

func TestAStreamThatCannotBeginIsNotExecuted(t *testing.T) {
	handler, _ := untilEnded()
	server, peer := openWith(t, Config{WithoutKeys: true, MaxStreams: 1, Handlers: map[string]Handler{"echo": echo}, Streams: map[string]StreamHandler{"work": handler}})
	defer begun(t.Context(), t, server, peer).Close()
	for kind, call := range map[Kind]Call{
		ErrOverloaded: {Peer: peer, Method: "work"}, ErrUnknownMethod: {Peer: peer, Method: "echo"},
		ErrInvalidArgument: {Peer: peer.Or(server.Address()), Method: "work"},
	} {
		_, err := server.LongCall(t.Context(), call.Peer, call.Method, nil)
		matches(t, err, ErrNotExecuted, kind)
	}
	// A client that only sends learns of it too.
	refused, _ := server.OpenStream(t.Context(), peer, "absent")
	for refused.Send(make([]byte, 1<<20)) == nil {
	}
	_, err := refused.Receive()
	matches(t, err, ErrNotExecuted, ErrUnknownMethod)

	_, err = Open("127.0.0.1:0", Config{WithoutKeys: true, Handlers: map[string]Handler{"twice": echo}, Streams: map[string]StreamHandler{"twice": handler}})
	if !strings.Contains(fmt.Sprint(err), "twice") {
		t.Error(err)
	}
}

func TestAHandlerThatStopsAtItsDeadlineDoesNotEndItsStreamWell(t *testing.T) {
	client, _, peer := openStreams(t, func(ctx context.Context, stream *ServedStream) error {
		_ = stream.Send(nil)
		<-ctx.Done()
		return nil
	})
	var all sync.WaitGroup
	for nth := range 200 {
		all.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(50+nth)*time.Millisecond)
			defer cancel()
			// With this, only the library knows of the deadline, so the client does not cancel first.
			if _, err := client.LongCall(undone{ctx}, peer, "work", nil); err == nil {
				t.Error("it looks whole")
			}
		})
	}
	all.Wait()
}

type undone struct{ context.Context }

func (undone) Done() <-chan struct{} { return nil }
