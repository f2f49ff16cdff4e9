// Package fanout is the stage that sends new entries to the reads that are keeping up, which is nearly all of a node's
// reading. It runs beside the replica and shares nothing with it, so that no number of readers delays an acknowledgement.
//
// It sees committed frames, and neither the state nor the index. The feed lends it a read once that has been sent the whole
// log. It returns the read as soon as anything else is called for: the read lacks the credit for what has gathered, a stream
// of its has lost entries, its topic has changed, or a large transaction is being published in it. The feed then
// goes on from where the read had come to.
package fanout

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/fair"
	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/wire"
)

const (
	// One Flush serves only so many reads, so that orders are taken and messages leave while a crowd is being served.
	flushReads = 64
	// The stage reports each reportChunks that it sends, and waits while unnotedChunks have not been noted. Each read has
	// credit of its own, so only that keeps it from burying a connection before it hears that the connection is clogged.
	reportChunks, unnotedChunks = 4, 16
)

// LongestSilence is how long a read's filter may pass over entries before its reader is told how far it has come.
const LongestSilence = 750 * time.Millisecond

// Config is the stage's sizes and times.
type Config struct {
	ChunkBytes int // About the largest message.
	// Pause is the longest that an entry is held back. It trades a little delay for far fewer messages when the log and
	// the readers are busy, and costs nothing when they are not. See pace.go.
	Pause time.Duration
	// Turns bounds the messages in one Pause, until there are so many reads that each is held for the whole of it.
	Turns int
}

// Stage serves the reads that have been lent to it. Only one thread may call it.
type Stage struct {
	config    Config
	now       time.Duration
	end       wire.Index
	stamp     Stamp
	stampedAt time.Duration

	reads    map[Loan]*read
	streams  map[string]*stream
	wholeLog *stream
	// bounded has no batches. It wakes the reads of named streams that have an end, once the log reaches firstUntil.
	bounded    *stream
	firstUntil wire.Index

	due      []*read
	dueOrder fair.Order[*read]
	pace     pace

	unreported, unnoted int // Bytes.
	messages            []Message
	returned            []Returned
	parts               [][]wire.Delivery // Scratch space,
	sorted              []sortedBatch     // and more of it.
}

type read struct {
	Read
	fair.Ticket
	subscriptions    []subscription
	fed              []*subscription // Those that may have batches for it.
	queued, returned bool
	pacing           pacing
	bytes, batches   int64
	proved           wire.LogID
	nextProofAt      time.Duration
	toldAt           time.Duration
	passed           wire.Index // See Returned.
}

// New makes a stage.
func New(config Config) *Stage {
	return &Stage{
		config: config, reads: make(map[Loan]*read), streams: make(map[string]*stream),
		wholeLog: newStream(""), bounded: newStream(""), firstUntil: wire.Forever, pace: newPace(config),
	}
}

// Step takes in orders. A driver should step all that it has at hand, and then call Flush.
func (s *Stage) Step(now time.Duration, orders *Orders) {
	s.now, s.stamp, s.stampedAt = now, orders.Stamp, now
	s.pace.pause = max(s.config.Pause, orders.Hold)
	for _, order := range orders.List {
		switch order := order.(type) {
		case Committed:
			s.returnAllBefore(order.Frame)
			s.spread(order.Frame)
		case Excerpt:
			s.spreadExcerpt(order)
		case *Read:
			s.borrow(order)
		case Credit:
			if r := s.reads[order.Loan]; r != nil {
				r.Credit += int64(order.Bytes)
			}
		case Recall:
			if r := s.reads[order.Loan]; r != nil {
				s.giveBack(r)
			}
		case Withhold:
			for _, name := range slices.Sorted(maps.Keys(s.streams)) {
				s.withhold(name)
			}
		case Noted:
			s.unnoted -= order.Bytes
		}
	}
}

// Flush serves some of the reads that are due.
func (s *Stage) Flush(now time.Duration) Effects {
	s.now = now
	clear(s.messages)
	s.messages = s.messages[:0]
	s.pace.resting.end(now, s.release)
	s.pace.held.end(now, s.makeDue)
	for served := 0; served < flushReads && s.canServe(); served++ {
		s.lookAhead()
		r := s.due[0]
		s.due[0], s.due = nil, s.due[1:]
		if r.queued = false; !r.returned {
			s.serve(r)
		}
	}
	return Effects{Messages: s.messages, Report: s.report(), WakeAt: s.wakeAt()}
}

// lookAhead has the memory of the next few reads arrive, one link of the chain at a time.
func (s *Stage) lookAhead() {
	if len(s.due) <= 4 {
		return
	}
	prefetch.Value(s.due[4])
	prefetch.Slice(s.due[3].fed, 1)
	prefetch.Slice(s.due[3].subscriptions, 1)
	if subscriptions := s.due[2].subscriptions; len(subscriptions) > 0 {
		prefetch.Value(subscriptions[0].stream)
		prefetch.Value(subscriptions[0].unsent)
	}
}

func (s *Stage) canServe() bool {
	return len(s.due) > 0 && s.unnoted < unnotedChunks*s.config.ChunkBytes
}

func (s *Stage) report() *Report {
	if len(s.returned) == 0 && s.unreported < reportChunks*s.config.ChunkBytes {
		return nil
	}
	report := &Report{Returned: s.returned}
	if s.returned = nil; s.unreported >= reportChunks*s.config.ChunkBytes {
		report.Bytes, s.unreported = s.unreported, 0
	}
	return report
}

func (s *Stage) wakeAt() time.Duration {
	if s.canServe() {
		return s.now
	}
	return s.pace.wakeAt()
}

func (s *Stage) borrow(lent *Read) {
	assert.That(len(s.reads) == 0 || lent.End == s.end, "a read is lent where the stage's frames end")
	s.end = lent.End
	r := &read{Read: *lent, toldAt: s.now, subscriptions: make([]subscription, 0, len(lent.Streams)+1)}
	s.reads[r.Loan] = r
	s.pace.join(r)
	for _, name := range r.Streams {
		if s.streams[name] == nil {
			s.streams[name] = newStream(name)
		}
		r.subscribe(s.streams[name])
	}
	if len(r.Streams) == 0 {
		r.subscribe(s.wholeLog)
	} else if r.Until != wire.Forever {
		r.subscribe(s.bounded)
		s.firstUntil = min(s.firstUntil, r.Until)
	}
	s.rest(r, r.JustSent)
}

func (r *read) subscribe(to *stream) {
	r.subscriptions = append(r.subscriptions, subscription{read: r})
	to.join(&r.subscriptions[len(r.subscriptions)-1])
}

// giveBack drops what the read has yet to be sent. A queue that holds the read drops it when its turn comes.
func (s *Stage) giveBack(r *read) {
	for i := range r.subscriptions {
		left := r.subscriptions[i].stream
		if left.leave(&r.subscriptions[i]); len(left.subscriptions) == 0 {
			delete(s.streams, left.name)
		}
	}
	r.subscriptions, r.fed, r.returned = nil, nil, true
	delete(s.reads, r.Loan)
	s.pace.leave(r)
	s.returned = append(s.returned, Returned{Loan: r.Loan, Told: r.Told, Passed: r.passed, Bytes: r.bytes, Batches: r.batches})
}

// spread gives a frame's batches to their streams.
func (s *Stage) spread(frame wire.Frame) {
	if len(s.reads) == 0 {
		return
	}
	assert.That(frame.FirstIndex() == s.end, "the stage sees every frame while it has a read")
	err := frame.WalkWithPieces(s.sortBatch, func(command wire.Command) {
		s.spreadSorted()
		s.heed(command)
	}, s.returnReadersOf)
	s.spreadSorted()
	assert.That(err == nil, "a committed frame can be decoded")
	if s.end = frame.EndIndex(); s.end >= s.firstUntil {
		s.firstUntil = wire.Forever
		s.wake(s.bounded)
	}
}

func (s *Stage) spreadExcerpt(excerpt Excerpt) {
	assert.That(len(s.reads) == 0 || excerpt.From == s.end, "the stage sees every excerpt while it has a read")
	for _, batch := range excerpt.Batches {
		s.sortBatch(batch)
	}
	s.spreadSorted()
	s.end = excerpt.Next
}

// sortedBatch is a batch and its stream, which is nil if nobody reads that by name.
type sortedBatch struct {
	wire.Delivery
	named *stream
}

func (s *Stage) sortBatch(delivery wire.Delivery) {
	const sortedTogether = 32
	named := s.streams[delivery.Stream]
	prefetch.Value(named)
	if s.sorted = append(s.sorted, sortedBatch{delivery, named}); len(s.sorted) == sortedTogether {
		s.spreadSorted()
	}
}

// spreadSorted first follows each link of the streams' memory for all of them at once, so that the waits for it overlap.
func (s *Stage) spreadSorted() {
	for i := range s.sorted {
		if named := s.sorted[i].named; named != nil {
			prefetch.Value(named.open)
			prefetch.Slice(named.subscriptions[named.awake:], 1)
		}
	}
	for i := range s.sorted {
		if named := s.sorted[i].named; named != nil && named.awake < len(named.subscriptions) {
			prefetch.Value(named.subscriptions[named.awake].read)
		}
	}
	for i := range s.sorted {
		s.spreadBatch(s.sorted[i].Delivery, s.sorted[i].named)
	}
	clear(s.sorted)
	s.sorted = s.sorted[:0]
}

func (s *Stage) spreadBatch(delivery wire.Delivery, named *stream) {
	if named != nil {
		delivery.Stream = named.name // Whoever sends it then finds the name in the processor's cache.
		named.add(delivery)
		s.wake(named)
	}
	if len(s.wholeLog.subscriptions) > 0 {
		s.wholeLog.add(delivery)
		s.wake(s.wholeLog)
	}
}

// heed returns the reads that a command concerns, since only the state knows what it means for them.
func (s *Stage) heed(command wire.Command) {
	switch command := command.(type) {
	case *wire.SetTopic: // A read of a topic is subscribed to partition 0, whose stream has the topic's name.
		for changed := s.streams[command.Name]; changed != nil && len(changed.subscriptions) > 0; {
			s.giveBack(changed.subscriptions[0].read)
		}
		for partition := range int(command.Trimmed) {
			s.withhold(wire.PartitionStream(command.Name, partition))
		}
	case *wire.Trim:
		s.withhold(command.Stream)
	case *wire.Erase:
		s.withhold(command.Stream)
	}
}

// returnAllBefore keeps a blanked frame from every read, since only the feed takes its batches apart. A node that is far behind may apply one.
func (s *Stage) returnAllBefore(frame wire.Frame) {
	if frame.IsBlanked() {
		for _, loan := range slices.Sorted(maps.Keys(s.reads)) {
			s.giveBack(s.reads[loan])
		}
	}
}

// returnReadersOf comes ahead of the batches of a transaction's piece, which no read may have before the last.
func (s *Stage) returnReadersOf(piece *wire.Append) {
	for _, part := range piece.Batches {
		for named := s.streams[part.Stream]; named != nil && len(named.subscriptions) > 0; {
			s.giveBack(named.subscriptions[0].read)
		}
	}
	for _, sub := range slices.Clone(s.wholeLog.subscriptions) {
		if r := sub.read; slices.ContainsFunc(piece.Batches, func(part wire.StreamBatch) bool { return r.Filter.Takes(part.Stream) }) {
			s.giveBack(r)
		}
	}
}

// withhold returns the reads that have yet to be sent entries of a stream that has lost some.
func (s *Stage) withhold(name string) {
	for _, trimmed := range [...]*stream{s.streams[name], s.wholeLog} {
		for trimmed != nil && trimmed.awake > 0 {
			s.giveBack(trimmed.subscriptions[0].read)
		}
	}
}

func (s *Stage) wake(grown *stream) {
	for _, sub := range grown.subscriptions[grown.awake:] {
		r := sub.read
		if r.fed = append(r.fed, sub); !r.queued {
			s.release(r)
		}
	}
	grown.awake = len(grown.subscriptions)
}

// release takes a read that is in no queue, or has just left one, and queues it if it may have something to be sent.
func (s *Stage) release(r *read) {
	r.queued = len(r.fed) > 0
	if r.queued && !s.pace.hold(s.now, r) {
		s.makeDue(r)
	}
}

func (s *Stage) makeDue(r *read) { s.due = s.dueOrder.Insert(s.due, r.User, r) }

func (s *Stage) serve(r *read) {
	batches, fits := s.gather(r)
	entries := &wire.Entries{ID: r.ID, From: r.Told, Next: max(r.From, min(r.Until, s.end)), Until: r.Until, Clock: s.clock()}
	if r.Stripe && len(batches) > 0 {
		last := &batches[len(batches)-1]
		entries.Next = max(entries.Next, last.Index+wire.Index(last.Batch.Count()))
	}
	passesTrail := len(r.Streams) == 0 && r.Filter == wire.Filter{} && slices.ContainsFunc(batches, wire.Delivery.IsAudit)
	switch {
	case r.Filter != wire.Filter{} || passesTrail: // Other reads may share the list.
		entries.Lend(slices.DeleteFunc(slices.Clone(batches), func(d wire.Delivery) bool {
			return !r.Filter.Takes(d.Stream) || len(r.Streams) == 0 && d.IsAudit()
		}))
	case len(r.Streams) == 0:
		entries.LendDensely(batches)
	default:
		entries.Lend(batches)
	}
	if passesTrail && r.AccountsForTrail {
		entries.AccountForTrail(batches)
	}
	size := entries.Size()
	if !fits || r.Credit <= 0 || int64(size) > r.Credit && entries.LentBatches() > 1 {
		s.giveBack(r)
		return
	}
	if size == 0 && !entries.Done() && !passesTrail {
		if r.Filter == (wire.Filter{}) {
			return
		}
		if r.passed = entries.Next; s.now-r.toldAt < LongestSilence {
			return
		}
	}
	r.toldAt = s.now
	s.prove(r)
	s.messages = append(s.messages, Message{r.Connection, entries})
	r.From, r.Told, r.Credit = entries.Next, entries.Next, r.Credit-int64(size)
	r.bytes, r.batches = r.bytes+int64(size), r.batches+int64(entries.LentBatches())
	s.unreported, s.unnoted = s.unreported+size, s.unnoted+size
	if entries.Done() {
		s.giveBack(r)
	} else {
		s.rest(r, size)
	}
}

// gather parks a read's subscriptions, and returns their batches that begin in its range, in the log's order. It reports
// false if they are more than one message should hold.
func (s *Stage) gather(r *read) (batches []wire.Delivery, fits bool) {
	parts, bytes, streams := s.parts[:0], 0, 0
	for _, sub := range r.fed {
		before := len(parts)
		for unsent := sub.unsent; unsent != nil && len(unsent.batches) > 0 && bytes <= s.config.ChunkBytes; unsent = unsent.next {
			if part := r.within(unsent.batches); len(part) > 0 {
				parts, bytes = append(parts, part), bytes+unsent.bytes
			}
		}
		if len(parts) > before {
			streams++
		}
		if sub.stream.park(sub); sub.stream == s.bounded && r.Until > s.end {
			s.firstUntil = min(s.firstUntil, r.Until)
		}
	}
	r.fed, s.parts = r.fed[:0], parts
	defer clear(parts)
	switch {
	case bytes > s.config.ChunkBytes:
		return nil, false
	case len(parts) == 1:
		return parts[0], true
	}
	if batches = slices.Concat(parts...); streams > 1 {
		slices.SortFunc(batches, func(a, b wire.Delivery) int { return cmp.Compare(a.Index, b.Index) })
	}
	return batches, true
}

// within is those of one stream's batches that begin in the read's range.
func (r *read) within(batches []wire.Delivery) []wire.Delivery {
	if len(batches) == 0 || r.Until == wire.Forever && batches[0].Index >= r.From {
		return batches
	}
	startingFrom := func(index wire.Index) int {
		return sort.Search(len(batches), func(i int) bool { return batches[i].Index >= index })
	}
	first := startingFrom(r.From)
	return batches[first:max(first, startingFrom(r.Until))]
}

func (s *Stage) clock() int64 {
	if age := s.now - s.stampedAt; age < s.stamp.ClockLife {
		return s.stamp.Clock + age.Milliseconds()
	}
	return 0
}

// prove puts a proof ahead of a read's message, if one is due, as the replica does for its own replies (replica/witness.go).
func (s *Stage) prove(r *read) {
	if !r.WantsProofs {
		return
	}
	commit := s.stamp.Proof.Commit()
	if commit != r.proved && (s.now >= r.nextProofAt || commit.Term != r.proved.Term) {
		r.proved, r.nextProofAt = commit, s.now+s.stamp.ProofSpacing
		s.messages = append(s.messages, Message{r.Connection, &wire.Committed{Proof: s.stamp.Proof}})
	}
}

// rest holds back a read that has just been sent so many bytes.
func (s *Stage) rest(r *read, sent int) {
	if r.queued = sent > 0; r.queued {
		s.pace.rest(s.now, r, sent)
	}
}
