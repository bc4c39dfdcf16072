package lanebreak

// #include <lanebreak.h>
import "C"

import (
	"runtime"
	"strings"
	"unsafe"
)

// arguments pins the memory that C is given.
type arguments struct {
	runtime.Pinner
	// arena holds many texts, so that they share an allocation and a pin.
	arena []byte
	// err is set if a text cannot be passed.
	err error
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

// address gives that of an array on the heap as a number. Given a pointer, cgo would follow it to the user's buffers, and panic if one
// of them is a field of a struct that has pointers too.
func address[T any](array []T) C.uintptr_t {
	return C.uintptr_t(uintptr(unsafe.Pointer(first(array))))
}

func first[T any](array []T) *T { return unsafe.SliceData(array) }

// clone copies the library's memory.
func clone(bytes C.lb_bytes) []byte {
	return C.GoBytes(bytes.data, C.int(bytes.length))
}
