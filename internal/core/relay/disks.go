package relay

import "tideline/internal/core/wire"

// SetDisk says what this relay has on its own disk.
func (t *Tree) SetDisk(own wire.RelayDisks) { t.ownDisk = own }

// Disks sums up a relay and those below it, or on a replica, all the relays that it has lately heard of.
func (t *Tree) Disks() wire.RelayDisks {
	sum := t.ownDisk
	for _, v := range t.visitors {
		// Relays visit each other, and two that took each other's word would pass an old one round for ever.
		if t.uplink == nil || t.counts(v) {
			sum = sum.With(v.Disks)
		}
	}
	return sum
}
