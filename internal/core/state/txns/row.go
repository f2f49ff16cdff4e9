package txns

import (
	"cmp"
	"slices"

	"tideline/internal/core/state/logclock"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// Row is the row of a transactional ID. Nothing that it points to is changed in place, so a copy of it is a snapshot, and the
// planner and the state can each take steps from the same one.
type Row struct {
	wire.TxnHead
	Streams []*txnStream   // In order: those of the open transaction.
	resting restingStreams // The others that the producer has used in this epoch.
	offsets []txnOffset    // In order.
	weight  int            // Of the staged batches.
	staged  int            // How many they are.
	bytes   int64          // The charge for the streams, batches and offsets.
	// lostRecords says that some went with their topic, so the open transaction cannot commit.
	lostRecords bool
	isGuarded   bool // The open transaction began with a wire.BeginTxnAt.
	lateness
	// firstLost is the earliest producer whose transaction the latest rescue aborted or may have lost.
	firstLost wire.TxnProducer
	Outcomes  outcomes

	// While it is Publishing, these are its batches that remain, and whether its end replaces the producer.
	Unpublished []wire.StreamBatch
	endsEpoch   bool

	UsedAt  int64 // The log's age when the open transaction began, or else at the last step.
	Account quota.AccountID
}

// txnStream is a producer's dealings with one partition.
type txnStream struct {
	Name     string
	next     uint32 // The sequence number that its next batch must have.
	isAdded  bool   // To the open transaction. Otherwise it is resting.
	newest   *stagedBatch
	records  wire.Offset // In the staged batches.
	keyless  bool        // One of those has no key.
	stagedIn uint32      // The spell of its latest batch, or 0 if that is not known. See lateness.
}

type stagedBatch struct {
	wire.StagedBatch
	older *stagedBatch
	frame wire.LogID // That staged it. It is not stored, so it is zero if the batch came with a snapshot.
}

const (
	RowBytes, txnStreamBytes, stagedRowBytes = 96, 32, 48
	// firstTxnProducer keeps these IDs apart from those of idempotent producers.
	firstTxnProducer = 1 << 40
)

func (t *Row) Exists() bool { return t.Producer.ID != 0 }

func (t *Row) Charge(key string) quota.Usage {
	if !t.Exists() {
		return quota.Usage{}
	}
	idle := RowBytes + int64(len(key))
	return quota.Usage{quota.StateBytes: idle + t.bytes + t.resting.bytes, quota.ExpirableBytes: idle}
}

func (t *Row) find(stream string) (at int, found bool) {
	return slices.BinarySearchFunc(t.Streams, stream, func(s *txnStream, name string) int { return cmp.Compare(s.Name, name) })
}

// stream has only its name if the producer has not used it in this epoch.
func (t *Row) stream(name string) txnStream {
	if at, found := t.find(name); found {
		return *t.Streams[at]
	}
	return t.resting.stream(name)
}

// txnStep is one change to a row, with its number among all changes to transactions.
type txnStep struct {
	number uint64
	clock  *logclock.Clock
}

// apply takes a step that the planner has allowed.
func (t *Row) apply(change *wire.ChangeTxn, step txnStep) {
	switch change.Action {
	case wire.InitTxnKeepingOutcomes:
		t.Outcomes.IsKept = true
		fallthrough
	case wire.InitTxn:
		t.initialize(change, step)
	case wire.BeginTxnAt:
		t.aborts, t.isGuarded = t.aborts+1, true
		fallthrough
	case wire.ExtendTxnAt:
		t.door, t.doorAt = change.Door, step.clock.Date
		fallthrough
	case wire.ExtendTxn:
		t.open(step)
		t.add(change.Streams)
	case wire.StageTxn, wire.StageKeylessTxn:
		t.open(step)
		t.stage(change.Streams[0], change.Staged, change.Action == wire.StageKeylessTxn)
	case wire.CommitTxn:
		t.end(wire.TxnCommitted, change.NewEpoch)
	case wire.DecideTxn:
		t.decide()
		t.endsEpoch = change.NewEpoch
	case wire.PublishTxn:
		if t.publish(change.Published); len(t.Unpublished) == 0 {
			t.end(wire.TxnCommitted, t.endsEpoch)
		}
	case wire.AbortTxn:
		t.end(wire.TxnAborted, change.NewEpoch)
	case wire.AbandonTxn:
		t.Abandoned = t.Number
		t.aborts++
		t.end(wire.TxnAborted, false)
	case wire.FailTxn:
		t.end(wire.TxnFailed, true)
	case wire.ForgetTxn:
		*t = Row{}
		return
	}
	if t.Version = step.number; !t.IsOpen() {
		t.UsedAt = step.clock.Age
	}
}

func (t *Row) initialize(change *wire.ChangeTxn, step txnStep) {
	t.Timeout, t.offsetsSteps = change.Timeout, wire.OffsetsSteps{Latest: step.number}
	if !t.Exists() {
		// A row takes a step for each ID that it goes through, so this is above any that an expired one of this name had.
		t.Producer = wire.TxnProducer{ID: firstTxnProducer + step.number}
		return
	}
	if t.IsOpen() {
		t.end(wire.NoOutcome, false)
	}
	if t.raiseEpoch(); !change.NewEpoch {
		t.Previous = wire.TxnProducer{} // Its holder is fenced, and must not be told the new one.
	}
}

func (t *Row) open(step txnStep) {
	if t.Version = step.number; t.IsOpen() {
		return
	}
	t.Number, t.BegunAt, t.UsedAt = step.number, step.clock.Date, step.clock.Age
	if t.EndedBy == t.Producer {
		t.Outcome = wire.NoOutcome // It could be taken for this one's.
	}
}

// add takes names in order, without repeats.
func (t *Row) add(names []string) {
	streams, rest := make([]*txnStream, 0, len(t.Streams)+len(names)), Row{Streams: t.Streams, resting: t.resting}
	for _, name := range names {
		added := rest.stream(name)
		at, found := rest.find(name)
		added.isAdded = true
		streams = append(append(streams, rest.Streams[:at]...), &added)
		if rest.Streams = rest.Streams[at:]; found {
			rest.Streams = rest.Streams[1:]
		} else {
			t.bytes += txnStreamBytes + int64(len(name))
		}
	}
	t.Streams, t.resting = append(streams, rest.Streams...), t.resting.without(names)
}

func (t *Row) stage(name string, staged wire.StagedBatch, keyless bool) {
	t.add([]string{name})
	at, _ := t.find(name)
	stream, count := t.Streams[at], staged.Batch.Count() // add has just made it, so nothing else has it yet.
	stream.next = (stream.next + uint32(count)) & wire.SequenceMask
	stream.newest, stream.records = &stagedBatch{StagedBatch: staged, older: stream.newest}, stream.records+wire.Offset(count)
	stream.keyless, stream.stagedIn = stream.keyless || keyless, t.spell()
	t.weight += int(staged.Weight)
	t.staged++
	t.bytes += stagedRowBytes + int64(len(staged.Batch))
}

// end keeps the sequence numbers unless the epoch changes, so that a late copy of a batch cannot join the next transaction.
func (t *Row) end(outcome wire.TxnOutcome, newEpoch bool) {
	t.Outcome, t.EndedBy, t.Number, t.BegunAt = outcome, t.Producer, 0, 0
	t.offsets, t.weight, t.staged, t.bytes, t.lostRecords = nil, 0, 0, 0, false
	t.Publishing, t.Unpublished, t.endsEpoch, t.isGuarded = false, nil, false, false
	if newEpoch {
		t.raiseEpoch()
		return
	}
	t.Streams, t.resting = nil, t.resting.with(t.Streams)
}

func (t *Row) raiseEpoch() {
	t.Outcomes.add(t.EndedBy == t.Producer && t.Outcome == wire.TxnCommitted)
	t.Previous, t.Producer = t.Producer, t.Producer.Next()
	t.Streams, t.resting, t.bytes, t.Abandoned = nil, restingStreams{}, 0, 0
}

// batches lists the staged ones, oldest first.
func (s *txnStream) batches() (batches []wire.StagedBatch) {
	for staged := s.newest; staged != nil; staged = staged.older {
		batches = append(batches, staged.StagedBatch)
	}
	slices.Reverse(batches)
	return batches
}

// Fields is also the form on the shelf, where rows have no version. So a new field goes last: see Unpack.
func (t *Row) Fields(c *wire.Codec) {
	if c.Decoding() {
		*t = Row{}
	}
	t.TxnHead.Fields(c)
	t.codeStreams(c)
	wire.List(c, &t.offsets)
	wire.Each(c, &t.Unpublished, func(c *wire.Codec, part *wire.StreamBatch) {
		c.Text(&part.Stream)
		if c.Bytes((*[]byte)(&part.Batch)); c.Decoding() {
			part.Batch = slices.Clone(part.Batch)
		}
		c.Require(len(part.Batch) >= wire.BatchHeaderBytes)
	})
	c.Require(t.Publishing == (len(t.Unpublished) > 0))
	c.Bool(&t.endsEpoch)
	wire.Int(c, &t.staged)
	wire.Int(c, &t.weight)
	allBytes := t.bytes + t.resting.bytes
	if wire.Int(c, &allBytes); c.Decoding() {
		t.bytes = allBytes - t.resting.bytes
	}
	wire.Int(c, &t.UsedAt)
	if wire.Uint(c, &t.Account); c.Since(6) {
		c.Bool(&t.lostRecords)
		t.firstLost.Fields(c)
	}
	if c.Since(7) {
		t.Outcomes.Fields(c)
		c.Bool(&t.isGuarded)
	}
}

// codeStreams has the open transaction's and the resting ones in one list, in order.
func (t *Row) codeStreams(c *wire.Codec) {
	all := slices.Concat(t.Streams, t.resting.all())
	slices.SortFunc(all, func(a, b *txnStream) int { return cmp.Compare(a.Name, b.Name) })
	wire.Each(c, &all, func(c *wire.Codec, slot **txnStream) {
		if c.Decoding() {
			*slot = new(txnStream)
		}
		(*slot).Fields(c)
	})
	if !c.Decoding() || c.Failed() {
		return
	}
	var resting []*txnStream
	for _, stream := range all {
		if stream.isAdded {
			t.Streams = append(t.Streams, stream)
		} else {
			resting = append(resting, stream)
		}
	}
	t.resting = t.resting.with(resting)
}

func (s *txnStream) Fields(c *wire.Codec) {
	c.Text(&s.Name)
	wire.Uint(c, &s.next)
	c.Bool(&s.isAdded)
	if wire.Uint(c, &s.records); c.Since(6) {
		c.Bool(&s.keyless)
	}
	batches := s.batches()
	if wire.List(c, &batches); c.Decoding() {
		for _, staged := range batches {
			staged.Batch = slices.Clone(staged.Batch) // Or it would keep its whole page in memory.
			s.newest = &stagedBatch{StagedBatch: staged, older: s.newest}
		}
	}
}
