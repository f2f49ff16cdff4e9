package explore

import (
	"slices"

	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// disk is a raft.Storage whose writes finish only when the search says so.
type disk struct {
	hard    raft.HardState
	frames  []wire.Frame
	pending []write

	// anchorLags makes a written frame durable only by a later event. unanchored counts the last frames that are waiting for theirs.
	anchorLags bool
	unanchored int
}

// write is one of a hard state, a frame to append, or a mark to truncate to.
type write struct {
	hard  *raft.HardState
	frame wire.Frame
	cut   *wire.LogID
}

func foundingDisk(anchorLags bool) disk {
	return disk{hard: raft.HardState{Standing: wire.Unproven}, anchorLags: anchorLags}
}

func (d *disk) SaveState(hard raft.HardState) { d.pending = append(d.pending, write{hard: &hard}) }
func (d *disk) Truncate(to wire.LogID)        { d.pending = append(d.pending, write{cut: &to}) }
func (d *disk) HasRoom(wire.Position) bool    { return true }
func (d *disk) HasRoomFor(wire.Frame) bool    { return true }

// Append is the first that the search sees of a new frame. Its leader has yet to link another to it.
func (d *disk) Append(frame wire.Frame) {
	digestByIdentity(frame)
	d.pending = append(d.pending, write{frame: frame})
}

func (d *disk) StateSaved() bool {
	return !slices.ContainsFunc(d.pending, func(w write) bool { return w.frame == nil })
}

func (d *disk) Written() wire.Position { return d.uncut(d.last().End) }
func (d *disk) Durable() wire.Position { return d.uncut(d.anchoredEnd()) }

func (d *disk) uncut(end wire.Position) wire.Position {
	for _, w := range d.pending {
		if w.cut != nil {
			end = min(end, w.cut.End)
		}
	}
	return end
}

func (d *disk) anchoredEnd() wire.Position {
	if d.unanchored == 0 {
		return d.last().End
	}
	return d.frames[len(d.frames)-d.unanchored].Start()
}

// repeats counts the unfinished writes that are the same state or frame as the latest.
func (d *disk) repeats() (count int) {
	for _, w := range d.pending {
		latest := d.pending[len(d.pending)-1]
		if w.hard != nil && latest.hard != nil && *w.hard == *latest.hard ||
			w.frame != nil && latest.frame != nil && w.frame.LogID() == latest.frame.LogID() {
			count++
		}
	}
	return count
}

func (d *disk) last() wire.LogID {
	if len(d.frames) == 0 {
		return wire.LogID{}
	}
	return d.frames[len(d.frames)-1].LogID()
}

func (d *disk) finishWrite() {
	switch w := d.pending[0]; {
	case w.hard != nil:
		d.hard, d.unanchored = *w.hard, 0 // A seal covers all that is written.
	case w.cut != nil:
		d.frames = slices.DeleteFunc(d.frames, func(f wire.Frame) bool { return f.End() > w.cut.End })
		d.unanchored = 0
	default:
		if d.frames = append(d.frames, w.frame); d.anchorLags {
			d.unanchored++
		}
	}
	d.pending = d.pending[1:]
}

func (d *disk) Erase([]wire.Frame) {} // This disk keeps nothing of what is truncated.

// SetAside is never called, since the search holds no unconfirmed elections.
func (d *disk) SetAside([]wire.Frame) string {
	panic("frames were set aside without an unconfirmed election")
}

// Missing is empty, since the search has no snapshots and no damage.
func (d *disk) Skipped() []wire.Span { return nil }

// SaveProof is only for relays, and there are none.
func (d *disk) SaveProof(wire.CommitProof) {}
