package lanebreak

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

func trial(name string) bool { return strings.Contains(os.Getenv("TRIAL"), name) }

var tSerial, tNoZero, tOnce, tNoPoll, tNoTimer, tTrace, tInline = trial("serial"), trial("nozero"), trial("once"), trial("nopoll"), trial("notimer"), trial("trace"), trial("inline")
var copying, tracing sync.Mutex
var phases [][5]time.Duration

func record(t ...time.Time) {
	if t[2].IsZero() {
		t[2] = t[1]
	}
	tracing.Lock()
	phases = append(phases, [5]time.Duration{t[4].Sub(t[0]), t[1].Sub(t[0]), t[2].Sub(t[1]), t[3].Sub(t[2]), t[4].Sub(t[3])})
	tracing.Unlock()
}

// Report prints, for the middle and the slowest steps: all, before C, until polled, until resumed, copies.
func Report() {
	slices.SortFunc(phases, func(a, b [5]time.Duration) int { return int(a[0] - b[0]) })
	if n := len(phases); n > 0 {
		for _, part := range [][][5]time.Duration{phases[n*45/100 : n*55/100], phases[n*985/1000 : n*995/1000]} {
			var sum [5]int
			for _, p := range part {
				for i := range p {
					sum[i] += int(p[i])
				}
			}
			for i := range sum {
				sum[i] /= 1000 * len(part)
			}
			fmt.Fprint(os.Stderr, sum)
		}
	}
}
