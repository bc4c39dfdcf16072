package lanebreak

/*
#include <lanebreak.h>

typedef struct {
	lb_error *error;
	lb_progress progress;
	lb_bytes item;
} stream_attempt;

static stream_attempt stream_receive(lb_stream *stream, uint64_t token) {
	stream_attempt it;
	it.error = lb_stream_receive(stream, &it.item, token, &it.progress);
	return it;
}

static stream_attempt stream_send(lb_stream *stream, lb_bytes item, uint64_t token) {
	stream_attempt it = {0};
	it.error = lb_stream_send(stream, item, token, &it.progress);
	return it;
}
*/
import "C"

import (
	"context"
	"errors"
	"io"
	"iter"
	"sync"
	"time"
)

// ErrStreamEnded is the error of a Send that nobody will read. At a client, Receive then says how the stream ended.
var ErrStreamEnded = errors.New("lanebreak: the stream has ended")

// streamEnd is what a stream's client and its handler have in common. One goroutine may receive while another sends.
type streamEnd struct {
	endpoint *Endpoint
	// life guards raw, which is nil once it has been freed. Nobody waits while holding it.
	life sync.RWMutex
	raw  *C.lb_stream
	// freed ends a wait, since the library gives no token of a stream that has been freed.
	freed chan struct{}

	receiving, sending sync.Mutex
	// end is what Receive has given after the last item. receiving guards it.
	end error
}

// use runs work unless the stream has been freed.
func (s *streamEnd) use(work func(raw *C.lb_stream)) {
	s.life.RLock()
	defer s.life.RUnlock()
	if s.raw != nil {
		work(s.raw)
	}
}

// free cancels the stream unless it has ended.
func (s *streamEnd) free() {
	s.life.Lock()
	defer s.life.Unlock()
	if s.raw != nil {
		C.lb_stream_free(s.raw)
		s.raw = nil
		close(s.freed)
	}
}

// advance repeats an attempt until it makes progress, and gives what it has received. It holds no thread while it waits.
func (s *streamEnd) advance(attempt func(raw *C.lb_stream, token C.uint64_t) C.stream_attempt) (item []byte, err error) {
	for waiters := &s.endpoint.waiters; ; {
		woken, progress := make(chan struct{}), C.lb_progress(C.LB_PROGRESS_ENDED)
		token := waiters.add(func() { close(woken) })
		err = errStreamCancelled
		s.use(func(raw *C.lb_stream) {
			it := attempt(raw, token)
			if progress, err = it.progress, takeError(it.error); progress == C.LB_PROGRESS_ITEM {
				item = clone(it.item, time.Time{})
			}
		})
		if progress == C.LB_PROGRESS_WAITING {
			select {
			case <-woken:
				continue
			case <-s.freed:
				err = errStreamCancelled
			case <-s.endpoint.open.Done():
				err = errStreamClosed
			}
		} else if progress == C.LB_PROGRESS_ENDED && err == nil {
			err = io.EOF
		}
		waiters.remove(token)
		return item, err
	}
}

var (
	errStreamCancelled = &Error{Kind: ErrCancelled, Outcome: ErrOutcomeUnknown, message: "outcome unknown: the stream was cancelled", cause: context.Canceled}
	errStreamClosed    = &Error{Kind: ErrClosedInFlight, Outcome: ErrOutcomeUnknown, message: "outcome unknown: this endpoint was closed"}
)

// receive calls received after each attempt, and ended once, after the last item.
func (s *streamEnd) receive(received func(raw *C.lb_stream), ended func(error) error) ([]byte, error) {
	s.receiving.Lock()
	defer s.receiving.Unlock()
	if s.end != nil {
		return nil, s.end
	}
	item, err := s.advance(func(raw *C.lb_stream, token C.uint64_t) C.stream_attempt {
		defer received(raw)
		return C.stream_receive(raw, token)
	})
	if err != nil {
		s.end = ended(err)
	}
	return item, s.end
}

// Send sends a copy of item, once the reader is less than a few megabytes behind. It fails with [ErrStreamEnded] if nobody will
// read it.
func (s *streamEnd) Send(item []byte) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	var args arguments
	defer args.Unpin()
	bytes := args.bytes(item)
	_, err := s.advance(func(raw *C.lb_stream, token C.uint64_t) C.stream_attempt { return C.stream_send(raw, bytes, token) })
	if err == nil || errors.Is(err, ErrInvalidArgument) {
		return err
	}
	return ErrStreamEnded
}

// itemsOf yields each item, and then any error but io.EOF.
func itemsOf(receive func() ([]byte, error)) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for {
			if item, err := receive(); err == io.EOF || !yield(item, err) || err != nil {
				return
			}
		}
	}
}
