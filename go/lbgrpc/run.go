package lbgrpc

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
)

// A run is in the context of each call that came by Lanebreak.
type run struct {
	role     string
	identity string
	peer     peer.Peer
	// The gRPC server's work on the call may outlast ServeHTTP, which returns at a cancellation.
	hasBegun  atomic.Bool
	done      chan struct{}
	finishing sync.Once
}

type runKey struct{}

func runOf(ctx context.Context) *run {
	r, _ := ctx.Value(runKey{}).(*run)
	return r
}

func (r *run) attach(ctx context.Context) context.Context {
	ctx = context.WithValue(ctx, http.LocalAddrContextKey, r.peer.LocalAddr)
	return context.WithValue(peer.NewContext(ctx, &r.peer), runKey{}, r)
}

// wait waits for the handler to return.
func (r *run) wait() {
	if r.hasBegun.Load() {
		<-r.done
	}
}

// Role gives a handler or an interceptor the role of its caller's key. It reports false for a call that came by HTTP/2.
func Role(ctx context.Context) (role string, onLanebreak bool) {
	if r := runOf(ctx); r != nil {
		return r.role, true
	}
	return "", false
}

// Identity is like [Role], for the SPIFFE ID or DNS name in the caller's certificate.
func Identity(ctx context.Context) (identity string, onLanebreak bool) {
	if r := runOf(ctx); r != nil {
		return r.identity, true
	}
	return "", false
}

// observer follows each run through the gRPC server. Only a stats handler comes before all of the user's interceptors and
// stats handlers.
type observer struct{}

// TagRPC makes the caller's address a [*net.TCPAddr] again, as programs assume that it is. ServeHTTP gives it a private type.
func (observer) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	if r := runOf(ctx); r != nil {
		return peer.NewContext(withConnection{blamingDeadline(ctx), &r.peer}, &r.peer)
	}
	return ctx
}

// blamingDeadline gives a context that ends with its parent, but never as cancelled once its deadline has passed. At that moment
// ServeHTTP and the library each cancel the call too.
func blamingDeadline(parent context.Context) context.Context {
	deadline, ok := parent.Deadline()
	if !ok {
		return parent
	}
	ctx, cancel := context.WithDeadline(context.WithoutCancel(parent), deadline)
	context.AfterFunc(parent, func() {
		if time.Until(deadline) > 0 {
			cancel()
		}
	})
	return ctx
}

func (observer) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if r := runOf(ctx); r != nil {
		switch event.(type) {
		case *stats.Begin:
			r.hasBegun.Store(true)
		case *stats.End:
			r.finishing.Do(func() { close(r.done) })
		}
	}
}

func (observer) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (observer) HandleConn(context.Context, stats.ConnStats)                       {}

// ended gives the status of a context that has ended, and does not wait for its timer.
func ended(ctx context.Context) error {
	err := ctx.Err()
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= 0 {
		err = context.DeadlineExceeded
	}
	return status.FromContextError(err).Err()
}
