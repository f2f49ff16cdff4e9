package ledger

import (
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// formats is what the committed frames say of the cluster's format.
type formats struct {
	format        wire.Format
	relays        wire.RelaySet
	finalizedWith place.Set
}

// Format is the one that the committed log has reached.
func (l *Ledger) Format() wire.Format { return max(l.formats.format, wire.BaseFormat) }

// FinalizedWith is the members, and the relays that the log recorded, when it reached that format.
func (l *Ledger) FinalizedWith() place.Set { return l.formats.finalizedWith }

func followFormat(l *Ledger, command wire.Command, frame *sealed) {
	if needed := wire.FormatOf(command); needed > l.Format() {
		l.fail(failure.Bridged, "the frame %v has a %T, of format %d", frame.LogID(), command, needed)
	}
	switch f := &l.formats; command := command.(type) {
	case *wire.RelayRoll:
		f.relays = f.relays.With(command.Enrolled).Without(command.Retired)
	case *wire.SetFormat:
		if command.Format > l.Format() {
			f.format, f.finalizedWith = command.Format, l.Voters()|l.learners|place.SetOf(f.relays.IDs()...)
		}
	}
}
