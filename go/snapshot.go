package lanebreak

import (
	"bytes"
	"math/bits"
	"sync"
)

// maxMessageBytes is the library's limit.
const maxMessageBytes = 256 << 20

// spares has the memory of long snapshots that have been sent, by the logarithm of its size. Without them every long response
// would be garbage for the collector.
var spares [bits.UintSize]sync.Pool

// snapshot copies a response, whose handler may reuse its slice. Call release once a long copy is no longer read.
func snapshot(response []byte) (copied []byte, release func()) {
	if len(response) <= copyBytes {
		return bytes.Clone(response), func() {}
	}
	if len(response) > maxMessageBytes {
		// The library refuses it unread.
		return response, func() {}
	}
	class := bits.Len(uint(len(response) - 1))
	memory, _ := spares[class].Get().(*[]byte)
	if memory == nil {
		memory = new(make([]byte, 1<<class))
	}
	copied = (*memory)[:len(response)]
	// Go cannot stop a goroutine during one copy, so a collection would stop all others until a long one had ended.
	for done := 0; done < len(response); {
		done += copyPiece(copied[done:], response[done:])
	}
	return copied, func() { spares[class].Put(memory) }
}

// copyPiece is a call of its own, since that is where a goroutine can be stopped.
//
//go:noinline
func copyPiece(to, from []byte) int { return copy(to, from[:min(len(from), quickCopyBytes)]) }
