package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

const (
	// longestStarvation is how long a healthy replica may send a read nothing, while it has both credit and entries for it.
	longestStarvation = 1500 * time.Millisecond
	// A read of what only the archive has may also wait for this many round trips to it. One turn can take that many, since
	// the simulator's segments and index blocks are tiny, and it makes no requests at the same time.
	archiveTripsPerTurn = 300
	// gainWithin is how long a read that is behind may fail to gain on the log, while it is never short of credit.
	gainWithin = 3 * time.Second
	// chunksPerTurn is the most that the feed reads for one read at a time. With less credit, the reader sets the pace.
	chunksPerTurn = 4
	// serviceCheckEvery is how often a replica's reads are looked at.
	serviceCheckEvery = 100 * time.Millisecond
)

// service is what a replica owes each of its open reads. To be slow breaks no rule of order, so it needs checks of its own.
type service struct {
	reads     map[request]*servedRead
	checkedAt time.Duration
}

type servedRead struct {
	streams     []string
	filter      wire.Filter
	begun       bool
	next, until wire.Index

	// starvedSince is when it was first seen to be owed entries, with none sent since. It is 0 if it is owed none.
	starvedSince time.Duration
	// metGap says that its next entry has been missing from the disk since then, so it may be waiting for the archive.
	metGap bool
	// behindSince is when the present trial of whether it gains began, or 0, and lag is how far behind it was then.
	behindSince time.Duration
	lag         wire.Index
}

// checkService follows a round. The credits must have been brought up to date.
func (w *world) checkService(n *node, before *wire.Status, events []replica.Event, replies []replica.ToClient) {
	s := &n.service
	if before == nil {
		*s = service{reads: map[request]*servedRead{}}
	}
	for _, event := range events {
		from, _ := event.(replica.FromClient)
		if opened, ok := from.Message.(*wire.ReadRequest); ok {
			s.reads[request{from.Connection, opened.ID}] = &servedRead{streams: opened.Streams, filter: opened.Filter}
		}
	}
	w.noteServed(n, replies)
	if w.now() < s.checkedAt+serviceCheckEvery {
		return
	}
	// A replica that was frozen had no rounds in which to be seen troubled.
	excused := w.now() > s.checkedAt+3*serviceCheckEvery || n.Troubled() || n.HoldsARead() || w.archiveTroubled() || w.ledger.Forked()
	s.checkedAt = w.now()
	for _, key := range slices.SortedFunc(maps.Keys(s.reads), compareRequests) {
		credit, open := n.credits[key]
		r := s.reads[key]
		switch {
		case !open:
			delete(s.reads, key)
		case excused || credit <= 0 || !w.owes(n, r):
			r.starvedSince, r.behindSince = 0, 0
		default:
			w.checkOwedRead(n, key, r)
		}
	}
}

func (w *world) noteServed(n *node, replies []replica.ToClient) {
	for _, reply := range replies {
		if entries, ok := reply.Message.(*wire.Entries); ok {
			key := request{reply.Connection, entries.ID}
			ampleCredit := n.credits[key] >= chunksPerTurn*w.plan.Replica.Limits.ChunkBytes
			n.service.reads[key].sent(entries, ampleCredit, n.Status.Entries)
		}
	}
}

func (r *servedRead) sent(entries *wire.Entries, ampleCredit bool, end wire.Index) {
	r.begun = true
	r.next, r.until = entries.Next, entries.Until
	r.starvedSince, r.metGap = 0, false
	if entries.Next >= end || !ampleCredit {
		r.behindSince = 0 // It is level, or else it is the reader that sets the pace.
	}
}

// owes reports whether the replica has entries for the read.
func (w *world) owes(n *node, r *servedRead) bool {
	if !r.begun {
		return false
	}
	takes := func(stream string) bool {
		return r.filter.Takes(stream) && (len(r.streams) == 0 || slices.Contains(r.streams, stream))
	}
	first := w.ledger.FirstTaken(r.streams, r.filter, r.next)
	return first < min(r.until, n.Status.Entries) && first < w.transactions.WithheldFrom(n.Status.Entries, takes)
}

func (w *world) checkOwedRead(n *node, key request, r *servedRead) {
	now, lag := w.now(), n.Status.Entries-r.next
	r.starvedSince = cmp.Or(r.starvedSince, now)
	r.metGap = r.metGap || w.liesInGap(n, r.next)
	var allowance time.Duration
	if r.next < w.ledger.IndexAt(n.Status.FirstLocal.Start()) || r.metGap {
		allowance = time.Duration(w.leeway.ArchiveTrips) * w.plan.Speeds.Archive
	}
	if waited := now - r.starvedSince; waited > longestStarvation+allowance {
		failure.Raise(failure.NotStarved, "replica %v has sent read %d of connection %d nothing for %v, though it is at %d of %d",
			n.Place, key.id, key.connection, waited, r.next, n.Status.Entries)
	}
	if w.plan.Speeds.Backlog > 0 {
		return // With tiny chunks, jobs that wait for a thread cannot carry the log.
	}
	if r.behindSince != 0 && now-r.behindSince < gainWithin+allowance {
		return
	}
	if r.behindSince != 0 && lag >= r.lag {
		failure.Raise(failure.Gains, "read %d of connection %d was %d entries behind replica %v, and %v later is %d behind",
			key.id, key.connection, r.lag, n.Place, now-r.behindSince, lag)
	}
	r.behindSince, r.lag = now, lag
}

// liesInGap reports whether a replica that is filling in its older log must read an entry from the archive.
func (w *world) liesInGap(n *node, index wire.Index) bool {
	return w.plan.Replica.HasArchive && slices.ContainsFunc(n.Missing(), func(gap store.Range) bool {
		return w.ledger.IndexAt(gap.From) <= index && index < w.ledger.IndexAt(gap.To)
	})
}

func (w *world) archiveTroubled() bool {
	archive := w.site.Archive
	return archive != nil && (archive.FailPercent > 0 || archive.Slowness > 0)
}

func compareRequests(a, b request) int {
	return cmp.Or(cmp.Compare(a.connection, b.connection), cmp.Compare(a.id, b.id))
}
