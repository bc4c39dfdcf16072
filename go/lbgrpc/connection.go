package lbgrpc

import (
	"context"
	"net"
	"reflect"

	"google.golang.org/grpc/peer"
)

// withConnection is a context in which grpc-go finds a call's connection, as its package authz must. ServeHTTP gives none, and the
// key's type is private.
type withConnection struct {
	context.Context
	peer *peer.Peer
}

func (c withConnection) Value(key any) any {
	if kind := reflect.TypeOf(key); kind == nil || kind.Name() != "connectionKey" || kind.PkgPath() != "google.golang.org/grpc/internal/transport" {
		return c.Context.Value(key)
	}
	closed, _ := net.Pipe()
	closed.Close()
	return connection{closed, c.peer}
}

// A connection has only its addresses.
type connection struct {
	net.Conn
	peer *peer.Peer
}

func (c connection) LocalAddr() net.Addr  { return c.peer.LocalAddr }
func (c connection) RemoteAddr() net.Addr { return c.peer.Addr }
