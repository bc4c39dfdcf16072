package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"lanebreak"
	"lanebreak/lbgrpc"
)

type message = wrapperspb.BytesValue

func register(server grpc.ServiceRegistrar) {
	method := func(name string, answer func(context.Context, []byte) []byte) grpc.MethodDesc {
		return grpc.MethodDesc{MethodName: name, Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var request message
			if err := decode(&request); err != nil {
				return nil, err
			}
			return &message{Value: answer(ctx, request.Value)}, nil
		}}
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Host", Methods: []grpc.MethodDesc{
		method("get", func(_ context.Context, request []byte) []byte { return get(request) }),
		method("echo", func(_ context.Context, request []byte) []byte { return request }),
		method("hang", func(ctx context.Context, _ []byte) []byte {
			fmt.Println("started")
			<-ctx.Done()
			return nil
		}),
	}}, nil)
}

// stepOver makes each call on a goroutine. Short and long calls have a connection each to every peer.
func stepOver(dial func(address string, isShort bool) *grpc.ClientConn) transport {
	type key struct {
		address string
		isShort bool
	}
	var conns sync.Map
	return func(calls []call) []lanebreak.Result {
		results := make([]lanebreak.Result, len(calls))
		invoke := func(i int) {
			key := key{calls[i].address, max(len(calls[i].Request), calls[i].responseBytes) <= shortBytes}
			conn, known := conns.Load(key)
			if !known {
				conn, _ = conns.LoadOrStore(key, dial(key.address, key.isShort))
			}
			var response message
			err := conn.(*grpc.ClientConn).Invoke(context.Background(), "/Host/"+calls[i].Method, &message{Value: calls[i].Request}, &response, grpc.MaxCallRecvMsgSize(len(pattern)))
			results[i] = lanebreak.Result{Response: response.Value, Err: err}
		}
		var others sync.WaitGroup
		for i := 1; i < len(calls); i++ {
			others.Go(func() { invoke(i) })
		}
		invoke(0)
		others.Wait()
		return results
	}
}

var plaintext = grpc.WithTransportCredentials(insecure.NewCredentials())

func overLanebreak(address string) transport {
	server, listener := lbgrpc.NewServer(grpc.MaxRecvMsgSize(len(pattern))), must(net.Listen("tcp", address))
	server.Config.Allow = policy()
	register(server)
	go func() { panic(server.Serve(listener)) }()
	return stepOver(func(address string, _ bool) *grpc.ClientConn { return must(lbgrpc.NewClient(address, plaintext)) })
}

// overHTTP2 is grpc-go at its best: short calls have the next port, and the top priority both ways. Windows are large and fixed.
func overHTTP2(address string) transport {
	const streamWindow, connectionWindow, topPriority = 8 << 20, 16 << 20, 7 << 5
	place := func(address string, isShort bool) (string, func(_, _ string, socket syscall.RawConn) error) {
		if !isShort {
			return address, nil
		}
		parsed := netip.MustParseAddrPort(address)
		return netip.AddrPortFrom(parsed.Addr(), parsed.Port()+1).String(), func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(fd uintptr) {
				must(0, syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, syscall.IP_TOS, topPriority))
			})
		}
	}
	server := grpc.NewServer(grpc.MaxRecvMsgSize(len(pattern)), grpc.StaticStreamWindowSize(streamWindow), grpc.StaticConnWindowSize(connectionWindow))
	register(server)
	for _, isShort := range []bool{false, true} {
		address, mark := place(address, isShort)
		config := net.ListenConfig{Control: mark}
		config.SetMultipathTCP(false)
		listener := must(config.Listen(context.Background(), "tcp4", address))
		go func() { panic(server.Serve(listener)) }()
	}
	return stepOver(func(address string, isShort bool) *grpc.ClientConn {
		address, mark := place(address, isShort)
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			return (&net.Dialer{Control: mark}).DialContext(ctx, "tcp4", address)
		}
		return must(grpc.NewClient(address, plaintext, grpc.WithContextDialer(dial), grpc.WithStaticStreamWindowSize(streamWindow), grpc.WithStaticConnWindowSize(connectionWindow)))
	})
}
