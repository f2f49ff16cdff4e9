package txns

import (
	"cmp"
	"slices"

	"tideline/internal/core/state/topics"
	"tideline/internal/core/wire"
)

// A transaction that is too large for one append commits in two stages. A command decides it, after which nothing can abort it.
// Whichever replica leads then publishes its batches in pieces, which take turns with other writes. The last commits its offsets.
//
// Until then it keeps out whatever could make the part that is published look like the whole: its own producer's next request, the
// commit of a transaction that shares a partition or a group's offset, a roster that gives its input to another member, and the deletion
// of its topics. So transactions still have one order, which is that of their decisions. They are published one at a time, and readers see
// nothing of one until its last piece (withheld.go).

// piecesPerWhole is how many pieces are as large as a transaction that needs none.
const piecesPerWhole = 16

func (t *Row) decide() {
	t.Streams = slices.Clone(t.Streams)
	for i, stream := range t.Streams {
		for _, staged := range stream.batches() {
			t.Unpublished = append(t.Unpublished, wire.StreamBatch{Stream: stream.Name, Batch: staged.Batch})
		}
		t.Streams[i] = new(*stream)
		t.Streams[i].newest = nil
	}
	t.Publishing = true
}

func (t *Row) publish(batches int) {
	for _, part := range t.Unpublished[:batches] {
		t.bytes -= stagedRowBytes + int64(len(part.Batch))
	}
	t.Unpublished = t.Unpublished[batches:]
}

func (t *Row) Writes(stream string) bool { return t.stream(stream).records > 0 }

func (t *Row) writesTopic(topic string) bool {
	return slices.ContainsFunc(t.Streams, func(s *txnStream) bool { return s.writesTopic(topic) })
}

func (s *txnStream) writesTopic(topic string) bool {
	return s.records > 0 && topicOf(s.Name) == topic
}

func (t *Row) overlaps(other *Row) bool {
	return slices.ContainsFunc(t.Streams, func(s *txnStream) bool { return s.records > 0 && other.Writes(s.Name) }) ||
		slices.ContainsFunc(t.offsets, func(offset txnOffset) bool {
			_, found := slices.BinarySearchFunc(other.offsets, offset, txnOffset.compare)
			return found
		})
}

// stillPublishing is the answer to a request that must wait for a transaction's last piece.
func stillPublishing() *wire.Result {
	return &wire.Result{Code: wire.Busy, Offset: wire.AwaitsPieces, Detail: "a large transaction is being published: ask again"}
}

// answerWhilePublishing also tells a request to commit this very transaction that it has been decided.
func (t *Row) answerWhilePublishing(request *wire.TxnRequest) wire.Result {
	result := *stillPublishing()
	if request.Action == wire.CommitTxn && request.Producer == t.Producer && t.checkNumber(&request.TxnRef) == nil {
		result.Index = wire.Index(t.Producer.ID)
	}
	return result
}

func (t *Table) publishingTxns() (keys []string) {
	for _, key := range t.index.open {
		if t.Get(key).Publishing {
			keys = append(keys, key)
		}
	}
	slices.SortStableFunc(keys, func(a, b string) int { return inPublishingOrder(new(t.Get(a)), new(t.Get(b))) })
	return keys
}

// publication is a transaction whose last piece has not been planned.
type publication struct {
	key     string
	offered uint64 // The version of its row for which a piece has been made.
	bytes   int64  // About what remains.
	// reserved is the streams in which its producer may have been promised offsets. No other append may come between its pieces there.
	reserved map[string]bool
}

// newPublication takes a row that is about to be decided. One that has been no longer shows its promises, so a new leader reserves
// all of its streams.
func newPublication(key string, row *Row) publication {
	each := publication{key: key, bytes: row.bytes, reserved: make(map[string]bool)}
	for _, stream := range row.Streams {
		isPromised := row.Publishing && stream.records > 0
		for staged := stream.newest; staged != nil && !isPromised; staged = staged.older {
			isPromised = staged.IsPromised
		}
		if isPromised {
			each.reserved[stream.Name] = true
		}
	}
	return each
}

// ReservesAny reports whether IsReserved is true of any stream. Neither looks at the state.
func (p *Plan) ReservesAny() bool {
	return slices.ContainsFunc(p.publishing, func(each publication) bool { return len(each.reserved) > 0 })
}

// IsReserved reports whether an append to a stream would take an offset that a transaction was promised.
func (p *Plan) IsReserved(stream string) bool {
	for i := range p.publishing {
		if p.publishing[i].reserved[stream] {
			return true
		}
	}
	return false
}

// RefuseReserved puts off such an append, and otherwise returns nil.
func (p *Plan) RefuseReserved(batches []wire.StreamBatch) *wire.Result {
	for i := 0; i < len(batches) && len(p.publishing) > 0; i++ {
		if p.IsReserved(batches[i].Stream) {
			return new(wire.Refusal(wire.Busy, "a large transaction is being published in stream %q", batches[i].Stream))
		}
	}
	return nil
}

// awaitPieces returns stillPublishing if a transaction that matches is, and otherwise nil.
func (p *Plan) awaitPieces(matches func(*Row) bool) *wire.Result {
	for _, each := range p.publishing {
		if row := p.Row(each.key); matches(&row) {
			return stillPublishing()
		}
	}
	return nil
}

func (p *Plan) AwaitPiecesFor(topic string) *wire.Result {
	return p.awaitPieces(func(row *Row) bool { return row.writesTopic(topic) })
}

func (p *Plan) needsPieces(row *Row) bool { return row.weight > p.Limits.WholeTxnBytes }

// judgeCommit is for a request to commit a transaction that has batches. It returns nil if that request is to decide it.
func (p *Plan) judgeCommit(row *Row, permitted []string) *wire.Result {
	if refusal := p.checkPublishable(row); refusal != nil {
		return refusal
	}
	if !p.needsPieces(row) {
		return &wire.Result{Code: wire.Busy, Detail: "the transaction has batches to publish"}
	}
	// No piece may be refused, so this is the last chance.
	for _, stream := range row.Streams {
		if _, found := slices.BinarySearch(permitted, stream.Name); !found && stream.records > 0 {
			return &wire.Result{Code: wire.Busy, Detail: "the transaction has changed since its partitions were read"}
		}
		topic := topicOf(stream.Name)
		for staged, policy := stream.newest, p.topics.Policy(topic); staged != nil; staged = staged.older {
			if refusal := topics.CheckPolicy(topic, policy, staged.Batch, stream.keyless); refusal != nil {
				return refusal
			}
		}
	}
	if !p.hasRoomToPublish(row.bytes) {
		return p.refuseUnpublishable()
	}
	if p.roomToPublish(row.bytes) > p.allocated { // Until then other files could take it.
		return &wire.Result{Code: wire.Busy, Offset: wire.AwaitsPieces, Detail: "room is being set aside for so large a transaction: ask again"}
	}
	return nil
}

func (p *Plan) refuseUnpublishable() *wire.Result {
	if p.headroomIsUnknown {
		return &wire.Result{Code: wire.Busy, Detail: "the leader has yet to hear whether a majority's disks have room for so large a transaction"}
	}
	return &wire.Result{Code: wire.DiskFull, Detail: "the replicas' disks have no room to commit so large a transaction: commit more often, or free some space"}
}

// SetHeadroom says how far the log can grow before a majority's disks are full. It is 0 if that is not known.
func (p *Plan) SetHeadroom(bytes int64, known bool) {
	p.headroom, p.headroomIsUnknown = bytes, !known
}

// SetAllocated says how much of that is in files that they have allocated.
func (p *Plan) SetAllocated(bytes int64) { p.allocated = bytes }

// RoomForPieces is how much a replica should allocate ahead, so that the open transactions can be decided.
func (t *Table) RoomForPieces(wholeTxnBytes int) int64 {
	if t.index.weight <= wholeTxnBytes {
		return 0
	}
	return withFileEnds(t.index.bytes)
}

// withFileEnds allows for segments that end where the next piece does not fit.
func withFileEnds(bytes int64) int64 { return bytes + bytes/4 }

// roomToPublish is for so many bytes, and those of the transactions that have been decided.
func (p *Plan) roomToPublish(bytes int64) int64 {
	for _, each := range p.publishing {
		bytes += each.bytes
	}
	return withFileEnds(bytes)
}

func (p *Plan) hasRoomToPublish(bytes int64) bool {
	return p.roomToPublish(bytes) <= p.headroom
}

// NeedsAllRoom reports whether any other write could leave a transaction half published. It does not look at the state.
func (p *Plan) NeedsAllRoom() bool {
	return len(p.publishing) > 0 && !p.headroomIsUnknown && !p.hasRoomToPublish(0)
}

func (p *Plan) checkPublishable(row *Row) *wire.Result {
	if row.lostRecords {
		return new(wire.Refusal(wire.NoTopic, "a topic was deleted with some of the transaction's records"))
	}
	for _, stream := range row.Streams {
		if stream.records > 0 {
			if refusal := cmp.Or(p.checkPartition(stream.Name), p.log.RefuseClosed(stream.Name)); refusal != nil {
				return refusal
			}
		}
	}
	return cmp.Or(p.awaitPieces(row.overlaps), p.checkPromises(row))
}

// NextPiece returns an append that the leader should queue, or nil. It makes the next once that has been planned.
func (p *Plan) NextPiece() *wire.AppendRequest {
	if len(p.publishing) == 0 {
		return nil
	}
	first := &p.publishing[0]
	// The batches are taken from the state, since a planned row's may lie in requests whose memory has been used again.
	planned, applied := p.Row(first.key), p.table.Get(first.key)
	if first.offered == planned.Version || !applied.Publishing || applied.Number != planned.Number {
		return nil
	}
	first.offered = planned.Version
	rest := applied.Unpublished[len(applied.Unpublished)-len(planned.Unpublished):]
	count, bytes := 1, len(rest[0].Batch)
	for ; count < len(rest) && count != p.Limits.WideBatches; count++ {
		if bytes += len(rest[count].Batch); bytes > p.Limits.WholeTxnBytes/piecesPerWhole {
			break
		}
	}
	owner := p.table.Accounts.User(applied.Account)
	return wire.NewPiece(txnName(first.key, owner), owner, planned.Version, rest[:count])
}

// OfferPiecesAgain follows the refusal of one. Should another still be waiting, only the first of the two is saved.
func (p *Plan) OfferPiecesAgain() {
	for i := range p.publishing {
		p.publishing[i].offered = 0
	}
}
