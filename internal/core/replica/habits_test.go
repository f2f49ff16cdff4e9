package replica_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// backdated is the records with these numbers. All have one date, so only their contents tell them apart.
func backdated(from, to int) (records []wire.Record) {
	for number := from; number < to; number++ {
		records = append(records, wire.Record{Value: fmt.Append(nil, number), Time: 1})
	}
	return records
}

func (f *forgetful) expect(want protocol.Code, sequence int, records ...wire.Record) {
	f.t.Helper()
	f.submit(sequence, records...)
	if code := f.answer(); code != want {
		f.t.Errorf("number %d of epoch %d, which begins with %q, got code %d and not %d", sequence, f.epoch, records[0].Value, code, want)
	}
}

// Each client here breaks a rule of the stock ones with their defaults.
func TestAClientWithOtherHabitsIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	t.Run("rebatches and is not librdkafka", func(t *testing.T) {
		f := newForgetful(t, 9)
		f.expect(protocol.None, 0, backdated(0, 1)...)
		f.connect("")
		f.epoch++
		f.expect(protocol.UnknownServerError, 0, backdated(0, 1)[0], wire.Record{Value: []byte("new"), Time: 2})
	})

	t.Run("gives up a request and keeps its connection", func(t *testing.T) {
		f := newForgetful(t, 9)
		f.connect("librdkafka")
		f.expect(protocol.None, 0, backdated(0, 100)...)
		f.expect(protocol.None, 100, backdated(100, 103)...)
		for from := range 103 {
			for _, count := range []int{1, 4} {
				f.epoch++
				f.doorTime += time.Hour // So that the failures do not add up to five.
				f.expect(protocol.UnknownServerError, 0, backdated(from, from+count)...)
			}
		}
		f.epoch++
		f.expect(protocol.None, 0, backdated(103, 107)...)
	})

	t.Run("gives up requests on two connections", func(t *testing.T) {
		f := newForgetful(t, 9)
		f.connect("librdkafka")
		f.expect(protocol.None, 0, backdated(0, 2)...)
		f.connect("librdkafka")
		f.expect(protocol.None, 2, backdated(2, 4)...)
		f.epoch++
		f.expect(protocol.UnknownServerError, 0, backdated(1, 2)...)
	})

	t.Run("produces before a frozen node has answered anything", func(t *testing.T) {
		f := newForgetful(t, 9)
		renumbered := wire.Record{Value: []byte("renumbered"), Time: f.Now().Milliseconds()}
		f.epoch = 1
		f.expect(protocol.None, 0, renumbered)
		f.idleFor(replica.DefaultTiming().ClientIdle / state.PressedIdleDivisor)

		f.connect("") // The node thaws, and accepts a connection from before all that.
		f.epoch = 0
		before := f.Members[0].Status().Entries
		for range 2 { // The client had timed out, and tried again.
			for sequence, record := range []wire.Record{{Value: []byte("given up"), Time: renumbered.Time + 1000}, renumbered} {
				f.doorTime += 200 * time.Millisecond
				f.submit(sequence, record)
			}
		}
		if f.Members[0].Status().Entries != before {
			t.Error("requests from before the producer was forgotten were saved")
		}

		f.connect("") // A live client goes on.
		f.epoch = 2
		live := wire.Record{Value: []byte("new"), Time: f.Now().Milliseconds()}
		f.expect(protocol.NotEnoughReplicas, 0, live)
		f.expect(protocol.None, 0, live)
	})
}

// Otherwise each failure would make librdkafka raise its epoch, and fail in every other partition.
func TestAProducerOfEqualRecordsRaisesItsEpochWithoutFailing(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	f.connect("librdkafka")
	equal := backdated(0, 1)[0]
	for ; f.epoch < 3; f.epoch++ {
		f.expect(protocol.None, 0, equal)
		f.expect(protocol.None, 1, equal)
	}
}

// The requests are those of the test above, but this client has given up on the second, and kept the connection.
func TestOneOfEqualRecordsThatIsRenumberedIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W12")
	f := newForgetful(t, 9)
	f.connect("librdkafka")
	equal := backdated(0, 1)[0]
	f.expect(protocol.None, 0, equal)
	f.expect(protocol.None, 1, equal)
	f.epoch++
	if f.submit(0, equal); f.answer() == protocol.None {
		bug.Errorf("the second record was saved under both epochs")
	}
}

// librdkafka alone is believed there, since a refusal would make it fail in every partition.
func TestAnotherClientsRenumberedBatchIsNotSavedTwiceThoughItHasEqualRecords(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	equal := backdated(0, 1)[0]
	f.expect(protocol.None, 0, equal, equal)
	f.expect(protocol.None, 2, backdated(1, 3)...) // It gives up on this one, and keeps the connection.
	f.epoch++
	f.expect(protocol.UnknownServerError, 0, backdated(1, 3)...)
	f.epoch++
	f.expect(protocol.None, 0, equal, equal, equal)
}

// Failures in other partitions raise its epoch after each batch, so no epoch has two equal records.
func TestAProducerOfEqualRecordsIsBelievedThoughEachEpochHasOne(t *testing.T) {
	t.Parallel()
	for software, step := range map[string]int64{"librdkafka": 0, "": 1} {
		f := newForgetful(t, 9)
		f.connect(software)
		failures := 0
		for ; f.epoch < 20; f.epoch++ {
			if f.submit(0, wire.Record{Value: []byte("ping"), Time: 1 + step*int64(f.epoch)}); f.answer() != protocol.None {
				failures++
			}
		}
		if failures > wire.ProducerWindow {
			t.Errorf("%d batches of client %q failed", failures, software)
		}
	}
}

func dated(time int64, values ...string) (records []wire.Record) {
	for _, value := range values {
		records = append(records, wire.Record{Value: []byte(value), Time: time})
	}
	return records
}

func TestABatchThatIsRenumberedAndRedatedIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	for _, hangsUp := range []bool{true, false} {
		f := newForgetful(t, 9)
		f.expect(protocol.None, 0, dated(1, "a", "b")...)
		f.expect(protocol.None, 2, dated(2, "c")...)
		if hangsUp {
			f.connect("")
		}
		f.epoch++
		f.expect(protocol.UnknownServerError, 0, dated(3, "a", "b")...)
		f.epoch++
		f.expect(protocol.UnknownServerError, 0, dated(4, "c")...)
		f.epoch++
		f.expect(protocol.None, 0, dated(5, "d")...)
	}
}

// The connection's receipt is for an earlier batch, and knows nothing of the one that was saved through another node.
func TestARedatedBatchIsNotSavedTwiceOnAConnectionWithAnOlderReceipt(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	first := f.door
	f.expect(protocol.None, 0, dated(1, "a")...)
	f.connect("")
	f.expect(protocol.None, 1, dated(2, "b")...) // The client never reads this answer.
	f.door = first
	f.epoch++
	f.expect(protocol.UnknownServerError, 0, dated(3, "b")...)
	f.epoch++
	f.expect(protocol.None, 0, dated(4, "c")...)
}

func TestARedatedBatchIsNotSavedTwiceAfterTheNodeSaidThatItTimedOut(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	f.expect(protocol.None, 0, dated(1, "a")...)
	f.losesResults = true
	f.expect(protocol.RequestTimedOut, 1, dated(2, "b")...)
	f.losesResults = false
	f.epoch++
	f.expect(protocol.UnknownServerError, 0, dated(3, "b")...)
}

func TestAClientThatKeepsItsDatesMaySendTheSameContentsUnderANewEpoch(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	f.expect(protocol.None, 0, dated(1, "ping")...)
	for _, software := range []string{"apache-kafka-java", "kgo", "librdkafka"} {
		f.connect(software)
		f.epoch++
		f.expect(protocol.None, 0, dated(1+int64(f.epoch), "ping")...)
	}
}

// forgottenLongAgo has saved a record under epoch 1, and returns it once a request could have outlasted the producer's row.
func forgottenLongAgo(t *testing.T) (*forgetful, wire.Record) {
	f := newForgetful(t, 9)
	renumbered := dated(f.Now().Milliseconds(), "renumbered")[0]
	f.epoch = 1
	f.expect(protocol.None, 0, renumbered)
	f.idleFor(replica.DefaultTiming().ClientIdle / state.PressedIdleDivisor)
	f.connect("")
	return f, renumbered
}

// A client that gave up first would connect again, and be kept waiting again, for ever.
func TestAForgottenProducerIsAnsweredWithinItsTimeout(t *testing.T) {
	t.Parallel()
	const advisedTimeout, distantRoundTrip = 500 * time.Millisecond, 150 * time.Millisecond
	f, _ := forgottenLongAgo(t)
	f.epoch++
	sentAt := f.doorTime
	f.expect(protocol.NotEnoughReplicas, 0, dated(f.Now().Milliseconds(), "new")...)
	if held := f.doorTime - sentAt; held+distantRoundTrip >= advisedTimeout {
		t.Errorf("the answer was held for %v", held)
	}
}

// These are the bytes and times of a live producer whose dates go back. But this one sent them all before the node thawed, and
// its second try was held up on the way.
func TestAnOldRequestThatComesAfterASilenceIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W12")
	f, renumbered := forgottenLongAgo(t)
	f.epoch = 0
	givenUp := dated(renumbered.Time+1000, "given up")
	f.expect(protocol.NotEnoughReplicas, 0, givenUp...)
	f.submit(0, givenUp...)
	f.answer()
	if f.submit(1, renumbered); f.answer() == protocol.None {
		bug.Errorf("the record was saved under both epochs")
	}
}

// Each batch looks like the saved one, dated anew. Failures count only on one connection, and clients close one that is idle.
func TestAProducerOfEqualBatchesThatSeldomWritesCanRaiseItsEpoch(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W15")
	f := newForgetful(t, 9)
	f.expect(protocol.None, 0, dated(1, "ping")...)
	for range 3 * wire.ProducerWindow {
		f.connect("sarama")
		f.epoch++
		if f.submit(0, dated(1+int64(f.epoch), "ping")...); f.answer() == protocol.None {
			return
		}
	}
	bug.Errorf("%d batches failed", 3*wire.ProducerWindow)
	f.expect(protocol.None, 0, dated(100, "other")...)
}
