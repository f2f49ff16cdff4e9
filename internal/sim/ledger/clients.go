package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// Clients is what the committed log says of client IDs.
type Clients struct {
	*Ledger
	byID  map[string]*client
	known []*client // In the order that the log first named them.

	issued, living int // Issued IDs in all, and those that have not ended.
	// crowdedUntil is the end of the last frame to follow a log in which more issued IDs were living than may.
	crowdedUntil wire.Position

	producers             map[wire.ForgetProducer]int64 // When each Kafka producer last wrote to each stream.
	producersCrowdedUntil wire.Position

	// elapsed is the time that the log can vouch for, in milliseconds. A leap between two frames' dates is not time.
	elapsed, lastDate, lastLeap int64
	// leastAhead is of the batches whose dates were disbelieved, and Hindsight is how much too early that lets a search begin.
	leastAhead, Hindsight int64
	// bornAt is the latest date for the log's start that any append's frame has implied.
	bornAt int64
	// The present, as the log had it without doubted dates at the last milestone, and that one's uptime.
	milestoneDate, milestoneUptime int64
	undoubtedBornAt                *int64 // Nil unless the dates are in doubt.
}

// The documented rules of expiry that no setting changes.
const longestStep, producersPerClient = 100, 4

// roomForAll is a shelf that no run fills.
const roomForAll = 1 << 24

// age is called for each committed frame, before its commands.
func (cs *Clients) age(frame *sealed) {
	if cs.living > cs.rules.IssuedClients {
		cs.crowdedUntil = frame.End()
	}
	if len(cs.producers) > producersPerClient*cs.rules.IssuedClients {
		cs.producersCrowdedUntil = frame.End()
	}
	cs.lastLeap = frame.Time() - cs.lastDate
	if reach := 2 * (cs.lastLeap + wire.MaxTimeAhead); cs.lastLeap > wire.MaxTimeAhead && 0 < cs.leastAhead && cs.leastAhead <= reach {
		cs.Hindsight = max(cs.Hindsight, reach)
	}
	cs.elapsed, cs.lastDate = cs.elapsed+min(max(frame.Time()-cs.lastDate, 0), longestStep), frame.Time()
}

func (cs *Clients) followTime(command wire.Command) {
	switch command := command.(type) {
	case *wire.Milestone:
		cs.passMilestone(command.Uptime)
	case *wire.Silence: // The rest of the last leap counts, as far as the steady clock agrees.
		cs.elapsed += max(min(command.Millis, cs.lastLeap)-longestStep, 0)
	case *wire.DoubtDates:
		cs.doubtDates(command.IsDoubted)
	}
}

// passMilestone sees that the log's present has gone on by as much as its uptime.
func (cs *Clients) passMilestone(uptime int64) {
	bornAt := cmp.Or(cs.undoubtedBornAt, &cs.bornAt)
	if cs.milestoneDate != 0 {
		*bornAt = max(*bornAt, cs.milestoneDate+uptime-cs.milestoneUptime-cs.elapsed)
	}
	if *bornAt != 0 {
		cs.milestoneDate = *bornAt + cs.elapsed
	}
	cs.bornAt, cs.milestoneUptime = max(cs.bornAt, *bornAt), uptime
}

func (cs *Clients) doubtDates(isDoubted bool) {
	if cs.undoubtedBornAt != nil {
		cs.bornAt, cs.undoubtedBornAt = *cs.undoubtedBornAt, nil
	}
	if isDoubted {
		cs.undoubtedBornAt = new(cs.bornAt)
	}
}

func (cs *Clients) idleSince(usedAt int64) bool {
	return cs.elapsed-usedAt > cs.rules.ClientIdle.Milliseconds()
}

// outOfUse is whether a row may expire early, to make room.
func (cs *Clients) outOfUse(usedAt int64) bool {
	return cs.elapsed-usedAt > cs.rules.ClientIdle.Milliseconds()/state.PressedIdleDivisor
}

func (cs *Clients) produce(part wire.StreamBatch, owner string) {
	if mark, marked := part.Batch.Producer(); marked {
		cs.producers[wire.ForgetProducer{ID: mark.ID, Owner: owner, Stream: part.Stream}] = cs.elapsed
	}
}

// forget holds the expiry of a Kafka producer to its rules, since some of its batches may then fail.
func (cs *Clients) forget(producer wire.ForgetProducer, frame *sealed) {
	usedAt, crowded := cs.producers[producer], frame.Commit() < cs.producersCrowdedUntil
	if !cs.idleSince(usedAt) && !(crowded && cs.outOfUse(usedAt)) {
		cs.fail(failure.DeletedByRule, "the frame %v forgets the active producer %d", frame.LogID(), producer.ID)
	}
	if cs.rules.ShelfBytes >= roomForAll {
		cs.fail(failure.DeletedByRule, "the frame %v forgets producer %d, though the files have room for it", frame.LogID(), producer.ID)
	}
	delete(cs.producers, producer)
	cs.expiries[producer]++
}

type client struct {
	id             string
	saved          []wire.Index  // By sequence number, from 1.
	contents       []Content     // Likewise.
	forgettable    wire.Sequence // The results up to this one need no longer be remembered.
	usedAt         int64
	named, retired wire.Position // The ends of the frames that did so, or 0.
}

func (cs *Clients) use(id string, frame *sealed) *client {
	c := cs.byID[id]
	if c == nil {
		c = &client{id: id, named: frame.End()}
		cs.byID[id], cs.known = c, append(cs.known, c)
		cs.countClientID(id, 1, frame)
	}
	c.usedAt = cs.elapsed
	return c
}

func (cs *Clients) open(owner string, frame *sealed) {
	cs.issued, cs.living = cs.issued+1, cs.living+1
	cs.use(wire.WithOwner(wire.IssuedPrefix+strconv.Itoa(cs.issued), owner), frame)
}

func (cs *Clients) number(saving *wire.Append, index wire.Index, frame *sealed) {
	if saving.Client == "" {
		return
	}
	c := cs.use(saving.Client, frame)
	if c.retired != 0 {
		cs.fail(failure.Numbered, "number %d of client %q follows its retirement", saving.Sequence, c.id)
	} else if int(saving.Sequence) != len(c.saved)+1 {
		cs.fail(failure.Numbered, "number %d of client %q follows number %d", saving.Sequence, c.id, len(c.saved))
	}
	keep := wire.Sequence(min(max(saving.Keep, wire.MinKeep), wire.MaxKeep))
	c.contents = append(c.contents, ContentOf(saving))
	c.saved, c.forgettable = append(c.saved, index), max(c.forgettable+keep, saving.Sequence)-keep
}

// retire allows an ID to end if its user asked. An issued one may also be idle, or out of use and one too many
// as far as the leader knew.
func (cs *Clients) retire(id string, frame *sealed) {
	mayExpire := false
	if c := cs.byID[id]; c != nil && wire.IsIssued(id) {
		cs.living--
		mayExpire = cs.idleSince(c.usedAt) || frame.Commit() < cs.crowdedUntil && cs.outOfUse(c.usedAt)
		if _, user := wire.SplitOwner(id); cs.holdingOf(user) != nil { // It may have been short of quota.
			mayExpire = mayExpire || cs.outOfUse(c.usedAt)
		}
		cs.countClientID(id, -1, frame)
	}
	if cs.use(id, frame).retired = frame.End(); !mayExpire && !slices.Contains(cs.Retiring, id) {
		cs.fail(failure.DeletedByRule, "the frame %v retires the client ID %q", frame.LogID(), id)
	}
}

// ByID is a client ID's last committed number, and whether it has been retired.
func (cs *Clients) ByID(id string) (last wire.Sequence, ended bool) {
	if c := cs.byID[id]; c != nil {
		return wire.Sequence(len(c.saved)), c.retired != 0
	}
	return 0, false
}

// Living reports whether the log has named a client ID, and certainly not retired it.
func (cs *Clients) Living(id string) bool {
	c := cs.byID[id]
	return c != nil && c.retired == 0 && !cs.Forked()
}

// Holds reports whether a client's number was certainly committed with these contents.
func (cs *Clients) Holds(id string, sequence wire.Sequence, content Content) bool {
	c := cs.byID[id]
	return c != nil && int(sequence) <= len(c.contents) && c.contents[sequence-1] == content && !cs.Forked()
}

// Remembers reports whether a retry of an append is still owed its index.
func (cs *Clients) Remembers(id string, sequence wire.Sequence) bool {
	c := cs.byID[id]
	return c != nil && c.retired == 0 && sequence > c.forgettable && !cs.Forked()
}

// Implies compares a checkpoint's record of clients with the log as of its mark. Otherwise a mistake in it would show
// only if its replica restarted, came to lead, and met the right retry.
func (cs *Clients) Implies(saved *state.State) error {
	end, rows := saved.LogID.End, 0
	for _, c := range cs.known {
		ended := c.retired != 0 && c.retired <= end
		if c.named > end || ended && wire.IsIssued(c.id) {
			continue
		}
		rows++
		last, _ := slices.BinarySearch(c.saved, saved.Entries())
		for number := max(last-wire.MinKeep, 0) + 1; number <= last+1 && !ended && !saved.Shelf.MayHaveClient(c.id); number++ {
			got := saved.Clients.Recall(c.id, wire.Sequence(number))
			if recalled := got.Code == wire.OK; recalled != (number <= last) || recalled && got.Index != c.saved[number-1] {
				return fmt.Errorf("its checkpoint at %v, where client %q had saved %d appends, says of number %d: %v at index %d",
					saved.LogID, c.id, last, number, got.Code, got.Index)
			}
		}
	}
	if _, count := saved.Counts(); count != rows {
		return fmt.Errorf("its checkpoint at %v has %d client IDs, and the log then had %d", saved.LogID, count, rows)
	}
	return cmp.Or(cs.impliesCursors(saved), cs.Users.implies(saved.Users, saved.LogID))
}

// TimeIdleness returns what reports whether a transactional ID that is used now could have been forgotten since, for want of a shelf.
func (cs *Clients) TimeIdleness() (mayHaveExpired func() bool) {
	const idleTimes = 7
	usedAt := cs.elapsed
	return func() bool {
		return cs.rules.ShelfBytes < roomForAll && cs.elapsed-usedAt > idleTimes*cs.rules.ClientIdle.Milliseconds()
	}
}
