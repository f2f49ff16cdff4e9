package upkeep

import (
	"slices"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A search gives a silent peer searchPatience retries. Once it has found the oldest segment, it rests for searchPause.
const searchPatience, searchPause = 4, 4

// searchBytes tells the Fetch of a search from that of a filler, which asks for whole chunks.
const searchBytes = 1

// passing is for the segments that a replica lacks, and does not want. To pass over one and call itself whole lets the
// operator retire the replicas that do have it, and those may never have read it back. So the replica reads it back
// itself, unless no peer has it any more: whoever dropped it has done that, and nobody could mend it now.
//
// Replicas drop their oldest segments first, so a binary search finds the oldest that any has. It asks with a Fetch of
// one frame, which earlier releases answer too.
type passing struct {
	unheldBefore wire.Segment // No peer that answered has any segment before this one.
	heldBefore   wire.Segment // If not 0, a peer had the segment just before this one.
	search       *search
	searchAt     time.Duration
}

type search struct {
	before   wire.Segment // The oldest segment that a peer has lies before this one, or is of no concern.
	segment  wire.Segment // The one that is being asked for.
	from     wire.Position
	awaited  []wire.NodeID
	lacking  []wire.NodeID
	since    time.Duration
	remindAt time.Duration
}

// isHeldElsewhere reports whether a peer is known to keep the log from a segment on, or from before it.
func (p *passing) isHeldElsewhere(segment wire.Segment) bool {
	return p.heldBefore != 0 && segment >= max(p.heldBefore-1, p.unheldBefore)
}

// searchPeers goes on for as long as this replica lacks any of the segments before wanted, and a peer may have that.
func (u *Upkeep) searchPeers(wanted wire.Segment) {
	p := &u.passing
	oldest := u.firstMissing(max(u.Store.Manifest().First, p.unheldBefore), wanted)
	if oldest >= wanted || u.config.Node.IsRelay() {
		p.search, p.heldBefore = nil, 0
		return
	}
	if p.search == nil && u.now >= p.searchAt {
		// Not from this replica's oldest gap. It may be stuck there on a frame that the peers lack too, though they have the rest.
		p.search, p.unheldBefore = &search{before: wanted}, max(p.unheldBefore, min(u.State.Deleted, oldest))
		u.askFor(p.unheldBefore, u.otherMembers())
	}
	s := p.search
	switch {
	case s == nil:
	case len(s.awaited) == 0 || len(s.lacking) > 0 && u.now-s.since >= searchPatience*u.config.Retry && !p.isHeldElsewhere(s.segment):
		// A silent peer counts as down, and is not asked again, unless it may be the one that had this segment before.
		p.unheldBefore = s.segment + 1
		u.narrowSearch(s.lacking)
	case u.now >= s.remindAt:
		u.remindPeers()
	}
}

// firstMissing is the first segment from one on of which anything is missing, or else the limit.
func (u *Upkeep) firstMissing(from, limit wire.Segment) wire.Segment {
	for _, gap := range u.missing() {
		if gap.To > from.Start() {
			return min(max(gap.From.Segment(), from), limit)
		}
	}
	return limit
}

// mayInherit reports whether a peer may have a part of a segment that is missing here. That nobody has the next frame is no
// reason to pass the segment over, since a peer may have the last copy of a later one. The operator must decide.
func (u *Upkeep) mayInherit(segment wire.Segment) bool {
	return segment >= u.passing.unheldBefore && u.missing().Overlaps(store.WholeSegment(segment))
}

func (u *Upkeep) otherMembers() (ids []wire.NodeID) {
	for _, member := range u.Node.Log().Membership().Members {
		if member.ID != u.config.Node {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

func (u *Upkeep) narrowSearch(peers []wire.NodeID) {
	p := &u.passing
	switch s := p.search; {
	case len(peers) == 0: // It is the only member.
		p.search, p.unheldBefore = nil, s.before
	case p.unheldBefore < s.before:
		u.askFor(p.unheldBefore+(s.before-p.unheldBefore)/2, peers)
	case p.isHeldElsewhere(s.before):
		p.search, p.searchAt = nil, u.now+searchPause*u.config.Retry
	default:
		p.search = nil
	}
}

func (u *Upkeep) askFor(segment wire.Segment, peers []wire.NodeID) {
	s := u.passing.search
	// Nobody has what was given up, which says nothing of the segments before it.
	s.segment, s.from = segment, u.State.GivenUp.Skip(segment.Start())
	s.awaited, s.lacking, s.since = peers, nil, u.now
	u.remindPeers()
}

func (u *Upkeep) remindPeers() {
	s := u.passing.search
	s.remindAt = u.now + u.config.Retry/2
	for _, id := range s.awaited {
		u.Node.Send(id, &wire.Fetch{From: s.from, To: (s.from.Segment() + 1).Start(), MaxBytes: searchBytes})
	}
}

// answerSearch adds a yes to an empty answer, if this replica keeps that segment or has anything older. Else damage or a gap
// there would pass for a drop of all before it. The yes is a doubt with no term.
func (u *Upkeep) answerSearch(fetch *wire.Fetch, answer *wire.Fetched) {
	first, segment := u.Store.Manifest().First, fetch.From.Segment()
	if fetch.MaxBytes != searchBytes || len(answer.Frames) > 0 || segment < first {
		return
	}
	older := store.Ranges{{From: first.Start(), To: (segment + 1).Start()}}
	for _, gap := range u.lacking() {
		older = older.Without(gap)
	}
	if segment >= u.droppable() || len(older) > 0 {
		answer.Doubted = wire.Tip{Mark: wire.Mark{End: fetch.To}}
	}
}

func (u *Upkeep) receiveHolding(from wire.NodeID, fetched *wire.Fetched) {
	p, s := &u.passing, u.passing.search
	if s == nil || fetched.From != s.from || !slices.Contains(s.awaited, from) {
		return
	}
	switch {
	case len(fetched.Frames) > 0 || fetched.Doubted != wire.Tip{}:
		s.before, p.heldBefore = s.segment, s.segment+1
		u.narrowSearch(slices.Concat(s.awaited, s.lacking))
	case fetched.Searched && u.fillerAwaiting(from, fetched) < 0: // A filler is told no even by a peer that keeps the segment.
		s.awaited = slices.DeleteFunc(s.awaited, func(id wire.NodeID) bool { return id == from })
		s.lacking = append(s.lacking, from)
	}
}
