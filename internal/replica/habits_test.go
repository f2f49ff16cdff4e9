package replica_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/kafka/protocol"
	"tideline/internal/knownbug"
	"tideline/internal/replica"
	"tideline/internal/state"
	"tideline/internal/wire"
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
