package lbgrpc

// grpc-go's options are opaque, and those that only its HTTP/2 transport applies would be skipped without a word. So they are read
// from its private fields, all of which are listed here. Some are guards, so nothing is served or called if one is missing.

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/tap"
)

type connFields struct {
	authority      field[string]
	credentials    field[[]credentials.PerRPCCredentials]
	bundle         field[credentials.Bundle]
	maxHeaderBytes field[*uint32]
}

var findConnFields = sync.OnceValues(func() (*connFields, error) {
	missing, conn := new(missingFields), reflect.TypeFor[*grpc.ClientConn]()
	return &connFields{
		find[string](missing, conn, "authority"),
		find[[]credentials.PerRPCCredentials](missing, conn, "dopts.copts.PerRPCCredentials"),
		find[credentials.Bundle](missing, conn, "dopts.copts.CredsBundle"),
		find[*uint32](missing, conn, "dopts.copts.MaxHeaderListSize"),
	}, missing.err()
})

type serverFields struct {
	tap               field[tap.ServerInHandle]
	unaryInterceptor  field[grpc.UnaryServerInterceptor]
	streamInterceptor field[grpc.StreamServerInterceptor]
	credentials       field[credentials.TransportCredentials]
	unknownMethods    field[*grpc.StreamDesc]
	maxHeaderBytes    field[*uint32]

	tlsConfig field[*tls.Config]

	// These are of a call's stream.
	trailersMutex field[sync.Mutex]
	trailers      field[metadata.MD]
	encodings     field[string]
}

var tlsType = reflect.TypeOf(credentials.NewTLS(nil))

var findServerFields = sync.OnceValues(func() (*serverFields, error) {
	stream, asksTap := probeServeHTTP()
	if !asksTap {
		// A replace directive can hold a program to a version below that of go.mod.
		return nil, fmt.Errorf("lbgrpc: grpc-go %s is not supported, since its ServeHTTP asks no tap handle; use 1.86 or later", grpc.Version)
	}
	missing, server := new(missingFields), reflect.TypeFor[*grpc.Server]()
	return &serverFields{
		find[tap.ServerInHandle](missing, server, "opts.inTapHandle"),
		find[grpc.UnaryServerInterceptor](missing, server, "opts.unaryInt"),
		find[grpc.StreamServerInterceptor](missing, server, "opts.streamInt"),
		find[credentials.TransportCredentials](missing, server, "opts.creds"),
		find[*grpc.StreamDesc](missing, server, "opts.unknownStreamDesc"),
		find[*uint32](missing, server, "opts.maxHeaderListSize"),
		find[*tls.Config](missing, tlsType, "config"),
		find[sync.Mutex](missing, stream, "hdrMu"),
		find[metadata.MD](missing, stream, "trailer"),
		find[string](missing, stream, "clientAdvertisedCompressors"),
	}, missing.err()
})

// A field is the way to one private field.
type field[T any] []int

func (f field[T]) of(object any) *T {
	return (*T)(reflect.ValueOf(object).Elem().FieldByIndex(f).Addr().UnsafePointer())
}

// find follows a path of names from a pointer's type. A field that has another type than T is missing.
func find[T any](missing *missingFields, kind reflect.Type, path string) (found field[T]) {
	for name := range strings.SplitSeq(path, ".") {
		if kind != nil && kind.Kind() == reflect.Pointer {
			kind = kind.Elem()
		}
		var next reflect.StructField
		if kind != nil && kind.Kind() == reflect.Struct {
			next, _ = kind.FieldByName(name)
		}
		kind, found = next.Type, append(found, next.Index...)
	}
	if kind != reflect.TypeFor[T]() {
		*missing = append(*missing, path)
	}
	return found
}

type missingFields []string

func (m *missingFields) err() error {
	if len(*m) == 0 {
		return nil
	}
	return fmt.Errorf("lbgrpc: grpc-go %s is not supported, since it lacks the private fields %s; upgrade Lanebreak, or use the grpc-go of its go.mod",
		grpc.Version, strings.Join(*m, ", "))
}

// probeServeHTTP gives what only a call reveals: the internal type of its stream, and whether it passes the tap handle. That call
// stays in memory.
func probeServeHTTP() (kind reflect.Type, asksTap bool) {
	server := grpc.NewServer(grpc.InTapHandle(func(ctx context.Context, _ *tap.Info) (context.Context, error) {
		asksTap = true
		return ctx, nil
	}), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		kind = reflect.TypeOf(grpc.ServerTransportStreamFromContext(stream.Context()))
		return nil
	}))
	defer server.Stop()
	server.ServeHTTP(discarded{}, &http.Request{
		Method: http.MethodPost, ProtoMajor: 2, URL: &url.URL{Path: "/lanebreak.Check/Stream"}, Body: http.NoBody,
		Header: http.Header{"Content-Type": {"application/grpc"}},
	})
	return kind, asksTap
}

type discarded struct{}

func (discarded) Header() http.Header            { return http.Header{} }
func (discarded) Write(data []byte) (int, error) { return len(data), nil }
func (discarded) WriteHeader(int)                {}
func (discarded) Flush()                         {}
