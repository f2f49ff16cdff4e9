package rescue

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// The oracle knows every frame that any telling wrote, and which it followed. It finds what a device holds by comparing bytes,
// and shares no code with the rescue.

// sealed is a frame, and through its parents a log. Nil is the empty log.
type sealed struct {
	wire.Frame
	parent      *sealed
	isCommitted bool // In some telling.
}

func (f *sealed) String() string {
	if f == nil {
		return "nothing"
	}
	return fmt.Sprintf("%v-%v (term %d, entries %d-%d, %08x)", f.Start(), f.End(), f.Term(), f.FirstIndex(), f.EndIndex(), f.Digest())
}

func (f *sealed) log() (frames []*sealed) {
	for ; f != nil; f = f.parent {
		frames = append(frames, f)
	}
	slices.Reverse(frames)
	return frames
}

func (f *sealed) isOn(d *disk.Disk) bool {
	return bytes.Equal(d.Visible(store.SegmentName(f.Start().Segment()), f.Address().Within(), len(f.Frame)), f.Frame)
}

type tree struct {
	all   []*sealed
	byEnd map[wire.Position][]*sealed
}

func (t *tree) find(tip wire.Tip) *sealed {
	for _, f := range t.byEnd[tip.End] {
		if f.Tip() == tip {
			return f
		}
	}
	return nil
}

// watch learns of each frame as it is first written, when its parent is on the same disk. It calls strays if a known frame is
// written after another than its parent.
func (t *tree) watch(d *disk.Disk, strays func(*sealed)) {
	if t.byEnd == nil {
		t.byEnd = map[wire.Position][]*sealed{}
	}
	d.After = func(o disk.Operation) {
		if _, isSegment := store.ParseSegmentName(o.Name); o.Verb != disk.Write || !isSegment {
			return
		}
		for _, frame := range framesIn(d.Visible(o.Name, o.Offset, o.Length)) {
			var parent *sealed
			for _, before := range t.byEnd[frame.Start()] {
				if before.LogID() == frame.After() && (parent == nil || before.isOn(d)) {
					parent = before
				}
			}
			if known := t.find(frame.Tip()); known == nil {
				f := &sealed{Frame: slices.Clone(frame), parent: parent}
				t.all, t.byEnd[f.End()] = append(t.all, f), append(t.byEnd[f.End()], f)
			} else if parent != known.parent && parent.isOn(d) {
				strays(known)
			}
		}
	}
}

func framesIn(data []byte) (frames []wire.Frame) {
	for ; len(data) >= wire.BlockBytes; data = data[wire.BlockBytes:] {
		if frame, err := wire.ParseFrame(data[wire.StampBytes:]); err == nil {
			frames = append(frames, frame)
		}
	}
	return frames
}

// noteCommits takes the leader's word.
func (w *world) noteCommits() {
	for _, m := range w.Members {
		status := m.Status()
		if status.Role != wire.Leader || w.committed != nil && status.Commit <= w.committed.End() {
			continue
		}
		for _, f := range w.frames.byEnd[status.Commit] {
			if !f.isOn(w.disks[status.Node]) {
				continue
			}
			if w.committed != nil && !slices.Contains(f.log(), w.committed) {
				w.end("a reverted majority forked the running log")
			}
			for w.committed = f; f != nil && !f.isCommitted; f = f.parent {
				f.isCommitted = true
			}
		}
	}
}

// holdings is the frames that some devices have whole.
type holdings map[*sealed]bool

func (w *world) onDisks(disks ...*disk.Disk) holdings {
	held := holdings{}
	for _, f := range w.frames.all {
		if slices.ContainsFunc(disks, f.isOn) {
			held[f] = true
		}
	}
	return held
}

// objectOfLog is the name under which a log's segment is archived, or "" if the log ends within it.
func objectOfLog(log []*sealed, segment wire.Segment) string {
	for _, f := range log {
		if f.End() == (segment + 1).Start() {
			return f.Cluster().String() + "/" + store.SegmentName(segment)
		}
	}
	return ""
}

// inArchive counts only whole segments, since a hash covers several frames.
func inArchive(archive *disk.Archive, log []*sealed) holdings {
	held := holdings{}
	for len(log) > 0 && archive != nil {
		segment, count := log[0].Start().Segment(), 0
		for count < len(log) && log[count].Start().Segment() == segment {
			count++
		}
		name := objectOfLog(log, segment)
		isWhole := slices.Contains(archive.Names(), name) && !slices.ContainsFunc(log[:count], func(f *sealed) bool {
			return !bytes.Equal(archive.Stored(name, f.Address().Within(), len(f.Frame)), f.Frame)
		})
		for _, f := range log[:count] {
			held[f] = isWhole
		}
		log = log[count:]
	}
	return held
}

// knownCommitted is the frames on a disk that a later one there says are committed.
func (w *world) knownCommitted(held holdings) holdings {
	known := holdings{}
	for witness := range held {
		for f := witness.parent; f != nil && held[f]; f = f.parent {
			if f.End() <= witness.Commit() && f.Cluster() == witness.Cluster() {
				known[f] = true
			}
		}
	}
	return known
}

var (
	namedRange    = regexp.MustCompile(`the log from (\d+)\+(\d+) to (\d+)\+(\d+)`)
	namedEntries  = regexp.MustCompile(`from index (\d+) before index (\d+)`)
	accusation    = regexp.MustCompile(`so it was edited|another log|Two frames|of two logs`)
	namedSegments = regexp.MustCompile(`segments (\d+) to (\d+)`)
)

func numbersIn(pattern *regexp.Regexp, text string) (numbers []wire.Position) {
	for i, group := range pattern.FindStringSubmatch(text) {
		if number, _ := strconv.Atoi(group); i > 0 {
			numbers = append(numbers, wire.Position(number))
		}
	}
	return numbers
}

func isOfTwoFrames(damage string) bool { return strings.Contains(damage, "Two frames under one mark") }

// refusesTheArchive is true of damage which says that objects are there, and why they are not used.
func refusesTheArchive(damage string) bool {
	return strings.Contains(damage, "edited or damaged") || strings.Contains(damage, "none can take it") ||
		strings.Contains(damage, "could not be used")
}

func namesGapAt(damage string, f *sealed) bool {
	n := numbersIn(namedRange, damage)
	return n != nil && wire.Segment(n[0]).Start()+n[1] <= f.Start() && f.Start() < wire.Segment(n[2]).Start()+n[3]
}

// names reports whether the report says that a frame which is kept cannot be read, or may be another.
func names(report *Salvage, f *sealed) bool {
	for _, damage := range report.Damage {
		if namesGapAt(damage, f) {
			return true
		}
		if n := numbersIn(namedSegments, damage); n != nil && wire.Segment(n[0]) <= f.Start().Segment() && f.Start().Segment() <= wire.Segment(n[1]) {
			return true
		}
		if isOfTwoFrames(damage) {
			return true
		}
	}
	if f.Entries() == 0 && report.EmptyInDoubt > 0 {
		return true
	}
	return slices.ContainsFunc(report.InDoubt, func(e Entries) bool { return e.From <= f.FirstIndex() && f.EndIndex() <= e.To })
}

// judgeReport compares what a rescue says that it keeps with what it was given.
func (w *world) judgeReport(r *attempt) {
	report, log := r.report, r.report.State
	isSilent := len(report.Damage) == 0
	for _, damage := range report.Damage {
		if w.seed%3 == plain && accusation.MatchString(damage) && (!w.hasOverruled(r) || strings.Contains(damage, "so it was edited")) {
			w.fail("accused: nothing was edited or forked, and the report says: %s", damage)
		}
		if strings.Contains(damage, "may have been edited, or") && w.hasOverruled(r) {
			w.count(suspectedOfAnEdit)
		}
	}
	var given []*disk.Disk
	for _, id := range r.given {
		given = append(given, r.disks[id])
	}
	onDisks, truth := w.onDisks(given...), w.committed.log()
	archived, known := inArchive(r.archive, truth), w.knownCommitted(onDisks)
	isBroken := false
	for _, f := range truth {
		segment := f.Start().Segment()
		switch {
		case slices.Contains(r.kept, f) || segment < log.Deleted:
		case !onDisks[f] && !archived[f]:
			isBroken = true
		case f.Start() < log.LogID.End && !known[f] && !archived[f]:
			isBroken = true // Of two frames that nobody knows to be committed, an election too may choose either.
		case !isBroken && isSilent && f.Start() < log.LogID.End && w.seed%3 != plain && !showParting(r, truth, onDisks, archived):
			w.end("damage hides where two logs parted")
		case !isBroken && onDisks[f] && w.seed%3 == plain:
			w.fail("shortened: %v is committed, follows what is kept, and is on a disk", f)
		case !isBroken && isSilent:
			w.fail("dropped: %v is committed, and is not kept; on a disk: %t, archived: %t", f, onDisks[f], archived[f])
		case isSilent && f.Entries() > 0 && (known[f] || archived[f]) && !slices.Contains(report.OutOfReach, segment):
			w.fail("untold: %v is committed, and lies beyond a break; on a disk: %t, archived: %t", f, onDisks[f], archived[f])
		default:
			isBroken = true
		}
	}
	archived = inArchive(r.archive, r.kept)
	for _, f := range r.kept {
		if !f.isCommitted && f.Entries() > 0 && f.FirstIndex() < log.Entries()-wire.Index(report.Uncertain) && isSilent && !names(report, f) {
			w.fail("uncertain: %v was never committed, and only the last %d entries are called uncertain", f, report.Uncertain)
		}
		isGone := f.Start().Segment() < log.Deleted || log.GivenUp.Overlaps(f.Start(), f.End())
		if isGone || onDisks[f] || archived[f] || isInObject(r.archive, f) || names(report, f) || !isSilent && f.Start().Segment() < log.Archived {
			continue
		}
		w.excuseStandIn(f, given, r.archive, report)
		w.fail("unnamed: %v is kept, and is whole nowhere", f)
	}
}

// showParting reports whether the devices have a frame of each log at one position, and those differ.
func showParting(r *attempt, truth []*sealed, onDisks, archived holdings) bool {
	keptInArchive := inArchive(r.archive, r.kept)
	return slices.ContainsFunc(r.kept, func(k *sealed) bool {
		return (onDisks[k] || keptInArchive[k]) && slices.ContainsFunc(truth, func(f *sealed) bool {
			return f != k && f.Start() == k.Start() && (onDisks[f] || archived[f])
		})
	})
}

// excuseStandIn ends the story if another frame of that term has taken the place of a lost one, and a report has told of that.
// It may be that of an earlier rescue, whose cluster then came to believe the frame. That is the promises' exception.
func (w *world) excuseStandIn(lost *sealed, given []*disk.Disk, archive *disk.Archive, report *Salvage) {
	hasRival := slices.ContainsFunc(w.frames.all, func(f *sealed) bool {
		return f.Term() == lost.Term() && f.Start() < lost.End() && lost.Start() < f.End() &&
			(slices.ContainsFunc(given, f.isOn) || isInObject(archive, f))
	})
	tells := func(report *Salvage) bool {
		return hasDoubts(report) && listsEntriesOf(report, lost) ||
			w.vouched && slices.ContainsFunc(report.Damage, func(damage string) bool { return namesGapAt(damage, lost) })
	}
	// A report says nothing of frames that were sealed after it.
	toldEarlier := func(report *Salvage) bool { return lost.Start() < report.State.LogID.End && tells(report) }
	if hasRival && (tells(report) || slices.ContainsFunc(w.reports, toldEarlier)) {
		w.end("a reverted leader's frame stands in for a lost one")
	}
}

// listsEntriesOf reports whether each of a frame's indexes is listed as in doubt, or as in a gap.
func listsEntriesOf(report *Salvage, f *sealed) bool {
	listed := slices.Clone(report.InDoubt)
	for _, damage := range report.Damage {
		if n := numbersIn(namedEntries, damage); n != nil {
			listed = append(listed, Entries{wire.Index(n[0]), wire.Index(n[1])})
		}
	}
	for i := f.FirstIndex(); i < f.EndIndex(); i++ {
		if !slices.ContainsFunc(listed, func(e Entries) bool { return e.From <= i && i < e.To }) {
			return false
		}
	}
	return true
}

func hasDoubts(report *Salvage) bool { return len(report.InDoubt) > 0 || report.EmptyInDoubt > 0 }

func isInObject(archive *disk.Archive, f *sealed) bool {
	return archive != nil && slices.ContainsFunc(archive.Names(), func(name string) bool {
		return strings.HasSuffix(name, store.SegmentName(f.Start().Segment())) &&
			bytes.Equal(archive.Stored(name, f.Address().Within(), len(f.Frame)), f.Frame)
	})
}

// judgeObject requires that a segment which has been uploaded has only the log's frames.
func (w *world) judgeObject(archive *disk.Archive, name string, log []*sealed, mayDiffer func(*sealed) bool) {
	w.judgeFrames(name, framesIn(archive.Stored(name, 0, 1<<30)), log, mayDiffer)
}

func (w *world) judgeFrames(name string, frames []wire.Frame, log []*sealed, mayDiffer func(*sealed) bool) {
	for _, frame := range frames {
		at := slices.IndexFunc(log, func(f *sealed) bool { return f.End() > frame.Start() })
		if f := w.frames.find(frame.Tip()); at < 0 || log[at] != f && !mayDiffer(log[at]) {
			w.fail("archived: %s was given %v, which is not in the log that is kept", name, f)
		}
	}
}

// judgePlanting is for a disk that has taken the seed.
func (w *world) judgePlanting(r *attempt, id wire.NodeID, held holdings) {
	known := w.knownCommitted(held)
	for _, f := range w.frames.all {
		isTold := slices.Contains(r.given, id) && len(r.report.Damage) > 0
		isTold = isTold || f.Start().Segment() < r.report.State.Deleted
		if known[f] && f.isCommitted && f.Cluster() == w.id && f.Entries() > 0 && !slices.Contains(r.kept, f) && !isTold {
			w.fail("planted: replica %d knew %v to be committed, and took a seed without it", id, f)
		}
	}
}
