package lanebreak

// #include <lanebreak.h>
import "C"

import (
	"context"
	"strconv"
	"time"
)

// An Outcome says whether the handler of a failed call ran. Each [Error] matches exactly one, by [errors.Is].
type Outcome string

func (o Outcome) Error() string { return string(o) }

const (
	// ErrNotExecuted says that the handler did not run and never will, so it is safe to call again.
	ErrNotExecuted Outcome = "not executed"
	// ErrExecuted says that the handler ran, once.
	ErrExecuted Outcome = "executed"
	// ErrOutcomeUnknown says that the handler may have run, or may still run, once.
	ErrOutcomeUnknown Outcome = "outcome unknown"
)

// A Kind says why something failed. Each [Error] matches exactly one, by [errors.Is]. Its number is that of C's lb_kind.
type Kind int

func (k Kind) Error() string { return "lanebreak: an error of kind " + strconv.Itoa(int(k)) }

// With these, the handler did not run.
const (
	ErrInvalidArgument Kind = C.LB_KIND_INVALID_ARGUMENT  // An argument or a setting is unusable.
	ErrSetup           Kind = C.LB_KIND_SETUP             // The endpoint or service cannot start.
	ErrUnresolved      Kind = C.LB_KIND_UNRESOLVED        // The peer's name has no usable address.
	ErrUnreachable     Kind = C.LB_KIND_UNREACHABLE       // The peer does not answer.
	ErrKeyMismatch     Kind = C.LB_KIND_KEY_MISMATCH      // The peer does not hold our key.
	ErrUntrusted       Kind = C.LB_KIND_UNTRUSTED         // One end does not accept the other's certificate.
	ErrUnknownAddress  Kind = C.LB_KIND_UNKNOWN_ADDRESS   // The peer does not know itself by this address.
	ErrVersionMismatch Kind = C.LB_KIND_VERSION_MISMATCH  // The peer speaks another version of the wire.
	ErrRequestTooLarge Kind = C.LB_KIND_REQUEST_TOO_LARGE // The request is over the limit.
	ErrForbidden       Kind = C.LB_KIND_FORBIDDEN         // The peer does not allow the method to our role.
	ErrUnknownMethod   Kind = C.LB_KIND_UNKNOWN_METHOD    // The peer does not serve the method.
	ErrOverloaded      Kind = C.LB_KIND_OVERLOADED        // The call could not have finished in time.
	ErrDraining        Kind = C.LB_KIND_DRAINING          // The peer is shutting down.
	ErrExpired         Kind = C.LB_KIND_EXPIRED           // The call's time ran out before it could start.
	ErrClosed          Kind = C.LB_KIND_CLOSED            // This endpoint is closed.
)

// With these, the handler ran.
const (
	ErrHandlerFailed    Kind = C.LB_KIND_HANDLER_FAILED     // It returned an error, or panicked.
	ErrInterrupted      Kind = C.LB_KIND_INTERRUPTED        // It was stopped by its deadline.
	ErrResponseRefused  Kind = C.LB_KIND_RESPONSE_REFUSED   // The response could not arrive in time.
	ErrResponseTooLarge Kind = C.LB_KIND_RESPONSE_TOO_LARGE // The response is over the limit, or longer than its buffer.
)

// With these, the handler may have run.
const (
	ErrTimedOut       Kind = C.LB_KIND_TIMED_OUT        // No answer came in time.
	ErrSessionLost    Kind = C.LB_KIND_SESSION_LOST     // The peer restarted.
	ErrClosedInFlight Kind = C.LB_KIND_CLOSED_IN_FLIGHT // This endpoint was closed meanwhile.
	ErrCancelled      Kind = C.LB_KIND_CANCELLED        // The call's context was cancelled.
)

// An Error is a call that has no response, or an endpoint or a service that could not start.
//
// It matches its Outcome and its Kind. It also matches [context.Canceled] if its context was cancelled, and
// [context.DeadlineExceeded] if its time ran out.
type Error struct {
	Outcome Outcome
	Kind    Kind
	// Status is the handler's own error, with ErrHandlerFailed.
	Status Status
	// RetryAfter says when there may be room, with ErrOverloaded.
	RetryAfter time.Duration
	// ResponseBytes is the length of a response that its buffer could not hold.
	ResponseBytes int

	message string
	cause   error
}

func (e *Error) Error() string { return "lanebreak: " + e.message }

// Is reports whether target is the error's outcome or kind.
func (e *Error) Is(target error) bool { return target == e.Outcome || target == e.Kind }

// Unwrap gives the error of the context or the system that lies behind this one, if any does.
func (e *Error) Unwrap() error { return e.cause }

// A Status is an error with a code, for a handler to return. Any other error reaches the caller as its text, with the code 0.
type Status struct {
	// Code is for programs to act on. Its meaning is the service's own.
	Code uint16
	// Message is for people. Its first 1,024 bytes travel.
	Message string
}

func (s *Status) Error() string { return s.Message }

var outcomes = [...]Outcome{
	C.LB_OUTCOME_NOT_EXECUTED: ErrNotExecuted, C.LB_OUTCOME_EXECUTED: ErrExecuted, C.LB_OUTCOME_UNKNOWN: ErrOutcomeUnknown,
}

func copyError(c *C.lb_error) *Error {
	e := &Error{
		Outcome:       outcomes[c.outcome],
		Kind:          Kind(c.kind),
		Status:        Status{uint16(c.status_code), C.GoString(c.status_message)},
		RetryAfter:    time.Duration(c.retry_after_us) * time.Microsecond,
		ResponseBytes: int(c.response_bytes),
		message:       C.GoString(c.message),
	}
	switch e.Kind {
	case ErrCancelled:
		e.cause = context.Canceled
	case ErrExpired, ErrInterrupted, ErrTimedOut:
		e.cause = context.DeadlineExceeded
	}
	return e
}

// takeError frees an error that a function of the library returned.
func takeError(c *C.lb_error) error {
	if c == nil {
		return nil
	}
	defer C.lb_error_free(c)
	return copyError(c)
}

func closedError() error {
	return &Error{Kind: ErrClosed, Outcome: ErrNotExecuted, message: "not executed: this endpoint is closed"}
}

func invalid(why string) error {
	return &Error{Kind: ErrInvalidArgument, Outcome: ErrNotExecuted, message: why}
}
