package upkeep

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// blankingLeader takes a round of blanking through its stages, which wire.BlankingStage describes. A new leader begins the stage again.
type blankingLeader struct {
	term wire.Term
	told map[wire.NodeID]uint64
	busy bool
	*blankingStage

	mendAt time.Duration
}

// blankingStage is the work of one.
type blankingStage struct {
	count uint64
	stage wire.BlankingStage

	next       wire.Segment // It is through with those before.
	pace       pace
	amendments []wire.Amendment
	point      restorePoint
	purging    wire.Segment
	retryAt    time.Duration
	wait       string

	outcome    *wire.Blanking
	isProposed bool
}

func (l *blankingLeader) enterTerm(u *Upkeep) {
	if l.term != u.Node.Term() || l.told == nil {
		l.term, l.told, l.blankingStage = u.Node.Term(), make(map[wire.NodeID]uint64), nil
	}
}

func (l *blankingLeader) receive(u *Upkeep, from wire.NodeID, count uint64) {
	l.enterTerm(u)
	l.told[from] = max(l.told[from], count)
}

// current is nil unless this replica leads a round, and has begun its present stage.
func (l *blankingLeader) current(u *Upkeep) *blankingStage {
	erasures, s := &u.State.Cleaning.Erasures, l.blankingStage
	if s == nil || l.term != u.Node.Term() || u.Node.Role() != wire.Leader || !erasures.IsBlanking() ||
		s.count != erasures.Blanking.Begun || s.stage != erasures.Blanking.Stage {
		return nil
	}
	return s
}

func (l *blankingLeader) advance(u *Upkeep) {
	erasures := &u.State.Cleaning.Erasures
	if !erasures.IsBlanking() || !u.leadsExpiry() {
		return
	}
	if l.enterTerm(u); l.current(u) == nil {
		l.blankingStage = &blankingStage{count: erasures.Blanking.Begun, stage: erasures.Blanking.Stage, pace: pace{u.State.Deleted, u.now}}
		if l.stage == wire.BlankingBegun {
			l.giveUp(u, u.State.ObstacleToBlanking(l.count))
		}
	}
	if l.busy || l.outcome != nil || u.now < l.retryAt {
		return
	}
	switch l.next = max(l.next, u.State.Deleted); {
	case l.giveUp(u, u.State.ObstacleInLog()):
	case l.stage == wire.BlankingBegun:
		l.search(u)
	case l.stage == wire.BlankingAmended:
		l.fence(u)
	default:
		l.replace(u)
	}
}

func (s *blankingStage) giveUp(u *Upkeep, obstacle error) bool {
	if obstacle != nil {
		s.outcome = &wire.Blanking{Count: s.count, Stage: wire.BlankingFutile}
		u.Board.Info(notice.BlankingFutile, "the erasures up to number %d need a copy of all that is live, since %v", s.count, obstacle)
	}
	return obstacle != nil
}

func (s *blankingStage) end() {
	s.outcome = &wire.Blanking{Count: s.count, Stage: s.stage + 1, Amendments: s.amendments}
}

// record is what the leader should propose.
func (l *blankingLeader) record(u *Upkeep) []wire.Command {
	s := l.current(u)
	if s == nil || s.outcome == nil || s.isProposed {
		return nil
	}
	if s.isProposed = true; s.outcome.Stage == wire.BlankingDone {
		u.Board.Info(notice.ErasureBlanked, "the bytes of the erasures up to number %d have been blanked on every replica and in the archive", s.count)
	}
	return []wire.Command{s.outcome}
}

// awaitsSeal is true up to the cut, and while only the open segment keeps a restore from knowing the amendments.
func (l *blankingLeader) awaitsSeal(u *Upkeep) bool {
	s := l.current(u)
	return s != nil && (u.Node.Log().Last().End.Segment() < u.State.Cleaning.Erasures.Blanking.Cut || s.point.awaitsSeal(u))
}

func (u *Upkeep) expectsArchive() bool {
	return u.State.ArchiveID != 0 || u.config.HasArchive && u.needsArchiveID() // A successor has yet to adopt it.
}

func (l *blankingLeader) search(u *Upkeep) {
	s, cut, ready := l.blankingStage, u.State.Cleaning.Erasures.Blanking.Cut, u.settled().Segment()
	if s.wait = "the leader to seal the segments up to its cut"; u.expectsArchive() && u.State.Archived < min(ready, cut) {
		ready, s.wait = u.State.Archived, "the archive to hold the log up to its cut"
	}
	var segments []wire.Segment
	for segment := s.next; segment < min(cut, ready, s.next+blankingLanes); segment++ {
		segments = append(segments, segment)
	}
	if s.next >= cut {
		s.end()
	} else if len(segments) > 0 {
		search := newSearch(u, s.count)
		l.visit(u, segments, search.run, func(found *visited) {
			if found.amendment != (wire.Amendment{}) {
				s.amendments = append(s.amendments, found.amendment)
			}
		})
	}
	if len(s.amendments) >= hashtree.MostAmendments/2 {
		s.giveUp(u, errors.New("their entries are in too many segments"))
	}
}

// unreplaced is the next segments whose objects may still have the erased bytes.
func (s *blankingStage) unreplaced(u *Upkeep, most int) (segments []wire.Segment) {
	for _, amended := range u.State.Hashes.Amendments {
		if amended.Segment < s.next || amended.Former.IsZero() {
			continue
		}
		if segments = append(segments, amended.Segment); len(segments) == most {
			break
		}
	}
	return segments
}

func (l *blankingLeader) fence(u *Upkeep) {
	s := l.blankingStage
	segments := s.unreplaced(u, 4*blankingLanes)
	if len(segments) == 0 {
		s.end()
		return
	}
	if s.point.at == 0 {
		s.point = restorePoint{at: u.State.LogID.End}
	}
	if s.wait = "the archive to hold a state with the new hashes"; s.point.advance(u) && u.reach().needs == 0 {
		l.visit(u, segments, func(devices store.Devices, v *visited) error { return v.upload.RaiseBlankedFence(devices) }, func(*visited) {})
	}
}

// replace waits for every member, so that none has an upload of the old bytes under way. The deleted segments were not searched,
// so those are purged as after a collection.
func (l *blankingLeader) replace(u *Upkeep) {
	s := l.blankingStage
	var awaited []wire.NodeID
	for _, member := range slices.Concat(u.State.Membership.Members, u.Node.Log().Membership().Members) {
		if l.told[member.ID] < s.count && !slices.Contains(awaited, member.ID) {
			awaited = append(awaited, member.ID)
		}
	}
	if len(awaited) > 0 {
		s.wait = fmt.Sprint("the replicas ", awaited, " to blank their disks")
		return
	}
	switch segments := s.unreplaced(u, blankingLanes); {
	case len(segments) > 0:
		l.visit(u, segments, func(devices store.Devices, v *visited) error {
			frames, err := v.blankedFrames(v.upload.Blanks)
			if err != nil {
				return err
			}
			return v.upload.PutBlanked(devices, frames)
		}, func(*visited) {})
	case !u.expectsArchive() || u.State.Deleted == 0 || s.purging > 0 && u.expiry.purgedBefore >= s.purging:
		s.end()
	case s.purging == 0 && !u.expiry.purging:
		s.wait, s.purging = "the deleted segments to be purged from the archive", u.State.Deleted
		u.purgeAgain()
	}
}

// mend answers a report of damage to a blanked object, which may only be an older one that has come back. Any other damage makes it
// fail, and is for the replicas that have the segment.
func (l *blankingLeader) mend(u *Upkeep, segment wire.Segment) {
	amended, found := u.State.Hashes.AmendmentOf(segment)
	if !found || !amended.Former.IsZero() || segment < u.State.Deleted || l.busy || !u.config.HasArchive || !u.leadsExpiry() || u.now < l.mendAt {
		return
	}
	upload := u.uploadOf(segment)
	l.busy = true
	store.Start(u.Jobs, store.JobArchive, func(devices store.Devices) (struct{}, error) {
		return struct{}{}, upload.BlankAgain(devices)
	}, func(_ struct{}, err error) {
		if l.busy = false; err != nil && u.State.Cleaning.Erasures.IsBlanking() {
			l.mendAt = u.now + complaintPause*u.config.Retry // The round must have its turn.
		}
	})
}

// visit does a job for some segments at once, and takes the results in order up to the first failure.
func (l *blankingLeader) visit(u *Upkeep, segments []wire.Segment, job func(store.Devices, *visited) error, take func(*visited)) {
	s, visits := l.blankingStage, make([]visited, len(segments))
	upload := u.uploadOf(0)
	for i, segment := range segments {
		upload.Segment = segment
		visits[i] = visited{upload: upload, reader: u.NewReader(), segmentBytes: u.config.SegmentBytes}
	}
	if l.busy = true; s.retryAt == 0 {
		s.wait = ""
	}
	store.Start(u.Jobs, store.JobArchive, func(devices store.Devices) (struct{}, error) {
		devices.Each(len(visits), func(i int) {
			alone := devices
			alone.Together, visits[i].reader.Devices = nil, devices
			visits[i].err = job(alone, &visits[i])
		})
		return struct{}{}, nil
	}, func(struct{}, error) {
		l.busy, s.retryAt = false, 0
		for i := range visits {
			v := &visits[i]
			if u.Review(v.reader); errors.Is(v.err, wire.ErrUnblankable) {
				s.giveUp(u, v.err)
			} else if v.err != nil && v.upload.Segment >= u.State.Deleted {
				s.retryAt, s.wait = u.now+4*u.config.Retry, fmt.Sprintf("segment %d: see the leader's warnings", v.upload.Segment)
				u.Board.Warn(notice.ArchiveFailed, "erasure %d waits for segment %d: %v", s.count, v.upload.Segment, v.err)
				if errors.Is(v.err, store.ErrDamaged) && v.isUnread {
					u.reportDamageUnlessGap(v.unreadAt, v.reader.Missing)
				}
			}
			if v.err != nil {
				return
			}
			take(v)
			s.next = v.upload.Segment + 1
		}
	})
}

// BlankingStatus is how the round that is under way is getting on, if there is one and this replica leads.
func BlankingStatus(u *Upkeep) (status wire.CollectionStatus, isBlanking bool) {
	s, cut := u.blankingLeader.current(u), u.State.Cleaning.Erasures.Blanking.Cut
	switch own := &u.blanking; {
	case s == nil: // It may be between two stages.
		return status, u.Node.Role() == wire.Leader && u.State.Cleaning.Erasures.IsBlanking()
	case s.stage == wire.BlankingRewrites && own.count == s.count && own.next < cut && own.busy:
		return own.pace.status(u, own.next, cut), true
	case s.wait != "":
		status.Wait = s.wait
	case s.stage == wire.BlankingBegun: // Each disk is then read once more.
		status = s.pace.status(u, s.next, cut)
		status.LeftSeconds += uint64((u.now-s.pace.since)/time.Second) + status.LeftSeconds
	default:
		status.Wait = "the archive's objects to be replaced"
	}
	return status, true
}
