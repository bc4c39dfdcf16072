package lanebreak

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"
)

func TestALongCopyDoesNotWaitForEverForItsPlace(t *testing.T) {
	echo := func(_ context.Context, request *Request) ([]byte, error) { return request.Body, nil }
	e, err := Open("127.0.0.1:0", Config{WithoutKeys: true, Handlers: map[string]Handler{"echo": echo}})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	for range cap(longCopies) {
		longCopies <- struct{}{}
		defer func() { <-longCopies }()
	}
	if response, err := e.Call(t.Context(), At(e.Address()), "echo", make([]byte, 2*quickCopyBytes)); len(response) != 2*quickCopyBytes {
		t.Error(err)
	}
}

// In a busy program, the goroutines that poll and that send a batch can each wait long for a processor. Here they never go on.
func TestACallEndsWithoutTheHelpOfAnotherGoroutine(t *testing.T) {
	e, err := Open("127.0.0.1:0", Config{WithoutKeys: true})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	dead, _ := Open("127.0.0.1:0", Config{WithoutKeys: true})
	dead.Close()
	call := Call{Peer: At(dead.Address()), Method: "echo"}

	first, stopped, released := newSubmission(t.Context(), []Call{call}), make(chan struct{}), make(chan struct{})
	e.start([]*submission{first}, false)
	e.waiters.mutex.Lock()
	e.waiters.byToken[first.token] = func() {
		close(stopped)
		<-released
	}
	e.waiters.mutex.Unlock()
	e.cancel(first.token)
	<-stopped
	first.free()
	defer close(released)
	e.loneCalls.sending.Lock()
	defer e.loneCalls.sending.Unlock()

	brief, stop := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer stop()
	cancelled, cancel := context.WithCancel(t.Context())
	time.AfterFunc(50*time.Millisecond, cancel)
	var calls sync.WaitGroup
	for _, ctx := range []context.Context{t.Context(), brief, cancelled} {
		calls.Go(func() {
			if err := e.Step(ctx, call)[0].Err; !errors.Is(err, ErrNotExecuted) && !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		})
	}
	defer time.AfterFunc(30*time.Second, func() { panic("a call hangs") }).Stop()
	calls.Wait()
}
