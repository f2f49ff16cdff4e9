package state

import (
	"math"
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/spending"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// applying is the progress through one frame.
type applying struct {
	frame   wire.Frame
	next    wire.Index
	maxTime int64

	// postponed is a wide append that has been begun, followed by the rest of the frame's commands.
	postponed []wire.Command
	unapplied []wire.StreamBatch // Of that append.
}

// Apply takes in the next committed frame, and calls grew for each stream that it adds a batch to.
func (s *State) Apply(frame wire.Frame, grew func(stream string)) {
	s.BeginApplying(frame, math.MaxInt, grew)
}

// BeginApplying is Apply, but stops at the first append that has more than wideBatches batches. The state is then half
// applied, until enough calls of ContinueApplying have finished the frame.
func (s *State) BeginApplying(frame wire.Frame, wideBatches int, grew func(stream string)) {
	assert.That(frame.Follows(s.Tip()) && frame.FirstIndex() == s.Entries() && !s.IsHalfApplied(), "frames are applied in order")
	s.Hindsight.Leap(frame.Time() - s.clock.Date)
	s.clock.Tick(frame.Time())
	a := &s.applying
	*a = applying{frame: frame, next: frame.FirstIndex(), maxTime: s.Whole.End.Time}
	bill := spending.BillFor(frame)
	authorsBill, isRecorded := bill, s.authorship.Begun
	err := frame.Stored(func(command wire.Command) {
		if spender := spending.SpenderOf(command); spender.User != "" {
			size := wire.EstimateSize(command)
			if s.Spending.Charge(&bill, spender, size); isRecorded {
				s.authorship.Open.Charge(&authorsBill, spender, size)
			}
		}
		saving, isAppend := command.(*wire.Append)
		switch {
		case s.IsHalfApplied():
			a.postpone(command)
		case isAppend && len(saving.Batches) > wideBatches:
			s.addBatches(frame, grew)
			s.accounts.BeginPartial(saving.Owner)
			s.remember(saving, a.next)
			a.postpone(command)
			a.unapplied = a.postponed[0].(*wire.Append).Batches
		default:
			s.applyCommand(command, grew)
		}
	})
	assert.That(err == nil, "a committed frame can be decoded")
	if s.Spending.Settle(&bill, frame); isRecorded {
		s.authorship.Settle(&authorsBill, frame)
	}
	s.addBatches(frame, grew)
	if !s.IsHalfApplied() {
		s.finishFrame()
	}
}

// Tip identifies the log that has been applied.
func (s *Summary) Tip() wire.Tip { return wire.Tip{LogID: s.LogID, Digest: s.Digest} }

// postpone copies an append or an order, since Frame.Stored decodes the next one over it.
func (a *applying) postpone(command wire.Command) {
	switch reused := command.(type) {
	case *wire.Append:
		copied := *reused
		copied.Batches = slices.Clone(reused.Batches)
		command = &copied
	case *wire.Order:
		command = new(*reused)
	}
	a.postponed = append(a.postponed, command)
}

// IsHalfApplied reports whether only some of a frame's batches are in the state. Its LogID and Entries are still those from
// before that frame. A planner may use it, since it takes whichever is later of what it has planned and what is applied.
func (s *State) IsHalfApplied() bool { return len(s.applying.postponed) > 0 }

// ContinueApplying takes in up to so many of the wide append's batches, and after the last one the rest of its frame.
func (s *State) ContinueApplying(batches int, grew func(stream string)) {
	a := &s.applying
	batches = min(batches, len(a.unapplied))
	s.applyBatches(a.postponed[0].(*wire.Append), a.unapplied[:batches], grew)
	s.addBatches(a.frame, grew)
	a.unapplied = a.unapplied[batches:]
	if len(a.unapplied) > 0 {
		return
	}
	s.accounts.EndPartial()
	for _, command := range a.postponed[1:] {
		s.applyCommand(command, grew)
	}
	s.addBatches(a.frame, grew)
	s.finishFrame()
}

func (s *State) applyCommand(command wire.Command, grew func(stream string)) {
	if saving, isAppend := command.(*wire.Append); isAppend {
		s.remember(saving, s.applying.next)
		s.applyBatches(saving, saving.Batches, grew)
		return
	}
	s.addBatches(s.applying.frame, grew)
	if order, isOrder := command.(*wire.Order); isOrder {
		s.applyOrder(order, grew)
		return
	}
	s.applyHousekeeping(s.applying.frame, command)
	if topic, isTopic := command.(*wire.SetTopic); isTopic {
		grew(topic.Name) // Its readers must look for new partitions.
	}
}

// applyOrder reads only the rows and the names.
func (s *State) applyOrder(order *wire.Order, grew func(stream string)) {
	a, keys := &s.applying, &s.scratch.rows
	names, at := order.Names(), a.frame.Address()+wire.Position(order.At)
	for rest := order.Rows(); rest.Len() > 0; {
		var rows wire.Rows
		rows, rest = rest.Cut(table.PrefetchGroup)
		var senders []table.Key
		laterNames := s.prefetchToApply(keys, rows, names)
		if keys.hasProduces {
			senders = s.prefetchProducers(rows, names)
		}
		names = laterNames
		for i := range rows.Len() {
			row, client, stream := rows.At(i), keys.client(i), keys.streams.Keys[i]
			if client.Name != "" {
				c := keys.clients.Editable(&s.Clients.Rows, int(keys.clientOf[i]))
				if c == nil {
					c = s.Clients.Edit(client, order.Owner)
				}
				s.Clients.Remember(c, row.Sequence(), row.Keep(), clients.Saved{Index: a.next, Offset: row.Offset(), Digest: row.Digest()})
			}
			s.Streams.Add(stream, keys.streams.Editable(&s.Streams.Young, i), order.Owner, row.Offset(), &streams.Addition{
				First: a.next, Count: row.Count(), MaxTime: row.MaxTime(), At: at, Length: row.Length(), Digest: row.BatchDigest(),
			})
			grew(stream.Name)
			a.advance(row.Count(), s.searchTime(row.MaxTime()))
			at += wire.Position(row.Length())
		}
		for i := 0; senders != nil && i < rows.Len(); i++ { // These come last, since their memory takes longest to arrive.
			if row := rows.At(i); row.HasProducer() {
				s.Producers.Remember(senders[i], order.Owner, producers.BatchOfRow(row, senders[i], row.Offset()))
			}
		}
	}
}

// searchTime is the time by which the whole log's index finds a batch with this date.
func (s *State) searchTime(own int64) int64 {
	believed := s.clock.SearchTime(own)
	if believed != own && s.Format() >= 9 {
		s.Hindsight.Disbelieve(own, believed)
	}
	return believed
}

// advance passes over a batch.
func (a *applying) advance(count int, searchTime int64) {
	a.next += wire.Index(count)
	a.maxTime = max(a.maxTime, searchTime)
}

func (s *State) applyBatches(saving *wire.Append, parts []wire.StreamBatch, grew func(stream string)) {
	a := &s.applying
	for _, part := range parts {
		batch := part.Batch
		s.arriving = append(s.arriving, ownedBatch{StreamBatch: part, owner: saving.Owner, digest: saving.Digest, first: a.next})
		searchTime := batch.MaxTime()
		if !saving.IsV1() { // The index blocks that are already in the log depend on this.
			searchTime = s.searchTime(searchTime)
		}
		a.advance(batch.Count(), searchTime)
		if len(s.arriving) == table.PrefetchGroup {
			s.addBatches(a.frame, grew)
		}
	}
}

func (s *State) finishFrame() {
	frame := s.applying.frame
	assert.That(wire.Lift(frame.Floor(), s.applying.next) == frame.EndIndex(), "a committed frame holds the entries that its header claims")
	if frame.Entries() > 0 {
		s.Whole.Add(frame.FirstIndex(), frame.Entries(), s.applying.maxTime, frame.Address(), len(frame), frame.Checksum())
	}
	if frame.Floor() != 0 {
		s.Whole.End.Index, s.Whole.End.Offset = frame.EndIndex(), wire.Offset(frame.EndIndex())
	}
	s.LogID = frame.LogID()
	s.History = s.History.Extend(frame)
	s.Digest = frame.Digest()
	// Only a6f969f's frames come before any Runs. A replica that had no checkpoint would otherwise list sizes that the others lack.
	if len(s.Runs) > 0 || len(s.Sizes.totals) > 0 {
		s.Sizes.add(frame)
	}
	s.applying = applying{}
}

// ownedBatch is a batch, with what the state needs of its append.
type ownedBatch struct {
	wire.StreamBatch
	owner  string
	digest wire.Digest
	first  wire.Index
}

// addBatches takes in the batches that have arrived. They are gathered so that their rows can be prefetched together.
func (s *State) addBatches(frame wire.Frame, grew func(stream string)) {
	if len(s.arriving) == 0 {
		return
	}
	s.prefetchBatches(s.arriving, streams.BytesToChange)
	senders := s.scratch.producers.Keys[:]
	for i := range s.arriving {
		added := &s.arriving[i]
		batch := added.Batch
		s.Streams.Add(s.scratch.streams.Keys[i], nil, added.owner, batch.Offset(), &streams.Addition{
			First: added.first, Count: batch.Count(), MaxTime: batch.MaxTime(),
			At: frame.Address() + wire.Position(added.At), Length: len(batch), Digest: batch.Digest(),
		})
		if _, marked := batch.Producer(); marked {
			s.Producers.Remember(senders[0], added.owner, producers.BatchOf(batch, added.digest))
			senders = senders[1:]
		}
		grew(added.Stream)
	}
	clear(s.arriving)
	s.arriving = s.arriving[:0]
}

func (s *State) absorbBlock(block *wire.IndexBlock, at wire.Position) {
	if block.Stream == "" {
		s.Whole.Absorb(block.Data, at)
	} else {
		s.Streams.Absorb(block, at, s.applying.frame.Term() == s.plannedIn)
	}
}
