package broker_test

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// purging is a producer that may start its epoch again, and a log whose leader restarts whenever it has forgotten that producer.
type purging struct {
	story
	saved []string
	tries int // How many batches the leader has decided.
}

// longAgo is the date of every batch that does not begin an epoch.
const longAgo = 1

func newPurging(t *testing.T, software string) *purging {
	p := &purging{story: story{t: t, state: state.New(wire.Membership{}), date: 1000, software: software}}
	p.elect()
	p.commit(p.planner.Decide(&wire.ClientRequest{Action: wire.OpenID}, 0, true))
	p.commit(p.planner.Topic(&wire.TopicRequest{Name: "t", Partitions: 1}, true))
	return p
}

func (p *purging) dial() *broker.Conn {
	p.connect()
	return p.live.door
}

func (p *purging) forgetAndRestart() {
	p.forget()
	p.elect()
}

// expect sends batches of one record without waiting for an answer, and checks that each gets the code.
func (p *purging) expect(want protocol.Code, door *broker.Conn, sequence uint32, values ...string) {
	p.t.Helper()
	if codes := p.produce(door, sequence, values...); slices.ContainsFunc(codes, func(code protocol.Code) bool { return code != want }) {
		p.t.Fatalf("%q got the codes %v, and not %d", values, codes, want)
	}
}

func (p *purging) produce(door *broker.Conn, sequence uint32, values ...string) (codes []protocol.Code) {
	for _, value := range values {
		record := wire.Record{Value: []byte(value), Time: longAgo}
		if sequence == 0 {
			record.Time = p.date
		}
		batch := wire.NewBatch(record)
		batch.Mark(wire.Producer{ID: 1, Sequence: sequence})
		sequence++
		door.FromClient(p.now, protocol.Request{Body: &kmsg.ProduceRequest{Version: 9, Acks: -1,
			Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}},
		}})
	}
	for len(codes) < len(values) {
		effects := door.Flush(p.now)
		for _, response := range effects.ToClient {
			codes = append(codes, response.Body.(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode)
		}
		for _, message := range slices.Clone(effects.ToReplica) {
			if request, isAppend := message.(*wire.AppendRequest); isAppend {
				door.FromReplica(p.now, p.decide(request))
			}
		}
	}
	return codes
}

// decide takes the request as it comes through a follower, encoded.
func (p *purging) decide(sent *wire.AppendRequest) *wire.Result {
	decoded, err := wire.Decode(wire.Encode(nil, sent))
	if err != nil {
		p.t.Fatal(err)
	}
	request := decoded.(*wire.AppendRequest)
	if refusal := request.Check(); refusal != nil {
		return &wire.Result{ID: sent.ID, Code: refusal.Code}
	}
	if request.RetryHints.Sighted == wire.SightedOnConnecting {
		request.RetryHints.Sighted = 0 // As a replica does that is behind, or knows the connection to be old.
	}
	decision := p.planner.Append(request, true)
	p.commit(decision)
	p.tries++
	if decision.Entries > 0 {
		_ = request.Batches[0].Batch.Scan(func(record wire.RawRecord) { p.saved = append(p.saved, string(record.Value)) })
	}
	decision.Result.ID = sent.ID
	return &decision.Result
}

func (p *purging) holds(want ...string) {
	p.t.Helper()
	if !slices.Equal(p.saved, want) {
		p.t.Errorf("the log has %q, and not %q", p.saved, want)
	}
}

// The copy comes on the connection that had the batch before it saved, or on one that has had nothing.
func TestALateCopyIsNotSavedAfterAPurgeAndARestart(t *testing.T) {
	for _, software := range []string{"kgo", "a name that its user gave it"} {
		p := newPurging(t, software)
		dead, live := p.dial(), p.dial()
		p.expect(protocol.None, dead, 0, "a")
		p.expect(protocol.None, live, 1, "b", "c")
		p.forgetAndRestart()
		p.expect(protocol.None, live, 0, "x")
		p.expect(protocol.NotEnoughReplicas, dead, 1, "b", "c")
		p.expect(protocol.None, live, 1, "y")
		p.expect(protocol.NotEnoughReplicas, p.dial(), 2, "c")
		p.expect(protocol.None, live, 2, "z")
		p.holds("a", "b", "c", "x", "y", "z")
	}
}

// The client was told to send the batch again, but that was before it purged the second time.
func TestARetryThatWasAskedForIsNotSavedUnderALaterRow(t *testing.T) {
	p := newPurging(t, "kgo")
	dead, live := p.dial(), p.dial()
	p.expect(protocol.None, live, 0, "a")
	p.forgetAndRestart()
	p.expect(protocol.None, live, 0, "b")
	p.expect(protocol.NotEnoughReplicas, dead, 1, "c")
	p.expect(protocol.None, live, 1, "c")
	p.forgetAndRestart()
	p.expect(protocol.None, live, 0, "d")
	p.expect(protocol.NotEnoughReplicas, dead, 1, "c")
	p.holds("a", "b", "c", "d")
}

// The first copy equals a batch of the new row, and is answered as its repeat.
func TestARepeatDoesNotVouchForTheCopyBehindIt(t *testing.T) {
	p := newPurging(t, "kgo")
	live := p.dial()
	p.expect(protocol.None, live, 0, "a", "same", "b")
	p.forgetAndRestart()
	p.expect(protocol.None, live, 0, "x", "same")
	p.produce(p.dial(), 1, "same", "b")
	p.holds("a", "same", "b", "x", "same")
}

func TestLateEventsArePutOffOnlyOnceOnAConnectionThatHasNotSeenTheirRow(t *testing.T) {
	p := newPurging(t, "kgo")
	first := p.dial()
	p.expect(protocol.None, first, 0, "old")
	p.forgetAndRestart()
	p.expect(protocol.None, first, 0, "0", "1", "2", "3", "4")

	second := p.dial()
	p.expect(protocol.NotEnoughReplicas, second, 5, "5", "6", "7", "8", "9")
	p.tries = 0
	p.expect(protocol.None, second, 5, "5", "6", "7", "8", "9")
	p.elect()
	p.expect(protocol.None, second, 10, "10", "11", "12", "13", "14")
	if p.tries != 10 {
		t.Errorf("ten batches took %d tries", p.tries)
	}
}

// Default franz-go waits for new metadata before it sends a refused batch again, which takes 5 s.
func TestALateEventIsNotPutOffOnAConnectionThatHasNotSeenItsRow(t *testing.T) {
	bug, p := knownbug.Expect(t, "W31"), newPurging(t, "kgo")
	first, second := p.dial(), p.dial()
	p.expect(protocol.None, first, 0, "old")
	p.forgetAndRestart()
	p.expect(protocol.None, first, 0, "new")
	if code := p.produce(second, 1, "late")[0]; code != protocol.None {
		bug.Errorf("its first try got code %d", code)
	}
}

// aiokafka neither takes a failed batch's number back nor raises its epoch.
func TestAProducerThatSkipsAFailedBatchsNumberGoesOn(t *testing.T) {
	p := newPurging(t, "")
	door := p.dial()
	p.expect(protocol.None, door, 0, "first")
	if code := p.produce(door, 1, string(make([]byte, 2*wire.MaxEntryBytes)))[0]; code != protocol.MessageTooLarge {
		t.Fatalf("an oversized record got code %d", code)
	}
	code := protocol.NotEnoughReplicas
	for try := 0; try < 5 && code == protocol.NotEnoughReplicas; try++ {
		code = p.produce(door, 2, "next")[0]
	}
	if code != protocol.None {
		t.Fatalf("its next send failed with code %d", code)
	}
	p.expect(protocol.None, p.dial(), 2, "next")
	p.expect(protocol.UnknownServerError, p.dial(), 1, "first")
	p.expect(protocol.None, door, 3, "last")
	p.holds("first", "next", "last")
}

func TestOnlyRefusedNumbersAreSkipped(t *testing.T) {
	p := newPurging(t, "")
	door := p.dial()
	p.expect(protocol.None, door, 0, "first")
	p.expect(protocol.MessageTooLarge, door, 2, string(make([]byte, wire.MaxAppendBytes+1)))
	p.expect(protocol.NotEnoughReplicas, door, 3, "overtakes number 1")
	p.expect(protocol.OutOfOrderSequenceNumber, door, 3, "overtakes number 1")
}

func TestAProducerSkipsAFailedBatchsNumberOnAnotherConnection(t *testing.T) {
	bug, p := knownbug.Expect(t, "H58"), newPurging(t, "")
	p.expect(protocol.MessageTooLarge, p.dial(), 0, string(make([]byte, 2*wire.MaxEntryBytes)))
	door := p.dial()
	p.produce(door, 1, "next")
	if code := p.produce(door, 1, "next")[0]; code != protocol.None {
		bug.Errorf("its next send failed with code %d", code)
	}
}
