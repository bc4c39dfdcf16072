package lanebreak

/*
#include <lanebreak.h>

static void respond_all(lb_request **requests, uintptr_t responses, size_t count) {
	lb_error_free(lb_respond_all(requests, (lb_bytes *)responses, count));
}
*/
import "C"

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// A response waits for others for at most so many turns of the scheduler.
const maxYields = 4

// An outbox lets the short responses to requests that came together leave together. None waits for a timer, or for a handler
// that has started.
type outbox struct {
	// unstarted counts the requests whose goroutines are about to run.
	unstarted atomic.Int32

	mutex sync.Mutex
	open  *responses
}

type responses struct {
	arguments
	requests []*C.lb_request
	bodies   []C.lb_bytes
}

// send adds a response to the open batch. Whoever opened that sends it.
func (o *outbox) send(request *C.lb_request, body []byte) {
	o.mutex.Lock()
	opens := o.open == nil
	if opens {
		o.open = new(responses)
	}
	batch := o.open
	batch.requests, batch.bodies = append(batch.requests, request), append(batch.bodies, batch.bytes(body))
	o.mutex.Unlock()
	if !opens {
		return
	}
	for i := 0; i < maxYields && o.unstarted.Load() > 0; i++ {
		runtime.Gosched()
	}
	o.mutex.Lock()
	o.open = nil
	o.mutex.Unlock()
	C.respond_all(first(batch.requests), address(batch.bodies), C.size_t(len(batch.bodies)))
	batch.Unpin()
	runtime.KeepAlive(batch)
}
