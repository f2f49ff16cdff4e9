package ledger

import (
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// Formats is what the committed frames say of the cluster's format.
type Formats struct {
	format        wire.Format
	relays        wire.RelaySet
	finalizedWith place.Set
}

// Present is the one that the committed log has reached.
func (f *Formats) Present() wire.Format { return max(f.format, wire.BaseFormat) }

// FinalizedWith is the members, and the relays that the log recorded, when it reached that format.
func (f *Formats) FinalizedWith() place.Set { return f.finalizedWith }

func followFormat(l *Ledger, command wire.Command, frame *sealed) {
	if needed := wire.FormatOf(command); needed > l.Formats.Present() {
		l.fail(failure.Bridged, "the frame %v has a %T, of format %d", frame.LogID(), command, needed)
	}
	switch f := &l.Formats; command := command.(type) {
	case *wire.RelayRoll:
		f.relays = f.relays.With(command.Enrolled).Without(command.Retired)
	case *wire.SetFormat:
		if command.Format > l.Formats.Present() {
			f.format, f.finalizedWith = command.Format, l.Voters()|l.learners|place.SetOf(f.relays.IDs()...)
		}
	}
}
