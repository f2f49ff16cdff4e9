package quirks

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// countLapses is less than the time for which a producer must be idle to be forgotten. After so long a silence it may have had a
// batch saved on another connection and forgotten since, of which its earlier failures say nothing.
const countLapses = 5 * time.Minute

// streaks has, by stream, the run of batches that the log has turned away because it no longer knows their producer.
//
// It counts on one connection, and not at the leader, since only that proves that the client has heard the answers. Old
// requests can come late from many dead connections, but no more than wire.ProducerWindow from each.
type streaks struct {
	byStream map[string]*streak
	newest   string      // The stream whose run began last.
	failed   failedBatch // The latest that failed for good.
	reuser   uint64      // The producer that then sent another batch under that number, or 0.
}

type failedBatch struct {
	stream   string
	mark     wire.Producer
	checksum uint32
}

type streak struct {
	first     wire.Producer // Of the first batch in the latest epoch.
	inEpoch   turnedAway    // In that epoch.
	unchecked turnedAway    // Those that were told that they may be in the log.
	failedAt  time.Duration // When the latest of those arrived.
	logAge    wire.Sequence // In minutes, when that one failed.
}

// turnedAway is the first few different batches that failed. A retry counts for nothing, even if it is dated anew.
type turnedAway []doubtedBatch

type doubtedBatch struct {
	mark      wire.Producer
	contents  wire.Digest
	records   uint32 // See wire.Batch.RecordsChecksum.
	forgotten bool
}

func (t *turnedAway) add(batch doubtedBatch) {
	if !t.isFull() {
		*t = append(*t, batch)
	}
}

// hasTry reports whether a batch with these contents has failed under this mark.
func (t *turnedAway) hasTry(of doubtedBatch) bool {
	return slices.ContainsFunc(*t, func(b doubtedBatch) bool { return b.mark == of.mark && b.contents == of.contents })
}

// hasRecords reports whether the same records with the same times have failed, under any mark, because their producer was
// forgotten. If it is remembered they count again: stock clients do not resend what has failed, and may send equal batches.
func (t *turnedAway) hasRecords(records uint32) bool {
	return slices.ContainsFunc(*t, func(b doubtedBatch) bool { return b.forgotten && b.records == records })
}

func (t *turnedAway) isFull() bool { return len(*t) == wire.ProducerWindow }

// firstUnder returns 0 if none had the mark.
func (t *turnedAway) firstUnder(mark wire.Producer) wire.Digest {
	for _, batch := range *t {
		if batch.mark == mark {
			return batch.contents
		}
	}
	return 0
}

func (s *streaks) note(code protocol.Code, sent *Batch) {
	if code == protocol.None || code == protocol.RequestTimedOut {
		// A batch that timed out may be saved, and the failures before it must not vouch for its retry.
		delete(s.byStream, sent.Stream)
	}
	final := []protocol.Code{
		protocol.UnknownServerError, protocol.UnknownProducerID, protocol.InvalidRecord, protocol.OutOfOrderSequenceNumber,
	}
	if sent.Idempotent && slices.Contains(final, code) {
		s.failed = failedBatch{sent.Stream, sent.Mark, sent.checksum}
	}
	if !sent.Idempotent || code != protocol.UnknownServerError && code != protocol.UnknownProducerID {
		return
	}
	run := s.byStream[sent.Stream]
	if run == nil || run.first.ID != sent.Mark.ID {
		if run == nil && len(s.byStream) >= maxDoubts {
			// To drop the oldest would let no run finish for a producer that goes round more streams than this.
			delete(s.byStream, s.newest)
		}
		if s.byStream == nil {
			s.byStream = make(map[string]*streak)
		}
		run = &streak{first: sent.Mark}
		s.byStream[sent.Stream], s.newest = run, sent.Stream
	}
	if run.first.Epoch != sent.Mark.Epoch {
		run.first, run.inEpoch = sent.Mark, nil
	}
	batch := doubtedBatch{sent.Mark, sent.contents, sent.Records.RecordsChecksum(), sent.forgotten}
	if code == protocol.UnknownServerError {
		run.countUnchecked(batch, sent)
	}
	if !run.inEpoch.hasTry(batch) {
		run.inEpoch.add(batch)
	}
}

func (run *streak) countUnchecked(batch doubtedBatch, sent *Batch) {
	if sent.logAge >= run.logAge+wire.Sequence(countLapses/time.Minute) {
		run.unchecked = nil // This node's own clock may have stood still with it.
	}
	run.failedAt, run.logAge = sent.ArrivedAt, sent.logAge
	if run.unchecked.hasTry(batch) || run.unchecked.hasRecords(batch.records) {
		return
	}
	if sent.RetryHints.PastDoubts && run.unchecked.isFull() {
		run.unchecked = nil // The count fell short: a batch may have been saved after it began, or have come back in pieces.
	}
	run.unchecked.add(batch)
}

// hasEqualBatches reports whether two of the batches that have failed as unknown had the same contents.
func (s *streaks) hasEqualBatches(stream string) bool {
	run := s.byStream[stream]
	if run == nil {
		return false
	}
	for i, batch := range run.unchecked {
		if slices.ContainsFunc(run.unchecked[:i], func(b doubtedBatch) bool { return b.contents == batch.contents }) {
			return true
		}
	}
	return false
}

// retryHints takes in a batch that has just arrived.
func (s *streaks) retryHints(next *Batch) (shown wire.RetryHints) {
	if next.Stream == s.failed.stream && next.Mark == s.failed.mark && next.checksum != s.failed.checksum {
		s.reuser = next.Mark.ID
	}
	shown.ReusesNumbers = s.reuser != 0 && s.reuser == next.Mark.ID
	run := s.byStream[next.Stream]
	if run == nil || run.first.ID != next.Mark.ID {
		return shown
	}
	if next.ArrivedAt-run.failedAt >= countLapses {
		run.unchecked = nil
	}
	if run.unchecked.isFull() && !run.unchecked.hasRecords(next.Records.RecordsChecksum()) {
		shown.PastDoubts = true
		shown.DoubtedSince, shown.DoubtedAt = run.unchecked[0].mark.Epoch, run.logAge
	}
	if run.first.Epoch == next.Mark.Epoch {
		// kafkajs gives the number of a batch that failed to the next one.
		shown.KeepsNumbers = run.inEpoch.isFull() || next.Mark == run.first
	}
	// Only the log can compare the contents, since that may take decompressing them.
	shown.Doubted = cmp.Or(run.inEpoch.firstUnder(next.Mark), run.unchecked.firstUnder(next.Mark))
	return shown
}
