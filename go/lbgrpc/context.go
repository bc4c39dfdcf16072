package lbgrpc

import (
	"context"
	"net"
	"reflect"
	"time"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// A runContext has what grpc-go's own packages look for in a call's context. The types of their keys are private.
type runContext struct {
	context.Context
	run *run
}

type runKey struct{}

func runOf(ctx context.Context) *run {
	r, _ := ctx.Value(runKey{}).(*run)
	return r
}

func (c runContext) Value(key any) any {
	if key == (runKey{}) {
		return c.run
	}
	switch kind := reflect.TypeOf(key); {
	case isNamed(kind, "google.golang.org/grpc", "streamKey"):
		return c.run.transportStream()
	case isNamed(kind, "google.golang.org/grpc", "serverKey"):
		return c.run.server.Server
	case isNamed(kind, "google.golang.org/grpc/internal/transport", "connectionKey"):
		closed, _ := net.Pipe()
		closed.Close()
		return connection{closed, &c.run.peer}
	}
	return c.Context.Value(key)
}

func isNamed(kind reflect.Type, path, name string) bool {
	return kind != nil && kind.Name() == name && kind.PkgPath() == path
}

// A connection has only its addresses. The package authz refuses a call that has none.
type connection struct {
	net.Conn
	peer *peer.Peer
}

func (c connection) LocalAddr() net.Addr  { return c.peer.LocalAddr }
func (c connection) RemoteAddr() net.Addr { return c.peer.Addr }

// Role gives a handler or an interceptor the role of its caller's key. It reports false for a call that came by HTTP/2.
func Role(ctx context.Context) (role string, onLanebreak bool) {
	if r := runOf(ctx); r != nil {
		return r.request.Role, true
	}
	return "", false
}

// ended gives the status of a context that has ended, and does not wait for its timer.
func ended(ctx context.Context) error {
	err := ctx.Err()
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= 0 {
		err = context.DeadlineExceeded
	}
	return status.FromContextError(err).Err()
}
