// Package lanebreak is an RPC transport over UDP in which short calls stay fast while large ones flood the same hosts.
//
// An [Endpoint] both calls and serves. Every call ends within two seconds, and delivers its messages whole or not at
// all. It runs at most once, unless you give it a backup or declare its method idempotent.
// An [Error] says whether the handler ran. The package stands on Lanebreak's C library, which
// pkg-config must be able to find: see docs/go.md.
package lanebreak

// #cgo pkg-config: lanebreak-static
// #include <lanebreak.h>
import "C"

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Config has an endpoint's settings. With the zero value it only calls, and its keys are in the file that
// LANEBREAK_KEY_FILE names. docs/deploying.md explains the rest.
type Config struct {
	// Handlers serve the methods of these names.
	Handlers map[string]Handler
	// Streams serve the streams and long calls of these names.
	Streams map[string]StreamHandler
	// GRPC serves unary calls of gRPC. The package lbgrpc sets it.
	GRPC GRPCHandler

	// KeyFile names a file of keys, whose changes the endpoint follows. Give at most one of this, Key and WithoutKeys.
	KeyFile string
	// Key has the keys themselves, one on each line.
	Key string
	// WithoutKeys lets anyone who reaches the port call, and anyone on the path read and forge.
	WithoutKeys bool

	// Certificate, PrivateKey and CA name the PEM files with which the endpoint proves who it is and checks its peers, in place
	// of keys. CRL names their revocation lists. All are followed as they are renewed. docs/certificates.md explains them.
	Certificate, PrivateKey, CA, CRL string
	// ServerIdentity is the SPIFFE ID or DNS name that every server must have. Without it, a call by name checks that name.
	ServerIdentity string
	// SharedKeys keeps keys in use beside a certificate, while a fleet moves from them: "call", and then "accept".
	SharedKeys string

	// TCP also listens on TCP at the endpoint's port, where callers whose UDP is blocked then send their packets.
	TCP bool
	// NoTCPFallback keeps this endpoint's calls from ever going by TCP. They fail where UDP is blocked.
	NoTCPFallback bool

	// Allow lists the methods that each role or identity may call. Unless it is nil, all else is denied.
	Allow map[string][]string

	// Idempotent lists the methods whose calls from this endpoint may run more than once, as a lookup may. Such a call needs no
	// handshake after a silence, and outlasts a crash of its server. No other call is ever repeated. docs/failover.md has the rules.
	Idempotent []string

	// WaitForReady has a call wait until its deadline for a suspect peer. By default it ends at once, not executed.
	WaitForReady bool
	// FailFast ends a call at once even if its peer is only a service's member that is restarting. WaitForReady overrides it.
	FailFast bool
	// BusyPolling spends a core on lower latency while there is traffic.
	BusyPolling bool
	// Admin is the IP:PORT at which to serve /metrics, /healthz and /readyz.
	Admin string
	// Aliases are other IP:PORTs at which callers reach this endpoint.
	Aliases []string
	// DSCP has the code of each of the eight priorities.
	DSCP []int
	// LinkGbps is the link's rate.
	LinkGbps float64
	// MTU is the largest IP packet.
	MTU int
	// MemoryBytes is the memory for long messages that are arriving.
	MemoryBytes int
	// HandlerQueue is how many requests may wait for their handlers to start.
	HandlerQueue int
	// MaxStreams is how many streams may be served at once: 16,384 by default.
	MaxStreams int
}

// settings gives the names and values that the C library takes.
func (c *Config) settings() (settings [][2]string) {
	add := func(name, value string) { settings = append(settings, [2]string{name, value}) }
	for name, value := range map[string]any{
		"key_file": c.KeyFile, "key": c.Key, "without_keys": c.WithoutKeys, "fail_fast": c.FailFast,
		"admin": c.Admin, "link_gbps": c.LinkGbps, "mtu": c.MTU, "memory_bytes": c.MemoryBytes,
		"handler_queue": c.HandlerQueue, "max_streams": c.MaxStreams, "grpc": c.GRPC != nil,
		"certificate": c.Certificate, "private_key": c.PrivateKey, "ca": c.CA, "crl": c.CRL,
		"server_identity": c.ServerIdentity, "shared_keys": c.SharedKeys, "tcp": c.TCP,
	} {
		if value != "" && value != false && value != 0 && value != 0.0 {
			add(name, fmt.Sprint(value))
		}
	}
	add("jobs", "true")
	if c.WaitForReady {
		add("fail_fast", "false")
	}
	if c.NoTCPFallback {
		add("tcp_fallback", "false")
	}
	if c.BusyPolling {
		add("polling", "busy")
	}
	if c.DSCP != nil {
		var codes []string
		for _, code := range c.DSCP {
			codes = append(codes, strconv.Itoa(code))
		}
		add("dscp", strings.Join(codes, ","))
	}
	for method := range c.Handlers {
		add("serve", method)
	}
	for method := range c.Streams {
		add("serve_stream", method)
	}
	for _, method := range c.Idempotent {
		add("idempotent", method)
	}
	for _, alias := range c.Aliases {
		add("alias", alias)
	}
	if c.Allow != nil {
		add("allow", "")
	}
	for role, methods := range c.Allow {
		for _, method := range methods {
			add("allow", role+"="+method)
		}
	}
	return settings
}

// An Endpoint calls peers and serves their calls, on a UDP port and the next. Any number of goroutines may share it.
type Endpoint struct {
	address  string
	handlers map[string]Handler
	streams  map[string]StreamHandler
	grpc     GRPCHandler
	hasKeys  bool
	// idempotent is that of its Config.
	idempotent []string

	// life guards the two fields below. Whoever uses the handle holds it for reading, except for the goroutine that polls.
	life   sync.RWMutex
	handle *C.lb_endpoint
	closed bool

	// requests goes to the goroutines that have served one request, and wait for another. idle counts them.
	requests chan *C.lb_job
	idle     atomic.Int32
	// unstarted counts the requests whose goroutines are about to run.
	unstarted   atomic.Int32
	responses   outbox[shortResponse]
	grpcAnswers outbox[lastAnswer]

	openSteps atomic.Int32
	loneCalls outbox[*submission]

	waiters waiters
	polling sync.WaitGroup
	closing sync.Once
	// draining ends as a drain begins, and open once the endpoint has closed.
	draining, open      context.Context
	beginDrain, endOpen context.CancelFunc
}

// Open starts an endpoint on address, which is HOST:PORT, and the port after it. "0.0.0.0:0" suits one that only calls.
func Open(address string, config Config) (*Endpoint, error) {
	for method, handler := range config.Handlers {
		if handler == nil {
			return nil, invalid(fmt.Sprintf("the handler of %q is nil", method))
		}
	}
	for method, handler := range config.Streams {
		if handler == nil {
			return nil, invalid(fmt.Sprintf("the handler of %q is nil", method))
		}
	}
	if strings.HasPrefix(address, ":") {
		address = "0.0.0.0" + address
	}
	var args arguments
	defer args.Unpin()
	var settings []C.lb_setting
	for _, pair := range config.settings() {
		settings = append(settings, C.lb_setting{name: args.text(pair[0]), value: args.text(pair[1])})
	}
	text := args.text(address)
	if args.err != nil {
		return nil, args.err
	}
	var handle *C.lb_endpoint
	if err := takeError(C.lb_open(text, first(settings), C.size_t(len(settings)), &handle)); err != nil {
		return nil, err
	}
	e := &Endpoint{address: C.GoString(C.lb_address(handle)), handlers: maps.Clone(config.Handlers), handle: handle}
	e.requests, e.grpc, e.hasKeys = make(chan *C.lb_job), config.GRPC, !config.WithoutKeys
	e.streams, e.idempotent = maps.Clone(config.Streams), slices.Clone(config.Idempotent)
	e.open, e.endOpen = context.WithCancel(context.Background())
	e.draining, e.beginDrain = context.WithCancel(e.open)
	if err := e.startPolling(); err != nil {
		C.lb_free(handle)
		return nil, &Error{Kind: ErrSetup, Outcome: ErrNotExecuted, message: err.Error(), cause: err}
	}
	return e, nil
}

// Address is the HOST:PORT that the endpoint is bound to.
func (e *Endpoint) Address() string { return e.address }

// HasKeys reports whether the endpoint's calls are encrypted and authenticated.
func (e *Endpoint) HasKeys() bool { return e.hasKeys }

// IsIdempotent reports whether [Config.Idempotent] lists method.
func (e *Endpoint) IsIdempotent(method string) bool { return slices.Contains(e.idempotent, method) }

// Drain answers new requests and streams [ErrDraining] from now on, tells the handlers of streams, and waits until those that had
// begun have ended. The end of ctx ends only the wait.
func (e *Endpoint) Drain(ctx context.Context) error {
	return e.drain(ctx, func(token C.uint64_t) *C.lb_error { return C.lb_drain(e.handle, token) })
}

// DrainWithin is like Drain, but the streams that are left after timeout are cut short. Their outcome is unknown.
func (e *Endpoint) DrainWithin(timeout time.Duration) error {
	return e.drain(context.Background(), func(token C.uint64_t) *C.lb_error {
		return C.lb_drain_within(e.handle, C.uint64_t(max(timeout.Microseconds(), 0)), token)
	})
}

func (e *Endpoint) drain(ctx context.Context, start func(token C.uint64_t) *C.lb_error) error {
	drained := make(chan struct{})
	_, err := e.submit(func() { close(drained) }, start)
	e.beginDrain()
	if err != nil {
		return err
	}
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close ends every call of ours, cancels the handlers' contexts and frees the ports. To be kind to callers, drain first.
// Its error is always nil.
func (e *Endpoint) Close() error {
	e.closing.Do(func() {
		e.life.Lock()
		e.closed = true
		e.life.Unlock()
		C.lb_close(e.handle)
		e.polling.Wait()
		// Only the handlers still wait, for word of a cancellation.
		e.waiters.wakeAll()
		e.endOpen()
		e.life.Lock()
		defer e.life.Unlock()
		C.lb_free(e.handle)
		e.handle = nil
	})
	return nil
}
