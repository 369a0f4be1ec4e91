package client

import (
	"errors"
	"strings"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
)

// An Outcome says how a call ended.
type Outcome string

// The outcomes.
const (
	Committed Outcome = "committed" // a majority of replicas saved it
	Aborted   Outcome = "aborted"   // the move was undone; the task runs on its source
	Lost      Outcome = "lost"      // the move began, and no copy of the task is left
	Refused   Outcome = "refused"   // it did not happen and never will
	Unknown   Outcome = "unknown"   // it may yet commit; ask again with the same request id
)

// A Reason says why a call was refused, or why its outcome is not known.
type Reason string

// The reasons.
const (
	NoMajority      Reason = "no_majority"      // no leader with a majority was reached
	Overloaded      Reason = "overloaded"       // the leader's queue is full, or it is not yet whole after a restore
	NotFound        Reason = "not_found"        // no such task, host, rack or router
	VersionMismatch Reason = "version_mismatch" // the expected version or incarnation is not current
	Moving          Reason = "moving"           // the task has an open move
	NoTarget        Reason = "no_target"        // no host qualifies
	WrongState      Reason = "wrong_state"      // such as a restart of a task that is not lost
	Conflict        Reason = "conflict"         // the locator or request id belongs to another
	Forgotten       Reason = "forgotten"        // with Unknown: the store can no longer tell, so look at its state
	StaleTerm       Reason = "stale_term"       // another scheduler is in charge
	Invalid         Reason = "invalid"          // the request is malformed or over a limit
	Denied          Reason = "denied"           // the client's role may not make this call
	OutOfRange      Reason = "out_of_range"     // the store does not hold a watch's revision
	Interrupted     Reason = "interrupted"      // the context ended or the client was closed
)

// An Error is any end of a call but success. A read that fails is Refused.
type Error struct {
	Outcome Outcome
	Reason  Reason
	Cause   Cause // of an abort or a loss
	// Detail is the store's explanation, for people.
	Detail string
	// RequestID is the id to repeat a write with. It is empty for a read.
	RequestID string
	// Err is the underlying failure, if the store gave no result.
	Err error
}

func (e *Error) Error() string {
	text := string(e.Outcome)
	if e.Reason != "" {
		text += " (" + strings.ReplaceAll(string(e.Reason), "_", " ") + ")"
	}
	switch {
	case e.Detail != "":
		text += ": " + e.Detail
	case e.Err != nil:
		text += ": " + e.Err.Error()
	}
	return text
}

func (e *Error) Unwrap() error { return e.Err }

// OutcomeOf returns the outcome of the call that returned err: Committed for
// nil, and Unknown for an error from elsewhere.
func OutcomeOf(err error) Outcome {
	if err == nil {
		return Committed
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Outcome
	}
	return Unknown
}

// ReasonOf returns the reason in err, or "" if it has none.
func ReasonOf(err error) Reason {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Reason
	}
	return ""
}

// interrupted returns the error of a call that was cut short while failing with e.
func (e *Error) interrupted(cause error) *Error {
	detail := cause.Error()
	if last := e.Err; last != nil && !errors.Is(last, cause) {
		detail += ", after: " + last.Error()
	} else if e.Detail != "" {
		detail += ", after: " + e.Detail
	}
	return &Error{Outcome: e.Outcome, Reason: Interrupted, Detail: detail, Err: cause}
}

func invalid(detail string) error { return &Error{Outcome: Refused, Reason: Invalid, Detail: detail} }

func outcomeFrom(o perchv1.Outcome) Outcome {
	switch outcome := nameOf[Outcome](o, "OUTCOME_"); outcome {
	case Committed, Aborted, Lost, Refused:
		return outcome
	}
	return Unknown // as is one that a later release added
}

func resultError(result *perchv1.Result) error {
	outcome := outcomeFrom(result.GetOutcome())
	if outcome == Committed {
		return nil
	}
	return &Error{Outcome: outcome, Reason: nameOf[Reason](result.GetReason(), "REASON_"), Cause: causeFrom(result.GetCause()), Detail: result.GetDetail()}
}

// The codes with which a server turns a request away before acting on it.
var rejections = map[connect.Code]Reason{
	connect.CodeInvalidArgument:    Invalid,
	connect.CodeResourceExhausted:  Invalid,
	connect.CodeUnimplemented:      Invalid,
	connect.CodePermissionDenied:   Denied,
	connect.CodeNotFound:           NotFound,
	connect.CodeOutOfRange:         OutOfRange,
	connect.CodeFailedPrecondition: WrongState,
}

// rejected returns the refusal in an RPC error, or nil if it is not one.
func rejected(err error) *Error {
	rpcErr, ok := errors.AsType[*connect.Error](err)
	if !ok || !connect.IsWireError(err) {
		return nil
	}
	reason, ok := rejections[rpcErr.Code()]
	if !ok {
		return nil
	}
	return &Error{Outcome: Refused, Reason: reason, Detail: rpcErr.Message(), Err: err}
}
