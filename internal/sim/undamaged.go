package sim

import (
	"bytes"

	"tideline/internal/core/wire"
)

// overwritten is what a block read as before the plan damaged it, and after.
type overwritten struct{ before, after []byte }

// rememberThrough applies damage to a block, and keeps what the replica had written there.
func (n *node) rememberThrough(victim block, damage func()) {
	before := n.undamaged(victim.name, victim.offset, wire.BlockBytes)
	damage()
	if n.overwritten == nil {
		n.overwritten = map[block]overwritten{}
	}
	n.overwritten[victim] = overwritten{before, n.Disk.Visible(victim.name, victim.offset, wire.BlockBytes)}
}

// undamaged reads a file as its replica wrote it. A block that has been written since its damage is read as it is now.
func (n *node) undamaged(name string, offset int64, length int) []byte {
	data := n.Disk.Visible(name, offset, length)
	for at := offset - offset%wire.BlockBytes; at < offset+int64(len(data)); at += wire.BlockBytes {
		was, isKnown := n.overwritten[block{name, at}]
		if isKnown && bytes.Equal(was.after, n.Disk.Visible(name, at, wire.BlockBytes)) {
			copy(data[max(at-offset, 0):], was.before[max(offset-at, 0):])
		}
	}
	return data
}
