package lanebreak

// #include <lanebreak.h>
import "C"

import (
	"context"
	"iter"
	"runtime"
	"strings"
	"time"
)

// A Peer says whom a call is for. [At] makes one, and so do the methods of a [Service].
type Peer struct {
	address, backup    string
	isNamed, hasBackup bool
	service            *Service
	key                string
	flags              C.uint32_t
}

// At is the endpoint at HOST:PORT.
func At(address string) Peer { return Peer{address: address, isNamed: true} }

// Or hedges the calls to a peer from [At]: they go to backup too if the peer is late. Only for methods that may run twice.
func (p Peer) Or(backup string) Peer {
	p.backup, p.hasBackup = backup, true
	return p
}

// OrNext lets a call by key move to the key's next member, instead of waiting for an owner that drains or restarts.
func (p Peer) OrNext() Peer {
	p.flags |= C.LB_OR_NEXT
	return p
}

// WithBackup hedges the calls to a service with another of its members. Only for methods that may run twice.
func (p Peer) WithBackup() Peer {
	p.flags |= C.LB_WITH_BACKUP
	return p
}

// HasReplicas tells whether more than one member of a service may answer its calls, as with [Service.Any] and [Peer.OrNext].
func (p Peer) HasReplicas() bool {
	return p.service != nil && !p.isNamed && (p.flags&C.LB_BY_KEY == 0 || p.flags&C.LB_OR_NEXT != 0)
}

// fill says in call whom it is for.
func (p *Peer) fill(call *C.lb_call, args *arguments) {
	if p.isNamed {
		call.peer = args.text(p.address)
	}
	if p.hasBackup {
		call.backup = args.text(p.backup)
	}
	if p.service != nil {
		// The pin keeps the service from being freed.
		args.Pin(p.service)
		call.service = p.service.handle
	}
	call.key, call.flags = args.bytes([]byte(p.key)), p.flags
}

// A Service is a set of servers that are called as one. A call that was not executed, because its member is draining or does
// not answer, is sent again within its deadline. No other call is, unless [Config.Idempotent] lists its method. A service needs
// no closing.
type Service struct {
	handle *C.lb_service
}

// NewService makes a service of members: "dns:HOST:PORT", "srv:NAME", "file:PATH", or each HOST:PORT with commas between them.
// It blocks while names are looked up, for at most two seconds.
func NewService(members string) (*Service, error) {
	var args arguments
	defer args.Unpin()
	service, text := new(Service), args.text(members)
	if args.err != nil {
		return nil, args.err
	}
	if err := takeError(C.lb_service_open(text, &service.handle)); err != nil {
		return nil, err
	}
	runtime.AddCleanup(service, func(handle *C.lb_service) { C.lb_service_free(handle) }, service.handle)
	return service, nil
}

// SetMembers replaces the members of a service that was made from a list. Only the keys of those that come or go move.
func (s *Service) SetMembers(members []string) error {
	var args arguments
	defer args.Unpin()
	args.Pin(s)
	var texts []*C.char
	for _, member := range members {
		texts = append(texts, args.text(member))
	}
	if args.err != nil {
		return args.err
	}
	return takeError(C.lb_service_set_members(s.handle, first(texts), C.size_t(len(texts))))
}

// Changes yields a service's members as they are now, and then again whenever they have changed. A reader that is late gets only the
// latest list. It ends with the context, or when the endpoint closes.
func (e *Endpoint) Changes(ctx context.Context, service *Service) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		// No list is written so, not even an empty one.
		members, isFollowed := ",", true
		for {
			members, isFollowed = e.nextMembers(ctx, service, members)
			if !isFollowed || !yield(strings.FieldsFunc(members, func(r rune) bool { return r == ',' })) {
				return
			}
		}
	}
}

func (e *Endpoint) nextMembers(ctx context.Context, service *Service, known string) (members string, ok bool) {
	var args arguments
	defer args.Unpin()
	result, completed := new(C.lb_result), make(chan struct{})
	args.Pin(service)
	args.Pin(result)
	token, err := e.submit(func() { close(completed) }, func(token C.uint64_t) *C.lb_error {
		return C.lb_service_watch(service.handle, e.handle, args.bytes([]byte(known)), result, token)
	})
	if err != nil {
		return "", false
	}
	defer context.AfterFunc(ctx, func() { e.cancel(token) })()
	<-completed
	defer C.lb_results_free(result, 1)
	return string(clone(result.response, time.Time{})), result.error == nil && ctx.Err() == nil
}

// ReportDraining has the service behind peer, if there is one, avoid a result's Member for a tenth of a second. It is for a
// protocol whose servers say in a response that they are draining.
func (e *Endpoint) ReportDraining(peer Peer, member string) {
	var args arguments
	defer args.Unpin()
	e.life.RLock()
	defer e.life.RUnlock()
	if peer.service != nil && !e.closed {
		args.Pin(peer.service)
		C.lb_error_free(C.lb_service_report_draining(peer.service.handle, e.handle, args.text(member)))
	}
}

// ByKey is the member that owns key, which may be any bytes. Every language places keys alike.
func (s *Service) ByKey(key string) Peer { return Peer{service: s, key: key, flags: C.LB_BY_KEY} }

// Any is a lightly loaded member, chosen anew for each call.
func (s *Service) Any() Peer { return Peer{service: s} }

// Member is the member of this name, and no other.
func (s *Service) Member(name string) Peer { return Peer{service: s, address: name, isNamed: true} }
