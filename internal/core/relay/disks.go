package relay

import (
	"time"

	"tideline/internal/core/wire"
)

// toldDisks is the last that a visitor said of its disks and releases while this node answered for them.
type toldDisks struct {
	wire.RelayDisks
	laggard wire.Laggard
	at      time.Duration
}

// SetDisk says what this relay has on its own disk.
func (t *Tree) SetDisk(own wire.RelayDisks) { t.ownDisk = own }

// OwnDisk is what SetDisk last said.
func (t *Tree) OwnDisk() wire.RelayDisks { return t.ownDisk }

// hearDisks takes the word of a relay that follows this node, or follows none. Relays visit each other, and two that always took
// each other's word would pass an old one round for ever. The last word of one that moves on lasts until its new source has told it.
func (t *Tree) hearDisks(v *visitor) {
	if t.uplink == nil || v.Source == t.id() || v.Source == 0 {
		v.told = toldDisks{v.Disks, v.Laggard, t.now}
		v.told.Held = wire.NewHeld(v.Disks.Held.Span, v.Disks.Held.Gaps)
	}
}

// Disks sums up a relay and those below it, or on a replica, all the relays that it has lately heard of.
func (t *Tree) Disks() wire.RelayDisks {
	sum := t.ownDisk
	for _, v := range t.visitors {
		if t.now-v.told.at <= t.visitorLife() {
			sum = sum.With(v.told.RelayDisks)
		}
	}
	// The last run may have had a visitor that is silent now, and that it would still be waiting for.
	mayHaveHadVisitors := t.uplink != nil && !t.id().IsGateway() || len(t.remembered) > 0
	if mayHaveHadVisitors && t.now <= t.visitorLife() {
		sum.Any, sum.Wiped = true, 0
	}
	return sum
}

// Laggard has the oldest release among a relay and those below it, or on a replica, among all that it has lately heard of.
func (t *Tree) Laggard() (oldest wire.Laggard) {
	if t.uplink != nil {
		oldest = wire.Laggard{Node: t.id(), Newest: t.config.Newest}
	}
	for _, v := range t.visitors {
		if t.now-v.told.at <= t.visitorLife() {
			oldest = oldest.With(v.told.laggard)
		}
	}
	return oldest
}

// HasBeenToured reports whether this run is old enough to have been visited by every node at the top of the tree.
func (t *Tree) HasBeenToured() bool { return t.now > 2*t.tourPause() }
