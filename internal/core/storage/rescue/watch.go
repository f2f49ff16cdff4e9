package rescue

import (
	"slices"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Watch is how a rescue, and then each founder, looks for predecessors that still run.
type Watch struct {
	Rosters []wire.Membership // Where they have been known to run.
	// MayBeRunning is the operator's consent to replace one that shows life only in the archive.
	MayBeRunning bool
	// HasWaited spares the founders a wait for the next pulse, unless there has been one since the rescue waited in vain.
	HasWaited bool
	beats     []uint64 // Of their last pulses.
}

// Fields lists the fields for a codec.
func (w *Watch) Fields(c *wire.Codec) {
	wire.Each(c, &w.Rosters, func(c *wire.Codec, roster *wire.Membership) { wire.List(c, &roster.Members) })
	c.Bool(&w.MayBeRunning)
	c.Bool(&w.HasWaited)
	wire.Each(c, &w.beats, wire.Uint[uint64])
}

// HasSeen reports whether none of these pulses is new.
func (w *Watch) HasSeen(pulses []store.Pulse) bool {
	return !slices.ContainsFunc(pulses, func(p store.Pulse) bool { return !slices.Contains(w.beats, p.Beat) })
}

// Note remembers the pulses, and the members that they name.
func (w *Watch) Note(pulses []store.Pulse) {
	for _, p := range pulses {
		w.beats = append(w.beats, p.Beat)
		if !slices.ContainsFunc(w.Rosters, func(known wire.Membership) bool { return slices.Equal(known.Members, p.Members) }) {
			w.Rosters = append(w.Rosters, wire.Membership{Members: p.Members})
		}
	}
}
