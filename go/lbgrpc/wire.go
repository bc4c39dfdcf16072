package lbgrpc

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// A gRPC call is a Lanebreak call to its full method name. The client names it by a random ticket. A header is a line "name:value".
//
//	metadata = ticket "\n" headers
//	request  = message, with gRPC's prefix
//	response = message headers "\n" trailers "\n" length:u32, where the big-endian length is the message's, with its prefix
//
// If the handler is slow, the response has only the trailer pendingKey. Then, or after a timeout, the client calls the method
// again with no request and with askVerb in place of the headers, until it gets a status. Its last call has releaseVerb.
const (
	askVerb, releaseVerb = "ask", "release"
	pendingKey           = "lanebreak-pending"
	// This trailer says that the server refused the call because it is stopping.
	stoppingKey = "lanebreak-stopping"
)

func encodeResponse(message, lines []byte) []byte {
	return binary.BigEndian.AppendUint32(append(message, lines...), uint32(len(message)))
}

// failure is a response with a status that the transport made. More trailers may follow the outcome.
func failure(code codes.Code, outcome, message string) []byte {
	return encodeResponse(nil, fmt.Appendf(nil, "\ngrpc-status:%d\ngrpc-message:%s\n%s:%s\n", code, url.PathEscape(message), OutcomeKey, outcome))
}

func decodeResponse(response []byte) (message []byte, headers, trailers metadata.MD, err error) {
	end := len(response) - 4
	if end < 0 || int(binary.BigEndian.Uint32(response[end:])) > end {
		return nil, nil, nil, errors.New("its length is wrong")
	}
	message = response[:binary.BigEndian.Uint32(response[end:])]
	headers, rest := parseLines(string(response[len(message):end]))
	trailers, _ = parseLines(rest)
	return message, headers, trailers, errors.Join(decodeBinary(headers), decodeBinary(trailers))
}

// gRPC's transport writes these headers itself, and drops them from a call's metadata. It also drops those that begin with a colon.
var reserved = map[string]bool{
	"content-type": true, "te": true, "user-agent": true, "grpc-timeout": true, "grpc-encoding": true,
	"grpc-accept-encoding": true, "grpc-message-type": true, "grpc-message": true, "grpc-status": true,
}

// requestHeaders writes a first call's metadata.
func requestHeaders(ctx context.Context, ticket, contentType string, md metadata.MD) ([]byte, error) {
	lines := fmt.Appendf(nil, "%s\ncontent-type:%s\nte:trailers\n", ticket, contentType)
	if deadline, ok := ctx.Deadline(); ok {
		lines = fmt.Appendf(lines, "grpc-timeout:%s\n", encodeTimeout(time.Until(deadline)))
	}
	for name, values := range md {
		if reserved[name] || strings.HasPrefix(name, ":") {
			continue
		}
		for _, value := range values {
			if strings.HasSuffix(name, "-bin") {
				value = base64.RawStdEncoding.EncodeToString([]byte(value))
			}
			if name == "" || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789-_.") != "" ||
				strings.ContainsFunc(value, func(r rune) bool { return r < ' ' || r > '~' }) {
				return nil, status.Errorf(codes.Internal, "lbgrpc: the metadata %q has a character that gRPC does not allow", name)
			}
			lines = fmt.Appendf(lines, "%s:%s\n", name, value)
		}
	}
	return lines, nil
}

// encodeTimeout rounds up, to the finest unit that needs at most eight digits.
func encodeTimeout(left time.Duration) string {
	for i, unit := range []time.Duration{time.Microsecond, time.Millisecond, time.Second} {
		if count := max(left, 0)/unit + 1; count < 1e8 {
			return fmt.Sprintf("%d%c", count, "umS"[i])
		}
	}
	return fmt.Sprintf("%dH", left/time.Hour+1)
}

// parseLines reads headers up to an empty line or the end, and gives what follows them too.
func parseLines(text string) (metadata.MD, string) {
	md := metadata.MD{}
	for {
		line, rest, _ := strings.Cut(text, "\n")
		if text = rest; line == "" {
			return md, rest
		}
		name, value, _ := strings.Cut(line, ":")
		md[name] = append(md[name], value)
	}
}

func decodeBinary(md metadata.MD) error {
	for name, values := range md {
		for i := 0; i < len(values) && strings.HasSuffix(name, "-bin"); i++ {
			decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(values[i], "="))
			if err != nil {
				return err
			}
			values[i] = string(decoded)
		}
	}
	return nil
}

// takeStatus removes the status from the trailers.
func takeStatus(trailers metadata.MD) *status.Status {
	take := func(name string) string {
		defer delete(trailers, name)
		return strings.Join(trailers[name], ",")
	}
	code, err := strconv.ParseUint(take("grpc-status"), 10, 31)
	if err != nil {
		return status.New(codes.Unknown, "lbgrpc: the response has no status")
	}
	message := take("grpc-message")
	if decoded, err := url.PathUnescape(message); err == nil {
		message = decoded
	}
	if details, whole := take("grpc-status-details-bin"), new(spb.Status); details != "" &&
		proto.Unmarshal([]byte(details), whole) == nil && whole.Code == int32(code) {
		return status.FromProto(whole)
	}
	return status.New(codes.Code(code), message)
}
