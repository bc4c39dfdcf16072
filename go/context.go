package lanebreak

// #include <lanebreak.h>
import "C"

import (
	"context"
	"math"
	"sync"
	"time"
)

// A handlerContext sets its timer and its watch only when it is first asked whether it has ended. A quick handler seldom asks,
// and a timer wakes a thread.
type handlerContext struct {
	endpoint *Endpoint
	request  *C.lb_request
	deadline time.Time
	// The sender of a one-way message waits only until it starts, so the deadline is not the context's.
	isOneWay bool

	starting sync.Once
	started  context.Context
	cancel   context.CancelFunc
	token    C.uint64_t
}

var cancelled = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func newContext(endpoint *Endpoint, request *C.lb_request, started time.Time) *handlerContext {
	deadline := started.Add(time.Duration(request.time_left_us) * time.Microsecond)
	return &handlerContext{endpoint: endpoint, request: request, deadline: deadline, isOneWay: bool(C.lb_is_one_way(request))}
}

func (c *handlerContext) Deadline() (time.Time, bool) {
	if c.isOneWay {
		return time.Time{}, false
	}
	return c.deadline, true
}

func (c *handlerContext) Done() <-chan struct{} { return c.start().Done() }
func (c *handlerContext) Err() error            { return c.start().Err() }
func (c *handlerContext) Value(key any) any     { return c.start().Value(key) }

func (c *handlerContext) start() context.Context {
	c.starting.Do(func() {
		if c.isOneWay {
			c.started, c.cancel = context.WithCancel(context.Background())
		} else {
			c.started, c.cancel = context.WithDeadline(context.Background(), c.deadline)
		}
		var err error
		c.token, err = c.endpoint.submit(c.cancel, func(token C.uint64_t) *C.lb_error { return C.lb_watch(c.request, token) })
		if err != nil {
			c.cancel()
		}
	})
	return c.started
}

// end must come before the request is answered, which frees it.
func (c *handlerContext) end() {
	c.starting.Do(func() { c.started = cancelled })
	if c.cancel != nil {
		c.cancel()
		c.endpoint.waiters.remove(c.token)
	}
}

// A servedContext is that of a stream's handler, or a gRPC call's. Its deadline is known only once the library may cancel it.
type servedContext struct {
	context.Context
	cancel context.CancelFunc
	mutex  sync.Mutex
	// deadline is zero if there is none.
	deadline time.Time
}

func newServedContext() *servedContext {
	c := new(servedContext)
	c.Context, c.cancel = context.WithCancel(context.Background())
	return c
}

// setDeadline takes the library's word, in which 0 is none.
func (c *servedContext) setDeadline(from time.Time, leftUs C.uint64_t) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if leftUs > 0 {
		c.deadline = from.Add(time.Duration(min(leftUs, math.MaxInt64/1000)) * time.Microsecond)
	}
}

// giveUp cancels the context, unless it is about to blame its deadline.
func (c *servedContext) giveUp() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.deadline.IsZero() || time.Until(c.deadline) > 0 {
		c.cancel()
	}
}

func (c *servedContext) timed() (context.Context, context.CancelFunc) {
	if c.deadline.IsZero() {
		return c.Context, c.cancel
	}
	return context.WithDeadline(c.Context, c.deadline)
}
