package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// holder is a survivor without whose directory the new cluster cannot have all that the seed keeps.
type holder struct {
	node wire.NodeID
	// last is the start of the last frame that is needed of it.
	last wire.Position
}

func (h *holder) Fields(c *wire.Codec) {
	wire.Uint(c, &h.node)
	wire.Uint(c, &h.last)
}

// heirOf is the member of the new cluster that must be founded on a holder's directory, or 0. A replica keeps its ID. The relays'
// directories go, in order, to the members with the lowest IDs that have no directory of their own to keep.
func heirOf(h holder, holders []holder, members []wire.Member) wire.NodeID {
	if !h.node.IsRelay() {
		return h.node
	}
	free := slices.Sorted(slices.Values(wire.Membership{Members: members}.Voters()))
	rank := 0
	for _, other := range holders {
		free = slices.DeleteFunc(free, func(id wire.NodeID) bool { return id == other.node })
		if other.node.IsRelay() && other.node < h.node {
			rank++
		}
	}
	if rank >= len(free) {
		return 0
	}
	return free[rank]
}

// holderFor is the survivor on whose directory a member must be founded, if there is one.
func (s *Seed) holderFor(node wire.NodeID, members []wire.Member) (h holder, found bool) {
	at := slices.IndexFunc(s.holders, func(h holder) bool { return heirOf(h, s.holders, members) == node })
	if at < 0 {
		return holder{}, false
	}
	return s.holders[at], true
}

// RelayOf is the relay on whose directory a member must be founded, or 0.
func (s *Seed) RelayOf(node wire.NodeID, members []wire.Member) wire.NodeID {
	if h, _ := s.holderFor(node, members); h.node.IsRelay() {
		return h.node
	}
	return 0
}

// Name says what kind of node a survivor was.
func Name(node wire.NodeID) string {
	if node.IsRelay() {
		return fmt.Sprint("relay ", node)
	}
	return fmt.Sprint("replica ", node)
}

// CheckHoldersStay returns an error if the new cluster would leave out a survivor that it needs.
func (s *Salvage) CheckHoldersStay(members []wire.Member) error {
	for _, h := range s.holders {
		heir := heirOf(h, s.holders, members)
		if heir == 0 {
			return fmt.Errorf("some of the entries that are kept are only in the directory of relay %d, so [[members]] needs "+
				"one more replica, to be founded on that", h.node)
		}
		if !slices.ContainsFunc(members, func(member wire.Member) bool { return member.ID == heir }) {
			return fmt.Errorf("some of the entries that are kept are only in the directory of replica %d, so it must be among "+
				"the [[members]]. Replace it later, once the others have filled in", h.node)
		}
	}
	return nil
}

// Holders lists the replicas whose directories have entries that are kept, and that the archive lacks.
func (s *Salvage) Holders() (nodes []wire.NodeID) {
	for _, h := range s.holders {
		nodes = append(nodes, h.node)
	}
	return nodes
}

// need notes that the new cluster will get a frame from a survivor.
func (s *Salvage) need(found copyOf) {
	node := found.from.Manifest.Node
	s.holders = slices.DeleteFunc(s.holders, func(h holder) bool { return h.node == node })
	s.holders = append(s.holders, holder{node, found.frame.Start()})
	if !found.sealed {
		s.unsealed = append(s.unsealed, found.frame)
	}
}

// compare looks for another frame under the mark of one that is kept, which a leader that was reverted with its memory leaves.
func (s *Salvage) compare(kept copyOf, survivors []survivor) {
	place, node := placeOf(kept.frame), kept.from.Manifest.Node
	for _, other := range survivors {
		rival := other.Manifest.Node
		if rival == node || slices.Contains(s.contradicted, rival) || !other.doubts(place.From) || !other.hasRivalOf(kept.frame) {
			continue
		}
		s.contradicted = append(s.contradicted, rival)
		if kept.from.doubts(place.From) {
			s.contradicted = append(s.contradicted, node)
			s.damaged("replicas %d and %d have different frames of one term at %v, and neither knows its own to be committed. Make "+
				"the seed without the one that was reverted: see 'Two frames under one mark' in the runbook", node, rival, place.From)
		}
	}
}

// gap is a part of the log in which no frame is whole.
type gap struct {
	store.Range
	// before and after are its neighbours, if they were read. They tell which entries it held.
	before, after wire.Frame
}

func (g gap) describe(log *state.State) string {
	first, end := "", "up to the next segment's"
	switch {
	case g.before != nil:
		first = fmt.Sprintf("from index %d ", g.before.EndIndex())
	case g.From == 0:
		first = "from index 0 "
	}
	switch {
	case g.after != nil:
		end = fmt.Sprintf("before index %d", g.after.FirstIndex())
	case g.To == log.LogID.End:
		end = fmt.Sprintf("before index %d", log.Entries())
	}
	return fmt.Sprintf("the log from %v to %v, which held the entries %s%s,", g.From, g.To, first, end)
}

// gapFinder is given the whole frames of a range in order, and finds what lies between them.
type gapFinder struct {
	unlinked wire.Position // Where the last frame starts whose link is not to the one before it, or 0.
	next     wire.Position
	previous wire.Frame
	gaps     []gap
	seams    []seam
}

// seam is a place at which the log before and the log after disagree on the next index. One of the frames there is another log's.
type seam struct {
	at            wire.Position
	before, after wire.Index
}

// meet compares the last frame with what starts at a position.
func (f *gapFinder) meet(at wire.Position, first wire.Index) {
	if f.previous != nil && f.next == at && f.previous.EndIndex() != first {
		f.seams = append(f.seams, seam{at, f.previous.EndIndex(), first})
	}
}

func (f *gapFinder) add(frame wire.Frame) {
	f.meet(frame.Start(), frame.FirstIndex())
	if f.previous != nil && f.next == frame.Start() && !frame.Follows(f.previous.Tip()) {
		f.unlinked = frame.Start()
	}
	f.skipTo(frame.Start(), frame)
	f.next = frame.End()
	f.previous = frame
}

func (f *gapFinder) skipTo(end wire.Position, after wire.Frame) {
	if f.next < end {
		// Only the headers are kept, since each frame holds on to the chunk that it was read in.
		f.gaps = append(f.gaps, gap{store.Range{From: f.next, To: end}, headerOf(f.previous), headerOf(after)})
	}
}

func headerOf(frame wire.Frame) wire.Frame {
	return slices.Clone(frame[:min(len(frame), wire.FrameHeaderBytes)])
}

// findGaps reads all that the new cluster can get only from these disks, as it will have to. The shelf may be nil.
func (s *Salvage) findGaps(survivors []survivor, shelf *shelf) (err error) {
	log := s.State
	finder := gapFinder{next: unarchived(log)}
	spares := spares{shelf: shelf}
	// A directory that has never been started has no key, and could not seal a spare frame.
	keeper := slices.IndexFunc(survivors, func(from survivor) bool { return from.Manifest.Key != 0 })
	for rest := (store.Range{From: finder.next, To: log.LogID.End}); rest.From < rest.To; {
		rest.From, err = walk(survivors, rest, func(found copyOf) bool {
			if !log.History.Holds(found.frame) || !s.weighDoubt(found, survivors) {
				return false
			}
			finder.add(found.frame)
			s.addPrint(found.frame)
			if !s.isTied(found, survivors) {
				s.untiedEnd = max(s.untiedEnd, found.frame.End())
			}
			s.need(found)
			s.compare(found, survivors)
			return true
		})
		if err != nil {
			return err
		}
		spare, err := spares.frameAt(rest, s, survivors)
		if err != nil {
			return err
		}
		if spare != nil && keeper >= 0 {
			finder.add(spare)
			s.addPrint(spare)
			if spare.End() > spares.tiedTo {
				s.untiedEnd = spare.End()
			}
			s.need(copyOf{frame: spare, from: survivors[keeper]}) // It has no seal, so the seed carries it.
			rest.From = spare.End()
			continue
		}
		if spare != nil {
			s.damaged("the archive has the frame at %v, but no survivor has ever been started, so none can take it. Add one that "+
				"has, or use `tideline restore`", rest.From)
		}
		search := rest.InFirstSegment()
		for _, from := range survivors {
			if search.To, err = from.NextFrame(from.disk, log.History, search); err != nil {
				return err
			}
		}
		rest.From = search.To
	}
	finder.meet(log.LogID.End, log.Entries())
	s.reportSeams(finder.seams)
	s.untiedEnd = max(s.untiedEnd, finder.unlinked)
	finder.skipTo(log.LogID.End, nil)
	for _, g := range finder.unexpected(log) {
		s.damaged("%s is whole neither here nor in the archive; it cannot be read unless another survivor brings it",
			g.describe(log))
	}
	return nil
}

func (s *Salvage) addPrint(frame wire.Frame) {
	if len(s.prints) == 0 {
		s.printsFrom = frame.FirstIndex()
	}
	s.prints.add(frame)
}

// spares finds frames in the segments that were uploaded, and that the log does not record as archived because an earlier one is
// absent or damaged. The new cluster would not look there. It would give such a frame up.
type spares struct {
	shelf  *shelf
	next   wire.Segment // The one after that which was read last.
	frames []wire.Frame
	tiedTo wire.Position // How far those frames are shown to be the log's.
}

// frameAt returns nil unless the archive has all of the segment in which a range starts.
func (p *spares) frameAt(rest store.Range, salvage *Salvage, survivors []survivor) (_ wire.Frame, err error) {
	log, segment := salvage.State, rest.From.Segment()
	if p.shelf == nil || rest.From >= rest.To || !p.shelf.has(store.ArchiveName(p.shelf.lineage, segment)) {
		return nil, nil
	}
	if segment == p.shelf.limit && !p.shelf.limitMayBeSound {
		return nil, nil
	}
	if p.next <= segment {
		p.next = segment + 1
		p.frames, err = p.shelf.readSegment(segment, log.GivenUp, func(frame wire.Frame) bool {
			return frame.Start() >= log.LogID.End || log.History.Holds(frame) && !isOverruled(frame, survivors)
		})
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
		if p.frames != nil {
			p.tiedTo = salvage.lastKnown(p.frames, survivors)
		}
		if segment >= p.shelf.limit && p.tiedTo <= rest.From {
			p.frames = nil // From a segment that the replay rejected, an object must show that it is this log's.
		}
		if p.frames != nil && segment == p.shelf.limit {
			if p.frames, err = p.shelf.acquit(salvage, p.frames); err != nil {
				return nil, err
			}
		}
		if p.frames != nil {
			salvage.roots.add(p.shelf, segment, store.HashOfSegment(p.frames))
		}
	}
	at, found := slices.BinarySearchFunc(p.frames, rest.From, func(frame wire.Frame, start wire.Position) int {
		return cmp.Compare(frame.Start(), start)
	})
	if !found {
		return nil, nil
	}
	if isRight, isKnown := salvage.askIndex(p.frames[at], survivors); isKnown && !isRight {
		return nil, nil
	}
	return p.frames[at], nil
}

// acquit returns the frames of the segment that the replay suspected, if they match its block list. An edit can keep the index's CRCs.
func (s *shelf) acquit(salvage *Salvage, frames []wire.Frame) ([]wire.Frame, error) {
	list := store.HashesName(s.lineage, hashtree.Above(s.limit, 0))
	if !s.has(list) {
		return nil, nil
	}
	if matches, err := s.hashesTo(list, store.HashOfSegment(frames)); !matches {
		return nil, err
	}
	salvage.damaged("%s agrees with the survivors and with its block list, so it still counts as a copy of the frames that they lack. "+
		"If it may have been edited, put it back from a backup, or move it away", store.ArchiveName(s.lineage, s.limit))
	return frames, nil
}

// putBack uploads the committed segments that the archive should have, and that only the survivors do. If the log records one
// as archived, the new cluster would drop it. If it does not, the hole hides the later segments. No object is replaced.
func (s *shelf) putBack(salvage *Salvage, survivors []survivor, wreck Wreck) error {
	log := salvage.State
	if _, isForked, err := s.firstOtherFrame(salvage, survivors, salvage.committed()); isForked || err != nil {
		return err // The holes are another log's.
	}
	followed, err := s.lastThatFollows(salvage)
	if err != nil {
		return err
	}
	end := max(log.Archived, min(s.end(), salvage.committed().Segment()), followed)
	if isForked, err := s.hasOtherFramesBesideAHole(log, survivors); isForked || err != nil {
		return err
	}
	recorded, err := s.hashesRecordedBeyond(log)
	if err != nil {
		return err
	}
	for segment := log.Deleted; segment < end; segment = s.skipUnlisted(log.History, segment+1) {
		name := store.ArchiveName(log.History, segment)
		if s.has(name) {
			continue
		}
		if err := store.CheckNotPurged(s.archive, log.History, segment); errors.Is(err, store.ErrPurged) {
			continue // It may have erased entries. findHoles reports it.
		} else if err != nil {
			return err
		}
		frames, isShown, err := s.segmentToArchive(salvage, survivors, segment)
		if err != nil {
			return err
		}
		_, isAmended := log.Hashes.AmendmentOf(segment)
		switch hash, isRecorded := recorded[segment]; {
		case frames == nil || isRecorded && !isAmended && hash != store.HashOfSegment(frames):
			continue
		case !wreck.mayPutBack(log.History.TermStartBefore((segment + 1).Start()).Cluster):
			continue // findHoles reports it.
		case isShown:
		case wreck.TrustUnchecked:
			salvage.PutBackUnchecked = append(salvage.PutBackUnchecked, segment)
		default:
			salvage.withheld = append(salvage.withheld, segment)
			continue
		}
		upload := store.Upload{Segment: segment, History: log.History, Hashes: log.Hashes, Mending: true, Cached: frames, ChunkBytes: chunkBytes}
		if _, err := upload.RunUnidentified(store.Devices{Archive: s.archive}); errors.Is(err, store.ErrBlanked) {
			continue // findHoles reports it.
		} else if err != nil {
			return fmt.Errorf("the archive lacks %s, which a survivor has, and it could not be put back: %w", name, err)
		}
		salvage.PutBack++
	}
	return nil
}

// hashesRecordedBeyond is what the few archived segments after each hole say of the hashes of earlier ones.
func (s *shelf) hashesRecordedBeyond(log *state.State) (map[wire.Segment]wire.Hash, error) {
	recorded := map[wire.Segment]wire.Hash{}
	var hole, near wire.Segment
	for segment, end := log.Deleted, s.end(); segment < end; segment = s.skipUnlisted(s.lineage, segment+1) {
		if !s.hasSegment(segment) {
			hole, near = segment, segment+1+2*store.UploadsAhead
			continue
		}
		if segment >= near {
			continue
		}
		if s.archivedBefore(segment) <= hole { // It went up beside the hole, so the record comes later.
			near = max(near, segment+2+store.UploadsAhead)
		}
		frames, err := s.readSegment(segment, log.GivenUp, func(wire.Frame) bool { return true })
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
		for _, frame := range frames {
			_ = frame.Commands(func(command wire.Command) { // What does not parse records nothing.
				if record, ok := command.(*wire.ArchivedSegment); ok && !record.Hash.IsZero() {
					recorded[record.Segment] = record.Hash
				}
			})
		}
	}
	return recorded, nil
}

// committed is how far the log is known to be. Another survivor's checkpoint may lie beyond what the one that was followed knew.
func (s *Salvage) committed() wire.Position { return max(s.commit, s.replayed) }

// hasOtherFramesBesideAHole compares the survivors with segments that their log does record as archived. The objects may still be
// those of the other side of a fork, and a hole may have kept the archive's own replay from showing that.
func (s *shelf) hasOtherFramesBesideAHole(log *state.State, survivors []survivor) (bool, error) {
	isHole := func(segment wire.Segment) bool {
		return segment >= log.Deleted && segment < log.Archived && !s.has(store.ArchiveName(log.History, segment))
	}
	for segment := log.Deleted; segment < log.Archived; segment = s.skipUnlisted(log.History, segment+1) {
		if !s.hasSegment(segment) || !isHole(segment-1) && !isHole(segment+1) {
			continue
		}
		frames, err := s.readSegment(segment, log.GivenUp, func(wire.Frame) bool { return true })
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return false, err
		}
		if slices.ContainsFunc(frames, func(frame wire.Frame) bool { return !log.History.Holds(frame) || isOverruled(frame, survivors) }) {
			return true, nil
		}
	}
	return false, nil
}

// lastThatFollows is the last archived segment that goes on from the log's uncommitted tail, or else 0. A survivor hears late
// of a commit, and such a segment shows that frames with these marks were committed.
func (s *shelf) lastThatFollows(salvage *Salvage) (wire.Segment, error) {
	log := salvage.State
	for segment := log.LogID.End.Segment(); segment.Start() > salvage.committed(); segment-- {
		if !s.hasSegment(segment) {
			continue
		}
		frames, err := s.readSegment(segment, log.GivenUp, func(wire.Frame) bool { return true })
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return 0, err
		}
		if len(frames) > 0 && log.History.Passes(frames[0].After(), log.LogID.End) {
			return segment, nil
		}
	}
	return 0, nil
}

// wholeSegment returns no frames unless the survivors have all of the segment between them.
func wholeSegment(survivors []survivor, segment wire.Segment, accept func(copyOf) bool) (frames []wire.Frame, err error) {
	whole := store.WholeSegment(segment)
	reached, err := walk(survivors, whole, func(found copyOf) bool {
		if !accept(found) {
			return false
		}
		frames = append(frames, found.frame)
		return true
	})
	if err != nil || reached < whole.To {
		return nil, err
	}
	return frames, nil
}

// findHoles goes by the listing alone. To read everything is the work of ReadArchive, or of the new cluster's scrub.
func (s *shelf) findHoles(salvage *Salvage) error {
	s.followDeletion(salvage)
	log := salvage.State
	isAbsent := func(segment wire.Segment) bool {
		return !s.has(store.ArchiveName(log.History, segment)) && log.GivenUp.Skip(segment.Start()) < (segment+1).Start()
	}
	var neighbours []wire.Segment
	for segment := log.Deleted; segment < log.Archived; segment = s.skipUnlisted(log.History, segment+1) {
		if from := segment; isAbsent(from) {
			for segment+1 < log.Archived && isAbsent(segment+1) {
				segment++
			}
			salvage.damaged("segments %d to %d are not in the archive; their entries cannot be read until the objects "+
				"are put back", from, segment)
			neighbours = append(neighbours, from-1, segment+1)
		}
	}
	_, kept := salvage.Kept()
	listed := *s
	if salvage.Tail != nil {
		listed.limit = math.MaxUint32 // Rejected segments are in the way of the new cluster's uploads too.
	}
	for segment, end := kept.Segment(), listed.end(); segment < end; segment++ {
		if listed.hasSegment(segment) {
			salvage.OutOfReach = append(salvage.OutOfReach, segment)
		}
	}
	for _, segment := range salvage.withheld {
		if segment < log.Archived || len(salvage.OutOfReach) > 0 {
			salvage.damaged("the archive lacks segment %d. The survivors have it, but with frames that nothing shows to be this log's. "+
				"Add another survivor with --with, or, if no machine was ever rolled back or reverted, add --trust-unchecked", segment)
		}
	}
	s.findLostEnd(salvage, kept.Segment())
	return s.checkHashesAround(salvage, neighbours)
}

// findLostEnd looks for an object that proves the first absent segment to have been archived. A crash alone leaves others beyond it.
func (s *shelf) findLostEnd(salvage *Salvage, kept wire.Segment) {
	absent, end := salvage.State.Archived, s.end()
	from := max(absent+store.UploadsAhead, kept)
	for segment := end; segment > from; segment-- {
		if s.hasSegment(segment-1) && s.archivedBefore(segment-1) > absent {
			salvage.damaged("the archive has segments up to %d, which are of no use without segment %d", end-1, absent)
			return
		}
	}
	for segment := from; segment <= from+store.MostUploadsAhead && segment < s.limit; segment++ {
		if list := store.HashesName(s.lineage, hashtree.Above(segment, 0)); s.has(list) && s.archivedBefore(segment) > absent {
			salvage.damaged("the archive has %s, so it once had segment %d, before which its log now ends", list, absent)
			return
		}
	}
}

// archivedBefore is how far the log had been archived when a segment went up.
func (s *shelf) archivedBefore(segment wire.Segment) wire.Segment {
	return store.ArchivedBefore(segment, s.under(store.AheadPrefix(s.lineage, segment)))
}

// checkHashesAround looks for whole segments whose page of hashes went with a hole. No replica would accept them.
func (s *shelf) checkHashesAround(salvage *Salvage, neighbours []wire.Segment) error {
	log := salvage.State
	reader := store.ArchiveReader{History: log.History, Hashes: log.Hashes}
	for _, segment := range neighbours {
		if segment < log.Deleted || !log.Hashes.Covers(segment) {
			continue
		}
		_, err := reader.SegmentHash(s.archive, segment)
		if errors.Is(err, store.ErrDamaged) {
			log.Hashes = hashtree.Forest{}
			salvage.untiedEnd = max(salvage.untiedEnd, log.Archived.Start()) // Only the hashes tied the archive to this log.
			salvage.damaged("the hash of segment %d is lost too, so the new cluster will check the segments before %d by "+
				"their CRCs alone until it has hashed them again, and would not notice a deliberate edit made before then", segment, log.Archived)
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}
