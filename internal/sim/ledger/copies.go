package ledger

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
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

// Watch adds a machine's disk.
func (l *Ledger) Watch(where place.Place, watched *disk.Disk) {
	l.disks[where], watched.Pool = &watchedDisk{Disk: watched}, &l.pool
	l.present |= place.SetOf(where)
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

func (l *Ledger) nameOf(segment wire.Segment) string {
	for len(l.names) <= int(segment) {
		l.names = append(l.names, fmt.Sprintf("%010d%s", len(l.names), segmentSuffix))
	}
	return l.names[segment]
}

func (l *Ledger) lookOn(d *disk.Disk, frame *sealed) (synced, kept bool) {
	return d.Holds(l.nameOf(frame.Start().Segment()), frame.Address().Within(), frame.length, frame.blob)
}

// holds reports whether the frame, which has passed wire.ParseFrame, is synced on a disk byte for byte.
func (l *Ledger) holds(where place.Place, frame *sealed) bool {
	synced, _ := l.lookOn(l.disks[where].Disk, frame)
	return synced
}

// keeps is holds, except that it is false as soon as something else is on its way to replace the frame.
func (l *Ledger) keeps(where place.Place, frame *sealed) bool {
	_, kept := l.lookOn(l.disks[where].Disk, frame)
	return kept
}

func (l *Ledger) look(frame *sealed) {
	frame.holders = 0
	for where := range l.present.All() {
		if l.keeps(where, frame) {
			frame.holders |= place.SetOf(where)
		}
	}
}

// onMajority allows for a change of membership: a leader counts by the latest one in its log, which may be later than
// the frame.
func (l *Ledger) onMajority(frame *sealed) bool {
	copies := frame.holders | frame.destroyed
	if frame.sides.HaveMajorityIn(copies) {
		return true
	}
	for _, later := range l.memberships {
		if later.Start() > frame.Start() && later.sides.HaveMajorityIn(copies) {
			return true
		}
	}
	return false
}

func (l *Ledger) describeCopies(frame *sealed) string {
	return fmt.Sprintf("the frame %v at %v is synced on {%v}, was destroyed by faults on {%v}, and the voters are {%v}",
		frame.LogID(), frame.Start(), frame.holders, frame.destroyed, frame.voters)
}

// Operated is told of every disk operation, once it has had its effect.
func (l *Ledger) Operated(where place.Place, operation disk.Operation) {
	if operation.Verb != disk.Write && operation.Verb != disk.Remove && operation.Verb != disk.Reuse && operation.Verb != disk.Shrink {
		return
	}
	segment, isSegment := SegmentOf(operation.Name)
	if !isSegment {
		return
	}
	from, to := segment.Start(), (segment + 1).Start()
	if operation.Verb == disk.Write {
		l.readFrames(where, operation)
		from += wire.Position(operation.Offset)
		to = from + wire.Position(operation.Length)
		rewritten := func(slot wire.Position) bool { return from <= slot && slot < to }
		l.disks[where].tornStamps = slices.DeleteFunc(l.disks[where].tornStamps, rewritten)
	}
	for at := l.find(from); at < len(l.committed) && l.committed[at].Start() < to; at++ {
		frame := l.committed[at]
		if frame.holders.Has(where) && frame.Address()+wire.Position(frame.length) > from && l.recheck(where, frame) {
			l.disks[where].rewritten = append(l.disks[where].rewritten, frame)
		}
	}
}

func (l *Ledger) readFrames(where place.Place, write disk.Operation) {
	watched := l.disks[where]
	for slot := write.Offset; slot < write.Offset+int64(write.Length); {
		header := watched.Visible(write.Name, slot+wire.StampBytes, wire.FrameHeaderBytes)
		length := wire.FrameLength(header)
		if length > 0 && l.seen[identify(header)] {
			slot += int64(wire.WholeBlocks(wire.StampBytes + length))
			continue
		}
		frame, err := wire.ParseFrame(watched.Visible(write.Name, slot+wire.StampBytes, length))
		if err != nil {
			slot += wire.BlockBytes
			continue
		}
		l.sawWritten(frame)
		slot += int64(frame.SlotBytes())
	}
}

// sawWritten keeps a frame whose write has overtaken its parent's. A sole voter sends it to nobody, so it is not seen again.
func (l *Ledger) sawWritten(frame wire.Frame) {
	if l.Saw(frame); l.byMark[frame.LogID()] == nil {
		l.early[frame.After()] = frame
	}
}

// seeEarlyChild follows the first sight of a frame.
func (l *Ledger) seeEarlyChild(parent wire.Frame) {
	if child := l.early[parent.LogID()]; child != nil && child.Follows(parent.Tip()) {
		delete(l.early, parent.LogID())
		l.Saw(child)
	}
}

// recheck reports whether a holder still has a committed frame, and sees that enough others do if not.
func (l *Ledger) recheck(where place.Place, frame *sealed) bool {
	if frame.Start() < l.kept() {
		return false
	}
	if l.keeps(where, frame) {
		return true
	}
	if l.Impaired.Has(where) {
		frame.destroyed |= place.SetOf(where) // A replica may throw away what it cannot trust.
	}
	if l.look(frame); !l.onMajority(frame) && !l.excuse(frame) {
		l.fail(failure.StaysSynced, "replica %v gave up its copy: %s", where, l.describeCopies(frame))
	}
	return false
}

// LosePower cuts a disk's power. A write that was never synced may land in part, so that its frame is whole and its stamp is
// not. Nothing then shows that the frame belongs to the log, so a forced restart does not owe it.
func (l *Ledger) LosePower(where place.Place, cut func()) {
	const mostUnsynced = 4096 // Frames.
	watched := l.disks[where]
	recent := slices.Clone(l.sealed[max(0, len(l.sealed)-mostUnsynced):])
	unsynced := slices.DeleteFunc(recent, func(frame *sealed) bool { return l.holds(where, frame) })
	var written []string
	for _, frame := range unsynced {
		written = append(written, l.stampOf(where, frame))
	}
	cut()
	for i, frame := range unsynced {
		if l.holds(where, frame) && l.stampOf(where, frame) != written[i] {
			watched.tornStamps = append(watched.tornStamps, frame.Start())
		}
	}
}

func (l *Ledger) stampOf(where place.Place, frame *sealed) string {
	return string(l.disks[where].Visible(l.nameOf(frame.Start().Segment()), frame.Start().Within(), wire.StampBytes))
}

// FirstUnsalvageable is FirstMissing, for a disk whose replica may not have started since it lost power.
func (l *Ledger) FirstUnsalvageable(where place.Place, from wire.Position) wire.Position {
	end := l.FirstMissing(where, from)
	for _, torn := range l.disks[where].tornStamps {
		if torn >= from {
			end = min(end, torn)
		}
	}
	return end
}

// CacheLost is told when a disk has lost what it had not synced.
func (l *Ledger) CacheLost(where place.Place) {
	for _, frame := range l.disks[where].rewritten {
		if frame.holders.Has(where) {
			l.recheck(where, frame)
		}
	}
}

// Harm applies a fault to a disk, and forgives the copies that it destroys.
func (l *Ledger) Harm(where place.Place, fault func()) {
	l.everHarmed |= place.SetOf(where)
	var held []*sealed
	for _, frame := range l.sealed {
		if l.holds(where, frame) {
			held = append(held, frame)
		}
	}
	fault()
	l.Impaired |= place.SetOf(where)
	for _, frame := range held {
		if !l.holds(where, frame) {
			frame.holders &^= place.SetOf(where)
			frame.destroyed |= place.SetOf(where)
		}
	}
}

// HeldBy lists where the committed frames before a position start, of those that a disk holds and should.
func (l *Ledger) HeldBy(where place.Place, before wire.Position) (slots []wire.Position) {
	for _, frame := range l.committed[l.find(l.kept()):] {
		if frame.End() <= before && l.holds(where, frame) {
			slots = append(slots, frame.Start())
		}
	}
	return slots
}

// Lacks samples the committed frames in a range, evenly, and returns one that a disk has not synced.
func (l *Ledger) Lacks(d *disk.Disk, from, to wire.Position) (frame wire.LogID, found bool) {
	const samples = 32
	first, end := l.find(from), l.find(to)
	for at := first; at < end; at += 1 + (end-first)/samples {
		frame := l.committed[at]
		if synced, _ := l.lookOn(d, frame); !synced {
			return frame.LogID(), true
		}
	}
	return wire.LogID{}, false
}

// Synced reports whether a replica has synced the frame that ends at a position in the log of a term's leader.
func (l *Ledger) Synced(where place.Place, term wire.Term, end wire.Position) bool {
	frame := l.byMark[wire.LogID{Term: term, End: end}]
	if frame == nil {
		frame = l.latest[term].endingBy(end)
	}
	return frame != nil && l.holds(where, frame)
}

// FirstMissing is the start of the first committed frame, from a position on, that the disk should hold and does not.
// It is End if there is none.
func (l *Ledger) FirstMissing(where place.Place, from wire.Position) wire.Position {
	for _, frame := range l.committed[l.find(max(from, l.kept())):] {
		if !l.holds(where, frame) {
			return frame.Start()
		}
	}
	return l.End()
}
