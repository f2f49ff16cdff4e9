package kafka

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// seek asks on a new connection, as a client does that has timed out. Record n is dated n, and each takes a second to read.
// The first is deleted and from the future, so the index is of no help.
func seek(progress broker.Progress, records int, wanted int64) kmsg.ListOffsetsResponseTopicPartition {
	conversation, now := broker.New(broker.Config{Node: 1, Progress: progress}), time.Duration(0)
	conversation.FromClient(now, protocol.Request{Body: &kmsg.ListOffsetsRequest{Version: 4,
		Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "t", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: wanted}}}},
	}})
	for {
		effects := conversation.Flush(now)
		if len(effects.ToClient) > 0 {
			return effects.ToClient[0].Body.(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]
		}
		now += time.Second
		switch request := effects.ToReplica[len(effects.ToReplica)-1].(type) {
		case *wire.CatalogRequest:
			topic := wire.Topic{Partitions: 1, Starts: []wire.Offset{1}}
			view := wire.TopicView{Name: "t", Topic: topic, Ends: []wire.Offset{wire.Offset(records)}}
			conversation.FromReplica(now, &wire.Catalog{ID: request.ID, Topics: []wire.TopicView{view}})
		case *wire.ReadRequest:
			index, date := wire.Index(request.From), int64(request.From)
			if request.Origin == wire.FromTime {
				index, date = 0, 1<<50
			}
			batch := wire.NewBatch(wire.Record{Time: date})
			batch.Place(wire.Offset(index), 0)
			entries := &wire.Entries{ID: request.ID, From: index, Next: index + 1, Until: wire.Index(records)}
			entries.Lend([]wire.Delivery{{Stream: "t", Index: index, Batch: batch}})
			conversation.FromReplica(now, entries)
		}
	}
}

func TestASeekThatMustReadForMinutesEnds(t *testing.T) {
	const records = 300
	progress := new(searchProgress)
	for _, c := range []struct{ wanted, offset, tries int64 }{
		{200, 200, 12},
		{201, 201, 1}, // What held for an earlier time holds for this one.
		{100, 100, 6}, // But not the other way round.
		{900, -1, 6},
	} {
		answer := seek(progress, records, c.wanted)
		for try := int64(1); answer.ErrorCode == protocol.RequestTimedOut && try < c.tries; try++ {
			answer = seek(progress, records, c.wanted)
		}
		if answer.ErrorCode != protocol.None || answer.Offset != c.offset {
			t.Errorf("after %d tries a seek for time %d got code %d and offset %d", c.tries, c.wanted, answer.ErrorCode, answer.Offset)
		}
	}
}

func TestASearchThatGoesOnIsRememberedAmidAnyNumberOfOthers(t *testing.T) {
	p := new(searchProgress)
	p.Advance("t", 0, 5, 100)
	for other := range 4 * maxSearched {
		p.Advance("u", other, 5, 1)
		p.Advance("t", 0, int64(6+other), 1)
		if p.Advance("t", 0, 5, 1) != 100 || len(p.newer)+len(p.older) > maxSearched || len(p.newer[searched{"t", 0}]) > timesPerPartition {
			t.Fatalf("after %d others it is forgotten, or too much is remembered", other)
		}
	}
}
