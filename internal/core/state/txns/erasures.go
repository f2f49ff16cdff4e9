package txns

import (
	"bytes"
	"cmp"
	"slices"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/wire"
)

// searchedBytes is about how many bytes of records one step of a search expands, since it runs in the leader's turn.
const searchedBytes = 256 << 10

// Search finds the open transactions that hold records which an erasure is to take. It aborts no other, since an abort costs
// the producer all of its transaction. See journal/decisions/removal/an-erasure-takes-only-what-was-asked.md.
type Search struct {
	plan    *Plan
	request *wire.TopicRequest
	writers []string // With records for the request's streams, oldest first.
}

// Search leaves out the transactions whose commit has been decided. They are appends that are under way.
func (p *Plan) Search(request *wire.TopicRequest) Search {
	writers := slices.DeleteFunc(p.writersOf(topicOf(request.Name)), func(key string) bool {
		row := p.Row(key)
		return row.Publishing || request.Partitions == 1 && !row.Writes(request.Name)
	})
	slices.SortFunc(writers, func(a, b string) int { return cmp.Compare(p.Row(a).Number, p.Row(b).Number) })
	return Search{p, request, writers}
}

// Newest is the number of the last writer's transaction, or 0.
func (s Search) Newest() uint64 {
	if len(s.writers) == 0 {
		return 0
	}
	return s.plan.Row(s.writers[len(s.writers)-1]).Number
}

// Step answers a request that has a wire.StagedSearch.
func (s Search) Step(hasRoom bool) parts.Decision {
	asked, bytesLeft := s.request.Staged, searchedBytes
	if asked.Seen != nil && asked.Seen.Compare(s.plan.log.Applied()) > 0 {
		return refuseUndated()
	}
	for _, key := range s.writers {
		row := s.plan.Row(key)
		if row.Number < asked.Txn || row.Number > asked.Newest {
			continue
		}
		// A batch that is staged between two steps only moves others further back, so none of the earlier ones is passed.
		for i, staged := range s.batchesOf(key, &row) {
			switch {
			case row.Number == asked.Txn && uint64(i) < asked.Batches:
			case s.isKnownToBeLater(staged):
			case bytesLeft <= 0:
				return parts.Decision{Result: wire.Result{Index: wire.Index(row.Number), Offset: wire.Offset(i)}}
			case asked.Key == nil || hasKey(staged.Batch, asked.Key):
				if s.mayBeLater(staged) {
					return refuseUndated()
				}
				return s.abort(key, row.Number, hasRoom)
			default:
				bytesLeft -= max(int(staged.Weight), len(staged.Batch))
			}
		}
	}
	return parts.Decision{}
}

// batchesOf gives each stream's batches, oldest first. It leaves out those that are only planned if the caller has named a frame.
func (s Search) batchesOf(key string, row *Row) (batches []*stagedBatch) {
	if seen := s.request.Staged.Seen; seen != nil && *seen != (wire.LogID{}) {
		applied := s.plan.table.Get(key)
		if applied.Number != row.Number {
			return nil
		}
		row = &applied
	}
	for _, stream := range row.Streams {
		if stream.Name == s.request.Name || s.request.Partitions != 1 && stream.writesTopic(topicOf(s.request.Name)) {
			first := len(batches)
			for staged := stream.newest; staged != nil; staged = staged.older {
				batches = append(batches, staged)
			}
			slices.Reverse(batches[first:])
		}
	}
	return batches
}

// isKnownToBeLater reports whether a batch was staged after the frame that the caller has named.
func (s Search) isKnownToBeLater(staged *stagedBatch) bool {
	seen := s.request.Staged.Seen
	return seen != nil && *seen != (wire.LogID{}) && staged.frame.Compare(*seen) > 0
}

// mayBeLater is true of every batch if the caller has named no frame, and of those in a snapshot that is newer than its frame.
func (s Search) mayBeLater(staged *stagedBatch) bool {
	seen := s.request.Staged.Seen
	if seen == nil {
		return false
	}
	return *seen == (wire.LogID{}) || staged.frame == (wire.LogID{}) && s.plan.log.DatedFrom().Compare(*seen) > 0
}

func refuseUndated() parts.Decision {
	return parts.Decision{Result: wire.Refusal(wire.Overtaken, "an open transaction has records to erase, which may be newer than this request")}
}

func (s Search) abort(key string, number uint64, hasRoom bool) parts.Decision {
	name, owner := wire.SplitOwner(key)
	decision := s.plan.change(&wire.ChangeTxn{Action: wire.FailTxn, Name: name, Owner: owner}, hasRoom)
	if decision.Command != nil {
		decision.Result = wire.Result{Stream: name, Index: wire.Index(number + 1)}
	}
	return decision
}

// hasKey takes a batch that cannot be read for one that has the key.
func hasKey(batch wire.Batch, key []byte) (found bool) {
	err := batch.Scan(func(record wire.RawRecord) { found = found || record.Key != nil && bytes.Equal(record.Key, key) })
	return found || err != nil
}
