package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Every call that fails is exactly one of these, by errors.Is.
var (
	// ErrRefused means that the call changed nothing, and never will.
	ErrRefused = errors.New("refused")
	// ErrUnknown means that the call may have taken effect, or may yet.
	ErrUnknown = errors.New("outcome unknown")
)

// The reasons for a refusal. None of them matches an unknown outcome, even one whose last try was refused for that
// reason, so that testing for a reason can never mistake an unknown outcome for a refusal.
var (
	ErrUnavailable     = errors.New("the cluster was unavailable") // For as long as the call could wait.
	ErrDiskFull        = errors.New("the cluster's disks are full")
	ErrConditionFailed = errors.New("a condition does not hold")       // See Error.Stream and Error.NextOffset.
	ErrSequenceGap     = errors.New("the sequence number skips ahead") // See Error.LastSequence.
	ErrClientRetired   = errors.New("the client ID is retired")
	ErrTooLarge        = errors.New("too large")
	ErrInvalid         = errors.New("the request is invalid")
	ErrBeyondEnd       = errors.New("the read starts beyond the end") // See Error.End.
	ErrGone            = errors.New("the entries have been deleted")
	ErrStreamEnded     = errors.New("the stream is closed, or the condition is on one that was deleted") // See Error.Stream.
	ErrNoTopic         = errors.New("there is no such topic or partition")
	ErrTopicExists     = errors.New("the topic exists already")
	ErrNoKey           = errors.New("the topic has no record with this key, or the latest has no value")
	ErrNoCursor        = errors.New("there is no such cursor")
	ErrCursorChanged   = errors.New("the cursor is not as expected") // See Error.Cursor.
	ErrWrongCluster    = errors.New("the cluster is not the one that this client expects")
	ErrWrongVersion    = errors.New("the cluster speaks another version of the protocol")
	ErrUnsafe          = errors.New("the cluster cannot do that safely now")
	ErrUnauthenticated = errors.New("the cluster does not accept the user and password")
	ErrDenied          = errors.New("the user has no right to do that")
	// ErrOverQuota means that the call would give the user more streams, client IDs or other lasting state than it may
	// have. Appends to streams that exist, under an ID that exists, are never refused for this.
	ErrOverQuota = errors.New("the user is over a quota")
	// ErrSequenceConflict means that Batch.Sequence has already been saved with other contents, most likely by another
	// process that has the same client ID.
	ErrSequenceConflict = errors.New("the sequence number was saved with other contents")
	// ErrStranded means that an append under a named client ID has an unknown outcome that retrying cannot settle, or
	// that another process is using the ID. This client will number no more appends. Find out what was saved, with
	// LastSequence or by reading, and go on with a new Client.
	ErrStranded = errors.New("the client ID is stranded")
)

// ErrUnchecked matches an unknown outcome that no retry can settle. The append's number was used, or may have been, but the
// log no longer remembers for what: the append is too old, or its client ID has ended. Only a read can tell.
var ErrUnchecked = errors.New("the sequence number was used, and its contents cannot be checked")

// ErrClosed matches a call that Close ended or that came after it. Like a context's error, it goes with either outcome.
var ErrClosed = errors.New("the client or reader is closed")

// Error is the type of every error from a call.
type Error struct {
	Unknown bool   // Whether it is ErrUnknown, rather than ErrRefused.
	Detail  string // What happened, for people.

	// ClientID and Sequence identify an append whose outcome is unknown.
	ClientID string
	Sequence uint64

	Stream       string // With ErrConditionFailed and ErrStreamEnded, the stream
	NextOffset   uint64 // and its true next offset.
	LastSequence uint64 // With ErrSequenceGap, the last number saved.
	End          uint64 // With ErrBeyondEnd, the number of entries in the log.

	// Unsure, with ErrGone, says that the read may have lost nothing. What could have shown that is deleted or forgotten too.
	Unsure bool

	// Cursor, with ErrCursorChanged, has the true Name, Position and Generation. That is 0 if the cursor does not exist.
	Cursor Cursor

	reason error // The last answer or obstacle.
	cause  error // Why the client stopped waiting, if it did.
}

func (e *Error) outcome() error {
	if e.Unknown {
		return ErrUnknown
	}
	return ErrRefused
}

func (e *Error) Error() string {
	parts := []string{e.outcome().Error()}
	switch {
	case e.cause == context.DeadlineExceeded:
		parts = append(parts, "timed out")
	case e.cause == ErrUnchecked: // The detail says so.
	case e.cause != nil:
		parts = append(parts, e.cause.Error())
	case e.Unknown:
		parts = append(parts, "one try went unanswered, and a later one was turned down")
	}
	if e.Detail != "" {
		parts = append(parts, e.Detail)
	} else if e.reason != nil {
		parts = append(parts, e.reason.Error())
	}
	return strings.Join(parts, ": ")
}

// Is matches the outcome, the reason for a refusal, and ErrUnchecked, ErrClosed or the context's error if that ended the call.
func (e *Error) Is(target error) bool {
	return target != nil && (target == e.outcome() || target == e.cause || (target == e.reason && !e.Unknown))
}

var reasons = map[wire.Code]error{
	wire.DiskFull:         ErrDiskFull,
	wire.ConditionFailed:  ErrConditionFailed,
	wire.SequenceGap:      ErrSequenceGap,
	wire.SequenceConflict: ErrSequenceConflict,
	wire.StreamEnded:      ErrStreamEnded,
	wire.OverQuota:        ErrOverQuota,
	wire.ClientRetired:    ErrClientRetired,
	wire.TooLarge:         ErrTooLarge,
	wire.Invalid:          ErrInvalid,
	wire.NotIssued:        ErrInvalid,
	wire.BeyondEnd:        ErrBeyondEnd,
	wire.BadSetting:       ErrInvalid,
	wire.CursorChanged:    ErrCursorChanged,
	wire.TopicExists:      ErrTopicExists,
	wire.NoTopic:          ErrNoTopic,
	wire.Gone:             ErrGone,
	wire.WrongCluster:     ErrWrongCluster,
	wire.WrongVersion:     ErrWrongVersion,
	wire.Unauthenticated:  ErrUnauthenticated,
	wire.Denied:           ErrDenied,
	wire.Unsafe:           ErrUnsafe,
}

// checkNodeIDs refuses a number that would be taken for another node's.
func checkNodeIDs(ids ...int) error {
	for _, id := range ids {
		if id < 0 || int(wire.NodeID(id)) != id {
			return &Error{Detail: fmt.Sprintf("no node can have the ID %d", id), reason: ErrInvalid}
		}
	}
	return nil
}

// failure is nil for a call that succeeded. The context explains a cancellation.
func failure(ctx context.Context, outcome *caller.Outcome) error {
	if outcome.Verdict == caller.Succeeded {
		return nil
	}
	result := outcome.Result
	e := &Error{
		Unknown: outcome.Verdict == caller.Unknown, Detail: result.Detail, reason: reasons[result.Code],
		ClientID: outcome.Client, Sequence: uint64(outcome.Sequence), LastSequence: uint64(result.Sequence),
		Stream: result.Stream, NextOffset: uint64(result.Offset), End: uint64(result.Index), Unsure: result.Unsure,
	}
	if e.reason == nil {
		e.reason = ErrUnavailable
	}
	if result.Code == wire.CursorChanged {
		e.Cursor = Cursor{Name: result.Stream, Position: uint64(result.Index), Generation: uint64(result.Sequence)}
		e.Stream, e.End, e.LastSequence = "", 0, 0
	}
	if result.Code == wire.ClientRetired {
		e.LastSequence = 0 // The result has only a bound.
	}
	switch outcome.Cause {
	case caller.Answered:
		if e.Unknown && (result.Code == wire.Unchecked || result.Code == wire.ClientRetired && e.Sequence != 0) {
			e.cause = ErrUnchecked
		}
	case caller.TimedOut:
		e.cause = context.DeadlineExceeded
	case caller.Cancelled:
		e.cause = ctx.Err()
	case caller.ShutDown:
		e.cause, e.reason, e.Detail = ErrClosed, nil, ""
	case caller.Stranded:
		e.reason = ErrStranded
	}
	return e
}
