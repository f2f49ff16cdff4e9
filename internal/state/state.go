// Package state holds what the committed log implies: where each stream ends and where its entries lie, what each
// client ID has saved, who the members are, and what the archive holds.
//
// [State] changes only by applying committed frames, so it never has to undo anything. A leader decides new writes
// with a [Planner], which overlays the state with what the leader has proposed and is thrown away with its term.
//
// A million rows must not hold up the replica's thread, so a [Snapshot] shares the tables' pages (table.go), and a
// decoded state leaves its rows packed until they are used (packed.go). Idle rows expire by the log's clock (clock.go).
package state

import (
	"strconv"

	"tideline/internal/assert"
	"tideline/internal/index"
	"tideline/internal/wire"
)

// Summary is the part of the state whose size does not depend on streams or clients.
type Summary struct {
	Mark       wire.Mark // The last frame applied.
	History    wire.History
	Membership wire.Membership
	Whole      index.Tree // The index of frames.

	Issued      uint64       // Client IDs handed out so far.
	Forgotten   uint64       // The highest ID of a Kafka producer of which anything has been forgotten.
	Archived    wire.Segment // The archive holds the segments before this, unless they are deleted.
	Deleted     wire.Segment // The segments before this are gone for good.
	Unconfirmed uint64       // Elections won without proof that no disk was rolled back.

	clock clock
}

// Entries is the number of entries in the log.
func (s *Summary) Entries() wire.Index { return s.Whole.End.Index }

// State is everything that the log implies, as of a committed mark.
type State struct {
	Summary
	streams table[index.Tree]
	clients table[client]

	// What only the Kafka door needs.
	topics    table[wire.Topic]
	producers table[producer]
	produced  []produced // Empty between frames.
	groups    table[wire.Group]

	loosePointers int // In all named streams.
	liveIssued    int // Issued client IDs that have not ended.
}

// client is what the log remembers of a client ID.
type client struct {
	last    wire.Sequence
	retired bool    // Only a named ID needs this. An issued one is known to have ended because its row is gone.
	usedAt  int64   // The log's age at the last frame that named it.
	results []saved // Of the latest appends, ending with last.
}

// saved is where an append's first entry went, and what lets a client tell whether the append was its own.
type saved struct {
	index  wire.Index
	offset wire.Offset
	digest uint32
}

// New makes the state of an empty log.
func New(membership wire.Membership) *State { return &State{Summary: Summary{Membership: membership}} }

// Stream is a snapshot of a stream's index. The empty name is the whole log.
func (s *State) Stream(name string) index.Tree {
	if name == "" {
		return s.Whole
	}
	if tree := s.streams.get(name); tree != nil {
		return *tree
	}
	return index.Tree{}
}

// Counts is the number of streams and of remembered client IDs.
func (s *State) Counts() (streams, clients int) { return s.streams.count(), s.clients.count() }

// Apply takes in the next committed frame, and calls grew for each stream that it adds a batch to.
func (s *State) Apply(frame wire.Frame, grew func(stream string)) {
	assert.That(frame.After() == s.Mark && frame.FirstIndex() == s.Entries(), "frames are applied in order")
	s.clock.tick(frame.Time())
	next, maxTime := frame.FirstIndex(), s.Whole.End.Time
	err := frame.Commands(func(command wire.Command) {
		saving, isAppend := command.(*wire.Append)
		if !isAppend {
			s.rememberProducers(s.clock.age)
			s.applyHousekeeping(frame, command)
			return
		}
		s.remember(saving, next, s.clock.age)
		for _, part := range saving.Batches {
			tree, batch := s.streams.edit(part.Stream), part.Batch
			assert.That(batch.Offset() == tree.End.Offset, "offsets are dense")
			tree.Add(next, batch.Count(), batch.MaxTime(), frame.Address()+wire.Position(part.At), len(batch), batch.Digest())
			next, maxTime = tree.End.Index, max(maxTime, batch.MaxTime())
			s.loosePointers++
			s.noteProducer(part, saving.Owner)
			grew(part.Stream)
		}
	})
	s.rememberProducers(s.clock.age)
	assert.That(err == nil && next == frame.EndIndex(), "a committed frame holds the entries that its header claims")
	if frame.Entries() > 0 {
		s.Whole.Add(frame.FirstIndex(), frame.Entries(), maxTime, frame.Address(), len(frame), frame.Digest())
	}
	s.Mark, s.History = frame.Mark(), s.History.Extend(frame)
}

func (s *State) remember(saving *wire.Append, first wire.Index, now int64) {
	if saving.Client == "" {
		return
	}
	c := s.clients.edit(saving.Client)
	assert.That(saving.Sequence == c.last+1 && !c.retired, "a client's appends enter the log once each, in order")
	keep := min(max(int(saving.Keep), wire.MinKeep), wire.MaxKeep)
	c.last, c.usedAt = saving.Sequence, now
	result := saved{first, saving.Batches[0].Batch.Offset(), saving.Digest()}
	c.results = append(c.results[max(0, len(c.results)+1-keep):], result)
}

func (s *State) applyHousekeeping(frame wire.Frame, command wire.Command) {
	switch command := command.(type) {
	case *wire.Membership:
		s.Membership = *command
	case *wire.OpenClient:
		s.Issued++
		s.liveIssued++
		s.clients.edit(issuedID(s.Issued, command.Owner)).usedAt = s.clock.age
	case *wire.RetireClient:
		if wire.IsIssued(command.Client) {
			s.clients.remove(command.Client)
			s.liveIssued--
		} else {
			*s.clients.edit(command.Client) = client{retired: true}
		}
	case *wire.IndexBlock:
		at := frame.Address() + wire.Position(command.At)
		if command.Stream == "" {
			s.Whole.Absorb(command.Data, at)
			return
		}
		tree := s.streams.edit(command.Stream)
		s.loosePointers -= tree.Loose()
		tree.Absorb(command.Data, at)
		s.loosePointers += tree.Loose()
	case *wire.SetTopic:
		s.setTopic(command)
	case *wire.ChangeGroup:
		s.changeGroup(command)
	case *wire.ForgetProducer:
		s.forgetProducer(command)
	case *wire.Unconfirmed:
		s.Unconfirmed++
	case *wire.Archived:
		s.Archived = max(s.Archived, command.Before)
	case *wire.Deleted:
		s.Deleted = max(s.Deleted, command.Before)
	}
}

// Recall answers a retry of an append that is known to be committed.
func (s *State) Recall(id string, sequence wire.Sequence) wire.Result {
	if c := s.clients.get(id); c != nil && sequence <= c.last && c.last-sequence < wire.Sequence(len(c.results)) {
		found := c.results[len(c.results)-1-int(c.last-sequence)]
		return wire.Result{Code: wire.OK, Index: found.index, Offset: found.offset, Digest: found.digest}
	}
	return wire.Result{Code: wire.Duplicate}
}

func issuedID(number uint64, owner string) string {
	return wire.WithOwner(wire.IssuedPrefix+strconv.FormatUint(number, 10), owner)
}
