// The steps of ../../bench_grpc.py, by grpc-go or lbgrpc.
package main

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"lanebreak/lbgrpc"
)

const calls, keys = 36, 100_000

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func valueOf(key int) []byte { return bytes.Repeat([]byte{byte(key)}, 100+key*7919%1900) }

func lookUp(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
	key := new(wrapperspb.BytesValue)
	if err := decode(key); err != nil {
		return nil, err
	}
	handler := func(context.Context, any) (any, error) {
		return wrapperspb.Bytes(valueOf(must(strconv.Atoi(string(key.Value))))), nil
	}
	if intercept == nil {
		return handler(ctx, key)
	}
	return intercept(ctx, key, &grpc.UnaryServerInfo{FullMethod: "/testbed.Cases/Unary"}, handler)
}

func serve(isStock bool, address string) {
	var server interface {
		grpc.ServiceRegistrar
		Serve(net.Listener) error
	} = grpc.NewServer()
	if !isStock {
		server = lbgrpc.NewServer()
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "testbed.Cases", Methods: []grpc.MethodDesc{{MethodName: "Unary", Handler: lookUp}}}, nil)
	listener := must(net.Listen("tcp", address))
	fmt.Println("ready")
	panic(server.Serve(listener))
}

func step(conns []*grpc.ClientConn) {
	var all sync.WaitGroup
	for range calls {
		all.Go(func() {
			key, value := int(math.Pow(keys, rand.Float64())), new(wrapperspb.BytesValue)
			must(0, conns[key%len(conns)].Invoke(context.Background(), "/testbed.Cases/Unary", wrapperspb.Bytes([]byte(strconv.Itoa(key))), value))
			if !bytes.Equal(value.Value, valueOf(key)) {
				panic("a response is wrong")
			}
		})
	}
	all.Wait()
}

func main() {
	isStock, dial := os.Args[1] == "stock", lbgrpc.NewClient
	if os.Args[2] == "serve" {
		serve(isStock, os.Args[3])
	} else if isStock {
		dial = grpc.NewClient
	}
	var conns []*grpc.ClientConn
	for _, address := range os.Args[3:] {
		conns = append(conns, must(dial(address, grpc.WithTransportCredentials(insecure.NewCredentials()))))
	}
	fmt.Println("ready")
	for width, milliseconds := 0, 0; ; {
		if _, err := fmt.Scan(&width, &milliseconds); err != nil {
			return
		}
		var all sync.WaitGroup
		took, end := make([][]int64, width), time.Now().Add(time.Duration(milliseconds)*time.Millisecond)
		for i := range width {
			all.Go(func() {
				for began := time.Now(); began.Before(end); began = time.Now() {
					step(conns)
					took[i] = append(took[i], time.Since(began).Microseconds())
				}
			})
		}
		all.Wait()
		fmt.Println(strings.NewReplacer("[", "", "]", "").Replace(fmt.Sprint(took)))
	}
}
