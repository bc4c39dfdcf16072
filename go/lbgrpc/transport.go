package lbgrpc

import (
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// transportStream is what this package uses of grpc-go's own stream. [grpc.SetSendCompressor] takes no other type.
type transportStream interface {
	grpc.ServerTransportStream
	Header() (metadata.MD, error)
	SendCompress() string
}

// A lazyTransport has a run's headers, trailers and compressor. Most handlers set none, so it is made when it is first asked for.
type lazyTransport struct {
	mutex  sync.Mutex
	stream transportStream
	// The stream tells of a SendHeader on writes, until closed is. sender waits for those.
	closed   chan struct{}
	sender   sync.WaitGroup
	isClosed bool
}

func (r *run) transportStream() transportStream {
	t := &r.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.stream != nil {
		return t.stream
	}
	writes, closed := make(chan func()), make(chan struct{})
	stream := r.server.fields.newStream(r.request.Method, strings.Join(r.accepted, ","), writes, closed)
	if t.stream, t.closed = stream, closed; t.isClosed {
		close(closed)
		return stream
	}
	t.sender.Go(func() {
		for {
			select {
			case <-writes:
				headers, _ := r.server.fields.metadataOf(stream)
				r.request.SendHeaders(r.headerLines(headers))
			case <-closed:
				return
			}
		}
	})
	return stream
}

// ifMade gives the stream, or nil if nobody has asked for it.
func (t *lazyTransport) ifMade() transportStream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.stream
}

func (t *lazyTransport) compression() string {
	if stream := t.ifMade(); stream != nil {
		return stream.SendCompress()
	}
	return ""
}

// closeTransport waits for any headers that are being sent. The first time, it gives the metadata that the handler has set.
func (r *run) closeTransport() (headers, trailers metadata.MD) {
	t := &r.transport
	t.mutex.Lock()
	isOpen := t.stream != nil && !t.isClosed
	t.isClosed = true
	t.mutex.Unlock()
	if !isOpen {
		return nil, nil
	}
	close(t.closed)
	t.sender.Wait()
	return r.server.fields.metadataOf(t.stream)
}
