package lbgrpc

import (
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// OutcomeKey is in the trailers of each status that the transport made, as "not-executed", "executed" or "unknown".
const OutcomeKey = "lanebreak-outcome"

const notExecuted, outcomeUnknown = "not-executed", "unknown"

// sendable makes a handler's error fit to be sent. The outcome of a call that the handler made says nothing of its own. The
// library knows that too, but does not see the calls of the HTTP/2 listener. And gRPC drops the details of a status
// whose text is not UTF-8.
func (f *serverFields) sendable(ctx context.Context, err error) error {
	given, _ := status.FromError(err)
	isPassedOn := f.withdrawOutcome(ctx, given.Code())
	if given.Code() == codes.OK {
		return err
	}
	whole := given.Proto()
	// The library ends the text of each status that claims an outcome so.
	if isPassedOn || strings.Contains(whole.Message, fmt.Sprintf("(lanebreak-%d)", whole.Code)) {
		whole.Code, whole.Message = int32(codes.Unknown), "outcome unknown: another call, which this one relied on, failed: "+whole.Message
	} else if len(whole.Details) == 0 || utf8.ValidString(whole.Message) {
		return err
	}
	whole.Message = strings.ToValidUTF8(whole.Message, "\uFFFD")
	return status.ErrorProto(whole)
}

// withdrawOutcome takes another call's outcome out of the trailers that a handler has set. It reports whether the handler has
// that call's code too, and the one that clients retry.
func (f *serverFields) withdrawOutcome(ctx context.Context, code codes.Code) bool {
	if r := runOf(ctx); r != nil && r.transport.ifMade() == nil {
		return false
	}
	stream := grpc.ServerTransportStreamFromContext(ctx)
	mutex := f.metadataMutex.of(stream)
	mutex.Lock()
	defer mutex.Unlock()
	trailers := *f.trailers.of(stream)
	if take(trailers, OutcomeKey) == "" || code != codes.Unavailable {
		return false
	}
	trailers.Set(OutcomeKey, outcomeUnknown)
	return true
}
