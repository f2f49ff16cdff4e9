package broker

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/quirks"
	"tideline/internal/core/wire"
)

const (
	// A read's credit may grow to its part of shareBytes, and beyond that while all have less than spareBytes. Each may
	// also overdraw by a batch, so heldBytes bounds what a connection keeps: past it a read is dropped, to begin again.
	shareBytes = 8 << 20
	spareBytes = 16 << 20
	heldBytes  = 32 << 20
	// catalogLife is how long fetches go by one catalog. It delays the news of a deleted topic or a new leader.
	catalogLife = 250 * time.Millisecond
	// cursorLife is how long a read stays open unused. Clients leave a partition out while they work through it.
	cursorLife = 10 * time.Second
	// leaderlessLimit is how long a replica keeps its consumers without a leader. It outlasts an election.
	leaderlessLimit = 1500 * time.Millisecond
	// openingWait is the least that a fetch waits for the replica's first word on a new read. It must be short: a client
	// that times out loses its reads, and would never see the end of a slow one from the archive.
	openingWait = 50 * time.Millisecond
	// verdictWait takes its place for a read beyond the known end, where that word needs a majority. An empty answer would tell a
	// client that fetches once that its offset is in range.
	verdictWait = time.Second
	// openingBytes is a new read's credit. It is enough for a tool that fetches once, and expects all of a small topic.
	openingBytes = 16 << 10
	// steerEvery is how long a connection is served before each redirection, since some clients ignore those.
	steerEvery   = time.Second
	maxFetchWait = 20 * time.Second
)

// fetcher serves a connection's fetches, one at a time.
type fetcher struct {
	*Conn
	poll       *poll // The fetch that is waiting for entries.
	latestPoll poll  // Its memory.
	polls      int   // How many there have been.

	catalog      *wire.Catalog
	topics       map[string]*wire.TopicView // The catalog's.
	namesByID    map[[16]byte]string        // Of those that exist or are denied, if the last fetch gave IDs.
	catalogBytes int
	catalogAt    time.Duration
	catalogHeeds wire.RemovalStamp
	adriftAt     time.Duration // When a catalog first showed no leader, or Never.
	steerAt      time.Duration // When a fetch may next be sent elsewhere, or Never before the first.
	steered      int           // How many times one has been.

	cursors      []*cursor
	fed          []*cursor // Those that got entries in this turn.
	byPartition  map[partition]*cursor
	byRead       map[wire.RequestID]*cursor
	held, credit int // Of all cursors together.
}

// poll is a fetch whose partitions have been looked up.
type poll struct {
	*exchange
	request      *kmsg.FetchRequest
	parts        []polled
	began, until time.Duration
	heeds        wire.RemovalStamp
	urgent       bool // It has an error or a redirection to tell.
}

type polled struct {
	*protocol.FetchedPartition
	cursor   *cursor
	maxBytes int
}

func newFetcher(c *Conn) fetcher {
	return fetcher{
		Conn: c, adriftAt: Never, steerAt: Never,
		byPartition: make(map[partition]*cursor), byRead: make(map[wire.RequestID]*cursor),
	}
}

// begin says that a partition is unknown only once a majority has confirmed that this replica is not just behind.
func (f *fetcher) begin(x *exchange, request *kmsg.FetchRequest) {
	heeds := f.config.Removals()
	f.reopenErased()
	f.reopenTrimmedWholeLog()
	switch {
	case !f.fillInNames(request):
		f.findNames(x, request, func() { f.refresh(x, request, heeds, true) })
	case !f.knowsAll(request):
		f.refresh(x, request, heeds, true)
	case f.now-f.catalogAt >= catalogLife, f.startsMayHaveRisen(), f.holdsFirstRecords():
		f.refresh(x, request, heeds, false)
	default:
		f.lookUp(x, request, heeds)
	}
}

func (f *fetcher) knowsAll(request *kmsg.FetchRequest) bool {
	for _, topic := range request.Topics {
		view := f.topics[topic.Topic]
		if view == nil || slices.ContainsFunc(topic.Partitions, func(asked kmsg.FetchRequestTopicPartition) bool {
			return !view.Has(int(asked.Partition))
		}) {
			return false
		}
	}
	return f.catalog != nil
}

func (f *fetcher) refresh(x *exchange, request *kmsg.FetchRequest, heeds wire.RemovalStamp, linearizable bool) {
	names := mapped(request.Topics, func(topic kmsg.FetchRequestTopic) string { return topic.Topic })
	f.consult(x, &wire.CatalogRequest{Linearizable: linearizable, Topics: names}, func(catalog *wire.Catalog) {
		f.catalog, f.catalogAt, f.topics = catalog, f.now, make(map[string]*wire.TopicView, len(names))
		f.catalogBytes, f.catalogHeeds = catalog.Size(), heeds
		for i, name := range names {
			f.topics[name] = &catalog.Topics[i]
		}
		f.noteIDs(request)
		if f.adriftAt = min(f.adriftAt, f.now); catalog.Leader != 0 {
			f.adriftAt = Never
		}
		for _, r := range slices.Clone(f.cursors) {
			if f.now-r.usedAt > cursorLife {
				f.close(r)
			}
		}
		f.lookUp(x, request, heeds)
	})
}

// lookUp lays out the response, and finds a cursor for each partition that this replica is to serve.
func (f *fetcher) lookUp(x *exchange, request *kmsg.FetchRequest, heeds wire.RemovalStamp) {
	response := &protocol.Fetched{Topics: make([]protocol.FetchedTopic, len(request.Topics))}
	response.Version = request.Version
	x.response = response
	if response.ErrorCode = f.check(request); response.ErrorCode != protocol.None {
		response.Topics = nil
		return
	}
	x.awaited++
	f.polls++
	wait := min(time.Duration(request.MaxWaitMillis)*time.Millisecond, maxFetchWait)
	f.poll = &f.latestPoll
	*f.poll = poll{exchange: x, request: request, parts: f.poll.parts[:0], began: f.now, until: f.now + wait, heeds: heeds}
	evicted := !f.admit()
	readFrom := int32(-1)
	if f.steerAt == Never && !f.config.Crowded && (request.Rack == "" || len(f.catalog.Zones) == 0) {
		f.steerAt = f.now + steerEvery
	} else if f.steerAt == Never || f.now >= f.steerAt {
		readFrom, f.steerAt = f.steer(request), f.now+steerEvery
	}
	for i, topic := range request.Topics {
		view, parts := f.topics[topic.Topic], make([]protocol.FetchedPartition, len(topic.Partitions))
		response.Topics[i] = protocol.FetchedTopic{Name: topic.Topic, ID: topic.TopicID, Partitions: parts}
		isUnknownID := request.Version >= protocol.FirstFetchByID && f.namesByID[topic.TopicID] == ""
		for j, asked := range topic.Partitions {
			part, at := &parts[j], partition{topic.Topic, int(asked.Partition)}
			*part = protocol.FetchedPartition{Partition: asked.Partition, Start: -1, End: -1, ReadFrom: -1}
			if view.Has(at.number) && !isUnknownID {
				part.Start, part.End = int64(view.Start(at.number)), int64(view.Ends[at.number])
			}
			if f.catalog.Trimmed && asked.FetchOffset >= part.Start {
				part.Start = -1 // Retention may have deleted more, and some clients reset to the start that they were told.
			}
			switch {
			case !isIsolationLevel(request.IsolationLevel):
				part.Code = protocol.InvalidRequest
			case isUnknownID:
				part.Code = protocol.UnknownTopicID
			case !view.Has(at.number):
				part.Code = absent(view)
			case isFenced(f.catalog, asked.CurrentLeaderEpoch):
				part.Code = protocol.FencedLeaderEpoch
			case asked.FetchOffset < part.Start: // A start never falls, so even a replica that is behind may say this.
				part.Code = protocol.OffsetOutOfRange
			case evicted, f.now-f.adriftAt > leaderlessLimit, f.catalog.Stalled:
				part.Code = protocol.NotLeaderOrFollower
			case readFrom >= 0 && asked.FetchOffset <= part.End && f.isRetained(at, wire.Offset(asked.FetchOffset)):
				part.ReadFrom = readFrom
			case f.byPartition[at] != nil && f.byPartition[at].pollNumber == f.polls:
				continue // A partition that is named twice is served once.
			default:
				maxBytes := int(asked.PartitionMaxBytes)
				f.closeIfCut(f.byPartition[at], view.Start(at.number))
				r := f.seek(at, wire.Offset(asked.FetchOffset), maxBytes)
				r.fetchBytes = min(maxBytes, int(request.MaxBytes), wholeLogBytes)
				if !r.overtaken {
					r.endBefore = wire.Offset(part.End)
				}
				f.poll.parts = append(f.poll.parts, polled{part, r, maxBytes})
				continue
			}
			f.poll.urgent = true
			f.close(f.byPartition[at])
		}
	}
}

// check returns the refusal of a whole fetch, if any.
func (f *fetcher) check(request *kmsg.FetchRequest) protocol.Code {
	const opensSession, hasNoSession = 0, -1
	switch {
	case request.SessionEpoch != opensSession && request.SessionEpoch != hasNoSession:
		return protocol.FetchSessionIDNotFound // It names only the partitions that have changed, in a session that was never opened.
	case request.ClusterID != nil && *request.ClusterID != f.catalog.Log().String():
		return protocol.InconsistentClusterID
	}
	return protocol.None
}

// isIsolationLevel knows read_uncommitted and read_committed. They read the same, since only committed records have offsets.
func isIsolationLevel(level int8) bool { return level == 0 || level == 1 }

// isRetained reports whether an offset is known not to be deleted. A consumer at one that is must not be sent elsewhere,
// since Java's believes that only from the partition's leader.
func (f *fetcher) isRetained(at partition, offset wire.Offset) bool {
	r := f.byPartition[at]
	return !f.catalog.Trimmed || r != nil && r.next == offset && r.answered && r.failure == protocol.None
}

// findStart follows a read that retention has overtaken with one for the oldest batch that is left. A consumer that is told
// it is out of range must be told where the range starts, or it may reset to a deleted offset, or not at all.
func (f *fetcher) findStart(r *cursor) {
	delete(f.byRead, r.read)
	r.read, r.overtaken, r.answered = f.nextID(), true, false
	f.byRead[r.read] = r
	f.tell(&wire.ReadRequest{ID: r.read, Streams: r.streams(), Origin: wire.FromOldest, Credit: 1})
}

// steer chooses another node for a consumer to fetch from, or returns -1. It takes them in turn, so that a consumer that
// is sent back by one gets another.
func (f *fetcher) steer(request *kmsg.FetchRequest) int32 {
	if !quirks.MayBeSentOn(request) {
		return -1
	}
	sources := f.steering.rack.sourcesFor(request.Rack, f.now, f.config.Node, f.catalog, f.betterSources(f.catalog))
	for range sources {
		f.steered++
		id := sources[(f.config.Spread+f.steered)%len(sources)]
		if _, found := findBroker(f.catalog, id); found {
			return int32(id)
		}
	}
	return -1
}

// seek returns a cursor that stands at the offset. The replica refuses a read as beyond the end only after a majority
// has confirmed where that is, so a consumer that is ahead of this replica waits.
func (f *fetcher) seek(at partition, offset wire.Offset, allowed int) *cursor {
	r := f.byPartition[at]
	if r != nil {
		r.reenterGap(offset)
	}
	if r == nil || r.next != offset {
		f.close(r)
		r = f.open(at, offset, min(openingBytes, allowed))
	}
	if at.isWholeLog() {
		allowed = min(fetchesAhead*allowed, wholeLogBytes)
	}
	r.usedAt, r.allowed = f.now, max(r.allowed, allowed)
	r.pollNumber = f.polls
	f.widen(r)
	f.returnCredit(r)
	return r
}

// open begins a read, with as much of the wanted credit as is left.
func (f *fetcher) open(at partition, offset wire.Offset, wanted int) *cursor {
	window := max(1, min(wanted, shareBytes-f.credit))
	r := &cursor{partition: at, read: f.nextID(), heeds: f.config.Removals(), next: offset, window: window, place: len(f.cursors)}
	f.cursors, f.byPartition[at], f.byRead[r.read] = append(f.cursors, r), r, r
	f.credit += r.window
	read := &wire.ReadRequest{
		ID: r.read, Streams: at.streams(), Origin: wire.FromOffset, From: uint64(offset),
		Until: wire.Forever, Credit: uint32(window), SkipErased: true, Polled: true,
	}
	if at.isWholeLog() {
		read.Origin, read.SkipRemoved, r.shared = wire.FromIndex, true, f.config.Labelled
	}
	f.tell(read)
	return r
}

// widen keeps a read's credit at twice what it has waiting, so that only busy partitions get much. Starting small also
// matters: a read from the archive can take seconds to fill a large credit, and goes on after its consumer has left.
func (f *fetcher) widen(r *cursor) {
	room := max(shareBytes/max(1, len(f.cursors)), r.window+spareBytes-f.credit)
	if wider := min(2*r.waitingBytes, r.allowed, room); wider > r.window && r.failure == protocol.None && !r.overtaken {
		f.tell(&wire.Credit{ID: r.read, Bytes: uint32(wider - r.window)})
		f.credit, r.window = f.credit+wider-r.window, wider
	}
}

func (f *fetcher) close(r *cursor) {
	if r == nil || f.byRead[r.read] == nil {
		return
	}
	f.tell(&wire.Cancel{ID: r.read})
	last := len(f.cursors) - 1
	f.cursors[r.place] = f.cursors[last]
	f.cursors[r.place].place = r.place
	f.cursors[last] = nil
	f.cursors = f.cursors[:last]
	delete(f.byPartition, r.partition)
	delete(f.byRead, r.read)
	f.held, f.credit = f.held-r.waitingBytes, f.credit-r.window
	r.waiting, r.waitingBytes, r.spent, r.answered = nil, 0, 0, true
	r.removedUntil, r.labeller = 0, labeller{}
}

func (f *fetcher) receive(id wire.RequestID, reply wire.Message) {
	r := f.byRead[id]
	if r == nil {
		return
	}
	if result, refused := reply.(*wire.Result); refused && result.Code == wire.Gone && !r.overtaken {
		f.findStart(r)
		return
	}
	f.held -= r.waitingBytes
	r.receive(reply)
	f.fed = append(f.fed, r)
	f.widen(r)
	f.held += r.waitingBytes
	// Room is made at the cost of the partition that has been left out the longest.
	for f.held > heldBytes {
		victim := r
		for _, other := range f.cursors {
			if other.waitingBytes > 0 && other.usedAt < victim.usedAt {
				victim = other
			}
		}
		f.close(victim)
	}
}

func (f *fetcher) endTurn() {
	for _, r := range f.fed {
		if r.keep(); r.isWholeLog() && !f.isShortOfMemory() {
			f.held -= r.waitingBytes
			r.labelAhead()
			f.held += r.waitingBytes
		}
	}
	clear(f.fed)
	f.fed = f.fed[:0]
}

// advance answers the waiting fetch if it is time, and otherwise says when it will be. A fetch that holds up another
// request waits only long enough for entries that are already on their way.
func (f *fetcher) advance(holdingUp bool) (wakeAt time.Duration) {
	p := f.poll
	if p == nil {
		return Never
	}
	ready, until, bytes := p.urgent, p.until, 0
	if holdingUp {
		until = min(until, p.began+openingWait)
	}
	var verdictBy time.Duration
	for _, part := range p.parts {
		r := part.cursor
		bytes += r.waitingBytes
		ready = ready || r.failure != protocol.None || r.spent >= r.window
		if !r.answered && int64(r.next) > part.End && !holdingUp {
			verdictBy = p.began + verdictWait
		}
		if !r.answered {
			until = max(until, p.began+openingWait)
		}
	}
	if bytes == 0 {
		until = max(until, verdictBy)
	}
	if !ready && bytes < max(1, int(p.request.MinBytes)) && f.now < until {
		return until
	}
	if bytes > 0 && (p.request.MinBytes > 1 && p.heeds != f.config.Removals() || f.mayBeOfLaterTopic(p)) {
		f.beginAgain()
		return f.advance(holdingUp)
	}
	f.reopenErased()
	room, must := min(int(p.request.MaxBytes), heldBytes), true
	for _, part := range p.parts {
		size := f.fill(part, min(room, part.maxBytes), must)
		f.grow(p.exchange, 2*size) // The batches, and their encoding.
		room, must = room-size, must && size == 0
	}
	p.awaited--
	clear(p.parts)
	f.poll, p.exchange, p.request = nil, nil, nil
	return Never
}

// fill gives a partition its batches. The first batch of a response goes whatever its size, or the consumer would be
// stuck.
func (f *fetcher) fill(part polled, room int, must bool) (size int) {
	r := part.cursor
	if r.failure != protocol.None {
		part.Code = r.failure
		if r.overtaken && r.failure == protocol.OffsetOutOfRange {
			part.Start = int64(r.start)
			part.End = max(part.End, part.Start)
		}
		f.close(r)
		return 0
	}
	f.held -= r.waitingBytes
	part.Batches, size = r.take(room, must)
	f.held += r.waitingBytes
	part.End = max(part.End, int64(max(r.end, r.streamEnd)))
	if !f.isShortOfMemory() {
		f.returnCredit(r) // Otherwise the next fetch does, and nothing is held while the client works through this one.
	}
	return size
}

// returnCredit lets a read go on once much of what it sent has been taken.
func (f *fetcher) returnCredit(r *cursor) {
	if taken := r.spent - r.waitingBytes; taken > r.window/2 && r.failure == protocol.None && !r.overtaken {
		f.tell(&wire.Credit{ID: r.read, Bytes: uint32(taken)})
		r.spent -= taken
	}
}
