package quirks

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// converse takes a batch through a client, and returns what its tries would show the log.
func converse(c *Client, partition int, mark wire.Producer, value byte, code protocol.Code, result wire.Result) (shown [2]wire.RetryHints) {
	records := wire.NewBatch(wire.Record{Value: []byte{value}})
	records.Mark(mark)
	b := new(Produce).NewBatch(wire.PartitionStream("t", partition), records, 0)
	c.Arrive(&b, true)
	if shown[0] = c.Try(&b); c.HasMoreToShow(&b, &result) {
		shown[1] = c.Try(&b)
	}
	c.Conclude(&b, code, &result)
	return shown
}

func TestListedSuccessesShowWhatFiledOnesWould(t *testing.T) {
	mostListed := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		software := []string{"", "kgo", "librdkafka", "sarama"}[seed%4]
		var lazy, eager Client
		lazy.Recognize(software)
		eager.Recognize(software)
		var marks [2 * modestStreams]wire.Producer
		for step := range 1000 {
			partition, value := random.IntN(len(marks)), byte(random.Uint32())
			code, result := protocol.None, wire.Result{Offset: wire.Offset(step + 1)}
			mark := &marks[partition]
			switch random.IntN(800) {
			case 0:
				code, result = protocol.RequestTimedOut, wire.Result{Code: wire.Unknown}
			case 1:
				code, result.Code = protocol.NotEnoughReplicas, wire.Busy
			case 2, 3:
				mark.Epoch, mark.Sequence = mark.Epoch+1, 0
			}
			mark.ID = 1
			got, want := converse(&lazy, partition, *mark, value, code, result), converse(&eager, partition, *mark, value, code, result)
			if eager.fileSuccesses(); got != want {
				t.Fatalf("seed %d, step %d: it shows %+v, and not %+v", seed, step, got, want)
			}
			mark.Sequence++
			mostListed = max(mostListed, len(lazy.unfiled.list))
		}
		if lazy.fileSuccesses(); !reflect.DeepEqual(lazy.receipts, eager.receipts) || !reflect.DeepEqual(lazy.sightings, eager.sightings) {
			t.Fatalf("seed %d: they end up differently", seed)
		}
	}
	if mostListed != maxSuccesses {
		t.Errorf("at most %d were listed", mostListed)
	}
}

func TestForgettingKeepsTheLatestListedSuccesses(t *testing.T) {
	var c Client
	const partitions = 200
	for partition := range partitions {
		converse(&c, partition, wire.Producer{ID: 1}, 1, protocol.None, wire.Result{Offset: 7})
	}
	before := c.Bytes()
	if c.Forget(); c.CanForget() || c.Bytes() > before/4 {
		t.Errorf("it keeps %d bytes of %d", c.Bytes(), before)
	}
	for partition := range partitions {
		shown := converse(&c, partition, wire.Producer{ID: 1, Epoch: 1}, 2, protocol.None, wire.Result{Offset: 8})[0]
		if isKept := partition >= partitions-modestStreams; (shown.HeardUntil == 8) != isKept {
			t.Errorf("partition %d was heard until %d", partition, shown.HeardUntil)
		}
	}
}
