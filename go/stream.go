package lanebreak

/*
#include <lanebreak.h>

static lb_error *stream_open(lb_endpoint *endpoint, uintptr_t call, lb_stream_options options, lb_stream **stream) {
	return lb_stream_open(endpoint, (lb_call *)call, &options, stream);
}
*/
import "C"

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"time"
)

// A StreamOption changes how a stream is opened.
type StreamOption func(*streamOptions)

type streamOptions struct {
	silence  time.Duration
	metadata []byte
}

// WithSilence has a stream outlast a pause of either end, or an outage, of this length. The default and the least is 0.9 seconds.
// A death is noticed that much later.
func WithSilence(silence time.Duration) StreamOption {
	return func(options *streamOptions) { options.silence = silence }
}

// WithMetadata reaches the handler beside the requests: a W3C traceparent, for instance.
func WithMetadata(metadata []byte) StreamOption {
	return func(options *streamOptions) { options.metadata = metadata }
}

// Stream sends one request, and yields each response. An error comes last, so a loop that ends without one has had them all.
// Leaving the loop cancels the stream, and so does the end of ctx. Each loop opens a stream of its own.
func (e *Endpoint) Stream(ctx context.Context, peer Peer, method string, request []byte, options ...StreamOption) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if s, err := e.openStream(ctx, Call{Peer: peer, Method: method, Request: request}, false, options); err != nil {
			yield(nil, err)
		} else {
			s.Responses()(yield)
		}
	}
}

// LongCall is like [Endpoint.Call], but may take any time. Its method serves streams, and it gives that handler's last item.
func (e *Endpoint) LongCall(ctx context.Context, peer Peer, method string, request []byte, options ...StreamOption) (last []byte, _ error) {
	for item, err := range e.Stream(ctx, peer, method, request, options...) {
		if err != nil {
			return nil, err
		}
		last = item
	}
	return last, nil
}

// A Stream carries items both ways between a client and one run of a [StreamHandler]. One goroutine may receive while another
// sends. It lasts until Receive has failed, Close has been called or its context has ended.
type Stream struct {
	streamEnd
	ctx      context.Context
	unfollow func() bool
	peer     atomic.Pointer[string]
}

// OpenStream opens a stream whose requests come by Send. It does not wait: Receive says whether a server has taken the stream.
func (e *Endpoint) OpenStream(ctx context.Context, peer Peer, method string, options ...StreamOption) (*Stream, error) {
	return e.openStream(ctx, Call{Peer: peer, Method: method}, true, options)
}

func (e *Endpoint) openStream(ctx context.Context, call Call, sendsLater bool, options []StreamOption) (*Stream, error) {
	var chosen streamOptions
	for _, option := range options {
		option(&chosen)
	}
	call.Metadata = chosen.metadata
	it := newSubmission(ctx, []Call{call})
	defer it.free()
	if it.deadline, _ = ctx.Deadline(); it.err != nil {
		return nil, it.err
	} else if err := tooLate(ctx); err != nil {
		return nil, err
	}
	given := C.lb_stream_options{timeout_us: it.timeout(), silence_us: C.uint64_t(max(chosen.silence.Microseconds(), 0)), sends_later: C.bool(sendsLater)}
	var raw *C.lb_stream
	e.life.RLock()
	err := closedError()
	if !e.closed {
		err = takeError(C.stream_open(e.handle, address(it.calls), given, &raw))
	}
	e.life.RUnlock()
	if err != nil {
		return nil, err
	}
	s := &Stream{streamEnd: streamEnd{endpoint: e, raw: raw, freed: make(chan struct{})}, ctx: ctx}
	s.unfollow = context.AfterFunc(ctx, s.free)
	return s, nil
}

// Receive gives the next response, or [io.EOF] once the handler has returned with no error. Any other error is an [*Error], which
// comes after the responses that arrived before it, unless the context has ended.
func (s *Stream) Receive() ([]byte, error) { return s.receive(s.notePeer, s.conclude) }

func (s *Stream) notePeer(raw *C.lb_stream) {
	if s.peer.Load() == nil {
		if peer := C.lb_stream_peer(raw); peer != nil {
			s.peer.Store(new(C.GoString(peer)))
		}
	}
}

// conclude lets go of a stream that has ended, and gives its error the context's.
func (s *Stream) conclude(err error) error {
	s.Close()
	ours, isOurs := errors.AsType[*Error](err)
	if !isOurs {
		return err
	}
	blamed, cause := *ours, ended(s.ctx)
	if blamed.Kind == ErrCancelled && errors.Is(cause, context.DeadlineExceeded) {
		blamed.Kind, blamed.message, blamed.cause = ErrTimedOut, "outcome unknown: the stream's deadline has passed", cause
	} else if blamed.Kind != ErrCancelled {
		// A server that falls silent times a stream out too, whatever its deadline.
		blamed.cause = cause
	}
	return &blamed
}

// Responses yields what Receive gives, without [io.EOF]. Leaving the loop closes the stream.
func (s *Stream) Responses() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		defer s.Close()
		itemsOf(s.Receive)(yield)
	}
}

// Finish says that there are no more requests. Without it, the handler never sees them end well. Once the context has ended it
// cancels the stream instead, since the requests may have stopped for that reason.
func (s *Stream) Finish() {
	// The goroutine that follows the context may not have run yet.
	if ended(s.ctx) != nil {
		s.Close()
	}
	s.use(func(raw *C.lb_stream) { C.lb_error_free(C.lb_stream_finish(raw)) })
}

// Peer is the address of the server, or of the service's member, that took the stream. It is "" until Receive has found that.
func (s *Stream) Peer() string {
	if peer := s.peer.Load(); peer != nil {
		return *peer
	}
	return ""
}

// Close cancels the stream unless it has ended. Its error is always nil.
func (s *Stream) Close() error {
	s.unfollow()
	s.free()
	return nil
}
