package broker

import (
	"slices"

	"tideline/internal/kafka/protocol"
	"tideline/internal/wire"
)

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
	unchecked int           // How many were told that they may be in the log.
	first     wire.Producer // Of the first batch in the latest epoch.
	checksums []uint32      // Of the different batches in that epoch.
}

func (s *streaks) note(code protocol.Code, sent *submission) {
	if code == protocol.None {
		delete(s.byStream, sent.stream)
	}
	final := []protocol.Code{
		protocol.UnknownServerError, protocol.UnknownProducerID, protocol.InvalidRecord, protocol.OutOfOrderSequenceNumber,
	}
	if sent.idempotent && slices.Contains(final, code) {
		s.failed = failedBatch{sent.stream, sent.mark, sent.checksum}
	}
	if !sent.idempotent || code != protocol.UnknownServerError && code != protocol.UnknownProducerID {
		return
	}
	run := s.byStream[sent.stream]
	if run == nil || run.first.ID != sent.mark.ID {
		if run == nil && len(s.byStream) >= maxDoubts {
			// To drop the oldest would let no run finish for a producer that goes round more streams than this.
			delete(s.byStream, s.newest)
		}
		if s.byStream == nil {
			s.byStream = make(map[string]*streak)
		}
		run = &streak{first: sent.mark}
		s.byStream[sent.stream], s.newest = run, sent.stream
	}
	if run.first.Epoch != sent.mark.Epoch {
		run.first, run.checksums = sent.mark, nil
	}
	if code == protocol.UnknownServerError {
		run.unchecked++
	}
	if len(run.checksums) < wire.ProducerWindow && !slices.Contains(run.checksums, sent.checksum) {
		run.checksums = append(run.checksums, sent.checksum)
	}
}

// persistence takes in a batch that has just arrived.
func (s *streaks) persistence(next *submission) (shown wire.Persistence) {
	if next.stream == s.failed.stream && next.mark == s.failed.mark && next.checksum != s.failed.checksum {
		s.reuser = next.mark.ID
	}
	shown.ReusesNumbers = s.reuser != 0 && s.reuser == next.mark.ID
	run := s.byStream[next.stream]
	if run == nil || run.first.ID != next.mark.ID {
		return shown
	}
	shown.PastDoubts = run.unchecked >= wire.ProducerWindow
	if run.first.Epoch == next.mark.Epoch && !slices.Contains(run.checksums, next.checksum) {
		// kafkajs gives the number of a batch that failed to the next one.
		shown.KeepsNumbers = len(run.checksums) == wire.ProducerWindow || next.mark == run.first
	}
	return shown
}
