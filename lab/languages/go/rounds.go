package main

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"lanebreak"
)

// waitsForARound keeps one processor busy for good, and makes calls that time out in a tenth of its scheduler's round. It stops at
// the first call that has waited for a round, and reports whether any did.
func waitsForARound() bool {
	runtime.GOMAXPROCS(1)
	endpoint, dead := must(lanebreak.Open("127.0.0.1:0", lanebreak.Config{})), must(lanebreak.Open("127.0.0.1:0", lanebreak.Config{}))
	dead.Close()
	const busy = 30
	// Each busy goroutine notes the number of the call during which it last ran.
	var current atomic.Int32
	var seen [busy]atomic.Int32
	for i := range busy {
		go func() {
			for {
				seen[i].Store(current.Load())
			}
		}()
	}
	for current.Add(1) <= 200 {
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Millisecond)
		endpoint.Step(ctx, lanebreak.Call{Peer: lanebreak.At(dead.Address()), Method: "echo"})
		cancel()
		ran := 0
		for i := range seen {
			if seen[i].Load() == current.Load() {
				ran++
			}
		}
		if ran > busy/2 {
			return true
		}
	}
	return false
}
