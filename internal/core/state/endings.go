package state

import (
	"fmt"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// A stream ends when a user closes or deletes it, or when retention has deleted all of its entries. It then counts for nobody's quota of
// streams, and its row leaves memory like any quiet one. But the files keep its name and its end for good: nothing smaller can tell a
// name that was never used, where a condition on offset 0 must hold, from one that was, where it must fail.

func (s *State) expireStreams(command *wire.ExpireStreams) {
	for _, name := range command.Names {
		row := s.Streams.Edit(table.KeyOf(name), "")
		assert.That(row.HasOutlived(s.Cleaning.Expired.Start()), "a stream expires only once all of its index is deleted")
		s.Streams.SurplusPointers -= streams.Surplus(&row.Tree)
		row.Collapse()
		s.Removals.NoteCollapse(name, s.Cleaning.Expired.Start())
		next := row.Life
		next.Expired = true
		s.Streams.ChangeLife(name, row, next)
	}
}

func (c ColdPlan) mayHaveEnded() bool {
	return c.state.Cold.Ended > 0 || len(c.trims)+len(c.expiring) > 0
}

// lifeOf is a known stream's, but for its start, once all that is planned has been applied.
func (c ColdPlan) lifeOf(k table.Key) streams.Life {
	l, trim := c.state.Streams.LifeOf(k), c.trims[k.Name]
	if l.Expired = l.Expired || c.expiring[k.Name]; !l.IsVacant() && trim == nil {
		return l
	}
	at := c.offsets.Find(k.Name)
	if at.Planned > at.Row.Offset {
		l.Deleted, l.Expired = false, false
	}
	if trim != nil {
		l.Closed, l.Deleted = l.Closed || trim.Closes, l.Deleted || trim.Deletes && trim.Before == offsetAt(at)
	}
	if deletion := c.deletions[k.Name]; deletion != nil {
		l.DeletedAt, l.Birth = deletion.Before, deletion.Birth
	}
	return l
}

func (c ColdPlan) isVacant(name string) bool {
	if !c.mayHaveEnded() {
		return false
	}
	l := c.lifeOf(table.KeyOf(name))
	return l.IsVacant()
}

// refuseClosed returns the refusal of an append if one of these batches is for a closed stream, and otherwise nil.
func (c ColdPlan) refuseClosed(batches []wire.StreamBatch) *wire.Result {
	for i := 0; i < len(batches) && c.mayHaveEnded(); i++ {
		if name := batches[i].Stream; c.lifeOf(table.KeyOf(name)).Closed {
			return c.refuseEnded(name, "stream %q is closed, and ends at offset %d")
		}
	}
	return nil
}

// refuseDeleted returns the refusal of a condition on a deleted stream, and otherwise nil. Whoever set it may not know of the deletion.
func (c ColdPlan) refuseDeleted(name string) *wire.Result {
	if !c.mayHaveEnded() || !c.lifeOf(table.KeyOf(name)).Deleted {
		return nil
	}
	return c.refuseEnded(name, "stream %q was deleted at offset %d, and only an append with no condition on it can begin it again")
}

func (c ColdPlan) refuseEnded(name, format string) *wire.Result {
	result := wire.Refusal(wire.StreamEnded, format, name, c.nextOffset(name))
	result.Stream, result.Offset = name, c.nextOffset(name)
	return &result
}

// endStream decides a request to close or delete a stream. It says where the stream ends, so a late copy cannot touch later entries.
func (c ColdPlan) endStream(request *wire.TopicRequest, hasRoom bool) Decision {
	name := request.Name
	if err := wire.CheckName(name); err != nil {
		return Decision{Result: wire.Refusal(wire.Invalid, "stream: %v", err)}
	}
	if topic, partition, isPartition := wire.StreamPartition(name); isPartition {
		if row, _, _ := c.topics.Row(topic); partition < int(row.Partitions) {
			return Decision{Result: wire.Refusal(wire.Invalid, "%q is a partition of a topic that was created or configured: trim it, or delete the topic", name)}
		}
		if refusal := c.Txns().AwaitPiecesFor(topic); refusal != nil {
			return Decision{Result: *refusal}
		}
	}
	end, was := c.nextOffset(name), c.lifeOf(table.KeyOf(name))
	next := was
	next.Closed, next.Deleted = was.Closed || request.Action == wire.CloseStream, was.Deleted || request.Action == wire.DeleteStream
	switch {
	case end != request.Before:
		return refuseCondition(wire.Condition{Stream: name, NextOffset: request.Before}, end)
	case end == 0:
		return Decision{Result: wire.Refusal(wire.Invalid, "nothing has ever been appended to stream %q", name)}
	case next == was || request.DryRun:
		return Decision{}
	case !hasRoom:
		return RefuseFull()
	}
	command := &wire.Trim{Stream: name, Before: c.start(name), Owner: request.Owner, Closes: next.Closed, Deletes: next.Deleted}
	if next.Deleted {
		command.Before = end
	}
	if next.Deleted && !was.Deleted && wire.IsTopicName(name) {
		command.Birth = wire.Birth(wire.TicketID{Term: c.term}.Mark(fmt.Sprint(name, " ", end)) | 1)
		c.deletions[name] = command
		c.planTopicDeletion(name)
		c.tickets.SupersedeTopic(name)
	}
	if end == c.state.EndOffset(name) { // Or its owner may be about to change.
		c.budget.ReserveExact(quota.Reservation{Command: command, User: was.Owner, Charge: next.Charge(name).Minus(was.Charge(name))})
	}
	c.trims[name] = command
	return Decision{Command: command}
}

// ExpireStreams plans the expiry of those of some streams that are due, which may be none. It also returns those that are to be
// offered again after the next Loads.
func (c ColdPlan) ExpireStreams(names []string) (command *wire.ExpireStreams, later []string) {
	command = new(wire.ExpireStreams)
	for _, name := range names {
		rows, k := &c.state.Streams, table.KeyOf(name)
		if obstacle := c.obstacleTo(name, true); obstacle != streams.NoObstacle || streams.IsShelfName(name) {
			if obstacle == streams.Unloaded || streams.IsShelfName(name) {
				later = append(later, name)
			}
			continue
		}
		row := streams.Row{Tree: rows.TreeOf(k), Life: rows.LifeOf(k)}
		isInUse := c.blocks.IsPacking(name) || c.trims[name] != nil || c.nextOffset(name) > row.End.Offset || rows.IsPinned(name)
		if isInUse || !row.HasOutlived(c.state.Cleaning.Expired.Start()) {
			continue
		}
		c.expiring[name] = true
		c.blocks.HoldBack(name) // A block would be of pointers that are about to go.
		command.Names = append(command.Names, name)
		refund := row.Charge(name)
		row.Expired = true
		c.budget.ReserveExact(quota.Reservation{Command: command, User: row.Owner, Charge: row.Charge(name).Minus(refund)})
	}
	return command, later
}
