package lbgrpc_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	_ "google.golang.org/grpc/encoding/gzip"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"lanebreak"
	"lanebreak/lbgrpc"
)

// issuer gives a token that repeats what it was told, or else its error.
type issuer struct {
	err           error
	needsSecurity bool
}

func (i issuer) RequireTransportSecurity() bool { return i.needsSecurity }

func (i issuer) GetRequestMetadata(ctx context.Context, audience ...string) (map[string]string, error) {
	info, _ := credentials.RequestInfoFromContext(ctx)
	return map[string]string{"token": fmt.Sprint(audience, info.Method, info.AuthInfo != nil)}, i.err
}

type bundle struct{ credentials.Bundle }

func (bundle) TransportCredentials() credentials.TransportCredentials {
	return insecure.NewCredentials()
}
func (bundle) PerRPCCredentials() credentials.PerRPCCredentials { return token("bundled") }

func TestABundlesTokenTravels(t *testing.T) {
	address := freeAddress(t)
	serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error {
		return fmt.Errorf("%v", metadata.ValueFromIncomingContext(ctx, "text"))
	})
	for _, dial := range transports {
		conn := must(dial(address, grpc.WithCredentialsBundle(bundle{})))
		hears(t.Context(), t, pb.NewTestServiceClient(conn), "[bundled]")
		conn.Close()
	}
}

func tellToken(ctx context.Context) error {
	return grpc.SetHeader(ctx, metadata.MD{"said": metadata.ValueFromIncomingContext(ctx, "token")})
}

func TestOptionsHaveTheSameEffectAsOverHTTP2(t *testing.T) {
	gateway := grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return errors.Join(stream.RecvMsg(new(pb.Empty)), stream.SendMsg(new(pb.Empty)))
	})
	failing := func(err error) grpc.DialOption {
		return grpc.WithDefaultCallOptions(grpc.PerRPCCredentials(issuer{err: err}))
	}
	for name, test := range map[string]struct {
		code    codes.Code
		server  grpc.ServerOption
		client  grpc.DialOption
		handler func(context.Context) error
		suffix  string
		pairs   []string
	}{
		"long headers":    {code: codes.Internal, server: grpc.MaxHeaderListSize(8192), pairs: []string{"big", strings.Repeat("x", 9000)}},
		"short headers":   {server: grpc.MaxHeaderListSize(8192), pairs: []string{"big", strings.Repeat("x", 7000)}},
		"long answer":     {code: codes.Internal, client: grpc.WithMaxHeaderListSize(500), handler: tellToken, pairs: slices.Repeat([]string{"token"}, 40)},
		"compressor":      {server: grpc.RPCCompressor(grpc.NewGZIPCompressor())},
		"send compressor": {handler: func(ctx context.Context) error { return grpc.SetSendCompressor(ctx, "gzip") }},
		"gateway":         {server: gateway, suffix: "Unknown"},
		"unknown method":  {code: codes.Unimplemented, suffix: "Unknown"},
		"early header": {code: codes.DeadlineExceeded, handler: func(ctx context.Context) error {
			must(0, grpc.SendHeader(ctx, metadata.Pairs("said", "early")))
			<-t.Context().Done()
			return nil
		}},
		"call's token":       {client: failing(nil), handler: tellToken},
		"connection's token": {client: grpc.WithPerRPCCredentials(issuer{}), handler: tellToken},
		"issuer is down":     {code: codes.Unavailable, client: failing(status.Error(codes.Unavailable, ""))},
		"issuer's odd code":  {code: codes.Internal, client: failing(status.Error(codes.NotFound, ""))},
		"issuer's error":     {code: codes.Internal, client: failing(errors.ErrUnsupported)},
	} {
		t.Run(name, func(t *testing.T) {
			address, handler := freeAddress(t), context.Context.Err
			if test.handler != nil {
				handler = test.handler
			}
			serve(t, lbgrpc.NewServer(cmp.Or[grpc.ServerOption](test.server, grpc.EmptyServerOption{})), address, handler)
			said := func(dial dialer) string {
				conn := must(dial(address, plaintext, cmp.Or[grpc.DialOption](test.client, grpc.EmptyDialOption{})))
				defer conn.Close()
				ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), test.pairs...), 1800*time.Millisecond)
				defer cancel()
				var headers metadata.MD
				err := conn.Invoke(ctx, pb.TestService_EmptyCall_FullMethodName+test.suffix, new(pb.Empty), new(pb.Empty), grpc.Header(&headers))
				if status.Code(err) != test.code {
					t.Error(err)
				}
				return fmt.Sprint(headers["said"])
			}
			if got, wanted := said(lbgrpc.NewClient), said(grpc.NewClient); got != wanted {
				t.Errorf("got %s, wanted %s", got, wanted)
			}
		})
	}
}

func TestCredentialsThatNeedSecurityTravelOnlyWithKeys(t *testing.T) {
	address, secret := freeAddress(t), grpc.PerRPCCredentials(issuer{needsSecurity: true})
	serve(t, lbgrpc.NewServer(), address, context.Context.Err)
	expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.OK, "", secret)
	open := must(lanebreak.Open("127.0.0.1:0", lanebreak.Config{WithoutKeys: true}))
	defer open.Close()
	expect(t.Context(), t, connect(t, grpc.NewClient, address, lbgrpc.Over(open, lanebreak.At(address))), codes.Unauthenticated, "", secret)
}

func TestMoreKeysThanTheLibraryCanHoldAreRefused(t *testing.T) {
	address, md := freeAddress(t), metadata.MD{}
	serve(t, lbgrpc.NewServer(), address, context.Context.Err)
	for key := range 24_572 {
		md.Set(fmt.Sprint(key), "")
	}
	ctx, cancel := context.WithTimeout(metadata.NewOutgoingContext(t.Context(), md), time.Minute)
	defer cancel()
	expect(ctx, t, connect(t, lbgrpc.NewClient, address), codes.Internal, "not-executed")
}
