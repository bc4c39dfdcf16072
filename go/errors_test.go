package lanebreak_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	. "lanebreak"
)

func TestACallThatSpendsItsTimeOnADeadPeerMatchesDeadlineExceeded(t *testing.T) {
	endpoint, live := open(t, echo)
	dead := strings.Replace(endpoint.Address(), "127.0.0.1", "127.0.0.2", 1)
	service, err := NewService(dead)
	if err != nil {
		t.Fatal(err)
	}
	for _, peer := range []Peer{At(dead), service.ByKey("key")} {
		for _, timeout := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err := endpoint.Call(ctx, peer, "echo", nil)
			cancel()
			matches(t, err, ErrNotExecuted, context.DeadlineExceeded)
		}
	}
	if _, err := endpoint.Call(t.Context(), live, "absent", nil); errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}
