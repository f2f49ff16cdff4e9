package ledger

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/sim/blob"
	"tideline/internal/sim/failure"
)

// stored is a frame's bytes. The blob has them all, and is the very one that the disks hold.
type stored struct {
	wire.Frame // Only its header, once it has committed.
	mark       wire.LogID
	length     int
	blob       blob.Blob
}

// LogID and End stand in for the frame's own, which need its length.
func (s *stored) LogID() wire.LogID  { return s.mark }
func (s *stored) End() wire.Position { return s.mark.End }

func (s *stored) shed() { s.Frame = slices.Clone(s.Frame[:wire.FrameHeaderBytes]) }

func (s *stored) is(frame []byte) bool {
	if len(s.Frame) == s.length {
		return string(s.Frame) == string(frame) // At once, if they are the same memory.
	}
	return len(frame) == s.length && s.blob.Begins(frame)
}

func (s *stored) whole() wire.Frame {
	frame := make(wire.Frame, s.length)
	s.blob.Fill(frame, 0)
	return frame
}

// batch is what is needed of a committed batch to tell where a read should start.
type batch struct {
	stream string
	index  wire.Index
	time   int64
	digest uint32
	// believed is its time for a search of the whole log.
	believed int64
	latest   int64 // The latest believed time in the log up to here.
}

func (l *Ledger) addBatch(added wire.Delivery) {
	fresh := batch{stream: added.Stream, index: added.Index, time: added.Batch.MaxTime(), believed: added.Batch.MaxTime()}
	fresh.digest = added.Batch.Digest()
	l.Clients.bornAt = max(l.Clients.bornAt, l.Clients.lastDate-l.Clients.elapsed)
	if present := l.Clients.bornAt + l.Clients.elapsed; fresh.time > present+wire.MaxTimeAhead {
		fresh.believed = l.Clients.lastDate
		l.Clients.leastAhead = min(cmp.Or(l.Clients.leastAhead, math.MaxInt64), fresh.time-fresh.believed)
	}
	fresh.latest = fresh.believed
	if len(l.batches) > 0 {
		fresh.latest = max(fresh.latest, l.batches[len(l.batches)-1].latest)
	}
	l.batches = append(l.batches, fresh)
	if err := added.Batch.Records(func(wire.Record) {}); err != nil {
		l.fail(failure.Checksummed, "the batch at index %d: %v", added.Index, err)
	}
}

// FirstBatch is the index of the first committed batch of some streams, or with none of any, that lies at or after an
// index and has reached a time. It is wire.Forever if there is none.
func (l *Ledger) FirstBatch(streams []string, from wire.Index, time int64) wire.Index {
	wholeLog := len(streams) == 0
	at := sort.Search(len(l.batches), func(i int) bool {
		return l.batches[i].index >= from && (!wholeLog || l.batches[i].latest >= time)
	})
	for _, b := range l.batches[at:] {
		if wholeLog && b.believed >= time || b.time >= time && slices.Contains(streams, b.stream) {
			return b.index
		}
	}
	return wire.Forever
}

// FirstTaken is the index of the first batch, from an index on, that a read of some streams or of all would be sent.
func (l *Ledger) FirstTaken(streams []string, filter wire.Filter, from wire.Index) wire.Index {
	at := sort.Search(len(l.batches), func(i int) bool { return l.batches[i].index >= from })
	for _, b := range l.batches[at:] {
		if filter.Takes(b.stream) && (len(streams) == 0 && b.stream != wire.AuditStream || slices.Contains(streams, b.stream)) {
			return b.index
		}
	}
	return wire.Forever
}

// Batches visits the committed log, deleted batches included.
func (l *Ledger) Batches(visit func(wire.Delivery)) { l.BatchesAfter(0, visit) }

// BatchesAfter is Batches without the first so many frames.
func (l *Ledger) BatchesAfter(frames int, visit func(wire.Delivery)) {
	for _, frame := range l.committed[frames:] {
		_ = frame.whole().Batches(visit) // It was parsed as it committed.
	}
}

// GroupChanges visits the committed changes to Kafka's groups, in order.
func (l *Ledger) GroupChanges(visit func(*wire.ChangeGroup)) {
	for _, frame := range l.committed {
		_ = frame.whole().Stored(func(command wire.Command) { // It was parsed as it committed.
			if change, isOfGroup := command.(*wire.ChangeGroup); isOfGroup {
				visit(change)
			}
		})
	}
}

// Entries is Batches, entry by entry.
func (l *Ledger) Entries(visit func(*audit.Entry)) {
	var entry audit.Entry
	l.Batches(func(next wire.Delivery) {
		entry = audit.Entry{Index: next.Index, Stream: next.Stream, Offset: next.Batch.Offset()}
		_ = next.Batch.Records(func(record wire.Record) { // So was this.
			entry.Record = record
			visit(&entry)
			entry.Index++
			entry.Offset++
		})
	})
}
