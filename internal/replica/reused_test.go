package replica_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/kafka/protocol"
	"tideline/internal/knownbug"
	"tideline/internal/wire"
)

// W51: "a" is saved and backs off, while kafkajs gives its number to other sends.
func TestASendThatAwaitsItsRetryKeepsItsNumber(t *testing.T) {
	t.Parallel()
	for name, saveA := range map[string]func(*forgetful){
		"its connection broke": func(f *forgetful) {
			f.expect(protocol.None, 0, dated(1, "a")...)
			f.connect("")
		},
		"another partition asked for a retry": func(f *forgetful) { f.sendBeside("missing", 0, dated(1, "a")...) },
		"the node timed it out": func(f *forgetful) {
			f.losesResults = true
			f.expect(protocol.RequestTimedOut, 0, dated(1, "a")...)
			f.losesResults = false
		},
		"the client timed it out": func(f *forgetful) {
			f.request(f.topicOf("t", 0, dated(1, "a")...), f.topicOf("not a name", 0, dated(1, "a")...))
			f.request(f.topicOf("t", 0, dated(1, "early")...))
			f.answer()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForgetful(t, 7)
			saveA(f)
			f.expect(protocol.InvalidRecord, 0, dated(2, "b")...)
			f.expect(protocol.InvalidRecord, 0, dated(3, "c")...)
			f.doorTime += 1900 * time.Millisecond
			f.expect(protocol.InvalidRecord, 0, dated(4, "d")...)
			f.expect(protocol.None, 0, dated(5, "a")...)
			f.expect(protocol.None, 1, dated(6, "e")...)
		})
	}
}

func TestTheNumberOfASendThatFailedForGoodIsReusedAtOnce(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 7)
	f.sendBeside("not a name", 0, dated(1, "a")...)
	f.expect(protocol.InvalidRecord, 0, dated(2, "b")...)
	f.sendBeside("missing", 0, dated(3, "c")...) // It is saved, and will be retried. So the number is its own now.
	f.expect(protocol.InvalidRecord, 0, dated(4, "d")...)
	f.expect(protocol.None, 0, dated(5, "c")...)
	f.expect(protocol.None, 1, dated(6, "e")...)
}

// "b" overtook "a" through another node. Then the try of "a" failed, and kafkajs counted back by one.
func TestTheNumberOfASuccessIsReusedOnlyAfterABackOff(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 7)
	f.expect(protocol.None, 0, dated(1, "a")...)
	f.connect("")
	f.expect(protocol.None, 1, dated(2, "b")...)
	f.expect(protocol.InvalidRecord, 1, dated(3, "c")...)
	f.expect(protocol.InvalidRecord, 1, dated(4, "d")...)
	f.doorTime += time.Second
	f.expect(protocol.InvalidRecord, 1, dated(5, "a")...)
	f.doorTime += time.Second
	f.expect(protocol.None, 1, dated(6, "e")...)
}

// The client may have run out of retries, or have been told of the failure on another connection.
func TestTheNumberOfASendThatNeverComesBackIsReusedInTheEnd(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 7)
	f.abandon("a")
	f.expect(protocol.None, 0, dated(3, "c")...)
	f.expect(protocol.None, 1, dated(4, "d")...)
}

func TestALateRetryOfAnOverlappedSendIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W51")
	f := newForgetful(t, 7)
	f.abandon("a")
	f.expect(protocol.None, 0, dated(3, "c")...)
	if f.submit(1, dated(4, "a")...); f.answer() == protocol.None {
		bug.Errorf("the record was saved under numbers 0 and 1")
	}
}

// A second send is in flight to another node with number 0, so the retry takes the next. To the log that is an equal record.
func TestARetryThatAnOverlappingSendRenumberedIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W51")
	f := newForgetful(t, 7)
	f.expect(protocol.None, 0, dated(1, "a")...)
	f.connect("")
	if f.submit(1, dated(2, "a")...); f.answer() == protocol.None {
		bug.Errorf("the record was saved under numbers 0 and 1")
	}
}

// The log lets only the latest number be reused.
func TestAKafkaJSProducerThatIsTwoBatchesBehindGoesOn(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W51")
	f := newForgetful(t, 7)
	for sequence, value := range []string{"a", "b", "c"} {
		f.expect(protocol.None, sequence, dated(1, value)...)
	}
	f.connect("")
	for date := range int64(10) {
		if f.submit(1, dated(2+date, "new")...); f.answer() == protocol.None {
			return
		}
		f.doorTime += time.Minute
	}
	bug.Errorf("its sends still fail after ten minutes")
}

// abandon has number 0 saved on a connection that breaks, and then contested for 2 s.
func (f *forgetful) abandon(value string) {
	f.expect(protocol.None, 0, dated(1, value)...)
	f.connect("")
	for range 4 {
		f.expect(protocol.InvalidRecord, 0, dated(2, "b")...)
		f.doorTime += 500 * time.Millisecond
	}
}

// sendBeside has a batch saved in "t", by a request that fails in another topic.
func (f *forgetful) sendBeside(other string, sequence int, records ...wire.Record) {
	f.t.Helper()
	f.request(f.topicOf("t", sequence, records...), f.topicOf(other, 0, records...))
	if code := f.answer(); code != protocol.None {
		f.t.Fatalf("number %d got code %d", sequence, code)
	}
}

func (f *forgetful) topicOf(name string, sequence int, records ...wire.Record) kmsg.ProduceRequestTopic {
	batch := wire.NewBatch(records...)
	batch.Mark(wire.Producer{ID: f.id, Sequence: uint32(sequence)})
	return kmsg.ProduceRequestTopic{Topic: name, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}
}

func (f *forgetful) request(topics ...kmsg.ProduceRequestTopic) {
	f.door.FromClient(f.doorTime, protocol.Request{Body: &kmsg.ProduceRequest{Version: f.version, Acks: -1, Topics: topics}})
}
