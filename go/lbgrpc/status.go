package lbgrpc

import (
	"slices"
	"strings"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
)

// OutcomeKey is in the trailers of each status that the transport made, as "not-executed", "executed" or "unknown".
const OutcomeKey = "lanebreak-outcome"

const notExecuted, outcomeUnknown = "not-executed", "unknown"

// claim is a detail of each status in which the transport says whether the handler ran. Trailers do not travel with an error.
var claim = &errdetails.ErrorInfo{Domain: "lanebreak", Reason: "OUTCOME_KNOWN"}

// withClaim marks the status of a call that has this outcome.
func withClaim(err error, outcome string) error {
	if err == nil || outcome == "" || outcome == outcomeUnknown {
		return err
	}
	// This fails only for the code OK.
	marked, _ := status.Convert(err).WithDetails(claim)
	return marked.Err()
}

func isClaim(detail *anypb.Any) bool {
	var info errdetails.ErrorInfo
	return detail.UnmarshalTo(&info) == nil && proto.Equal(&info, claim)
}

// sendable makes a handler's error fit to be sent. The outcome of a call that the handler made says nothing of its own. And
// ServeHTTP panics on a status that has details, and text that is not UTF-8.
func sendable(err error) error {
	whole := status.Convert(err).Proto()
	if len(whole.GetDetails()) == 0 || whole.Code == int32(codes.OK) {
		return err
	}
	if slices.ContainsFunc(whole.Details, isClaim) {
		whole.Code, whole.Details = int32(codes.Unknown), slices.DeleteFunc(whole.Details, isClaim)
		whole.Message = "outcome unknown: another call, which this one relied on, failed: " + whole.Message
	}
	whole.Message = strings.ToValidUTF8(whole.Message, "\uFFFD")
	return status.ErrorProto(whole)
}
