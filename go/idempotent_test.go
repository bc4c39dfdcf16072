package lanebreak_test

import (
	"context"
	"testing"
	"time"

	. "lanebreak"
)

func TestOnlyADeclaredCallGetsABackupFromItsService(t *testing.T) {
	stuck, _ := open(t, func(ctx context.Context, _ *Request) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	healthy, _ := open(t, echo)
	service, err := NewService(stuck.Address() + "," + healthy.Address())
	matches(t, err, nil)
	failures := func(ctx context.Context, declared string) (count int) {
		caller, _ := openWith(t, Config{WithoutKeys: true, Idempotent: []string{declared}})
		// A new endpoint may hedge ten calls.
		calls := make([]Call, 10)
		for i := range calls {
			calls[i] = Call{Peer: service.Any(), Method: "work"}
		}
		for _, result := range caller.Step(ctx, calls...) {
			if result.Err != nil {
				count++
			}
		}
		return count
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if undeclared, declared := failures(brief, "echo"), failures(t.Context(), "work"); undeclared == 0 || declared > 0 {
		t.Errorf("%d undeclared calls failed, and %d declared ones", undeclared, declared)
	}
}
