package lanebreak

/*
#include <lanebreak.h>

// Given a pointer, cgo would check all of the completions before each poll.
static lb_error *poll_into(lb_endpoint *endpoint, uintptr_t completions, size_t capacity, size_t *count) {
	return lb_poll(endpoint, (lb_completion *)completions, capacity, 0, count);
}
*/
import "C"

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
)

// waiters has what to do when each token completes. None of that may block, since one goroutine does it all.
type waiters struct {
	mutex   sync.Mutex
	last    C.uint64_t
	byToken map[C.uint64_t]func()
}

func (w *waiters) add(wake func()) C.uint64_t {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byToken == nil {
		w.byToken = map[C.uint64_t]func(){}
	}
	w.last++
	w.byToken[w.last] = wake
	return w.last
}

func (w *waiters) remove(token C.uint64_t) func() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wake := w.byToken[token]
	delete(w.byToken, token)
	return wake
}

func (w *waiters) wakeAll() {
	w.mutex.Lock()
	all := w.byToken
	w.byToken = nil
	w.mutex.Unlock()
	for _, wake := range all {
		wake()
	}
}

// submit has start begin something with a new token. Unless that fails, wake runs when the token completes.
func (e *Endpoint) submit(wake func(), start func(token C.uint64_t) *C.lb_error) (C.uint64_t, error) {
	e.life.RLock()
	defer e.life.RUnlock()
	if e.closed {
		return 0, closedError()
	}
	token := e.waiters.add(wake)
	err := takeError(start(token))
	if err != nil {
		e.waiters.remove(token)
	}
	return token, err
}

func (e *Endpoint) cancel(token C.uint64_t) {
	e.life.RLock()
	defer e.life.RUnlock()
	if !e.closed {
		C.lb_error_free(C.lb_cancel(e.handle, token))
	}
}

// startPolling starts the goroutine that reads packets and takes completions. It sleeps in Go's network poller, and so holds no
// thread. It ends with the last completion after a close.
func (e *Endpoint) startPolling() error {
	duplicate, _, errno := syscall.Syscall(syscall.SYS_FCNTL, uintptr(C.lb_descriptor(e.handle)), syscall.F_DUPFD_CLOEXEC, 0)
	if errno != 0 {
		return os.NewSyscallError("fcntl", errno)
	}
	// Go polls only a descriptor that does not block.
	err := syscall.SetNonblock(int(duplicate), true)
	file := os.NewFile(duplicate, "lanebreak")
	connection, _ := file.SyscallConn()
	// Setting a deadline fails if Go's poller has refused the file.
	if err = errors.Join(err, file.SetDeadline(time.Time{})); err != nil {
		return errors.Join(err, file.Close())
	}
	e.polling.Go(func() {
		defer file.Close()
		defer close(e.requests)
		var batch batch
		if err := connection.Read(func(uintptr) bool { return e.poll(&batch) }); err != nil {
			// Nothing could complete any more, so every call would hang.
			panic(err)
		}
	})
	return nil
}

// A batch is on the heap, where it does not move, since C is given its count.
type batch struct {
	completions [64]C.lb_completion
	count       C.size_t
}

// poll takes every completion, since a busy runtime seldom looks at its network poller. It reports whether the endpoint is
// closed, and nothing is left to complete.
func (e *Endpoint) poll(b *batch) bool {
	for {
		if err := e.pollOnce(b); b.count == 0 {
			return errors.Is(err, ErrClosed)
		}
	}
}

// pollFor takes completions until one is that of s, or none is left.
func (e *Endpoint) pollFor(s *submission) {
	e.life.RLock()
	defer e.life.RUnlock()
	for b := new(batch); !e.closed && !s.hasCompleted(); {
		if e.pollOnce(b) != nil || b.count == 0 {
			return
		}
	}
}

func (e *Endpoint) pollOnce(b *batch) error {
	err := takeError(C.poll_into(e.handle, address(b.completions[:]), C.size_t(len(b.completions)), &b.count))
	for _, completion := range b.completions[:b.count] {
		if completion.job != nil || completion.token == C.LB_GRPC_TOKEN {
			e.dispatch(completion.job)
		} else if completion.token == C.LB_STREAM_TOKEN {
			go e.serveStream()
		} else if wake := e.waiters.remove(completion.token); wake != nil {
			wake()
		}
	}
	return err
}
