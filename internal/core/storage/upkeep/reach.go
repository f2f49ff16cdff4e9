package upkeep

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// What the backup is worth is how far a restore would reach, and not how far the uploads have come. A restore starts from a state,
// reads the segments that this does not list as archived, and ends at the first that is absent, damaged or partly given up.
// See journal/decisions/archive/how-far-a-restore-reaches.md.

// reach is that, as far as a leader can be sure of it.
type reach struct {
	end wire.Segment // A restore keeps the segments before this.
	// needs is 0 if only uploads are awaited. Otherwise a restore goes further only from a point that is clear of the segments before it.
	needs wire.Segment
}

func (u *Upkeep) reach() reach {
	r, start := reach{end: u.nextToArchive()}, u.expiry.clearance.before
	if start < u.State.Deleted && u.State.Deleted < u.State.Archived {
		r = reach{start, u.State.Deleted}
	}
	for _, spans := range [...]wire.Spans{u.State.GivenUp, u.State.Scrub.Damaged} {
		for _, span := range spans {
			if from, to := max(span.From.Segment(), start), min((span.To-1).Segment()+1, u.State.Archived); from < to {
				r = reach{min(r.end, from), max(r.needs, to)}
			}
		}
	}
	return r
}

// extendReach has a leader make a restore point at once, if a restore would end short of what is archived.
func (u *Upkeep) extendReach() {
	c := &u.expiry.clearance
	if u.scrubber.TakeLossOfState() {
		*c = clearance{}
	}
	c.advance(u)
	c.hasten(u, u.reach().needs, 0)
}

// lag is the age of the oldest change that a restore would lose. If it is not known, that is the least that it can be.
func (u *Upkeep) lag() (age time.Duration, isKnown bool) {
	if !u.config.HasArchive || u.Node.Role() != wire.Leader || u.expiry.term != u.Node.Term() {
		return 0, false
	}
	end := u.reach().end
	return u.changes.from(end).age(u.now), end >= u.changes.seenFrom
}

// changes is when each of the latest segments got its first change, by this replica's steady clock.
type changes struct {
	firsts firstChanges
	// The changes before seenFrom came in a checkpoint or a snapshot, or are forgotten. They may be of any age.
	seenFrom wire.Segment
}

type firstChange struct {
	segment wire.Segment
	at      time.Duration
}

type firstChanges []firstChange // In order.

// age is that of the oldest, or 0 if there is none.
func (f firstChanges) age(now time.Duration) time.Duration {
	if len(f) == 0 {
		return 0
	}
	return now - f[0].at
}

func (c *changes) from(segment wire.Segment) firstChanges {
	at, _ := slices.BinarySearchFunc(c.firsts, segment, func(f firstChange, s wire.Segment) int { return cmp.Compare(f.segment, s) })
	return c.firsts[at:]
}

func (c *changes) lacks(segment wire.Segment) bool {
	return len(c.firsts) == 0 || c.firsts[len(c.firsts)-1].segment < segment
}

// note goes by the frame's date if that makes it older, since a replica that was away applies it late.
func (c *changes) note(frame wire.Frame, now time.Duration, wall int64) {
	const year = 365 * 24 * time.Hour
	if segment := frame.Start().Segment(); c.lacks(segment) && hasChange(frame) {
		late := time.Duration(min(max(wall-frame.Time(), 0), year.Milliseconds())) * time.Millisecond
		c.firsts = append(c.firsts, firstChange{segment, now - late})
	}
}

// noteUnseen is for a state whose frames were not seen, so that its last segment may have changes.
func (c *changes) noteUnseen(end wire.Position, now time.Duration) {
	if end == 0 {
		return
	}
	last := (end - 1).Segment()
	if c.seenFrom = last + 1; c.lacks(last) {
		c.firsts = append(c.firsts, firstChange{last, now})
	}
}

// forget keeps as many archived segments as a restore usually replays at most, since damage may take it back there.
func (c *changes) forget(archived wire.Segment) {
	for len(c.firsts) > 0 && c.firsts[0].segment+longestReplay < archived {
		c.seenFrom, c.firsts = max(c.seenFrom, c.firsts[0].segment+1), c.firsts[1:]
	}
}

// hasChange reports whether a frame has anything that a client would miss after a restore. Any command counts that is not listed
// here. These are what a restored cluster makes anew, and what follows from sealing and uploading, which would never come to rest.
func hasChange(frame wire.Frame) (found bool) {
	if frame.Entries() > 0 {
		return true
	}
	err := frame.Commands(func(command wire.Command) {
		switch command.(type) {
		case *wire.Membership, *wire.Runs, *wire.Disks, *wire.Unconfirmed, *wire.DealShards, *wire.Consent, *wire.ArchiveTerms,
			*wire.AdoptArchive, *wire.Archived, *wire.ArchivedSegment, *wire.Rehash, *wire.Scrub, *wire.Deleted,
			*wire.Milestone, *wire.DoubtDates, *wire.Silence, *wire.IndexBlock:
		default:
			found = true
		}
	})
	return found || err != nil
}
