package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

type order struct {
	ID              int
	Cancel, Streams bool
	StaysOpen       bool `json:"stays_open"`
	Method          string
	Sizes           []int
	TimeoutMs       time.Duration `json:"timeout_ms"`
	Metadata        [][2]string
}

// call makes the calls that the input orders, side by side, and prints how each ended.
func call(conn *grpc.ClientConn) {
	fmt.Println("ready")
	orders, cancels := json.NewDecoder(os.Stdin), map[int]context.CancelFunc{}
	for {
		var next order
		if orders.Decode(&next) != nil {
			return
		} else if next.Cancel {
			cancels[next.ID]()
			continue
		}
		ctx, cancel := context.WithCancel(context.Background())
		cancels[next.ID] = cancel
		go next.obey(ctx, conn)
	}
}

func (o *order) obey(ctx context.Context, conn *grpc.ClientConn) {
	var requests []*blob
	for nth, size := range o.Sizes {
		requests = append(requests, pattern(nth, size))
	}
	for _, pair := range o.Metadata {
		ctx = metadata.AppendToOutgoingContext(ctx, pair[0], fromLatin1(pair[1]))
	}
	if o.TimeoutMs > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, o.TimeoutMs*time.Millisecond)
		defer cancel()
	}
	var headers, trailers metadata.MD
	responses, err := o.exchange(ctx, conn, requests, grpc.Header(&headers), grpc.Trailer(&trailers))

	sizes, pairs, ending, details := []int{}, [][2]string{}, status.Convert(err), ""
	for nth, response := range responses {
		if sizes = append(sizes, -1); nth < len(requests) && bytes.Equal(response.Value, requests[nth].Value) {
			sizes[nth] = len(response.Value)
		}
	}
	for name, values := range metadata.Join(headers, trailers) {
		for _, value := range values {
			pairs = append(pairs, [2]string{name, toLatin1(value)})
		}
	}
	if len(ending.Proto().GetDetails()) > 0 {
		details = toLatin1(string(must(proto.Marshal(ending.Proto()))))
	}
	report(map[string]any{"id": o.ID, "code": ending.Code(), "text": ending.Message(), "details": details, "sizes": sizes, "metadata": pairs})
}

func (o *order) exchange(ctx context.Context, conn *grpc.ClientConn, requests []*blob, options ...grpc.CallOption) (responses []*blob, err error) {
	if !o.Streams {
		response := new(blob)
		if err := conn.Invoke(ctx, o.Method, requests[0], response, options...); err != nil {
			return nil, err
		}
		return []*blob{response}, nil
	}
	stream, err := conn.NewStream(ctx, &bothWays, o.Method, options...)
	if err != nil {
		return nil, err
	}
	go func() {
		// The responses say why any of this has failed.
		for _, request := range requests {
			_ = stream.SendMsg(request)
		}
		if !o.StaysOpen {
			_ = stream.CloseSend()
		}
	}()
	for {
		response := new(blob)
		if err := stream.RecvMsg(response); err == io.EOF {
			return responses, nil
		} else if err != nil {
			return responses, err
		}
		responses = append(responses, response)
	}
}

func pattern(start, size int) *blob {
	period := make([]byte, 251)
	for i := range period {
		period[i] = byte((start + i) % len(period))
	}
	return &blob{Value: bytes.Repeat(period, size/len(period)+1)[:size]}
}

func toLatin1(raw string) string {
	text := make([]rune, len(raw))
	for i := range text {
		text[i] = rune(raw[i])
	}
	return string(text)
}

func fromLatin1(text string) string {
	var raw []byte
	for _, each := range text {
		raw = append(raw, byte(each))
	}
	return string(raw)
}
