package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// ArchiveName is the name of a sealed segment's object, which is filed under the cluster that sealed it. The object is
// the segment with its stamps zeroed, so every replica would write the same bytes.
func ArchiveName(history wire.History, segment wire.Segment) string {
	return history.TermStartBefore((segment + 1).Start()).Cluster.String() + "/" + SegmentName(segment)
}

// StateSuffix ends the name of every state in the archive.
const StateSuffix = ".state"

// StateName is the name of an archived state whose last frame lies in the segment.
func StateName(cluster wire.ClusterID, segment wire.Segment) string {
	return fmt.Sprintf("%v/%010d%s", cluster, segment, StateSuffix)
}

// StateNameAt is the name of the archived state whose log ends at a position.
func StateNameAt(history wire.History, end wire.Position) string {
	return StateName(history.TermStartBefore(end).Cluster, (end - 1).Segment())
}

// StateCopyName is the name of a state's second copy, which no other bytes can replace.
//
// A state that no replay can reach has one against damage. In an upgraded log all have. Its replicas came from different checkpoints of older versions, so their states at one frame
// can all be true and yet differ. If two upload theirs, the log may record the hash of the one that is overwritten.
func StateCopyName(stateName string, hash wire.Hash) string {
	return fmt.Sprintf("%s-%x", stateName, hash[:8])
}

// HashesSuffix ends the name of every object of the hash tree.
const HashesSuffix = ".hashes"

// HashesName is the name of a block list or a page. It is filed with the last segment that it covers.
func HashesName(history wire.History, node hashtree.Node) string {
	last := node.LastSegment()
	return fmt.Sprintf("%v/%010d.%d%s", history.TermStartBefore((last + 1).Start()).Cluster, last, node.Level, HashesSuffix)
}

// ErrOwnCopy wraps the reason that a replica could not read a segment which it meant to archive.
var ErrOwnCopy = errors.New("this replica's own copy")

// ErrArchiveTaken reports that a new log was founded under the ID of a cluster whose log is in the archive.
var ErrArchiveTaken = errors.New("the archive already holds an earlier log of this cluster")

// CheckArchiveUnused returns ErrArchiveTaken if the archive has any object of the cluster. Until a segment is sealed,
// its claim and the copies of its anchors are all that there is.
func CheckArchiveUnused(archive Archive, cluster wire.ClusterID) error {
	names, err := archive.List(cluster.String() + "/")
	if err == nil && len(names) == 0 {
		names, err = archive.List(anchorsPrefix(cluster))
	}
	if err == nil && len(names) == 0 {
		names, err = archive.List(folderClaim(cluster))
	}
	if err != nil {
		return fmt.Errorf("the archive must be reachable, to check that it holds no earlier log of this cluster: %w", err)
	}
	if len(names) > 0 {
		return fmt.Errorf("%w (%s), and founding it again would overwrite that. If the cluster is running, this replica "+
			"needs only `tideline serve`. If every disk is lost, use `tideline restore`. For a new, empty log, choose "+
			"another cluster ID", ErrArchiveTaken, names[0])
	}
	return nil
}

// Upload is the job of copying a sealed, committed segment to the archive.
type Upload struct {
	Segment wire.Segment
	History wire.History
	ID      wire.ArchiveID
	// Hashes is the state's. Its tree must end at the segment if that is new to the archive and finishes a page.
	Hashes hashtree.Forest
	// Ahead is how many segments before this one the log had yet to record as archived.
	Ahead wire.Segment
	// Mending says that the log already records the segment as archived.
	Mending bool
	// GivenUp is the parts of the log that are left out. The object has zeros there.
	GivenUp wire.Spans
	// Blanks is the records that are destroyed on the way, if the frames still have them.
	Blanks packs.Blanks
	// Cached may give the frames that end the segment, to spare reading them from the disk.
	Cached []wire.Frame
	// State, if not nil, is an encoded state to upload as well. Its log ends at StateEnd.
	State    []byte
	StateEnd wire.Position
	// StateIsNeeded says that no replay can reach the state, which therefore goes up twice.
	StateIsNeeded bool
	ChunkBytes    int
}

// Run makes sure that the archive holds the segment and its hashes, by reading them back, and returns what the log should
// record. It leaves a good object alone, since writing it again could only harm it.
func (u Upload) Run(devices Devices) (wire.ArchivedSegment, error) {
	err := devices.together(2, func(task int) error {
		if task == 0 {
			return CheckIdentity(devices.Archive, u.ID)
		}
		return CheckNotPurged(devices.Archive, u.History, u.Segment)
	})
	if err != nil {
		return wire.ArchivedSegment{Segment: u.Segment}, err
	}
	record, objects, err := u.put(devices.fenced(u.History))
	if err != nil {
		return record, err
	}
	// The archive may have been unmounted meanwhile, and even be back, so the objects are looked for again behind the marker.
	if err := CheckIdentity(devices.Archive, u.ID); err != nil {
		return record, err
	}
	return record, devices.together(len(objects)+1, func(i int) error {
		if i == 0 {
			return retractIfPurged(devices.Archive, u.History, u.Segment, objects)
		}
		o := objects[i-1]
		last, err := readObject(devices.Archive, o.name, int64(o.content.Bytes())-1, 1)
		if err == nil && len(last) == 0 {
			err = fmt.Errorf("%s was written, and is no longer there: was the archive mounted all the while?", o.name)
		}
		return err
	})
}

// RunUnidentified is Run for a rescue, which takes the archive that it is given. The new cluster adopts one for itself.
func (u Upload) RunUnidentified(devices Devices) (wire.ArchivedSegment, error) {
	record, _, err := u.put(devices)
	return record, err
}

func (u Upload) put(devices Devices) (wire.ArchivedSegment, []object, error) {
	record := wire.ArchivedSegment{Segment: u.Segment}
	var segment Parts
	var list []byte
	err := devices.together(2, func(task int) (err error) {
		if task == 1 {
			return u.noteAhead(devices.Archive)
		}
		if segment, err = u.checkedObject(devices); err == nil {
			list = blockListOf(segment)
		}
		return err
	})
	if err != nil {
		return record, nil, err
	}
	record.Hash = wire.HashOf(list)

	// The segment goes last, so that a restore which finds it also finds what goes with it.
	first, err := signaturesOf(devices, ArchiveName(u.History, u.Segment), record.Hash)
	if err != nil {
		return record, nil, err
	}
	first = append(first, object{listName(u.History, &u.Hashes, hashtree.Above(u.Segment, 0), record.Hash), Parts{list}})
	if !u.Mending && hashtree.FinishesPage(u.Segment) {
		first = append(first, objectsOf(u.History, u.Hashes.Add(u.Segment, record.Hash))...)
	}
	var stages [][]object
	if u.State != nil {
		record.StateHash = wire.HashOf(u.State)
		record.StateEnd = u.StateEnd
		if stages, err = u.stateStages(devices, record.StateHash); err != nil {
			return record, nil, err
		}
	}
	stages = append(stages, first, []object{{ArchiveName(u.History, u.Segment), segment}})
	return record, slices.Concat(stages...), putAll(devices, u.ChunkBytes, stages...)
}

// checkedObject returns the segment's object, unless storing it would destroy what the archive has under its name.
func (u Upload) checkedObject(devices Devices) (Parts, error) {
	frames, err := u.readFrames(devices.Disk)
	if err != nil {
		return nil, err
	}
	if !u.Mending {
		if err := u.checkNoLastCopy(devices.Archive); err != nil {
			return nil, err
		}
		if err := u.checkSameLog(devices.Archive, frames); err != nil {
			return nil, err
		}
	}
	return objectOf(frames), nil
}

// stateStages puts a state's signature and second copy ahead of it.
func (u Upload) stateStages(devices Devices, hash wire.Hash) ([][]object, error) {
	name := StateNameAt(u.History, u.StateEnd)
	signatures, err := signaturesOf(devices, name, hash)
	stages := [][]object{signatures}
	if u.History.MayBeUpgraded() || u.StateIsNeeded {
		stages = append(stages, []object{{StateCopyName(name, hash), Parts{u.State}}})
	}
	return append(stages, []object{{name, Parts{u.State}}}), err
}

// objectOf lays out the frames of a segment at their positions. It is never empty, which would look like absence.
func objectOf(frames []wire.Frame) (object Parts) {
	if len(frames) == 0 {
		return Parts{zeros[:]}
	}
	var end int64
	for len(frames) > 0 {
		run := 1
		for run < len(frames) && frames[run].Start() == frames[run-1].End() {
			run++
		}
		for ; end < frames[0].Start().Within(); end += wire.BlockBytes {
			object = append(object, zeros[:])
		}
		object = append(object, slotParts(frames[:run], unsigned)...)
		end = frames[run-1].End().Within()
		frames = frames[run:]
	}
	return object
}

// LeavesOut reports whether a part of the segment has been given up.
func (u Upload) LeavesOut() bool {
	return u.GivenUp.Overlaps(u.Segment.Start(), (u.Segment + 1).Start())
}

func (u Upload) readFrames(disk Disk) ([]wire.Frame, error) {
	if u.LeavesOut() {
		u.Cached = nil // Every replica must write the same bytes, whatever it remembers.
	}
	for _, frame := range u.Cached { // This copy will be the only one, and must not replace a good one.
		if _, err := wire.ParseFrame(frame); err != nil {
			return nil, fmt.Errorf("a frame has changed in memory: %w", err)
		}
	}
	rest := WholeSegment(u.Segment)
	if len(u.Cached) > 0 {
		rest.To = u.Cached[0].Start()
	}
	frames, err := u.scan(OnDisk(disk), rest)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrOwnCopy, err)
	}
	return u.Blanks.ApplyAll(append(frames, u.Cached...))
}

// scan reads every frame of a range that has not been given up.
func (u Upload) scan(read Medium, rest Range) ([]wire.Frame, error) {
	var frames []wire.Frame
	for rest.From = u.GivenUp.Skip(rest.From); rest.From < rest.To; rest.From = u.GivenUp.Skip(rest.From) {
		var err error
		rest.From, err = read.Scan(rest, u.ChunkBytes, func(frame wire.Frame, _ []byte) bool {
			wanted := u.History.Holds(frame) && !u.GivenUp.Overlaps(frame.Start(), frame.Start()+1)
			if wanted {
				frames = append(frames, frame)
			}
			return wanted
		})
		if err != nil && !u.GivenUp.Overlaps(rest.From, rest.From+1) {
			return nil, err
		}
	}
	return frames, nil
}

// ErrLastCopy reports an object that the log never recorded, so that nobody looked there before its frames were given up.
var ErrLastCopy = errors.New("the archive may have the last copy of a frame that was given up")

// checkNoLastCopy refuses to replace such an object, whatever damage lies before the frame.
func (u Upload) checkNoLastCopy(archive Archive) error {
	read, whole := UnverifiedArchive(archive, u.History), WholeSegment(u.Segment)
	isOurs := func(frame wire.Frame, _ []byte) bool { return u.History.Holds(frame) }
	for _, span := range u.GivenUp.Shared(wire.Spans{{From: whole.From, To: whole.To}}) {
		at, rest := span.From, Range{span.From, span.To}
		frames, err := read.collect(rest, 1, isOurs)
		if len(frames) == 0 && errors.Is(err, ErrDamaged) {
			at, err = read.nextFrame(read, rest, isOurs)
		}
		if len(frames) == 0 && err != nil {
			return err
		}
		if at < span.To {
			return fmt.Errorf("%w, at %v. Move %s out of the archive, and no other object. Archiving then goes on",
				ErrLastCopy, at, ArchiveName(u.History, u.Segment))
		}
	}
	return nil
}

// checkSameLog protects the archive from a cluster that was founded again without CheckArchiveUnused seeing it. It also
// keeps apart a dead cluster and its successor, which file a segment under one name if it ends in a survivor's uncommitted tail.
// If the segment's object has a whole frame that differs from ours, it belongs to another log and is not merely damaged.
func (u Upload) checkSameLog(archive Archive, ours []wire.Frame) error {
	read := UnverifiedArchive(archive, u.History)
	differs := false
	for rest := WholeSegment(u.Segment); rest.From < rest.To; {
		var err error
		rest.From, err = read.Scan(rest, u.ChunkBytes, func(theirs wire.Frame, _ []byte) bool {
			// Ours end early if the rest was given up.
			if differs = len(ours) == 0 || !bytes.Equal(theirs, ours[0]); !differs {
				ours = ours[1:]
			}
			return !differs
		})
		if differs {
			return fmt.Errorf("%w, so nothing is archived: %s is not this log's. Configure another archive, or move the "+
				"other log's objects out of this one", ErrArchiveTaken, ArchiveName(u.History, u.Segment))
		}
		if errors.Is(err, ErrDamaged) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
