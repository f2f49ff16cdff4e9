// Package trail words the events of the audit trail, which a cluster with users keeps in wire.AuditStream.
//
// The leader puts a change's event in the frame that has the change. So the log has both or neither, and a retry, which
// finds the change made, makes no second event. Rejections change nothing, and come later and at a bounded rate: see [Tally].
//
// An event is made only of the fields that are named here. So none has a password, a token, or an entry's key or value.
// See journal/decisions/security/audit-trail.md.
package trail

import (
	"tideline/internal/core/base/jsonline"
	"tideline/internal/core/wire"
)

// Event is the value of one entry, as JSON.
type Event struct {
	Time    string         `json:"time"`
	User    string         `json:"user,omitempty"`
	Address string         `json:"address,omitempty"`
	Door    string         `json:"door,omitempty"`
	Node    wire.NodeID    `json:"node,omitempty"`
	Action  string         `json:"action"`
	Object  string         `json:"object,omitempty"`
	Outcome Outcome        `json:"outcome"`
	Count   uint64         `json:"count,omitempty"`
	Details map[string]any `json:"details,omitempty"`
}

// Outcome is what came of an action.
type Outcome string

// The outcomes.
const (
	Done   Outcome = "done"
	Denied Outcome = "denied"
	Failed Outcome = "failed" // Only of a login.
)

// Author is who made a change, and when.
type Author struct {
	User   string
	Source *wire.Source // Nil for the leader's own.
	Time   int64        // In milliseconds since 1970.
}

func (a Author) sign(event Event) Event {
	event.Time, event.User = jsonline.Date(a.Time), a.User
	if a.Source != nil {
		event.Address, event.Door, event.Node = a.Source.Address, a.Source.Door, a.Source.Node
	}
	return event
}

// JSON is one line. It leaves out details that would make an entry too large.
func (e Event) JSON() []byte {
	text, err := jsonline.Encode(e)
	if err != nil || len(text) > wire.MaxEntryBytes/2 {
		e.Details = details{"too_large": true}
		return e.JSON()
	}
	return text
}

// Batch is some events, which are saved at a time.
func Batch(events []Event, time int64) wire.Batch {
	records := make([]wire.Record, len(events))
	for i, event := range events {
		records[i] = wire.Record{Time: time, Value: event.JSON()}
	}
	return wire.NewBatch(records...)
}

// Concerns reports whether a write has events, if it changes anything.
func Concerns(write wire.Write) bool { return MostBytes(write) > 0 }

// MostBytes bounds what a write's events take in a frame. It is 0 for a write that has none.
func MostBytes(write wire.Write) int {
	const eventBytes, quoting = 768, 2
	switch request := write.(type) {
	case *wire.TopicRequest:
		if !request.DryRun {
			return eventBytes + 3*request.TextBytes()
		}
	case *wire.UsersRequest:
		if request.Change.Imports != 0 { // It cannot be refused as too large.
			return eventBytes + quoting*mostImportedNames*wire.MaxNameBytes
		}
		users := len(request.Change.Put) + len(request.Change.Remove)
		return eventBytes*(1+min(users, wire.MaxUsers)) + quoting*request.Change.Size()
	case *wire.MemberRequest:
		return eventBytes + quoting*wire.Weight(write)
	case *wire.GiveUpRequest, *wire.FinalizeRequest:
		return eventBytes
	case *wire.AuditRequest:
		return eventBytes + 6*request.TextBytes() // A control character takes six.
	}
	return 0
}
