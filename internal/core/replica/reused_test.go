package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/quirks"
	"tideline/internal/core/wire"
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

// The documented socketFactory closes a connection that has been idle for a second.
func TestTheWaitForANumberGoesOnAcrossConnections(t *testing.T) {
	t.Parallel()
	f := newContested(t)
	for range 2 {
		f.reconnectAfter(1500 * time.Millisecond)
		f.expect(protocol.InvalidRecord, 0, dated(2, "b")...)
		f.expect(protocol.InvalidRecord, 0, dated(3, "c")...)
	}
	f.reconnectAfter(1500 * time.Millisecond)
	f.expect(protocol.InvalidRecord, 0, dated(4, "d")...)
	f.expect(protocol.None, 0, dated(5, "e")...)

	// The answer is lost. "e" holds the number now, and has a wait of its own.
	f.reconnectAfter(100 * time.Millisecond)
	f.expect(protocol.InvalidRecord, 0, dated(6, "f")...)
	f.expect(protocol.InvalidRecord, 0, dated(7, "g")...)
	f.expect(protocol.None, 0, dated(8, "e")...)
	f.expect(protocol.None, 1, dated(9, "h")...)
}

// The retry of "a" could not come while its producer was cut off.
func TestBrokenConnectionsDoNotUseUpTheWaitForANumber(t *testing.T) {
	t.Parallel()
	f := newContested(t)
	for _, pause := range []time.Duration{0, time.Hour, time.Millisecond, time.Millisecond, 900 * time.Millisecond} {
		f.reconnectAfter(pause)
		f.expect(protocol.InvalidRecord, 0, dated(2, "b")...)
		f.expect(protocol.InvalidRecord, 0, dated(3, "c")...)
	}
	f.expect(protocol.None, 0, dated(4, "a")...)
	f.expect(protocol.None, 1, dated(5, "d")...)
}

func TestAKafkaJSProducerThatConnectsForEachSendGoesOn(t *testing.T) {
	t.Parallel()
	f := newContested(t)
	for _, date := range []int64{2, 3, 4, 4} { // The last is a copy.
		f.reconnectAfter(1500 * time.Millisecond)
		f.expect(protocol.InvalidRecord, 0, dated(date, fmt.Sprint(date))...)
	}
	f.reconnectAfter(1500 * time.Millisecond)
	f.expect(protocol.None, 0, dated(5, "b")...)
	f.reconnectAfter(1500 * time.Millisecond)
	f.expect(protocol.None, 0, dated(6, "b")...) // A retry.
	f.expect(protocol.None, 1, dated(7, "c")...)
}

// The waits for the two numbers begin at different times, and a send succeeds only if both are free at once.
func TestTwoPartitionsDoNotTakeTurnsToFailAKafkaJSProducer(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{300 * time.Millisecond, time.Minute} {
		for _, sendsPerConnection := range []int{1, 3} {
			f := newContested(t)
			_, err := f.Write(&wire.TopicRequest{Name: "u", Partitions: 1})
			check(t, err)
			for send := 0; ; send++ {
				if send == 10*sendsPerConnection {
					t.Fatalf("with pauses of %v every send fails, on ten connections with %d each", pause, sendsPerConnection)
				}
				if send%sendsPerConnection == 0 {
					f.reconnectAfter(pause)
				}
				if f.sendToBoth(dated(2+int64(send), fmt.Sprint(send))...) {
					break
				}
			}
		}
	}
}

// Each failed send is saved in its other partitions, and so leaves their numbers to be waited for on the next connection.
func TestAKafkaJSProducerThatSpreadsItsSendsOverShortConnectionsGoesOn(t *testing.T) {
	t.Parallel()
	for _, spread := range [][2]int{{5, 24}, {3, 8}, {24, 24}, {12, 36}, {30, 200}} {
		idle := forgetAfter
		if spread[1] > 100 {
			idle = time.Hour // The next test has a log that forgets.
		}
		if failed := failuresAfterAPartlySavedSend(t, spread[0], spread[1], idle, func(f *forgetful) { f.doorTime += 1500 * time.Millisecond }); failed > 0 {
			t.Errorf("%v: on one connection, %d of the last 20 sends failed", spread, failed)
		}
		if failed := failuresAfterAPartlySavedSend(t, spread[0], spread[1], idle, func(f *forgetful) { f.reconnectAfter(1500 * time.Millisecond) }); failed > 0 {
			t.Errorf("%v: after three minutes, %d of the last 20 sends failed", spread, failed)
		}
	}
}

// The log forgets the producer between its visits to a topic.
func TestAKafkaJSProducerThatSeldomVisitsEachTopicGoesOn(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W2")
	onOne := failuresAfterAPartlySavedSend(t, 30, 200, forgetAfter, func(f *forgetful) { f.doorTime += 1500 * time.Millisecond })
	onMany := failuresAfterAPartlySavedSend(t, 30, 200, forgetAfter, func(f *forgetful) { f.reconnectAfter(1500 * time.Millisecond) })
	if onOne+onMany > 0 {
		bug.Errorf("of the last 20 sends, %d failed on one connection and %d on short ones", onOne, onMany)
	}
}

// failuresAfterAPartlySavedSend makes 120 sends, each to some of all topics, and counts the failures among the last 20.
// The fourth also names a topic that cannot exist. Like kafkajs, it takes back all the numbers of a send that fails.
func failuresAfterAPartlySavedSend(t *testing.T, some, all int, idle time.Duration, rest func(*forgetful)) (failed int) {
	f := newForgetfulAfter(t, 7, idle)
	f.contests = waits{}
	next := make([]int, all)
	for topic := range next {
		_, err := f.Write(&wire.TopicRequest{Name: fmt.Sprint("t", topic), Partitions: 1})
		check(t, err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for send := range 120 {
		rest(f)
		records := dated(1+int64(send), fmt.Sprint(send))
		chosen := random.Perm(len(next))[:some]
		var topics []kmsg.ProduceRequestTopic
		for _, topic := range chosen {
			topics = append(topics, f.topicOf(fmt.Sprint("t", topic), next[topic], records...))
		}
		if send == 3 {
			topics = append(topics, f.topicOf("not a name", 0, records...))
		}
		f.request(topics...)
		f.serve(f.door.Flush(f.doorTime).ToReplica)
		answers := f.door.Flush(f.doorTime).ToClient[0].Body.(*kmsg.ProduceResponse).Topics
		if !slices.ContainsFunc(answers, func(answer kmsg.ProduceResponseTopic) bool { return answer.Partitions[0].ErrorCode != 0 }) {
			for _, topic := range chosen {
				next[topic]++
			}
			continue
		}
		if t.Logf("to %d of %d topics, send %d failed", some, all, send); send >= 100 {
			failed++
		}
	}
	return failed
}

// sendToBoth reports whether number 0 succeeded in "t" and in "u".
func (f *forgetful) sendToBoth(records ...wire.Record) bool {
	f.request(f.topicOf("t", 0, records...), f.topicOf("u", 0, records...))
	f.serve(f.door.Flush(f.doorTime).ToReplica)
	topics := f.door.Flush(f.doorTime).ToClient[0].Body.(*kmsg.ProduceResponse).Topics
	return topics[0].Partitions[0].ErrorCode == 0 && topics[1].Partitions[0].ErrorCode == 0
}

// The answer that "a" had failed for good was lost with its connection.
func TestASendThatMayNotHaveHeardOfItsFailureKeepsItsNumber(t *testing.T) {
	t.Parallel()
	f := newContested(t)
	f.reconnectAfter(0)
	f.sendBeside("not a name", 1, dated(2, "a")...)
	f.reconnectAfter(time.Hour)
	f.expect(protocol.InvalidRecord, 1, dated(3, "b")...)
	f.expect(protocol.InvalidRecord, 1, dated(4, "c")...)
}

// newContested has "a" saved under number 0, at a door whose connections share their waits.
func newContested(t *testing.T) *forgetful {
	f := newForgetful(t, 7)
	f.contests = waits{}
	f.expect(protocol.None, 0, dated(1, "a")...)
	return f
}

func (f *forgetful) reconnectAfter(pause time.Duration) {
	f.doorTime += pause
	f.connect("")
}

type waits map[quirks.Number]quirks.Wait

func (w waits) Remember(number quirks.Number, wait quirks.Wait) { w[number] = wait }
func (w waits) Forget(number quirks.Number)                     { delete(w, number) }
func (w waits) Recall(number quirks.Number) (quirks.Wait, bool) {
	wait, found := w[number]
	return wait, found
}

func TestALateRetryOfAnOverlappedSendIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 7)
	f.abandon("a")
	f.expect(protocol.None, 0, dated(3, "c")...)
	f.expect(protocol.UnknownServerError, 1, dated(4, "a")...)
	f.expect(protocol.None, 1, dated(5, "d")...)
}

func TestTheContentsOfASendThatFailedForGoodMayBeSentAgain(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 7)
	f.sendBeside("not a name", 0, dated(1, "a")...)
	f.expect(protocol.InvalidRecord, 0, dated(2, "b")...)
	f.expect(protocol.None, 0, dated(3, "c")...)
	f.expect(protocol.None, 1, dated(4, "a")...)
}

func TestALateRetryIsNotSavedTwiceThoughItsRefusalIsLost(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W51")
	f := newForgetful(t, 7)
	f.abandon("a")
	f.expect(protocol.None, 0, dated(3, "c")...)
	f.expect(protocol.UnknownServerError, 1, dated(4, "a")...)
	f.connect("")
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

// Another send has failed, so the client has counted back over one that was acknowledged. To the log its next is a retry.
func TestAnOverlappingSendOfEqualRecordsIsNotTakenForARetry(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W51")
	f := newForgetful(t, 7)
	f.expect(protocol.None, 0, dated(1, "a")...)
	f.expect(protocol.None, 1, dated(2, "b")...)
	f.connect("")
	if f.submit(1, dated(3, "b")...); f.answer() == protocol.None {
		bug.Errorf("a new record was acknowledged as the one that has number 1")
	}
}

func TestAKafkaJSProducerThatIsTwoBatchesBehindGoesOn(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 7)
	for sequence, value := range []string{"a", "b", "c"} {
		f.expect(protocol.None, sequence, dated(1, value)...)
	}
	f.connect("")
	f.expect(protocol.InvalidRecord, 1, dated(2, "new")...)
	f.doorTime += time.Minute
	f.expect(protocol.InvalidRecord, 1, dated(3, "c")...)
	f.expect(protocol.None, 1, dated(4, "new")...)
	f.expect(protocol.UnknownServerError, 2, dated(5, "b")...)
	f.expect(protocol.UnknownServerError, 2, dated(6, "c")...)
	f.expect(protocol.None, 2, dated(7, "next")...)
}

// The log has no digests from before its window, so it could not tell those batches' retries.
func TestAKafkaJSProducerThatIsSixBatchesBehindGoesOn(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W51")
	f := newForgetful(t, 7)
	for sequence, value := range []string{"a", "b", "c", "d", "e", "f", "g"} {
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
