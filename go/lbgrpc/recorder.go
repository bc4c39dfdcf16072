package lbgrpc

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lanebreak"
)

// A recorder is the [http.ResponseWriter] of one call. It takes whatever is set after the headers for trailers.
type recorder struct {
	request *lanebreak.GRPCRequest
	cancel  func()

	header http.Header
	// headers is nil until they are complete.
	headers, body []byte
	// isRefused says that the body is only ServeHTTP's reason.
	isRefused bool
	// err says why the response cannot be sent.
	err error
}

// record outlasts a panic outside the handler's own goroutine, as net/http does, for which ServeHTTP was written.
func (r *recorder) record(server http.Handler, request *http.Request) {
	defer func() {
		if reason := recover(); reason != nil {
			r.abandon(status.Errorf(codes.Internal, "lbgrpc: the gRPC server panicked: %v", reason))
		}
	}()
	server.ServeHTTP(r, request)
}

func (r *recorder) Header() http.Header { return r.header }

func (r *recorder) Flush() {
	if r.headers == nil {
		// ServeHTTP announces its own trailers here, before any values of the handler's.
		for _, own := range []string{"Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"} {
			if at := slices.Index(r.header["Trailer"], own); at >= 0 {
				r.header["Trailer"] = slices.Delete(r.header["Trailer"], at, at+1)
			}
		}
		r.headers = r.takeLines()
	}
}

func (r *recorder) Write(data []byte) (int, error) {
	if r.Flush(); len(r.body)+len(data) > prefixBytes+maxMessageBytes {
		r.abandon(status.Errorf(codes.ResourceExhausted, "lbgrpc: the response is longer than %d bytes", maxMessageBytes))
		return 0, r.err
	}
	r.body = append(r.body, data...)
	return len(data), nil
}

// WriteHeader is called only for a refusal, or for a handler's [grpc.SendHeader].
func (r *recorder) WriteHeader(code int) {
	if r.Flush(); code != http.StatusOK {
		r.isRefused = true
	} else if err := r.request.SendHeaders(r.headers); err != nil {
		r.abandon(unusableMetadata(err))
	}
}

func (r *recorder) abandon(err error) {
	r.err = err
	r.cancel()
}

func (r *recorder) hasStatus() bool { return r.header["Grpc-Status"] != nil }

func (r *recorder) send() {
	if r.isRefused {
		r.request.Refuse(uint32(codes.Internal), string(r.body))
	} else if err := r.request.Respond(r.headers, r.body, r.takeLines()); err != nil {
		r.fail(unusableMetadata(err), outcomeUnknown)
	}
}

// fail sends a status in place of what has been recorded.
func (r *recorder) fail(err error, outcome string) {
	trailers := statusLines(status.Convert(err))
	if outcome != "" {
		trailers = fmt.Appendf(trailers, "%s:%s\n", OutcomeKey, outcome)
	}
	if err := r.request.Respond(nil, nil, trailers); err != nil {
		// Only a tap handle's status can be too long, and this one is short.
		r.request.Refuse(uint32(codes.Internal), "the tap handle's status cannot be sent: "+err.Error())
	}
}

func unusableMetadata(err error) error {
	return status.Errorf(codes.Internal, "lbgrpc: cannot send the handler's metadata: %v", err)
}

// Neither a name nor a value may begin another field. The library refuses a name that has a space.
var inName, inValue = strings.NewReplacer("\n", " ", ":", " "), strings.NewReplacer("\n", " ", "\r", " ")

// takeLines removes the fields that have been set, and writes a line for each.
func (r *recorder) takeLines() []byte {
	lines := []byte{}
	for name, values := range r.header {
		name = inName.Replace(strings.TrimPrefix(name, http.TrailerPrefix))
		for _, value := range values {
			lines = fmt.Appendf(lines, "%s:%s\n", name, inValue.Replace(value))
		}
	}
	clear(r.header)
	return lines
}
