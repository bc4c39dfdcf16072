package lbgrpc

import (
	"context"
	"net"
	"net/netip"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
)

// peerTyper makes a caller's address a [*net.TCPAddr], as programs assume that it is. ServeHTTP gives it a private type, and
// only a stats handler comes before all of the user's interceptors and stats handlers.
type peerTyper struct{}

func (peerTyper) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	caller, isKnown := peer.FromContext(ctx)
	if _, onLanebreak := Role(ctx); onLanebreak && isKnown {
		if address, err := netip.ParseAddrPort(caller.Addr.String()); err == nil {
			return peer.NewContext(ctx, &peer.Peer{Addr: net.TCPAddrFromAddrPort(address), LocalAddr: caller.LocalAddr})
		}
	}
	return ctx
}

func (peerTyper) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (peerTyper) HandleRPC(context.Context, stats.RPCStats)                         {}
func (peerTyper) HandleConn(context.Context, stats.ConnStats)                       {}
