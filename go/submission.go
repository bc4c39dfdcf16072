package lanebreak

/*
#include <lanebreak.h>

typedef struct {
	lb_endpoint *endpoint;
	uintptr_t calls, results;
	size_t count;
	uint64_t timeout_us, token;
	lb_error *error;
	bool is_grpc, has_completed;
} step;

static step step_or_submit(step it) {
	it.error = lb_step_or_submit(it.endpoint, (lb_call *)it.calls, (lb_result *)it.results, it.count, it.timeout_us, it.token, &it.has_completed);
	return it;
}

// The last of the steps is zero.
static void submit_each(void *steps) {
	for (step *it = steps; it->endpoint; it++) {
		lb_call *calls = (lb_call *)it->calls;
		lb_result *results = (lb_result *)it->results;
		it->error = it->is_grpc ? lb_grpc_submit(it->endpoint, calls, results, it->timeout_us, it->token)
		                        : lb_submit(it->endpoint, calls, results, it->count, it->timeout_us, it->token);
	}
}

static void submit_together(step *steps) { lb_error_free(lb_together(submit_each, steps)); }

static void free_results(uintptr_t results, size_t count) { lb_results_free((lb_result *)results, count); }
*/
import "C"

import (
	"context"
	"sync"
	"time"
	"unsafe"
)

// A submission is a step in C's terms.
type submission struct {
	arguments
	calls           []C.lb_call
	results         []C.lb_result
	began, deadline time.Time
	// It is one unary call of gRPC, whose deadline may be zero for none.
	isGRPC bool

	// Once the library has it, token or err is set.
	submitted sync.WaitGroup
	token     C.uint64_t
	completed chan struct{}
}

func newSubmission(ctx context.Context, calls []Call) *submission {
	s := &submission{calls: make([]C.lb_call, len(calls)), results: make([]C.lb_result, len(calls)), completed: make(chan struct{})}
	// The time counts from here, however long the step then waits to enter the library.
	s.began = time.Now()
	s.deadline = s.began.Add(C.LB_MAX_TIMEOUT_US * time.Microsecond)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(s.deadline) {
		s.deadline = deadline
	}
	s.submitted.Add(1)
	s.Pin(first(s.calls))
	s.Pin(first(s.results))
	for i := range calls {
		call, raw := &calls[i], &s.calls[i]
		*raw = C.lb_call{method: s.text(call.Method), request: s.bytes(call.Request), metadata: s.bytes(call.Metadata)}
		call.Peer.fill(raw, &s.arguments)
		if call.Into != nil {
			s.Pin(first(call.Into))
			raw.into = C.lb_buffer{data: unsafe.Pointer(first(call.Into)), capacity: C.size_t(len(call.Into))}
		}
	}
	return s
}

// timeout is 0 only if there is none.
func (s *submission) timeout() C.uint64_t {
	if s.deadline.IsZero() {
		return 0
	}
	return C.uint64_t(max(time.Until(s.deadline).Microseconds(), 0) + 1)
}

func (s *submission) free() {
	C.free_results(address(s.results), C.size_t(len(s.results)))
	s.Unpin()
}

// run returns only once the library has let go of the calls' memory. Unless err is then set, the results are written.
func (e *Endpoint) run(ctx context.Context, s *submission) {
	hasCompany := e.openSteps.Add(1) > 1
	defer e.openSteps.Add(-1)
	if !hasCompany || len(s.calls) != 1 {
		// Beside other calls, polling would only take their processor time.
		e.start([]*submission{s}, !hasCompany && !s.isGRPC)
	} else if e.loneCalls.add(s) {
		go e.loneCalls.sendInTurn(true, e.startLoneCalls)
	}
	if s.hasCompleted() {
		return
	}
	var due <-chan time.Time
	if !s.isGRPC {
		// Of timers that fire together, only the last has its goroutine run next. So this one comes after the context's.
		due = time.After(time.Until(s.deadline) + time.Millisecond)
	}
	select {
	case <-s.completed:
	case <-ctx.Done():
		e.hurry(s)
	case <-due:
		e.hurry(s)
	}
}

// hurry completes a step that is due, or has been cancelled.
func (e *Endpoint) hurry(s *submission) {
	// The goroutine that polls, and one that sends a batch, get their processors by way of Go's global queue. In a busy
	// program that takes hundreds of milliseconds, so a step that is due does their work itself.
	e.loneCalls.flush(e.startLoneCalls)
	// At a deadline the library ends each call itself, and says what it knows of each.
	if s.deadline.IsZero() || time.Until(s.deadline) > 0 {
		s.submitted.Wait()
		e.cancel(s.token)
	}
	for patience := time.Millisecond; ; patience = min(2*patience, maxPollInterval) {
		e.pollFor(s)
		select {
		case <-s.completed:
			return
		case <-time.After(patience):
		}
	}
}

// A step that is due looks for its completion at least this often.
const maxPollInterval = 16 * time.Millisecond

func (s *submission) hasCompleted() bool {
	select {
	case <-s.completed:
		return true
	default:
		return false
	}
}

func (e *Endpoint) startLoneCalls(batch []*submission) { e.start(batch, false) }

// start crosses into C once for the whole batch. Only a batch of one may poll for its reply.
func (e *Endpoint) start(batch []*submission, polls bool) {
	e.life.RLock()
	defer e.life.RUnlock()
	steps := make([]C.step, len(batch)+1)
	for i, s := range batch {
		if e.closed {
			s.err = closedError()
			continue
		}
		s.token = e.waiters.add(func() { close(s.completed) })
		steps[i] = C.step{endpoint: e.handle, calls: address(s.calls), results: address(s.results), count: C.size_t(len(s.calls)), token: s.token}
		steps[i].timeout_us, steps[i].is_grpc = s.timeout(), C.bool(s.isGRPC)
	}
	if polls && !e.closed {
		steps[0] = C.step_or_submit(steps[0])
	} else {
		C.submit_together(&steps[0])
	}
	for i, s := range batch {
		if steps[i].error != nil {
			s.err = takeError(steps[i].error)
		}
		if e.closed || steps[i].error != nil || bool(steps[i].has_completed) {
			e.waiters.remove(s.token)
			close(s.completed)
		}
		s.submitted.Done()
	}
}
