// Package trace describes what happens in a simulated run, for anything that wants to watch: the text of --trace, a
// diagram, a test. Watching never changes a run, since an observer is given nothing that it could change.
package trace

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/place"
)

// Kind is a kind of event.
type Kind uint8

// The kinds. Each comment names the fields that are set besides At, Kind and Place.
const (
	Step      Kind = iota // A step of the plan begins: Text.
	Sent                  // Peer, Serial, Message.
	Delivered             // Peer, Serial, Message. Place is the receiver.
	Dropped               // Peer, Serial, Text. Place would have been the receiver.
	DiskBegan             // Serial, Operation, and the job's kind as Text.
	DiskEnded             // The same.
	Noticed               // Notice.
	Process               // A replica started or stopped: Text.
	Changed               // A replica's role, term or standing changed: Status.
	Committed             // The checker saw a frame committed: Frame.
	Broken                // A check failed, or its failure was excused: Text.
	Upset                 // A fault that lasts has begun: Who, Serial, Text.
	Mended                // Who is rid of the fault with this Serial, or if that is 0, of all.
)

func (k Kind) String() string {
	return [...]string{
		"step", "sent", "delivered", "dropped", "disk-began", "disk-ended", "noticed", "process", "changed", "committed",
		"broken", "upset", "mended",
	}[k]
}

// Event is one thing that happened.
type Event struct {
	At   time.Duration
	Kind Kind
	// Place is where it happened, or 0 for the world as a whole.
	Place, Peer place.Place
	// Who is whom a step or a fault is aimed at.
	Who place.Set
	// Stops says that a fault keeps machines down, so that it is over for each that starts.
	Stops bool
	// Serial joins a message's sending to its delivery, and an operation's beginning to its end.
	Serial    uint64
	Text      string
	Message   wire.Message
	Operation disk.Operation
	Notice    notice.Notice
	Status    *wire.Status
	Frame     wire.Frame
}

// Observer is shown every event, in order. It must copy any Message that it keeps, since the receiver may change it.
type Observer func(Event)

// Recorder hashes a run, and shows it to an observer if there is one.
type Recorder struct {
	// Tripwire, while it is set, is shown events too. It is for the plan, which unlike an observer may act on them.
	Tripwire Observer
	// Acting is where the present turn of the timeline has last done anything, and so where a check fails.
	Acting place.Place

	observer Observer
	clock    interface{ Now() time.Duration }
	hash     uint64
	serial   uint64
}

// NewRecorder dates events by the clock.
func NewRecorder(clock interface{ Now() time.Duration }, observer Observer) *Recorder {
	return &Recorder{observer: observer, clock: clock}
}

// Serial returns a number that no earlier event has.
func (r *Recorder) Serial() uint64 {
	r.serial++
	return r.serial
}

// Record adds an event to the trace. The digest stands for its content: a message's checksum, say.
func (r *Recorder) Record(event *Event, digest uint64) {
	event.At = r.clock.Now()
	if event.Place != 0 && event.Kind != Dropped {
		r.Acting = event.Place
	}
	what := uint64(event.Kind)<<56 | uint64(event.Place)<<48 | uint64(event.Peer)<<40
	r.hash = chance.Mix(r.hash^what^digest) + uint64(event.At)
	if r.observer != nil {
		r.observer(*event)
	}
	if r.Tripwire != nil {
		r.Tripwire(*event)
	}
}

// Say records an event whose content is a text.
func (r *Recorder) Say(kind Kind, where place.Place, text string) {
	r.Record(&Event{Kind: kind, Place: where, Text: text}, uint64(wire.Checksum([]byte(text))))
}

// Hash covers every event so far, with its time.
func (r *Recorder) Hash() uint64 { return r.hash }
