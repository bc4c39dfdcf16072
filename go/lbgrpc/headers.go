package lbgrpc

import (
	"bytes"
	"encoding/base64"
	"net/url"
	"slices"
	"strconv"
	"strings"

	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// gRPC's transport writes these headers itself, and drops them from a call's metadata. It also drops those that begin with a colon.
var reserved = map[string]bool{
	"content-type": true, "te": true, "user-agent": true, "grpc-timeout": true, "grpc-encoding": true,
	"grpc-accept-encoding": true, "grpc-message-type": true, "grpc-message": true, "grpc-status": true,
}

const baseContentType = "application/grpc"

// requestHeaders writes a line "name:value" for each header.
func requestHeaders(contentType string, md metadata.MD) ([]byte, error) {
	for name, values := range md {
		isText := !strings.HasSuffix(name, "-bin")
		isBad := name == "" || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789-_.") != "" ||
			isText && slices.ContainsFunc(values, isUnprintable)
		if isBad && len(values) > 0 && !isReserved(name) {
			return nil, status.Errorf(codes.Internal, "lbgrpc: the metadata %q has a character that gRPC does not allow", name)
		}
	}
	lines := appendLine(nil, "content-type", contentType)
	if accepted := acceptedEncodings(); accepted != "" {
		lines = appendLine(lines, "grpc-accept-encoding", accepted)
	}
	return appendMetadata(lines, md), nil
}

func isUnprintable(text string) bool {
	return strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' })
}

func isReserved(name string) bool { return reserved[name] || strings.HasPrefix(name, ":") }

// Neither a name nor a value may begin another field. The library refuses a name that has a space.
var inName, inValue = strings.NewReplacer("\n", " ", ":", " "), strings.NewReplacer("\n", " ", "\r", " ")

func appendMetadata(lines []byte, md metadata.MD) []byte {
	for name, values := range md {
		for i := 0; i < len(values) && !isReserved(name); i++ {
			lines = appendLine(lines, inName.Replace(name), inValue.Replace(encodeBinary(name, values[i])))
		}
	}
	return lines
}

func appendLine(lines []byte, name, value string) []byte {
	lines = slices.Grow(lines, len(name)+len(value)+2)
	return append(append(append(append(lines, name...), ':'), value...), '\n')
}

// parseLines reads headers up to an empty line or the end, and gives what follows them too.
func parseLines(text []byte) (metadata.MD, []byte) {
	md := metadata.MD{}
	for {
		line, rest, _ := bytes.Cut(text, []byte("\n"))
		if text = rest; len(line) == 0 {
			return md, rest
		}
		name, value, _ := strings.Cut(string(line), ":")
		md[name] = append(md[name], value)
	}
}

func encodeBinary(name, value string) string {
	if strings.HasSuffix(name, "-bin") {
		return base64.RawStdEncoding.EncodeToString([]byte(value))
	}
	return value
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

func take(md metadata.MD, name string) string {
	defer delete(md, name)
	return strings.Join(md[name], ",")
}

const detailsKey = "grpc-status-details-bin"

// appendStatus writes a status as trailers. As in grpc-go, details that cannot be marshalled are left out.
func appendStatus(lines []byte, given *status.Status) []byte {
	lines = appendLine(lines, "grpc-status", strconv.Itoa(int(given.Code())))
	if given.Message() != "" {
		lines = appendLine(lines, "grpc-message", url.PathEscape(strings.ToValidUTF8(given.Message(), "\uFFFD")))
	}
	if whole := given.Proto(); len(whole.GetDetails()) > 0 {
		if details, err := proto.Marshal(whole); err == nil {
			lines = appendLine(lines, detailsKey, encodeBinary(detailsKey, string(details)))
		}
	}
	return lines
}

// takeStatus removes the status from the trailers.
func takeStatus(trailers metadata.MD) *status.Status {
	code, err := strconv.ParseUint(take(trailers, "grpc-status"), 10, 31)
	if err != nil {
		return status.New(codes.Unknown, "lbgrpc: the response has no status")
	}
	message := take(trailers, "grpc-message")
	if code == uint64(codes.OK) {
		return nil
	}
	if decoded, err := url.PathUnescape(message); err == nil {
		message = decoded
	}
	if details, whole := take(trailers, detailsKey), new(spb.Status); details != "" &&
		proto.Unmarshal([]byte(details), whole) == nil && whole.Code == int32(code) {
		return status.FromProto(whole)
	}
	return status.New(codes.Code(code), message)
}
