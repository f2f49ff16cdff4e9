package ledger

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
	"tideline/internal/sim/blob"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

const segmentSuffix = ".segment"

// watchedDisk is one machine's disk.
type watchedDisk struct {
	*disk.Disk
	rewritten []*sealed // Committed frames that it held and has written again, so that a power loss could tear them.
	// tornStamps are the slots where a power loss tore a stamp, and spared the unsynced frame behind it.
	tornStamps []wire.Position
}

// Copies watches the disks, and so knows which of them hold each frame.
type Copies struct {
	*Ledger
	disks   [place.Limit]*watchedDisk
	present place.Set
	names   []string // Of segments.
	pool    blob.Pool

	formerRows []syncedFile
}

// Watch adds a machine's disk.
func (cs *Copies) Watch(where place.Place, watched *disk.Disk) {
	cs.disks[where], watched.Pool = &watchedDisk{Disk: watched}, &cs.pool
	cs.present |= place.SetOf(where)
}

// SegmentOf is the segment that a file or an archived object holds, if it holds one.
func SegmentOf(name string) (wire.Segment, bool) {
	digits, isSegment := strings.CutSuffix(name, segmentSuffix)
	if !isSegment {
		return 0, false
	}
	number, err := strconv.ParseUint(digits[strings.LastIndexByte(digits, '/')+1:], 10, 32)
	return wire.Segment(number), err == nil
}

func (cs *Copies) nameOf(segment wire.Segment) string {
	for len(cs.names) <= int(segment) {
		cs.names = append(cs.names, fmt.Sprintf("%010d%s", len(cs.names), segmentSuffix))
	}
	return cs.names[segment]
}

func (cs *Copies) lookOn(d *disk.Disk, frame *sealed) (synced, kept bool) {
	synced, kept = d.Holds(cs.nameOf(frame.Start().Segment()), frame.Address().Within(), frame.length, frame.blob)
	if !kept && cs.Cleaning.mayBlank > 0 && frame.committed {
		return cs.lookAmongBlanked(d, frame)
	}
	return synced, kept
}

// holds reports whether the frame, which has passed wire.ParseFrame, is synced on a disk byte for byte.
func (cs *Copies) holds(where place.Place, frame *sealed) bool {
	synced, _ := cs.lookOn(cs.disks[where].Disk, frame)
	return synced
}

// keeps is holds, except that it is false as soon as something else is on its way to replace the frame.
func (cs *Copies) keeps(where place.Place, frame *sealed) bool {
	_, kept := cs.lookOn(cs.disks[where].Disk, frame)
	return kept
}

func (cs *Copies) look(frame *sealed) {
	frame.holders = 0
	for where := range cs.present.All() {
		if cs.keeps(where, frame) {
			frame.holders |= place.SetOf(where)
		}
	}
}

// onMajority allows for a change of membership: a leader counts by the latest one in its log, which may be later than
// the frame.
func (cs *Copies) onMajority(frame *sealed) bool {
	copies := frame.holders | frame.destroyed
	if frame.sides.HaveMajorityIn(copies) {
		return true
	}
	for _, later := range cs.memberships {
		if later.Start() > frame.Start() && later.sides.HaveMajorityIn(copies) {
			return true
		}
	}
	return false
}

func (cs *Copies) describe(frame *sealed) string {
	return fmt.Sprintf("the frame %v at %v is synced on {%v}, was destroyed by faults on {%v}, and the voters are {%v}",
		frame.LogID(), frame.Start(), frame.holders, frame.destroyed, frame.voters)
}

// Operated is told of every disk operation, once it has had its effect.
func (cs *Copies) Operated(where place.Place, operation disk.Operation) {
	if !slices.Contains([]disk.Verb{disk.Write, disk.Remove, disk.Reuse, disk.Shrink, disk.Replace}, operation.Verb) {
		return
	}
	segment, isSegment := SegmentOf(operation.Name)
	if !isSegment {
		return
	}
	from, to := segment.Start(), (segment + 1).Start()
	if operation.Verb == disk.Write {
		cs.readFrames(where, operation)
		from += wire.Position(operation.Offset)
		to = from + wire.Position(operation.Length)
		rewritten := func(slot wire.Position) bool { return from <= slot && slot < to }
		cs.disks[where].tornStamps = slices.DeleteFunc(cs.disks[where].tornStamps, rewritten)
	}
	for at := cs.find(from); at < len(cs.committed) && cs.committed[at].Start() < to; at++ {
		frame := cs.committed[at]
		if frame.holders.Has(where) && frame.Address()+wire.Position(frame.length) > from && cs.recheck(where, frame) {
			cs.disks[where].rewritten = append(cs.disks[where].rewritten, frame)
		}
	}
}

func (cs *Copies) readFrames(where place.Place, write disk.Operation) {
	watched := cs.disks[where]
	for slot := write.Offset; slot < write.Offset+int64(write.Length); {
		header := watched.Visible(write.Name, slot+wire.StampBytes, wire.FrameHeaderBytes)
		length := wire.FrameLength(header)
		if length > 0 && cs.seen[identify(header)] {
			slot += int64(wire.WholeBlocks(wire.StampBytes + length))
			continue
		}
		frame, err := wire.ParseFrame(watched.Visible(write.Name, slot+wire.StampBytes, length))
		if err != nil {
			slot += wire.BlockBytes
			continue
		}
		cs.sawWritten(frame)
		slot += int64(frame.SlotBytes())
	}
}

// sawWritten keeps a frame whose write has overtaken its parent's. A sole voter sends it to nobody, so it is not seen again.
func (cs *Copies) sawWritten(frame wire.Frame) {
	if cs.Saw(frame); cs.byMark[frame.LogID()] == nil {
		cs.early[frame.After()] = frame
	}
}

// seeEarlyChild follows the first sight of a frame.
func (cs *Copies) seeEarlyChild(parent wire.Frame) {
	if child := cs.early[parent.LogID()]; child != nil && child.Follows(parent.Tip()) {
		delete(cs.early, parent.LogID())
		cs.Saw(child)
	}
}

// recheck reports whether a holder still has a committed frame, and sees that enough others do if not.
func (cs *Copies) recheck(where place.Place, frame *sealed) bool {
	if frame.Start() < cs.kept() {
		return false
	}
	if cs.keeps(where, frame) {
		return true
	}
	if cs.Impaired.Has(where) {
		frame.destroyed |= place.SetOf(where) // A replica may throw away what it cannot trust.
	}
	if cs.look(frame); !cs.onMajority(frame) && !cs.excuse(frame) {
		cs.fail(failure.StaysSynced, "replica %v gave up its copy: %s", where, cs.describe(frame))
	}
	return false
}

// LosePower cuts a disk's power. A write that was never synced may land in part, so that its frame is whole and its stamp is
// not. Nothing then shows that the frame belongs to the log, so a forced restart does not owe it.
func (cs *Copies) LosePower(where place.Place, cut func()) {
	const mostUnsynced = 4096 // Frames.
	watched := cs.disks[where]
	recent := slices.Clone(cs.sealed[max(0, len(cs.sealed)-mostUnsynced):])
	unsynced := slices.DeleteFunc(recent, func(frame *sealed) bool { return cs.holds(where, frame) })
	var written []string
	for _, frame := range unsynced {
		written = append(written, cs.stampOf(where, frame))
	}
	cut()
	for i, frame := range unsynced {
		if cs.holds(where, frame) && cs.stampOf(where, frame) != written[i] {
			watched.tornStamps = append(watched.tornStamps, frame.Start())
		}
	}
}

func (cs *Copies) stampOf(where place.Place, frame *sealed) string {
	return string(cs.disks[where].Visible(cs.nameOf(frame.Start().Segment()), frame.Start().Within(), wire.StampBytes))
}

// FirstUnsalvageable is FirstMissing, for a disk whose replica may not have started since it lost power.
func (cs *Copies) FirstUnsalvageable(where place.Place, from wire.Position) wire.Position {
	end := cs.FirstMissing(where, from)
	for _, torn := range cs.disks[where].tornStamps {
		if torn >= from {
			end = min(end, torn)
		}
	}
	return end
}

// CacheLost is told when a disk has lost what it had not synced.
func (cs *Copies) CacheLost(where place.Place) {
	for _, frame := range cs.disks[where].rewritten {
		if frame.holders.Has(where) {
			cs.recheck(where, frame)
		}
	}
}

// Harm applies a fault to a disk, and forgives the copies that it destroys.
func (cs *Copies) Harm(where place.Place, fault func()) {
	cs.everHarmed |= place.SetOf(where)
	var held []*sealed
	for _, frame := range cs.sealed {
		if cs.holds(where, frame) {
			held = append(held, frame)
		}
	}
	fault()
	cs.Impaired |= place.SetOf(where)
	for _, frame := range held {
		if !cs.holds(where, frame) {
			frame.holders &^= place.SetOf(where)
			frame.destroyed |= place.SetOf(where)
		}
	}
}

// HeldBy lists where the committed frames before a position start, of those that a disk holds and should.
func (cs *Copies) HeldBy(where place.Place, before wire.Position) (slots []wire.Position) {
	for _, frame := range cs.committed[cs.find(cs.kept()):] {
		if frame.End() <= before && cs.holds(where, frame) {
			slots = append(slots, frame.Start())
		}
	}
	return slots
}

// Lacks samples the committed frames in a range, evenly, and returns one that a disk has not synced.
func (cs *Copies) Lacks(d *disk.Disk, from, to wire.Position) (frame wire.LogID, found bool) {
	const samples = 32
	first, end := cs.find(from), cs.find(to)
	for at := first; at < end; at += 1 + (end-first)/samples {
		frame := cs.committed[at]
		if synced, _ := cs.lookOn(d, frame); !synced {
			return frame.LogID(), true
		}
	}
	return wire.LogID{}, false
}

// Synced reports whether a replica has synced the frame that ends at a position in the log of a term's leader.
func (cs *Copies) Synced(where place.Place, term wire.Term, end wire.Position) bool {
	frame := cs.byMark[wire.LogID{Term: term, End: end}]
	if frame == nil {
		frame = cs.latest[term].endingBy(end)
	}
	return frame != nil && cs.holds(where, frame)
}

// FirstMissing is the start of the first committed frame, from a position on, that the disk should hold and does not.
// It is End if there is none.
func (cs *Copies) FirstMissing(where place.Place, from wire.Position) wire.Position {
	for _, frame := range cs.committed[cs.find(max(from, cs.kept())):] {
		if !cs.holds(where, frame) {
			return frame.Start()
		}
	}
	return cs.End()
}
