package lanebreak

// #include <lanebreak.h>
// #include <string.h>
import "C"

import (
	"runtime"
	"strings"
	"sync"
	"time"
	"unsafe"
)

const quickCopyBytes = 256 << 10

// arguments pins the memory that C is given.
type arguments struct {
	pinner *runtime.Pinner
	// arena holds many texts, so that they share an allocation and a pin.
	arena []byte
	// err is set if a text cannot be passed.
	err error
}

// A new pinner costs a finalizer.
var pinners = sync.Pool{New: func() any { return new(runtime.Pinner) }}

func (a *arguments) Pin(pointer any) {
	if a.pinner == nil {
		a.pinner = pinners.Get().(*runtime.Pinner)
	}
	a.pinner.Pin(pointer)
}

func (a *arguments) Unpin() {
	if pinner := a.pinner; pinner != nil {
		a.pinner = nil
		pinner.Unpin()
		pinners.Put(pinner)
	}
}

func (a *arguments) bytes(data []byte) C.lb_bytes {
	if len(data) == 0 {
		return C.lb_bytes{}
	}
	a.Pin(&data[0])
	return C.lb_bytes{data: unsafe.Pointer(&data[0]), length: C.size_t(len(data))}
}

func (a *arguments) text(text string) *C.char {
	if strings.IndexByte(text, 0) >= 0 {
		a.err = invalid("an address, a method or a setting contains a NUL")
	}
	if len(a.arena)+len(text) >= cap(a.arena) {
		a.arena = make([]byte, 0, 4*cap(a.arena)+len(text)+48)
		a.Pin(unsafe.SliceData(a.arena))
	}
	start := len(a.arena)
	a.arena = append(append(a.arena, text...), 0)
	return (*C.char)(unsafe.Pointer(&a.arena[start]))
}

// printable makes any text fit to be passed.
func printable(text string) string {
	return strings.ReplaceAll(strings.ToValidUTF8(text, "\uFFFD"), "\x00", "\uFFFD")
}

// address gives that of an array on the heap as a number. Given a pointer, cgo would follow it to the user's buffers, and panic if one
// of them is a field of a struct that has pointers too.
func address[T any](array []T) C.uintptr_t {
	return C.uintptr_t(uintptr(unsafe.Pointer(first(array))))
}

func first[T any](array []T) *T { return unsafe.SliceData(array) }

// longCopies has a place for each long copy that may run at once. Many shards end together, and their copies would take every
// processor from the short calls.
var longCopies = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// clone copies the library's memory. A long copy waits for its place for at most half of the time until any deadline.
func clone(bytes C.lb_bytes, deadline time.Time) []byte {
	if bytes.length <= quickCopyBytes {
		return C.GoBytes(bytes.data, C.int(bytes.length))
	}
	var due <-chan time.Time
	if !deadline.IsZero() {
		due = time.After(time.Until(deadline) / 2)
	}
	select {
	case longCopies <- struct{}{}:
		defer func() { <-longCopies }()
	case <-due:
	}
	// Go cannot stop a goroutine during a copy of its own, so a collection would stop all others for that long.
	data := make([]byte, bytes.length)
	C.memcpy(unsafe.Pointer(&data[0]), bytes.data, bytes.length)
	return data
}
