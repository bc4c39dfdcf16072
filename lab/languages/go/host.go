// The host in Go: see ../README.md. A second argument chooses gRPC, "lbgrpc" or "grpc", in place of the package lanebreak.
// With "go-into", the long responses of a trace go into buffers that are used again.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/status"

	"lanebreak"
)

const shortBytes = 8192

var pattern = func() []byte {
	pattern := make([]byte, 17<<20)
	for i := range pattern {
		pattern[i] = byte(i % 251)
	}
	return pattern
}()

// A call also has what gRPC needs to choose a connection.
type call struct {
	lanebreak.Call
	address       string
	responseBytes int
}

// A transport makes the calls of one step.
type transport func([]call) []lanebreak.Result

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func get(request []byte) []byte { return pattern[:binary.LittleEndian.Uint32(request)] }

func policy() map[string][]string {
	allow := map[string][]string{}
	for rule := range strings.FieldsSeq(os.Getenv("HOST_ALLOW")) {
		role, method, _ := strings.Cut(rule, "=")
		allow[role] = append(allow[role], method)
	}
	if len(allow) == 0 {
		return nil
	}
	return allow
}

// endpoint is that of the package lanebreak.
var endpoint *lanebreak.Endpoint

func native(address string) transport {
	streams := map[string]lanebreak.StreamHandler{"items": sendItems, "items-fail": sendItems, "items-hang": sendItems}
	endpoint = must(lanebreak.Open(address, lanebreak.Config{Allow: policy(), Streams: streams, Handlers: map[string]lanebreak.Handler{
		"echo": func(_ context.Context, request *lanebreak.Request) ([]byte, error) { return request.Body, nil },
		"get": func(_ context.Context, request *lanebreak.Request) ([]byte, error) {
			request.Lend(nil)
			return get(request.Body), nil
		},
		"fail": func(context.Context, *lanebreak.Request) ([]byte, error) {
			return nil, &lanebreak.Status{Code: 7, Message: "on purpose"}
		},
		"outstay": func(ctx context.Context, _ *lanebreak.Request) ([]byte, error) {
			select {
			case <-ctx.Done():
			case <-time.After(2500 * time.Millisecond):
			}
			fmt.Println(ctx.Err())
			return nil, nil
		},
		"hang": func(ctx context.Context, _ *lanebreak.Request) ([]byte, error) {
			fmt.Println("started")
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}}))
	return func(calls []call) []lanebreak.Result {
		step := make([]lanebreak.Call, len(calls))
		for i := range calls {
			step[i] = calls[i].Call
		}
		return endpoint.Step(context.Background(), step...)
	}
}

func main() {
	start := map[string]func(string) transport{"": native, "go-into": native, "lbgrpc": overLanebreak, "grpc": overHTTP2}
	kind := strings.Join(os.Args[2:], "")
	step := start[kind](os.Args[1])
	fmt.Println("ready")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if words := strings.Fields(lines.Text()); words[0] == "play" {
			fmt.Println(play(step, string(must(os.ReadFile(words[1]))), kind == "go-into"))
		} else if words[0] == "stream" {
			fmt.Println(readItems(words))
		} else if words[0] == "upload" {
			fmt.Println(upload(words[1], words[2]))
		} else if words[0] == "rounds" {
			fmt.Println(waitsForARound())
		} else {
			fmt.Println(repeat(step, words))
		}
	}
}

func newCall(peer, method, requestBytes, responseBytes string) call {
	request, length := bytes.Clone(pattern[:must(strconv.Atoi(requestBytes))]), must(strconv.Atoi(responseBytes))
	binary.LittleEndian.PutUint32(request, uint32(length))
	return call{lanebreak.Call{Peer: lanebreak.At(peer), Method: method, Request: request}, peer, length}
}

func describe(err *lanebreak.Error) string {
	outcomes := []error{lanebreak.ErrNotExecuted, lanebreak.ErrExecuted, lanebreak.ErrOutcomeUnknown}
	outcome := slices.IndexFunc(outcomes, func(outcome error) bool { return errors.Is(err, outcome) })
	return fmt.Sprintf("%d %d %d %s", outcome+1, int(err.Kind), err.Status.Code, err.Status.Message)
}

func repeat(step transport, words []string) string {
	calls := []call{newCall(words[1], words[2], words[3], words[4])}
	wanted := pattern[:calls[0].responseBytes]
	if words[2] == "echo" {
		wanted = calls[0].Request
	}
	if words[0] == "into" {
		calls[0].Into = make([]byte, calls[0].responseBytes)
	}
	took := make([]time.Duration, must(strconv.Atoi(words[5])))
	for i := range took {
		began := time.Now()
		result := step(calls)[0]
		took[i] = time.Since(began)
		if err, ok := errors.AsType[*lanebreak.Error](result.Err); ok {
			return describe(err)
		}
		if refusal, ok := status.FromError(result.Err); ok && result.Err != nil {
			return refusal.Code().String()
		}
		if !bytes.Equal(must(result.Response, result.Err), wanted) {
			return "wrong"
		}
	}
	slices.Sort(took)
	return fmt.Sprint("ok ", took[len(took)/2].Nanoseconds())
}

// check compares in pieces, since the collector cannot stop a goroutine during one comparison, and stops all others meanwhile.
func check(response []byte, length int) {
	for at := 0; at <= length; at += 1 << 16 {
		if end := min(at+1<<16, length); len(response) != length || !equal(response[at:end], pattern[at:end]) {
			panic("a response is wrong")
		}
	}
}

// A call by way of a variable is not inlined, so the goroutine can be stopped there.
var equal = bytes.Equal

// play makes the steps of a trace. If it reuses buffers, at most maxRooms long calls may be open.
func play(step transport, trace string, reuses bool) string {
	const maxRooms = 100
	var rooms [][]byte
	long := 0
	var starts []time.Duration
	var steps [][]call
	for line := range strings.Lines(trace) {
		words := strings.Fields(line)
		var calls []call
		for _, word := range words[1:] {
			parts := strings.Split(word, ",")
			call := newCall(parts[0], "get", parts[1], parts[2])
			if reuses && call.responseBytes > shortBytes {
				if long++; len(rooms) < maxRooms {
					rooms = append(rooms, bytes.Repeat([]byte{1}, len(pattern)))
				}
				call.Into = rooms[(long-1)%maxRooms]
			}
			calls = append(calls, call)
		}
		starts, steps = append(starts, time.Duration(must(strconv.Atoi(words[0])))), append(steps, calls)
	}
	took, zero := make([]int64, len(steps)), time.Now()
	var running sync.WaitGroup
	// As in Rust, long responses are checked one at a time.
	var checker sync.Mutex
	for i, calls := range steps {
		// Go's own timers are a millisecond coarse.
		for left := starts[i] - time.Since(zero); left > 0; left = starts[i] - time.Since(zero) {
			_ = syscall.Nanosleep(new(syscall.NsecToTimespec(left.Nanoseconds())), nil)
		}
		issued := time.Now()
		running.Go(func() {
			results := step(calls)
			took[i] = time.Since(issued).Nanoseconds()
			if calls[0].responseBytes > shortBytes {
				checker.Lock()
				defer checker.Unlock()
			}
			for j, result := range results {
				if result.Err != nil {
					took[i] = 0
				} else {
					check(result.Response, calls[j].responseBytes)
				}
			}
		})
	}
	running.Wait()
	return "ok " + strings.Trim(fmt.Sprint(took), "[]")
}
