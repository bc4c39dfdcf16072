package lanebreak

// #include <lanebreak.h>
import "C"

import (
	"context"
	"iter"
	"time"
)

// A StreamHandler serves a stream or a long call, on a goroutine of its own. The stream ends when it returns, and with its error if
// it has one. Its context ends when the stream is cancelled, runs out of time or loses its client. If it panics, only its own
// stream fails.
type StreamHandler func(ctx context.Context, stream *ServedStream) error

// A ServedStream is a handler's end of a stream. One goroutine may receive while another sends, until the handler returns.
type ServedStream struct {
	Method   string
	Metadata []byte
	// Peer is the address of the client's endpoint.
	Peer string
	// Role is the name that this endpoint's keys give to the client's key, if it has one.
	Role string
	// Identity is the SPIFFE ID in the client's certificate, or else its first DNS name. A client with a shared key has none.
	Identity string

	streamEnd
}

// Receive gives the next request, or [io.EOF] once the client has finished. Requests that were cut short end with an [*Error].
func (s *ServedStream) Receive() ([]byte, error) {
	return s.receive(func(*C.lb_stream) {}, func(err error) error { return err })
}

// Requests yields what Receive gives, without [io.EOF].
func (s *ServedStream) Requests() iter.Seq2[[]byte, error] { return itemsOf(s.Receive) }

// Draining is closed once the endpoint has begun to drain or has closed. A handler that would never end by itself should end then.
func (s *ServedStream) Draining() <-chan struct{} { return s.endpoint.draining.Done() }

// serveStream accepts the next stream, runs its handler, and ends the stream however that ends.
func (e *Endpoint) serveStream() {
	ctx, s := newServedContext(), &ServedStream{streamEnd: streamEnd{endpoint: e, freed: make(chan struct{})}}
	defer ctx.cancel()
	opening := new(C.lb_opening)
	token, _ := e.submit(ctx.giveUp, func(token C.uint64_t) *C.lb_error {
		s.raw = C.lb_stream_accept(e.handle, token, opening)
		// Never before the library's own, or a handler that stopped at it could end the stream as a success.
		ctx.setDeadline(time.Now(), opening.time_left_us)
		return nil
	})
	defer e.waiters.remove(token)
	if s.raw == nil {
		return
	}
	defer s.free()
	s.Method, s.Role, s.Peer = C.GoString(opening.method), C.GoString(opening.role), C.GoString(C.lb_stream_peer(s.raw))
	s.Identity, s.Metadata = C.GoString(opening.identity), clone(opening.metadata, ctx.deadline)
	failure := noAnswer
	defer func() {
		if reason := recover(); reason != nil {
			failure = panicked(s.Method, reason)
		}
		var args arguments
		defer args.Unpin()
		if failure == nil {
			C.lb_error_free(C.lb_stream_finish(s.raw))
		} else {
			C.lb_error_free(C.lb_stream_fail(s.raw, C.uint16_t(failure.Code), args.text(printable(failure.Message))))
		}
	}()
	timed, stop := ctx.timed()
	defer stop()
	failure = statusOf(e.streams[s.Method](timed, s))
}
