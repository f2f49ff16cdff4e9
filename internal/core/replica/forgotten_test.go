package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/quirks"
	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// forgetful is a Kafka producer's connection to a lone replica, which soon forgets producers.
type forgetful struct {
	lockstep.Cluster
	t       *testing.T
	door    *broker.Conn
	id      uint64
	epoch   uint16
	version int16

	doorTime time.Duration
	contests quirks.Contests // For the connections that connect opens. It may be nil.
	// losesResults tells the door "unknown", too late for it to try again.
	losesResults bool
	// afterReadBack happens once, before a batch that the door has compared is decided.
	afterReadBack func()
	// readRefusals answer the door's next reads.
	readRefusals []wire.Code
	// leaderless is how many of the door's next tries find no leader.
	leaderless int
}

// connect opens a new connection for a client of this name.
func (f *forgetful) connect(software string) {
	f.Members[0].Connect()
	f.door = broker.New(broker.Config{Node: 1, Software: software, Contests: f.contests})
	f.door.Flush(f.doorTime) // Its greeting.
}

const forgetAfter = 2 * time.Second

func newForgetful(t *testing.T, version int16) *forgetful {
	return newForgetfulAfter(t, version, forgetAfter)
}

func newForgetfulAfter(t *testing.T, version int16, idle time.Duration) *forgetful {
	f := &forgetful{t: t, door: broker.New(broker.Config{Node: 1}), version: version}
	devices, config := store.Devices{Disk: disk.New(1)}, configFor(1)
	config.Seeds, config.Timing.ClientIdle, config.Limits.ShelfBytes = nil, idle, 0
	check(t, replica.Found(devices.Disk, config.Cluster, config.Node, []wire.Member{{ID: 1}}))
	check(t, f.Start(config, devices))
	f.door.Flush(0) // Its greeting.
	check(t, f.Wait(3*time.Second))
	results, err := f.Write(&wire.ClientRequest{Action: wire.OpenID}, &wire.TopicRequest{Name: "t", Partitions: 1})
	check(t, err)
	f.id = uint64(state.ProducerID(results[0].Client))
	return f
}

// idle writes to another stream, since only frames age the log.
func (f *forgetful) idle() { f.idleFor(3 * forgetAfter) }

func (f *forgetful) idleFor(length time.Duration) {
	for end := f.Now() + length; f.Now() < end; {
		_, err := f.Write(lockstep.Append("", 0, "other", nil))
		check(f.t, err)
		check(f.t, f.Wait(100*time.Millisecond))
	}
}

// hungUp is no code of Kafka's.
const hungUp protocol.Code = -100

func (f *forgetful) send(sequence int, value string, date time.Duration) protocol.Code {
	f.submit(sequence, wire.Record{Value: []byte(value), Time: date.Milliseconds()})
	return f.answer()
}

// submit has the log decide a batch.
func (f *forgetful) submit(sequence int, records ...wire.Record) {
	batch := wire.NewBatch(records...)
	batch.Mark(wire.Producer{ID: f.id, Epoch: f.epoch, Sequence: uint32(sequence)})
	f.door.FromClient(f.doorTime, protocol.Request{Body: &kmsg.ProduceRequest{Version: f.version, Acks: -1,
		Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}},
	}})
	sent := f.door.Flush(f.doorTime).ToReplica // A ping may come first.
	f.decide(sent[len(sent)-1].(*wire.AppendRequest))
}

func (f *forgetful) decide(request *wire.AppendRequest) {
	if f.leaderless > 0 {
		f.leaderless--
		f.door.FromReplica(f.doorTime, &wire.Result{ID: request.ID, Code: wire.NotLeader})
		return
	}
	// Both messages are encoded, as they are on their way through a follower.
	results, err := f.Write(recoded(f.t, request))
	check(f.t, err)
	if f.losesResults {
		results[0], f.doorTime = &wire.Result{Code: wire.Unknown}, f.doorTime+2*time.Second
	}
	results[0].ID = request.ID
	f.door.FromReplica(f.doorTime, recoded(f.t, results[0]))
}

// serve does what the door asks of the replica before it can answer.
func (f *forgetful) serve(messages []wire.Message) {
	for _, message := range slices.Clone(messages) {
		if request, isAppend := message.(*wire.AppendRequest); isAppend {
			if meanwhile := f.afterReadBack; meanwhile != nil {
				f.afterReadBack = nil
				meanwhile()
			}
			f.decide(request)
			continue
		}
		if read, isRead := message.(*wire.ReadRequest); isRead && len(f.readRefusals) > 0 {
			f.door.FromReplica(f.doorTime, &wire.Result{ID: read.ID, Code: f.readRefusals[0]})
			f.readRefusals = f.readRefusals[1:]
			continue
		}
		f.Members[0].Tell(message)
		check(f.t, f.Wait(10*time.Millisecond))
		for _, reply := range f.Members[0].Replies() {
			f.door.FromReplica(f.doorTime, reply)
		}
	}
}

// answer waits for as long as the door holds the next response back.
func (f *forgetful) answer() protocol.Code {
	effects := f.door.Flush(f.doorTime)
	for len(effects.ToClient) == 0 && len(effects.ToReplica) > 0 {
		f.serve(effects.ToReplica)
		effects = f.door.Flush(f.doorTime)
	}
	if len(effects.ToClient) == 0 && effects.HangUp == nil {
		f.doorTime = effects.WakeAt
		effects = f.door.Flush(f.doorTime)
	}
	if effects.HangUp != nil {
		return hungUp
	}
	return effects.ToClient[0].Body.(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode
}

func recoded[M wire.Message](t *testing.T, message M) M {
	decoded, err := wire.Decode(wire.Encode(nil, message))
	check(t, err)
	return decoded.(M)
}

func TestAForgottenProducersRetryIsNotSavedHoweverOftenItComes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name           string
		version        int16
		saved, inDoubt int
		redates        bool
		next           int // The number that this client gives to its next batch.
	}{
		{"a first batch", 9, 1, 1, false, 1},
		{"a full pipeline", 9, 5, 5, false, 5},
		{"a first batch, dated anew", 7, 1, 1, true, 0},
		{"a later batch, dated anew", 7, 3, 1, true, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newForgetful(t, c.version)
			date := f.Now()
			for sequence := range c.saved {
				if code := f.send(sequence, fmt.Sprint(sequence), date); code != protocol.None {
					t.Fatalf("batch %d got code %d", sequence, code)
				}
			}
			f.idle()
			for sequence := c.saved - c.inDoubt; sequence < c.saved; sequence++ {
				for try := range 3 * wire.ProducerWindow {
					if c.redates {
						date = f.Now()
					}
					if f.send(sequence, fmt.Sprint(sequence), date) == protocol.None {
						t.Fatalf("batch %d was saved again at try %d", sequence, try+1)
					}
				}
			}
			for failures := range wire.ProducerWindow {
				if f.send(c.next+failures, "new", f.Now()) == protocol.None {
					return
				}
				if c.redates {
					break // kafkajs has one batch in doubt, so its next must be saved.
				}
			}
			t.Error("the producer's new batches are not saved")
		})
	}
}

func TestAForgottenProducersRetryIsNotSavedUnderAnyEpoch(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	date := f.Now()
	if code := f.send(0, "once", date); code != protocol.None {
		t.Fatalf("the batch got code %d", code)
	}
	f.idle()
	for try := range 3 * wire.ProducerWindow {
		if f.epoch++; f.send(0, "once", date) == protocol.None {
			t.Fatalf("the batch was saved again at try %d", try+1)
		}
	}
	for earlier := range time.Duration(wire.ProducerWindow - 1) {
		f.epoch++
		f.send(0, "once", date-(earlier+1)*time.Millisecond) // The same contents under another date are another batch.
	}
	if f.epoch++; f.send(0, "once", date) == protocol.None {
		t.Fatal("the batch was saved again once four others had failed")
	}
	if f.epoch++; f.send(0, "new", date) != protocol.None {
		t.Error("the producer's sixth batch is not saved")
	}
}

// A frozen node may have read these requests or not. Either way they come on a connection from before the producer was forgotten.
func TestOnlyANewConnectionBeginsAForgottenProducerAnew(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	f.connect("apache-kafka-java")
	date := f.Now()
	f.epoch = 1
	if code := f.send(0, "renumbered", date); code != protocol.None {
		t.Fatalf("the batch got code %d", code)
	}
	f.idleFor(replica.DefaultTiming().ClientIdle / state.PressedIdleDivisor)
	f.epoch = 0
	if code := f.send(0, "given up", date+time.Second); code != hungUp {
		t.Errorf("a request that may be older than its producer's row got code %d", code)
	}

	f.connect("apache-kafka-java")
	f.epoch = 2
	if code := f.send(0, "new", f.Now()); code != protocol.None {
		t.Errorf("on a new connection the producer got code %d", code)
	}
}

// One failure makes librdkafka raise its epoch in every partition. Two batches often share a millisecond, and if that failed the
// second, it would raise the epoch again.
func TestLibrdkafkaRaisesItsEpochWithoutFailingWhatItKnowsToBeNew(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	connect := func() {
		f.door = broker.New(broker.Config{Node: 1, Software: "librdkafka"})
		f.door.Flush(0) // Its greeting.
	}
	connect()
	date := f.Now()
	for ; f.epoch < 3; f.epoch++ {
		for sequence := range 2 {
			if code := f.send(sequence, fmt.Sprint(f.epoch, sequence), date); code != protocol.None {
				t.Fatalf("number %d of epoch %d got code %d", sequence, f.epoch, code)
			}
		}
	}
	first := f.door
	connect()
	if code := f.send(0, "on a new connection", date); code != protocol.UnknownServerError {
		t.Errorf("a batch got code %d where nothing had been acknowledged", code)
	}
	f.epoch--
	if code := f.send(2, "late", date); code != protocol.None {
		t.Fatalf("the late copy got code %d", code)
	}
	f.door = first
	f.epoch++
	if code := f.send(0, "what is left of the late one", date); code != protocol.UnknownServerError {
		t.Errorf("a batch got code %d behind one that was saved by way of another connection", code)
	}
}

// The requests are those of TestAForgottenProducersRetryIsNotSavedUnderAnyEpoch, but each batch is a new one with the same contents and date.
func TestAForgottenProducerCanGoOnSendingEqualBatches(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W2")
	f := newForgetful(t, 9)
	date := f.Now()
	if code := f.send(0, "ping", date); code != protocol.None {
		t.Fatalf("the batch got code %d", code)
	}
	f.idle()
	for range 3 * wire.ProducerWindow {
		if f.epoch++; f.send(0, "ping", date) == protocol.None {
			return
		}
	}
	bug.Errorf("%d batches failed", 3*wire.ProducerWindow)
	if f.epoch++; f.send(0, "ping", f.Now()) != protocol.None {
		t.Error("a batch with the present date failed")
	}
}

// Failures count only on one connection, and clients close one that is idle.
func TestAForgottenProducerThatBackdatesCanGoOnThoughItSeldomWrites(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W2")
	f := newForgetful(t, 9)
	date := f.Now()
	if code := f.send(0, "old", date); code != protocol.None {
		t.Fatalf("the batch got code %d", code)
	}
	f.idle()
	for batch := range 3 * wire.ProducerWindow {
		f.door = broker.New(broker.Config{Node: 1})
		f.door.Flush(0) // Its greeting.
		if f.epoch++; f.send(0, fmt.Sprint(batch), date) == protocol.None {
			return
		}
	}
	bug.Errorf("%d different batches failed", 3*wire.ProducerWindow)
}

// The requests are those of TestAForgottenProducersRetryIsNotSavedHoweverOftenItComes, but these records were never saved.
func TestAForgottenKafkaJSProducerCanSendTheSameRecordsAgain(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W2")
	f := newForgetful(t, 7)
	if code := f.send(0, "old", f.Now()); code != protocol.None {
		t.Fatalf("the batch got code %d", code)
	}
	f.idle()
	for range 3 * wire.ProducerWindow {
		if f.send(1, "new", f.Now()) == protocol.None {
			return
		}
	}
	bug.Errorf("records that are not in the log failed %d times", 3*wire.ProducerWindow)
	if code := f.send(1, "other", f.Now()); code != protocol.None {
		t.Errorf("other records got code %d", code)
	}
}
