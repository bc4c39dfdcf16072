package lanebreak

import (
	"bytes"
	"math/bits"
	"sync"
	"unsafe"
)

// maxMessageBytes is the library's limit.
const maxMessageBytes = 256 << 20

// spares has the memory of long snapshots that have been sent, by the logarithm of its size. Without them every long response
// would be garbage for the collector.
var spares [bits.UintSize]sync.Pool

// An origin is the memory that a copy was made from. It does not keep that memory alive.
type origin struct {
	start  uintptr
	length int
}

// A longCopy is shared by the responses that came from one origin and had the same bytes. So a shard that goes to many callers
// is held once, and counts once against the endpoint's memory.
type longCopy struct {
	origin origin
	memory *[]byte
	filled chan struct{}
	// users is guarded by copiesLock.
	users int
}

var (
	copiesLock   sync.Mutex
	latestCopies = map[origin]*longCopy{}
)

// snapshot copies a response, whose handler may reuse its slice. Call release once a long copy is no longer read.
func snapshot(response []byte) (copied []byte, release func()) {
	if len(response) <= copyBytes {
		return bytes.Clone(response), func() {}
	}
	if len(response) > maxMessageBytes {
		// The library refuses it unread.
		return response, func() {}
	}
	from := origin{uintptr(unsafe.Pointer(first(response))), len(response)}
	for outdated := (*longCopy)(nil); ; {
		it, isNew := useCopy(from, outdated)
		if isNew {
			it.fill(response)
		}
		<-it.filled
		if copied = (*it.memory)[:len(response)]; isNew || inPieces(copied, response, bytes.Equal) {
			return copied, it.release
		}
		it.release()
		outdated = it
	}
}

// useCopy adds a user to the latest copy from an origin. If there is none, or it is the outdated one, it makes one to be filled.
func useCopy(from origin, outdated *longCopy) (it *longCopy, isNew bool) {
	copiesLock.Lock()
	defer copiesLock.Unlock()
	it = latestCopies[from]
	if isNew = it == nil || it == outdated; isNew {
		it = &longCopy{origin: from, filled: make(chan struct{})}
		latestCopies[from] = it
	}
	it.users++
	return it, isNew
}

func sizeClass(length int) int { return bits.Len(uint(length - 1)) }

func (c *longCopy) fill(response []byte) {
	class := sizeClass(len(response))
	if c.memory, _ = spares[class].Get().(*[]byte); c.memory == nil {
		c.memory = new(make([]byte, 1<<class))
	}
	inPieces(*c.memory, response, func(to, from []byte) bool { return copy(to, from) > 0 })
	close(c.filled)
}

func (c *longCopy) release() {
	copiesLock.Lock()
	defer copiesLock.Unlock()
	if c.users--; c.users > 0 {
		return
	}
	if latestCopies[c.origin] == c {
		delete(latestCopies, c.origin)
	}
	spares[sizeClass(c.origin.length)].Put(c.memory)
}

// inPieces gives work each piece of a response and of its copy, until work returns false. Go cannot stop a goroutine during one
// copy or comparison, so a collection would stop all others until a long one had ended. A call is where it can be stopped.
//
//go:noinline
func inPieces(copied, response []byte, work func(copied, response []byte) bool) bool {
	for start := 0; start < len(response); start += quickCopyBytes {
		if end := min(start+quickCopyBytes, len(response)); !work(copied[start:end], response[start:end]) {
			return false
		}
	}
	return true
}
