package lanebreak

import (
	"runtime"
	"sync"
)

// An outbox lets the calls or responses of many goroutines leave together, in shared packets. Nothing in it waits for a timer.
type outbox[T any] struct {
	// One batch fills while the last is being sent.
	sending sync.Mutex

	mutex sync.Mutex
	open  []T
}

// add puts an item in the open batch. Whoever opened that sends it, after letting other goroutines run if more are expected.
func (o *outbox[T]) add(item T, expectsMore bool, send func([]T)) {
	o.mutex.Lock()
	o.open = append(o.open, item)
	opened := len(o.open) == 1
	o.mutex.Unlock()
	if !opened {
		return
	}
	if expectsMore {
		runtime.Gosched()
	}
	o.sending.Lock()
	defer o.sending.Unlock()
	o.mutex.Lock()
	batch := o.open
	o.open = nil
	o.mutex.Unlock()
	send(batch)
}
