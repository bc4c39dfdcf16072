package lanebreak_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "lanebreak"
)

const long = 4 << 20

func echo(_ context.Context, request *Request) ([]byte, error) { return request.Body, nil }

func openWith(t *testing.T, config Config) (*Endpoint, Peer) {
	t.Helper()
	endpoint, err := Open("127.0.0.1:0", config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		endpoint.Close()
		// The collector panics if it finds a pin that was never taken out.
		runtime.GC()
	})
	return endpoint, At(endpoint.Address())
}

// open starts an endpoint that serves "echo", and "work" with handler.
func open(t *testing.T, handler Handler) (*Endpoint, Peer) {
	t.Helper()
	return openWith(t, Config{WithoutKeys: true, Handlers: map[string]Handler{"echo": echo, "work": handler}})
}

func matches(t *testing.T, err error, targets ...error) *Error {
	t.Helper()
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Fatalf("%v is not %v", err, target)
		}
	}
	ours, _ := errors.AsType[*Error](err)
	return ours
}

// hang gives a handler that reports nil when it starts, and its context's error when that has ended.
func hang() (Handler, <-chan error) {
	events := make(chan error, 10_000)
	return func(ctx context.Context, _ *Request) ([]byte, error) {
		events <- nil
		<-ctx.Done()
		events <- ctx.Err()
		return nil, ctx.Err()
	}, events
}

func TestAStepGivesEachCallItsOwnResult(t *testing.T) {
	endpoint, peer := open(t, func(_ context.Context, request *Request) ([]byte, error) {
		switch string(request.Body) {
		case "panic":
			panic("on purpose")
		case "exit":
			runtime.Goexit()
		case "text":
			return nil, errors.New("a\x00b\xff")
		}
		return nil, fmt.Errorf("wrapped: %w", &Status{Code: 404, Message: "no such key"})
	})
	// cgo would refuse a pointer into this struct.
	holder := &struct {
		room [3]byte
		t    *testing.T
	}{t: t}
	body, room := bytes.Repeat([]byte("0123456"), long/7), make([]byte, long)
	work := func(body string) Call { return Call{Peer: peer, Method: "work", Request: []byte(body)} }
	results := endpoint.Step(t.Context(),
		Call{Peer: peer, Method: "echo", Request: body},
		Call{Peer: peer, Method: "echo", Request: body, Into: room},
		Call{Peer: peer, Method: "echo", Request: body[:4], Into: holder.room[:]},
		Call{Peer: peer, Method: "absent"},
		work("status"), work("text"), work("panic"), work("exit"),
	)
	if !bytes.Equal(results[0].Response, body) || !bytes.Equal(results[1].Response, body) || &results[1].Response[0] != &room[0] {
		t.Fatal("a long response is wrong", results[0].Err, results[1].Err)
	}
	matches(t, results[3].Err, ErrUnknownMethod, ErrNotExecuted)
	matches(t, results[6].Err, ErrHandlerFailed, ErrExecuted)
	matches(t, results[7].Err, ErrHandlerFailed, ErrExecuted)
	if matches(t, results[2].Err, ErrResponseTooLarge).ResponseBytes != 4 ||
		matches(t, results[4].Err, ErrHandlerFailed).Status != (Status{Code: 404, Message: "no such key"}) ||
		matches(t, results[5].Err, ErrHandlerFailed).Status != (Status{Message: "a\uFFFDb\uFFFD"}) {
		t.Fatal(results[2:])
	}
}

func TestAHandlerSeesItsCallerAndAPolicyHolds(t *testing.T) {
	describe := func(_ context.Context, r *Request) ([]byte, error) {
		// cgo would refuse a pointer into this struct.
		holder := &struct {
			room    [100]byte
			request *Request
		}{request: r}
		return fmt.Appendf(holder.room[:0], "%s %s %s %s", r.Method, r.Metadata, r.Role, r.Peer), nil
	}
	endpoint, peer := openWith(t, Config{
		Key:      "reader " + strings.Repeat("5a", 32),
		Handlers: map[string]Handler{"get": describe, "set": describe},
		Allow:    map[string][]string{"reader": {"get"}},
	})
	results := endpoint.Step(t.Context(), Call{Peer: peer, Method: "get", Metadata: []byte("trace")}, Call{Peer: peer, Method: "set"})
	if got := string(results[0].Response); got != "get trace reader "+endpoint.Address() {
		t.Fatal(got, results[0].Err)
	}
	matches(t, results[1].Err, ErrForbidden, ErrNotExecuted)
}

func TestAContextEndsTheCallAndItsHandler(t *testing.T) {
	handler, events := hang()
	endpoint, peer := open(t, handler)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-events
		cancel()
	}()
	_, err := endpoint.Call(ctx, peer, "work", nil)
	matches(t, err, context.Canceled, ErrOutcomeUnknown)
	matches(t, <-events, context.Canceled)
	_, err = endpoint.Call(ctx, peer, "work", nil)
	matches(t, err, context.Canceled, ErrNotExecuted)

	dead, nobody := open(t, echo)
	dead.Close()
	ctx, cancel = context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	results := endpoint.Step(ctx, Call{Peer: peer, Method: "work"}, Call{Peer: peer, Method: "echo"}, Call{Peer: nobody, Method: "echo"})
	matches(t, results[0].Err, context.DeadlineExceeded)
	matches(t, results[1].Err, nil)
	matches(t, results[2].Err, context.DeadlineExceeded, ErrNotExecuted)
}

func TestACancelledCallLeavesItsBuffersAlone(t *testing.T) {
	endpoint, peer := open(t, func(_ context.Context, request *Request) ([]byte, error) {
		if bytes.IndexByte(request.Body, 0) >= 0 {
			t.Error("a request was read after its call had returned")
		}
		return request.Body, nil
	})
	var rooms [][]byte
	for wait, whole := time.Duration(0), 0; whole < 3; wait += 100*time.Microsecond + wait/4 {
		request, room := bytes.Repeat([]byte{1}, long), make([]byte, long)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(wait, cancel)
		if _, err := endpoint.CallInto(ctx, peer, "work", request, room); err == nil {
			whole++
		} else {
			matches(t, err, context.Canceled)
		}
		clear(request)
		clear(room)
		rooms = append(rooms, room)
	}
	for _, room := range rooms {
		if bytes.IndexByte(room, 1) >= 0 {
			t.Fatal("a buffer was written after its call had returned")
		}
	}
}

func count(t *testing.T, folder string) int {
	entries, err := os.ReadDir("/proc/self/" + folder)
	matches(t, err, nil)
	return len(entries)
}

func TestWaitingCallsHoldNoThreads(t *testing.T) {
	handler, events := hang()
	endpoint, peer := open(t, handler)
	before := count(t, "task")
	var calls sync.WaitGroup
	for range 1000 {
		calls.Go(func() { endpoint.Step(t.Context(), Call{Peer: peer, Method: "work"}) })
		matches(t, <-events, nil)
	}
	if more := count(t, "task") - before; more > 100 {
		t.Errorf("1000 calls took %d threads", more)
	}
	endpoint.Close()
	calls.Wait()
}

func TestACloseEndsEveryCallAndHandlerAndKeepsNoDescriptor(t *testing.T) {
	_, other := open(t, echo)
	before := 0
	for round := range 10 {
		handler, events := hang()
		endpoint, peer := open(t, handler)
		var calls sync.WaitGroup
		for _, call := range []Call{
			{Peer: peer, Method: "work"}, {Peer: peer, Method: "echo"}, {Peer: other, Method: "echo"},
			{Peer: peer, Method: "echo", Request: make([]byte, 100_000)},
		} {
			calls.Go(func() {
				for !errors.Is(endpoint.Step(t.Context(), call)[0].Err, ErrClosed) {
					runtime.Gosched()
				}
				endpoint.Close()
			})
		}
		<-events
		time.Sleep(time.Duration(round) * time.Millisecond)
		endpoint.Close()
		calls.Wait()
		matches(t, <-events, context.Canceled)
		if round == 0 {
			before = count(t, "fd")
		}
	}
	if more := count(t, "fd") - before; more >= 9 {
		t.Errorf("%d descriptors are left", more)
	}
}

func TestACallToASuspectFailsFastUnlessItWaitsForReady(t *testing.T) {
	dead, nobody := open(t, echo)
	dead.Close()
	for _, waits := range []bool{false, true} {
		endpoint, _ := openWith(t, Config{WithoutKeys: true, WaitForReady: waits})
		for range 3 {
			_, err := endpoint.Call(t.Context(), nobody, "echo", nil)
			matches(t, err, ErrUnreachable)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := endpoint.Call(ctx, nobody, "echo", nil)
		cancel()
		matches(t, err, ErrNotExecuted)
		if errors.Is(err, context.DeadlineExceeded) != waits {
			t.Fatalf("with WaitForReady %v: %v", waits, err)
		}
	}
}

func TestAServiceMovesCallsOffAMemberThatDrains(t *testing.T) {
	name := func(name string) Handler {
		return func(context.Context, *Request) ([]byte, error) { return []byte(name), nil }
	}
	a, _ := open(t, name("a"))
	b, _ := open(t, name("b"))
	service, err := NewService(a.Address())
	matches(t, err, nil)
	matches(t, service.SetMembers([]string{a.Address(), b.Address()}), nil)
	ask := func(peer func(key string) Peer) (names string) {
		calls := make([]Call, 64)
		for i := range calls {
			calls[i] = Call{Peer: peer(strconv.Itoa(i)), Method: "work"}
		}
		for _, result := range b.Step(t.Context(), calls...) {
			matches(t, result.Err, nil)
			names += string(result.Response)
		}
		return names
	}
	if owners := ask(service.ByKey); owners != ask(service.ByKey) || !strings.Contains(owners, "ab") {
		t.Fatal(owners)
	}
	matches(t, a.Drain(t.Context()), nil)
	for i, peer := range []func(string) Peer{
		func(key string) Peer { return service.ByKey(key).OrNext() },
		func(key string) Peer { return service.ByKey(key).WithBackup() },
		func(string) Peer { return service.Any() },
		func(string) Peer { return service.Member(b.Address()) },
		func(string) Peer { return At(a.Address()).Or(b.Address()) },
	} {
		if names := ask(peer); names != strings.Repeat("b", 64) {
			t.Error(i, names)
		}
	}
}

func TestChangesFollowAServiceUntilTheContextEndsOrTheEndpointCloses(t *testing.T) {
	lists := [][]string{{}, {"127.0.0.1:7400", "127.0.0.1:7402"}, {"127.0.0.1:7402"}, {}}
	for _, closes := range []bool{false, true} {
		endpoint, _ := open(t, echo)
		service, err := NewService("127.0.0.1:7400")
		matches(t, err, nil)
		matches(t, service.SetMembers(lists[0]), nil)
		ctx, cancel := context.WithCancel(t.Context())
		var seen [][]string
		for members := range endpoint.Changes(ctx, service) {
			seen = append(seen, members)
			count := len(seen)
			// The loop is waiting by then, unless the machine is busy.
			time.AfterFunc(10*time.Millisecond, func() {
				if count < len(lists) {
					_ = service.SetMembers(lists[count])
				} else if closes {
					_ = endpoint.Close()
				} else {
					cancel()
				}
			})
		}
		cancel()
		if !slices.EqualFunc(seen, lists, slices.Equal) {
			t.Errorf("with a close %v: %q", closes, seen)
		}
	}
}

func TestUnusableArgumentsAreErrors(t *testing.T) {
	for _, config := range []Config{
		{WithoutKeys: true, MTU: -1}, {WithoutKeys: true, Key: "both"}, {Key: "a\x00"}, {WithoutKeys: true, DSCP: []int{1}},
		{WithoutKeys: true, Handlers: map[string]Handler{"nil": nil}},
	} {
		_, err := Open("127.0.0.1:0", config)
		matches(t, err, ErrInvalidArgument)
	}
	endpoint, peer := open(t, echo)
	_, err := Open(endpoint.Address(), Config{WithoutKeys: true})
	matches(t, err, ErrSetup)
	room := make([]byte, 9)
	for _, call := range []Call{
		{Method: "echo"}, {Peer: peer, Method: "echo\x00other"}, {Peer: peer.OrNext(), Method: "echo"},
		{Peer: peer, Method: "echo", Into: room[8:]},
	} {
		for _, result := range endpoint.Step(t.Context(), Call{Peer: peer, Method: "echo", Into: room}, call) {
			matches(t, result.Err, ErrInvalidArgument, ErrNotExecuted)
		}
	}
	_, err = endpoint.CallInto(t.Context(), peer, "echo", room, nil)
	matches(t, err, ErrResponseTooLarge)
	if results := endpoint.Step(t.Context()); len(results) != 0 {
		t.Fatal(results)
	}
}

func TestCallsThatLeaveTogetherKeepTheirOwnResults(t *testing.T) {
	endpoint, peer := open(t, echo)
	var callers sync.WaitGroup
	for caller := range 60 {
		callers.Go(func() {
			for round := range 50 {
				ctx, cancel := context.WithCancel(t.Context())
				request, target := fmt.Append(nil, caller, round), peer
				switch caller % 3 {
				case 1:
					target = peer.OrNext()
				case 2:
					go cancel()
				}
				response, err := endpoint.Call(ctx, target, "echo", request)
				isRight := bytes.Equal(response, request)
				if ![]bool{isRight, errors.Is(err, ErrInvalidArgument), isRight || errors.Is(err, context.Canceled)}[caller%3] {
					t.Errorf("%s got %q and %v", request, response, err)
				}
				cancel()
			}
		})
	}
	callers.Wait()
}

// Each round of this scheduler takes 10 ms or more for each goroutine that computes. The test counts rounds, and not time.
func TestABusySchedulerEndsThousandsOfCallsInAFewRounds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	endpoint, _ := open(t, echo)
	dead, nobody := open(t, echo)
	dead.Close()
	var calls, ending sync.WaitGroup
	for range 4000 {
		calls.Go(func() { endpoint.Step(t.Context(), Call{Peer: nobody, Method: "echo"}) })
	}
	time.Sleep(500 * time.Millisecond)
	var ended atomic.Bool
	ending.Go(func() {
		endpoint.Close()
		calls.Wait()
		ended.Store(true)
	})
	for range 4 {
		ending.Go(func() {
			for !ended.Load() {
			}
		})
	}
	rounds := 0
	for ; !ended.Load(); rounds++ {
		runtime.Gosched()
	}
	ending.Wait()
	if t.Log(rounds, "rounds"); rounds > 40 {
		t.Fail()
	}
}

// The collector is at work all the time, so a goroutine that copies a long request must first help it.
func TestAHandlerDoesNotBeginAfterItsDeadlineWhileTheCollectorHoldsItUp(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var late, runs atomic.Int32
	endpoint, peer := open(t, func(ctx context.Context, _ *Request) ([]byte, error) {
		if deadline, _ := ctx.Deadline(); time.Since(deadline) > 10*time.Millisecond {
			late.Add(1)
		}
		runs.Add(1)
		return nil, nil
	})
	type link struct{ next *link }
	var chain *link
	for range 5_000_000 {
		chain = &link{chain}
	}
	debug.SetGCPercent(1)
	request := make([]byte, long)
	for timeout := 10 * time.Millisecond; runs.Load() < 8; timeout += timeout / 16 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		endpoint.Step(ctx, Call{Peer: peer, Method: "work", Request: request})
		cancel()
	}
	// Any goroutine can lose its core between two instructions, but hardly twice in eight.
	if runtime.KeepAlive(chain); late.Load() > 1 {
		t.Error(late.Load(), "began late")
	}
}
