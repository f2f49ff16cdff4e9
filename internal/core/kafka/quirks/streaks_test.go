package quirks

import (
	"strconv"
	"testing"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func TestAProducerThatIsTurnedAwayComesToBeBelieved(t *testing.T) {
	batch := func(epoch uint16, sequence, checksum uint32) *Batch {
		mark := wire.Producer{ID: 1, Epoch: epoch, Sequence: sequence}
		return &Batch{sentBatch: sentBatch{Stream: "t", Mark: mark}, Idempotent: true, checksum: checksum,
			contents: wire.Digest(checksum), Records: wire.NewBatch(wire.Record{Time: int64(checksum)})}
	}
	var s streaks
	expect := func(when string, next *Batch, want wire.RetryHints) {
		t.Helper()
		if got := s.retryHints(next); got != want {
			t.Errorf("%s: got %+v, want %+v", when, got, want)
		}
	}
	for i := range uint32(wire.ProducerWindow) {
		expect("a full pipeline", batch(0, 7+i, i), wire.RetryHints{})
		s.note(protocol.UnknownProducerID, batch(0, 7+i, i))
	}
	expect("a retry", batch(0, 8, 1), wire.RetryHints{KeepsNumbers: true, Doubted: 1})
	expect("a renumbered batch", batch(1, 1, 50), wire.RetryHints{})
	expect("aiokafka's sixth", batch(0, 12, 5), wire.RetryHints{KeepsNumbers: true})
	s.note(protocol.None, batch(0, 12, 5))

	s.note(protocol.UnknownProducerID, batch(0, 20, 6))
	expect("the next number", batch(0, 21, 7), wire.RetryHints{})
	expect("kafkajs's second", batch(0, 20, 7), wire.RetryHints{KeepsNumbers: true, ReusesNumbers: true, Doubted: 6})
	s.note(protocol.None, batch(0, 20, 7))
	expect("kafkajs's third", batch(0, 20, 8), wire.RetryHints{ReusesNumbers: true})

	s = streaks{}
	for epoch := range uint16(wire.ProducerWindow) {
		expect("a batch that may be a retry", batch(epoch, 0, uint32(epoch)), wire.RetryHints{})
		s.note(protocol.UnknownServerError, batch(epoch, 0, uint32(epoch)))
	}
	expect("Java's sixth", batch(5, 0, 5), wire.RetryHints{PastDoubts: true})
}

func TestFiveFailuresDoNotVouchForEver(t *testing.T) {
	batch := func(epoch uint16) *Batch {
		return &Batch{sentBatch: sentBatch{Stream: "t", Mark: wire.Producer{ID: 1, Epoch: epoch}}, Idempotent: true,
			logAge: wire.Sequence(epoch), contents: 1, Records: wire.NewBatch(wire.Record{Time: int64(epoch)})}
	}
	for name, befalls := range map[string]func(s *streaks, sixth, seventh *Batch){
		"a timeout":       func(s *streaks, sixth, _ *Batch) { s.note(protocol.RequestTimedOut, sixth) },
		"the log's doubt": func(s *streaks, sixth, _ *Batch) { s.note(protocol.UnknownServerError, sixth) },
		"a frozen clock": func(s *streaks, sixth, _ *Batch) {
			sixth.RetryHints, sixth.logAge = wire.RetryHints{}, 10
			s.note(protocol.UnknownServerError, sixth)
		},
		"a long silence": func(_ *streaks, _, seventh *Batch) { seventh.ArrivedAt = countLapses },
	} {
		var s streaks
		for epoch := range uint16(wire.ProducerWindow) {
			s.note(protocol.UnknownServerError, batch(1+epoch))
		}
		sixth, seventh := batch(6), batch(7)
		sixth.RetryHints = s.retryHints(sixth)
		if sixth.RetryHints != (wire.RetryHints{PastDoubts: true, DoubtedSince: 1, DoubtedAt: 5}) {
			t.Fatalf("the sixth batch shows %+v", sixth.RetryHints)
		}
		if befalls(&s, sixth, seventh); s.retryHints(seventh).PastDoubts {
			t.Errorf("the count outlasts %s", name)
		}
	}
}

func TestStreamsThatAreNeverTriedAgainHoldUpNoOther(t *testing.T) {
	var s streaks
	batch := func(stream int) *Batch {
		return &Batch{sentBatch: sentBatch{Stream: strconv.Itoa(stream), Mark: wire.Producer{ID: 1}}, Idempotent: true,
			Records: wire.NewBatch(wire.Record{})}
	}
	for stream := range 2 * maxDoubts {
		s.note(protocol.UnknownServerError, batch(stream))
	}
	for _, stream := range []int{0, 3 * maxDoubts} {
		for contents := range wire.Digest(wire.ProducerWindow) {
			sent := batch(stream)
			sent.contents, sent.Records = contents, wire.NewBatch(wire.Record{Value: []byte{byte(contents)}})
			s.note(protocol.UnknownServerError, sent)
		}
		if !s.retryHints(batch(stream)).PastDoubts || len(s.byStream) > maxDoubts {
			t.Errorf("stream %d is stuck, or there are too many runs: %d", stream, len(s.byStream))
		}
	}
}
