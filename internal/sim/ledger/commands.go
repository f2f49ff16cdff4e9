package ledger

import (
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// implied is what the committed frames add up to.
type implied struct {
	batches  []batch
	holdings holdings
	removals removals
	cursors  cursors
	trail    auditTrail
	Formats  Formats
	Users    UsersHistory
	streams  map[string]*stream
	restored *state.State // See RowsRemoved.
	expiries map[wire.ForgetProducer]int
	learners place.Set
	removed  place.Set
	archived wire.Segment
	deleted  wire.Segment
	expired  wire.Segment // By the operator's rule. The rest of what is deleted was collected.
}

// Content identifies an append by what its first batch's stream and records are. Their times may change in an honest retry.
type Content uint32

// RoutedTopic is the topic whose partitions the leader chooses. All of them count as one stream in a Content.
const RoutedTopic = "keyed"

// ContentOf identifies an append.
func ContentOf(saved *wire.Append) (content Content) {
	stream := saved.Batches[0].Stream
	if topic, _, _ := wire.StreamPartition(stream); topic == RoutedTopic {
		stream = topic
	}
	content = Content(wire.Checksum([]byte(stream)))
	_ = saved.Batches[0].Batch.Records(func(record wire.Record) { // A batch that does not parse is caught elsewhere.
		content = 31*content + Content(wire.Checksum(record.Key))
		content = 31*content + Content(wire.Checksum(record.Value))
		for _, header := range record.Headers {
			content = 31*content + Content(wire.Checksum([]byte(header.Name)))
		}
	})
	return content
}

// placement is one frame in which an append was sealed.
type placement struct {
	frame *sealed
	index wire.Index
}

func (l *Ledger) visit(frame *sealed, visit func(wire.Command)) {
	if err := frame.Commands(visit); err != nil {
		l.fail(failure.Checksummed, "%v", err)
	}
}

func (l *Ledger) indexCommands(frame *sealed) {
	_ = frame.Stored(func(command wire.Command) { // If it does not parse, visit says so.
		if order, isOrder := command.(*wire.Order); isOrder && !order.IsTrue() {
			l.fail(failure.Checksummed, "a row in the frame %v does not match its batch", frame.LogID())
		}
	})
	index := frame.FirstIndex()
	l.visit(frame, func(command wire.Command) {
		l.removals.noteSealed(command)
		l.Cleaning.noteSealed(command)
		switch command := command.(type) {
		case *wire.Append:
			content := ContentOf(command)
			l.byContent[content] = append(l.byContent[content], placement{frame, index})
			for _, part := range command.Batches {
				index += wire.Index(part.Batch.Count())
			}
		case *wire.Unconfirmed:
			l.sawUnconfirmed(frame, place.SetOf(command.Voters...))
		}
	})
}

// Acknowledged checks, as a success reply leaves a replica, that the append is safe.
func (l *Ledger) Acknowledged(by place.Place, content Content, result *wire.Result) {
	evidence := "it is in no frame at that index"
	for _, found := range l.byContent[content] {
		if result.Code == wire.OK && found.index != result.Index {
			continue
		}
		if found.frame.committed && (found.frame.Start() < l.kept() || l.Copies.onMajority(found.frame)) {
			return
		}
		l.Copies.look(found.frame)
		evidence = l.Copies.describe(found.frame)
	}
	l.fail(failure.SyncedAtReply, "replica %v acknowledged an append at index %d: %s", by, result.Index, evidence)
}

func (l *Ledger) apply(frame *sealed) {
	l.Clients.age(frame)
	index := frame.FirstIndex()
	defer attribute(l, nil, frame)
	l.visit(frame, func(command wire.Command) {
		l.noteChange(command, frame)
		followTrail(l, command, index, frame)
		followFormat(l, command, frame)
		attribute(l, command, frame)
		switch command := command.(type) {
		case *wire.Append:
			checkAuthor(l, command.Owner, frame)
			l.Clients.number(command, index, frame)
			if command.Rider != nil {
				l.moveCursors(command.Rider.Moves, index, frame)
			}
			for _, part := range command.Batches {
				l.Clients.produce(part, command.Owner)
				l.useStream(part, command.Owner, frame)
				l.addBatch(wire.Delivery{Stream: part.Stream, Index: index, Batch: part.Batch})
				checkDatesAndSizes(l, part, frame)
				l.saveTrimmable(wire.Delivery{Stream: part.Stream, Index: index, Batch: part.Batch})
				index += wire.Index(part.Batch.Count())
			}
		case *wire.ChangeUsers:
			changeUsers(l, command, frame)
		case *wire.ChangeCursors:
			l.changeCursors(command, index, frame)
		case *wire.Milestone, *wire.Silence, *wire.DoubtDates:
			l.Clients.followTime(command)
		case *wire.ForgetProducer:
			l.Clients.forget(*command, frame)
		case *wire.SetTopic:
			l.setTopic(command, frame)
		case *wire.Trim:
			l.trim(command, frame)
			l.endStream(command, frame)
		case *wire.Pack:
			l.Cleaning.add(command, frame)
		case *wire.Erase:
			l.Cleaning.erase(command, frame)
		case *wire.Erased, *wire.Blanking:
			l.Cleaning.noteProgress(command)
		case *wire.ExpireStreams:
			l.expireStreams(command, frame)
		case *wire.AdoptRows:
			l.checkAdopted(&command.File, frame)
		case *wire.OpenClient:
			l.Clients.open(command.Owner, frame)
		case *wire.RetireClient:
			l.Clients.retire(command.Client, frame)
		case *wire.Membership:
			l.removed, l.learners = place.SetOf(command.Removed...), frame.learners|frame.voters&^frame.sides[0]
		case *wire.Archived:
			l.checkArchive(command.Before)
		case *wire.ArchivedSegment:
			l.checkArchive(command.Segment + 1)
			checkArchivedRows(l, command)
			if command.StateEnd != 0 { // A later state may overtake it before any Scrub names it.
				l.archivedStates = append(l.archivedStates, command.StateEnd)
			}
			for len(l.archivedAt) <= int(command.Segment) {
				l.archivedAt = append(l.archivedAt, frame.End())
			}
		case *wire.Scrub:
			l.archivedStates = slices.Compact(append(l.archivedStates, command.State.End))
		case *wire.Deleted:
			l.noteDeletion(command.Before, frame)
			l.expired = max(l.expired, command.Before)
			wasAsked := l.rules.DeleteOld || l.rules.ArchiveBytes > 0
			isKeptLonger := frame.voters&l.rules.LongKeepers != 0 && command.Before > l.holding(2*l.rules.ArchiveBytes, frame.Start())
			if !wasAsked || isKeptLonger || frame.voters&l.rules.Keepers != 0 || command.Before > l.DeletableBefore(frame.Start()) {
				l.fail(failure.DeletedByRule, "the frame %v deletes the log before %d", frame.LogID(), command.Before)
			}
			l.Cleaning.checkExpiry(command.Before, frame)
			l.Cleaning.checkPromises(command.Before, frame)
		}
	})
	followTrail(l, nil, index, frame)
}

// noteChange lists what clients ask for, where a replica lists what they do not.
func (l *Ledger) noteChange(command wire.Command, frame *sealed) {
	switch command.(type) {
	case *wire.Append, *wire.Order, *wire.SetTopic, *wire.Trim, *wire.Erase, *wire.ChangeCursors, *wire.ChangeGroup, *wire.ChangeTxn,
		*wire.ChangeUsers, *wire.OpenClient, *wire.RetireClient, *wire.GiveUp:
		l.LastChange = frame.End()
	}
}

// LongLogStride is how many segments of a long log pass between two checks of the whole archive.
const LongLogStride = 1024

func (l *Ledger) checkArchive(before wire.Segment) {
	archive := l.rules.Archive
	if archive == nil {
		failure.Raise(failure.ArchivedIntact, "the log says segments before %d are in an archive, but there is none", before)
	}
	from := l.kept()
	if l.rules.LongLog && before/LongLogStride == l.archived/LongLogStride {
		from = max(from, l.archived.Start())
	}
	for _, frame := range l.committed[l.find(from):] {
		segment := frame.Start().Segment()
		if segment >= before {
			break
		}
		name, found := archive.Find(l.Copies.nameOf(segment))
		if !found || !l.isCopy(frame, archive.Stored(name, frame.Address().Within(), frame.length)) {
			l.fail(failure.ArchivedIntact, "the archive lacks the frame %v", frame.LogID())
		} else if segment >= l.archived && archive.IsUnsynced(name) {
			l.fail(failure.ArchivedIntact, "nothing has made the archive's %s durable", name)
		}
	}
	l.archived = max(l.archived, before)
}

// RetainedFrom is the oldest segment that the operator asked to keep, of a log that ends at a position.
func (l *Ledger) RetainedFrom(end wire.Position) wire.Segment {
	return l.holding(l.rules.RetainBytes, end)
}

// DeletableBefore is how much the operator has asked to be deleted, of a log that ends at a position.
func (l *Ledger) DeletableBefore(end wire.Position) wire.Segment {
	if l.rules.DeleteOld {
		return l.RetainedFrom(end)
	}
	return min(l.holding(l.rules.ArchiveBytes, end), l.archived)
}

// deletion is a command that deleted the segments before one, and the segment that it is in.
type deletion struct{ before, in wire.Segment }

// noteDeletion requires that a restore could start beyond the deleted segments, from a state that lists them as archived,
// and whose own segment is.
func (l *Ledger) noteDeletion(before wire.Segment, frame *sealed) {
	isStart := func(end wire.Position) bool {
		return int(before) <= len(l.archivedAt) && l.archivedAt[before-1] <= end && end <= l.archived.Start()
	}
	if l.rules.Archive != nil && before > l.deleted && !slices.ContainsFunc(l.archivedStates, isStart) {
		l.fail(failure.DeletedByRule, "the frame %v deletes the log before %d, which a restore would replay", frame.LogID(), before)
	}
	l.deleted, l.deletions = max(l.deleted, before), append(l.deletions, deletion{before, frame.Start().Segment()})
}

// DeletedInArchive is the segment before which the archived part of the log has given everything up.
func (l *Ledger) DeletedInArchive() (before wire.Segment) {
	for _, d := range l.deletions {
		if d.in < l.archived {
			before = max(before, d.before)
		}
	}
	return before
}

// holding is the newest segment from which a log that ends at a position has so many bytes in sealed segments, or 0 for 0.
func (l *Ledger) holding(wanted int64, end wire.Position) wire.Segment {
	if wanted == 0 {
		return 0
	}
	from := end.Segment()
	for bytes := int64(0); from > 0 && bytes < wanted; from-- {
		last := l.committed[l.find(from.Start()-1)] // Of the segment before.
		bytes += last.Start().Within() + int64(wire.WholeBlocks(wire.StampBytes+last.length))
	}
	return from
}

// kept is where the part of the log begins that replicas may not drop.
func (l *Ledger) kept() wire.Position { return max(l.archived, l.deleted).Start() }

// Expiries is how many times the committed log has forgotten what a Kafka producer sent to a stream.
func (l *Ledger) Expiries(of wire.ForgetProducer) int { return l.expiries[of] }

// HasForgotten reports whether the committed log has forgotten anything of any Kafka producer.
func (l *Ledger) HasForgotten() bool { return len(l.expiries) > 0 }

// Keepers are the replicas that are set to keep everything.
func (l *Ledger) Keepers() place.Set { return l.rules.Keepers }

// Deleted is the segment before which the retention rule has given everything up.
func (l *Ledger) Deleted() wire.Segment { return l.deleted }

// Expired is Deleted without what collections have added.
func (l *Ledger) Expired() wire.Segment { return l.expired }

// Archived is the segment before which the archive should hold everything.
func (l *Ledger) Archived() wire.Segment { return l.archived }

// Learners are the members without a vote of their own in the committed membership.
func (l *Ledger) Learners() place.Set { return l.learners }

// Removed are the replicas that the committed log has removed.
func (l *Ledger) Removed() place.Set { return l.removed }

// Oldest is the first index that the operator's retention rule has not deleted.
func (l *Ledger) Oldest() wire.Index { return l.IndexAt(l.expired.Start()) }

// IndexAt is how many committed entries lie before a frame boundary.
func (l *Ledger) IndexAt(position wire.Position) wire.Index {
	if at := l.find(position); at < len(l.committed) {
		return l.committed[at].FirstIndex()
	}
	return l.Count()
}
