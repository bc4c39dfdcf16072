package lanebreak_test

import (
	"context"
	"io/fs"
	"testing"

	. "lanebreak"
)

type brokenError struct{}

func (e brokenError) Error() string { panic(e) }

func TestAnErrorWhoseMethodsPanicFailsOnlyItsOwnCall(t *testing.T) {
	for _, broken := range []error{(*fs.PathError)(nil), (*Error)(nil), (*Status)(nil), brokenError{}} {
		endpoint, peer := open(t, func(context.Context, *Request) ([]byte, error) { return nil, broken })
		_, err := endpoint.Call(t.Context(), peer, "work", nil)
		matches(t, err, ErrHandlerFailed, ErrExecuted)
	}
}
