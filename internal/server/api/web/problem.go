package web

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/server/traffic"
)

// The three ways that a request ends.
const (
	saved   = "saved"
	refused = "refused"
	unknown = "unknown"
)

// problem is the body of every failure.
type problem struct {
	status  int
	Outcome string `json:"outcome"`
	Reason  string `json:"reason"`
	Detail  string `json:"detail"`

	Stream       string         `json:"stream,omitempty"`
	NextOffset   *wire.Offset   `json:"next_offset,omitempty"`
	LastSequence *wire.Sequence `json:"last_sequence,omitempty"`
	End          *wire.Index    `json:"end,omitempty"`
	Unsure       bool           `json:"unsure,omitempty"`

	Cursor     string         `json:"cursor,omitempty"`
	Position   *wire.Index    `json:"position,omitempty"`
	Generation *wire.Sequence `json:"generation,omitempty"`
}

func (p *problem) Error() string { return p.Outcome + ": " + p.Detail }

// refusalStatuses leaves out the refusals that pass, which are 503. None is 504, which is kept for unknown.
var refusalStatuses = map[wire.Code]int{
	wire.Invalid:          http.StatusBadRequest,
	wire.BadSetting:       http.StatusBadRequest,
	wire.NotIssued:        http.StatusBadRequest,
	wire.Unauthenticated:  http.StatusUnauthorized,
	wire.Denied:           http.StatusForbidden,
	wire.StreamEnded:      http.StatusConflict,
	wire.OverQuota:        http.StatusForbidden,
	wire.NoTopic:          http.StatusNotFound,
	wire.TopicExists:      http.StatusConflict,
	wire.SequenceGap:      http.StatusConflict,
	wire.SequenceConflict: http.StatusConflict,
	wire.WrongCluster:     http.StatusConflict,
	wire.ClientRetired:    http.StatusGone,
	wire.Gone:             http.StatusGone,
	wire.ConditionFailed:  http.StatusPreconditionFailed,
	wire.CursorChanged:    http.StatusPreconditionFailed,
	wire.TooLarge:         http.StatusRequestEntityTooLarge,
	wire.BeyondEnd:        http.StatusRequestedRangeNotSatisfiable,
	wire.DiskFull:         http.StatusInsufficientStorage,
}

func refuse(code wire.Code, format string, args ...any) *problem {
	return refusalOf(&wire.Result{Code: code, Detail: fmt.Sprintf(format, args...)})
}

// unsupported refuses what HTTP lets a request ask for, and this door cannot do.
func unsupported(status int, format string, args ...any) *problem {
	return &problem{status: status, Outcome: refused, Reason: "unsupported", Detail: fmt.Sprintf(format, args...)}
}

// asInvalid blames the request for an error, unless that is a problem already.
func asInvalid(err error, format string, args ...any) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	return refuse(wire.Invalid, "%s: %v", fmt.Sprintf(format, args...), err)
}

func refusalOf(result *wire.Result) *problem {
	p := &problem{
		status:  cmp.Or(refusalStatuses[result.Code], http.StatusServiceUnavailable),
		Outcome: refused, Reason: strings.ReplaceAll(result.Code.String(), " ", "_"), Detail: result.Detail,
	}
	switch result.Code {
	case wire.ConditionFailed, wire.StreamEnded:
		p.Stream, p.NextOffset = result.Stream, &result.Offset
	case wire.CursorChanged:
		p.Cursor, p.Position, p.Generation = result.Stream, &result.Index, &result.Sequence
	case wire.SequenceGap:
		p.LastSequence = &result.Sequence
	case wire.BeyondEnd:
		p.End = &result.Index
	case wire.Gone:
		p.Unsure = result.Unsure
	}
	return p
}

// failureOf is nil for a call that succeeded. An unknown outcome never shows the reason that its last try was
// refused for, so that testing for a reason cannot mistake it for a refusal.
func failureOf(outcome *caller.Outcome) error {
	switch outcome.Verdict {
	case caller.Succeeded:
		return nil
	case caller.Refused:
		return refusalOf(outcome.Result)
	}
	p := inDoubt(outcome.Result.Detail)
	if code := outcome.Result.Code; code == wire.Unchecked || code == wire.ClientRetired && outcome.Sequence != 0 {
		p.Reason = wire.Unchecked.String() // No retry can settle it.
		p.Detail = "the append may be in the log, and only a read can tell: " + outcome.Result.Detail
	}
	return p
}

func inDoubt(detail string) *problem {
	return &problem{
		status: http.StatusGatewayTimeout, Outcome: unknown, Reason: unknown,
		Detail: "the request may have taken effect, or may yet: " + detail,
	}
}

// problemOf never calls an error a refusal unless it is known to be one.
func problemOf(err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	return inDoubt(err.Error())
}

func (v *visit) fail(err error) {
	p := problemOf(err)
	sender := traffic.Caller{Protocol: traffic.HTTP}
	if v.user != nil {
		sender.User = v.user.Name
	}
	if !v.probe {
		v.Hub.Traffic.CountError(sender, p.Reason)
	}
	if p.status == http.StatusServiceUnavailable {
		v.response.Header().Set("Retry-After", "1")
	}
	v.replyWith(p.status, p)
}
