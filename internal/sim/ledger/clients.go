package ledger

import (
	"fmt"
	"slices"
	"strconv"

	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// clients is what the committed log says of client IDs.
type clients struct {
	byID  map[string]*client
	known []*client // In the order that the log first named them.

	issued, living int // Issued IDs in all, and those that have not ended.
	// crowdedUntil is the end of the last frame to follow a log in which more issued IDs were living than may.
	crowdedUntil wire.Position

	producers             map[wire.ForgetProducer]int64 // When each Kafka producer last wrote to each stream.
	producersCrowdedUntil wire.Position

	// elapsed is the time that the log can vouch for, in milliseconds. A leap between two frames' dates is not time.
	elapsed, lastDate int64
	// bornAt is the latest date for the log's start that any append's frame has implied.
	bornAt int64
}

// The documented rules of expiry that no setting changes.
const longestStep, producersPerClient = 100, 4

// age is called for each committed frame, before its commands.
func (l *Ledger) age(frame *sealed) {
	if l.living > l.rules.IssuedClients {
		l.crowdedUntil = frame.End()
	}
	if len(l.producers) > producersPerClient*l.rules.IssuedClients {
		l.producersCrowdedUntil = frame.End()
	}
	l.elapsed, l.lastDate = l.elapsed+min(max(frame.Time()-l.lastDate, 0), longestStep), frame.Time()
}

func (l *Ledger) idleSince(usedAt int64) bool {
	return l.elapsed-usedAt > l.rules.ClientIdle.Milliseconds()
}

// outOfUse is whether a row may expire early, to make room.
func (l *Ledger) outOfUse(usedAt int64) bool {
	return l.elapsed-usedAt > l.rules.ClientIdle.Milliseconds()/state.PressedIdleDivisor
}

func (l *Ledger) produce(part wire.StreamBatch, owner string) {
	if mark, marked := part.Batch.Producer(); marked {
		l.producers[wire.ForgetProducer{ID: mark.ID, Owner: owner, Stream: part.Stream}] = l.elapsed
	}
}

// forget holds the expiry of a Kafka producer to its rules, since some of its batches may then fail.
func (l *Ledger) forget(producer wire.ForgetProducer, frame *sealed) {
	usedAt, crowded := l.producers[producer], frame.Commit() < l.producersCrowdedUntil
	if !l.idleSince(usedAt) && !(crowded && l.outOfUse(usedAt)) {
		l.fail(failure.DeletedByRule, "the frame %v forgets the active producer %d", frame.LogID(), producer.ID)
	}
	delete(l.producers, producer)
	l.expiries[producer]++
}

type client struct {
	id             string
	saved          []wire.Index  // By sequence number, from 1.
	contents       []Content     // Likewise.
	forgettable    wire.Sequence // The results up to this one need no longer be remembered.
	usedAt         int64
	named, retired wire.Position // The ends of the frames that did so, or 0.
}

func (l *Ledger) use(id string, frame *sealed) *client {
	c := l.byID[id]
	if c == nil {
		c = &client{id: id, named: frame.End()}
		l.byID[id], l.known = c, append(l.known, c)
		l.countClientID(id, 1, frame)
	}
	c.usedAt = l.elapsed
	return c
}

func (l *Ledger) open(owner string, frame *sealed) {
	l.issued, l.living = l.issued+1, l.living+1
	l.use(wire.WithOwner(wire.IssuedPrefix+strconv.Itoa(l.issued), owner), frame)
}

func (l *Ledger) number(saving *wire.Append, index wire.Index, frame *sealed) {
	if saving.Client == "" {
		return
	}
	c := l.use(saving.Client, frame)
	if c.retired != 0 {
		l.fail(failure.Numbered, "number %d of client %q follows its retirement", saving.Sequence, c.id)
	} else if int(saving.Sequence) != len(c.saved)+1 {
		l.fail(failure.Numbered, "number %d of client %q follows number %d", saving.Sequence, c.id, len(c.saved))
	}
	keep := wire.Sequence(min(max(saving.Keep, wire.MinKeep), wire.MaxKeep))
	c.contents = append(c.contents, ContentOf(saving))
	c.saved, c.forgettable = append(c.saved, index), max(c.forgettable+keep, saving.Sequence)-keep
}

// retire allows an ID to end if its user asked. An issued one may also be idle, or out of use and one too many
// as far as the leader knew.
func (l *Ledger) retire(id string, frame *sealed) {
	mayExpire := false
	if c := l.byID[id]; c != nil && wire.IsIssued(id) {
		l.living--
		mayExpire = l.idleSince(c.usedAt) || frame.Commit() < l.crowdedUntil && l.outOfUse(c.usedAt)
		if _, user := wire.SplitOwner(id); l.holdingOf(user) != nil { // It may have been short of quota.
			mayExpire = mayExpire || l.outOfUse(c.usedAt)
		}
		l.countClientID(id, -1, frame)
	}
	if l.use(id, frame).retired = frame.End(); !mayExpire && !slices.Contains(l.Retiring, id) {
		l.fail(failure.DeletedByRule, "the frame %v retires the client ID %q", frame.LogID(), id)
	}
}

// Client is a client ID's last committed number, and whether it has been retired.
func (l *Ledger) Client(id string) (last wire.Sequence, ended bool) {
	if c := l.byID[id]; c != nil {
		return wire.Sequence(len(c.saved)), c.retired != 0
	}
	return 0, false
}

// Living reports whether the log has named a client ID, and certainly not retired it.
func (l *Ledger) Living(id string) bool {
	c := l.byID[id]
	return c != nil && c.retired == 0 && !l.forked
}

// Holds reports whether a client's number was certainly committed with these contents.
func (l *Ledger) Holds(id string, sequence wire.Sequence, content Content) bool {
	c := l.byID[id]
	return c != nil && int(sequence) <= len(c.contents) && c.contents[sequence-1] == content && !l.forked
}

// Remembers reports whether a retry of an append is still owed its index.
func (l *Ledger) Remembers(id string, sequence wire.Sequence) bool {
	c := l.byID[id]
	return c != nil && c.retired == 0 && sequence > c.forgettable && !l.forked
}

// Implies compares a checkpoint's record of clients with the log as of its mark. Otherwise a mistake in it would show
// only if its replica restarted, came to lead, and met the right retry.
func (l *Ledger) Implies(saved *state.State) error {
	end, rows := saved.LogID.End, 0
	for _, c := range l.known {
		ended := c.retired != 0 && c.retired <= end
		if c.named > end || ended && wire.IsIssued(c.id) {
			continue
		}
		rows++
		last, _ := slices.BinarySearch(c.saved, saved.Entries())
		for number := max(last-wire.MinKeep, 0) + 1; number <= last+1 && !ended && !saved.Rows().MayBeShelved(c.id); number++ {
			got := saved.Recall(c.id, wire.Sequence(number))
			if recalled := got.Code == wire.OK; recalled != (number <= last) || recalled && got.Index != c.saved[number-1] {
				return fmt.Errorf("its checkpoint at %v, where client %q had saved %d appends, says of number %d: %v at index %d",
					saved.LogID, c.id, last, number, got.Code, got.Index)
			}
		}
	}
	if _, count := saved.Counts(); count != rows {
		return fmt.Errorf("its checkpoint at %v has %d client IDs, and the log then had %d", saved.LogID, count, rows)
	}
	return l.impliesCursors(saved)
}

// TimeIdleness returns what reports whether a transactional ID that is used now could have expired since.
func (l *Ledger) TimeIdleness() (mayHaveExpired func() bool) {
	const idleTimes = 7
	usedAt := l.elapsed
	return func() bool { return l.elapsed-usedAt > idleTimes*l.rules.ClientIdle.Milliseconds() }
}
