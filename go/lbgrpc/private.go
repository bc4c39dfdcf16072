package lbgrpc

// grpc-go's options and handlers are opaque, and it takes no other transport than HTTP/2. So they are read from its private
// fields, all of which are listed here. Some are guards, so nothing is served or called if one is missing.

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
	"google.golang.org/grpc/stats"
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

	maxReceive, maxSend field[int]
	stats               field[stats.Handler]
	compressor          field[grpc.Compressor]
	waitsForHandlers    field[bool]
	codec, services     field[opaque]

	tlsConfig field[*tls.Config]

	// These are of a service.
	implementation field[any]
	handlers       field[map[string]*grpc.StreamDesc]

	// These are of a call's stream, and of its transport.
	streamType, transportType reflect.Type
	metadataMutex             field[sync.Mutex]
	trailers                  field[metadata.MD]
	method, encodings         field[string]
	transport                 field[opaque]
	writes                    field[chan func()]
	closed                    field[chan struct{}]
}

var tlsType = reflect.TypeOf(credentials.NewTLS(nil))

var findServerFields = sync.OnceValues(func() (*serverFields, error) {
	probed, asksTap := probeServeHTTP()
	if !asksTap {
		// A replace directive can hold a program to a version below that of go.mod.
		return nil, fmt.Errorf("lbgrpc: grpc-go %s is not supported, since its ServeHTTP asks no tap handle; use 1.86 or later", grpc.Version)
	}
	missing, server := new(missingFields), reflect.TypeFor[*grpc.Server]()
	services, service := find[opaque](missing, server, "services"), reflect.Type(nil)
	if all, _ := server.Elem().FieldByName("services"); all.Type != nil && all.Type.Kind() == reflect.Map {
		service = all.Type.Elem()
	}
	stream, transport := reflect.TypeOf(probed), reflect.Type(nil)
	if _, isUsable := probed.(transportStream); !isUsable {
		stream = nil
	} else if st := reflect.ValueOf(probed).Elem().FieldByName("st"); st.Kind() == reflect.Interface {
		transport = st.Elem().Type()
	}
	return &serverFields{
		find[tap.ServerInHandle](missing, server, "opts.inTapHandle"),
		find[grpc.UnaryServerInterceptor](missing, server, "opts.unaryInt"),
		find[grpc.StreamServerInterceptor](missing, server, "opts.streamInt"),
		find[credentials.TransportCredentials](missing, server, "opts.creds"),
		find[*grpc.StreamDesc](missing, server, "opts.unknownStreamDesc"),
		find[*uint32](missing, server, "opts.maxHeaderListSize"),
		find[int](missing, server, "opts.maxReceiveMessageSize"),
		find[int](missing, server, "opts.maxSendMessageSize"),
		find[stats.Handler](missing, server, "statsHandler"),
		find[grpc.Compressor](missing, server, "opts.cp"),
		find[bool](missing, server, "opts.waitForHandlers"),
		find[opaque](missing, server, "opts.codec"),
		services,
		find[*tls.Config](missing, tlsType, "config"),
		find[any](missing, service, "serviceImpl"),
		find[map[string]*grpc.StreamDesc](missing, service, "streams"),
		stream, transport,
		find[sync.Mutex](missing, stream, "hdrMu"),
		find[metadata.MD](missing, stream, "trailer"),
		find[string](missing, stream, "method"),
		find[string](missing, stream, "clientAdvertisedCompressors"),
		find[opaque](missing, stream, "st"),
		find[chan func()](missing, transport, "writes"),
		find[chan struct{}](missing, transport, "closedCh"),
	}, missing.err()
})

// methodsOf gives a server's methods by their full names, with nil for each that streams.
func (f *serverFields) methodsOf(server *grpc.Server) map[string]*method {
	methods := map[string]*method{}
	for serviceName, service := range f.services.value(server).Seq2() {
		for name, handler := range *f.handlers.of(service.Interface()) {
			name = "/" + serviceName.String() + "/" + name
			if methods[name] = nil; !handler.ClientStreams && !handler.ServerStreams {
				methods[name] = &method{*f.implementation.of(service.Interface()), handler}
			}
		}
	}
	return methods
}

// newStream makes a stream like those of ServeHTTP. All that it can ask of its transport is to send its headers.
func (f *serverFields) newStream(method, encodings string, writes chan func(), closed chan struct{}) transportStream {
	stream, transport := reflect.New(f.streamType.Elem()).Interface(), reflect.New(f.transportType.Elem())
	*f.writes.of(transport.Interface()), *f.closed.of(transport.Interface()) = writes, closed
	*f.method.of(stream), *f.encodings.of(stream) = method, encodings
	f.transport.value(stream).Set(transport)
	return stream.(transportStream)
}

// metadataOf copies what a handler has set.
func (f *serverFields) metadataOf(stream transportStream) (headers, trailers metadata.MD) {
	mutex := f.metadataMutex.of(stream)
	mutex.Lock()
	defer mutex.Unlock()
	headers, _ = stream.Header()
	return headers, f.trailers.of(stream).Copy()
}

// A field is the way to one private field.
type field[T any] []int

func (f field[T]) of(object any) *T {
	return (*T)(reflect.ValueOf(object).Elem().FieldByIndex(f).Addr().UnsafePointer())
}

// opaque stands for a type that cannot be named here.
type opaque struct{}

// value is for an opaque field.
func (f field[T]) value(object any) reflect.Value {
	private := reflect.ValueOf(object).Elem().FieldByIndex(f)
	return reflect.NewAt(private.Type(), private.Addr().UnsafePointer()).Elem()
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
	if wanted := reflect.TypeFor[T](); kind == nil || kind != wanted && wanted != reflect.TypeFor[opaque]() {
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

// probeServeHTTP gives what only a call reveals: its stream, whose type is internal, and whether it passes the tap handle. That call
// stays in memory.
func probeServeHTTP() (probed grpc.ServerTransportStream, asksTap bool) {
	server := grpc.NewServer(grpc.InTapHandle(func(ctx context.Context, _ *tap.Info) (context.Context, error) {
		asksTap = true
		return ctx, nil
	}), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		probed = grpc.ServerTransportStreamFromContext(stream.Context())
		return nil
	}))
	defer server.Stop()
	server.ServeHTTP(discarded{}, &http.Request{
		Method: http.MethodPost, ProtoMajor: 2, URL: &url.URL{Path: "/lanebreak.Check/Stream"}, Body: http.NoBody,
		Header: http.Header{"Content-Type": {"application/grpc"}},
	})
	return probed, asksTap
}

type discarded struct{}

func (discarded) Header() http.Header            { return http.Header{} }
func (discarded) Write(data []byte) (int, error) { return len(data), nil }
func (discarded) WriteHeader(int)                {}
func (discarded) Flush()                         {}
