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

// add puts an item in the open batch. It reports whether that opened the batch, whose opener must then see to its sending.
func (o *outbox[T]) add(item T) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.open = append(o.open, item)
	return len(o.open) == 1
}

// sendInTurn sends the open batch after the last, and after letting other goroutines run if more items are expected.
func (o *outbox[T]) sendInTurn(expectsMore bool, send func([]T)) {
	if expectsMore {
		runtime.Gosched()
	}
	o.sending.Lock()
	defer o.sending.Unlock()
	o.flush(send)
}

// flush sends the open batch, if there is one.
func (o *outbox[T]) flush(send func([]T)) {
	o.mutex.Lock()
	batch := o.open
	o.open = nil
	o.mutex.Unlock()
	if batch != nil {
		send(batch)
	}
}
