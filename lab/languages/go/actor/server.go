package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"lanebreak/lbgrpc"
)

var released = make(chan struct{})

type server interface {
	grpc.ServiceRegistrar
	Serve(net.Listener) error
	GracefulStop()
}

// serve does what each call's metadata asks, and prints what became of its handler.
func serve(isStock bool, address string, allowed []string) {
	limit := grpc.MaxRecvMsgSize(24 << 20)
	var chosen server = grpc.NewServer(limit)
	if !isStock {
		ours := lbgrpc.NewServer(limit)
		if chosen = ours; len(allowed) > 0 {
			ours.Config.Allow = map[string][]string{"tester": allowed}
		}
	}
	chosen.RegisterService(&grpc.ServiceDesc{
		ServiceName: "testbed.Cases", Methods: []grpc.MethodDesc{{MethodName: "Unary", Handler: unary}}, Streams: []grpc.StreamDesc{bothWays},
	}, nil)
	go func() {
		if count, _ := os.Stdin.Read([]byte{0}); count > 0 {
			close(released)
		}
	}()
	untilTerminated(chosen, address)
}

// forward passes every call on to another server, as a gateway does.
func forward(address string, backend *grpc.ClientConn) {
	untilTerminated(grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, near grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(near)
		far, err := backend.NewStream(near.Context(), &bothWays, method)
		if err != nil {
			return err
		}
		go func() {
			if pass(near.RecvMsg, far.SendMsg) == nil {
				_ = far.CloseSend()
			}
		}()
		return pass(far.RecvMsg, near.SendMsg)
	})), address)
}

func untilTerminated(server server, address string) {
	terminated, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	go server.Serve(must(net.Listen("tcp", address)))
	fmt.Println("ready")
	<-terminated.Done()
	server.GracefulStop()
}

// pass sends each blob that it receives. It returns nil only at their clean end.
func pass(receive, send func(any) error) (err error) {
	for err == nil {
		next := new(blob)
		if err = receive(next); err == io.EOF {
			return nil
		} else if err == nil {
			err = send(next)
		}
	}
	return err
}

func unary(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
	request := new(blob)
	if err := decode(request); err != nil {
		return nil, err
	}
	handler := func(ctx context.Context, request any) (any, error) {
		return request, run(ctx, func() error { return nil })
	}
	if intercept == nil {
		return handler(ctx, request)
	}
	return intercept(ctx, request, &grpc.UnaryServerInfo{}, handler)
}

func streaming(_ any, stream grpc.ServerStream) error {
	return run(stream.Context(), func() error { return pass(stream.RecvMsg, stream.SendMsg) })
}

func run(ctx context.Context, echo func() error) error {
	md, _ := metadata.FromIncomingContext(ctx)
	text := func(name string) string { return strings.Join(md[name], ",") }
	event := map[string]any{"call": text("call"), "event": "began", "role": text("lanebreak-role"), "time_left": nil}
	if deadline, ok := ctx.Deadline(); ok {
		event["time_left"] = time.Until(deadline).Seconds()
	}
	report(event)
	defer report(event)
	if event["event"] = "cut"; md["hold"] != nil {
		select {
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	echoes := metadata.MD{"echo": md["echo"], "echo-bin": md["echo-bin"]}
	if md["fail"] == nil {
		_ = grpc.SetHeader(ctx, echoes)
	}
	if err := echo(); err != nil {
		return err
	}
	if event["event"] = "finished"; md["relay"] != nil {
		return dial(false, text("relay")).Invoke(ctx, "/testbed.Cases/Unary", new(blob), new(blob))
	} else if md["fail"] == nil {
		return nil
	}
	echoes.Set(lbgrpc.OutcomeKey, md["claim"]...)
	_ = grpc.SetTrailer(ctx, echoes)
	whole := status.New(0, "").Proto()
	must(0, proto.Unmarshal([]byte(text("details-bin")), whole))
	whole.Code, whole.Message = int32(must(strconv.Atoi(text("fail")))), text("text-bin")
	return status.ErrorProto(whole)
}
