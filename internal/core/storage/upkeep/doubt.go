package upkeep

import (
	"errors"
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A snapshot leaves on the disk whatever frames the replica did not know to be committed. Their terms are all that the snapshot
// can confirm, and a leader that was reverted with its memory seals two frames under one mark. So such a frame is in doubt. It is
// served to nobody, and the fill takes a peer's or the archive's in its place.
//
// It may also be the last copy of the committed frame. So it is never erased, and is believed once the others have looked and
// have neither a sure copy nor a different one. A majority of intact disks has the committed frame, which must then be this.

// silentRounds is how often in a row a peer may fail to look before it counts as out of reach. One whose disk has hung stays in touch.
const silentRounds = 4 * searchRounds

// doubt is a filler's inquiry into the frame that its own disk has at the start of its range.
type doubt struct {
	frame       wire.Tip      // Zero if there is none.
	agreed      []wire.NodeID // The peers that have looked, and had no other frame to offer.
	isContested bool          // Some peer has had another frame of that term there.
	rounds      int           // How often it has come to the last resort, for any frame of the range.
	// lookedIn is the last of those rounds in which each peer finished a search.
	lookedIn map[wire.NodeID]int
}

func (d *doubt) exists() bool { return d.frame != wire.Tip{} }

// turnTo keeps the answers so far if it is the same frame, since the peers may never all be free in one round.
func (d *doubt) turnTo(frame wire.Tip) {
	if frame != d.frame {
		*d = doubt{frame: frame, rounds: d.rounds, lookedIn: d.lookedIn}
	}
}

// noteSearch records that a peer's disk works, whatever it found.
func (d *doubt) noteSearch(from wire.NodeID) {
	if d.lookedIn == nil {
		d.lookedIn = map[wire.NodeID]int{}
	}
	d.lookedIn[from] = d.rounds
}

// awaits reports whether a peer has yet to answer for this frame, and has not been silent for too long.
func (d *doubt) awaits(id wire.NodeID) bool {
	return !slices.Contains(d.agreed, id) && d.rounds-d.lookedIn[id] < silentRounds
}

// hear takes an answer that had no frame to fill in.
func (d *doubt) hear(from wire.NodeID, fetched *wire.Fetched) {
	if fetched.Searched {
		d.noteSearch(from)
	}
	switch other := fetched.Doubted; {
	case !d.exists() || !fetched.Searched:
	case other.Term == d.frame.Term && other != d.frame:
		d.isContested = true
	case !slices.Contains(d.agreed, from):
		d.agreed = append(d.agreed, from)
	}
}

// mayBelieve reports whether the others have had their say. Without every voter's, it rests on the majority that is there.
func (f *repairer) mayBelieve(d *doubt) bool {
	isUnheard := func(id wire.NodeID) bool { return id != f.config.Node && !slices.Contains(d.agreed, id) }
	if d.isContested || slices.ContainsFunc(f.Node.Roster.InTouch(), d.awaits) {
		return false
	}
	voters := f.Node.Log().Membership().Voters()
	heard := len(slices.DeleteFunc(slices.Clone(voters), isUnheard))
	// No majority of this cluster ever held a frame that came with its seed. If the seed does not vouch for this disk, then
	// some other survivor has the true one, and may be the last to start.
	m := f.Store.Manifest()
	mayBeOnOneDisk := m.Unneeded && f.State.History.TermStartBefore(d.frame.End).Cluster != m.Cluster
	hasWaited := d.rounds >= searchRounds && !f.config.StrictRecovery && !mayBeOnOneDisk
	return heard == len(voters) || hasWaited && 2*heard > len(voters)
}

// takeDoubted fills in the one frame that is in doubt, if nothing speaks against it. An archive that does not answer may have another.
func (f *repairer) takeDoubted(w *filler) {
	w.doubt.rounds++
	holdings, reader, id := f.holdings(), f.owner.archiveReader(), f.State.ArchiveID
	slot := store.Range{From: w.rest.From, To: w.doubt.frame.End}
	isArchived := slot.From.Segment() < f.State.Archived
	if !w.doubt.exists() || !f.mayBelieve(&w.doubt) || isArchived && (!f.config.HasArchive || id == 0) {
		f.nextSource(w)
		return
	}
	holdings.Doubted = nil
	f.startFilling(w, notice.FilledFromDisk, func(devices store.Devices) (result filled, err error) {
		if isArchived {
			frames, err := identified(devices.Archive, id, reader.Medium(devices.Archive)).Frames(holdings.History, slot, 1)
			if len(frames) > 0 || !errors.Is(err, store.ErrDamaged) {
				return filled{reached: slot.From}, nil
			}
		}
		result.reached, _, err = store.Confirm(devices.Disk, holdings, slot, 1)
		return result, err
	})
}

// reportDoubt tells the operator, once, of a frame that a stuck filler has and may not believe.
func (f *repairer) reportDoubt(w *filler) {
	if w.failures == searchRounds {
		f.Board.Warn(notice.FillStuck, "this disk has a frame at %v that it cannot tell to be the committed one, and no sure copy is "+
			"in reach. Do not empty it: see 'Two frames under one mark' in the runbook", w.rest.From)
	}
}

// unsettledAt is the frame that starts at a position of the live log, or else zero.
func (f *repairer) unsettledAt(start wire.Position) wire.Tip {
	if frame := f.Node.Log().FrameAt(start); frame != nil && frame.Start() == start {
		return frame.Tip()
	}
	return wire.Tip{}
}
