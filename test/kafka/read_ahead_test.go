package kafka

import (
	"bytes"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

// fetchOne takes a single batch, and lets the door read far beyond it.
func (l line) fetchOne(topic string, offset int64) kmsg.FetchResponseTopicPartition {
	part := kmsg.NewFetchRequestTopicPartition()
	part.FetchOffset, part.PartitionMaxBytes = offset, 1<<20
	request := kmsg.NewPtrFetchRequest()
	request.Version, request.MaxBytes, request.MaxWaitMillis = 10, 1, 10_000
	request.Topics = []kmsg.FetchRequestTopic{{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{part}}}
	return l.ask(request).(*kmsg.FetchResponse).Topics[0].Partitions[0]
}

func TestAnOpenConsumerGetsNothingThatWasRemovedSinceItsLastFetch(t *testing.T) {
	c := startCluster(t)
	removals := map[string]func(topic string){
		"erased": func(topic string) {
			_, _, err := c.native.Erase(c.ctx, client.Erasure{Name: topic})
			localtest.Must(t, err)
		},
		"trimmed": func(topic string) { localtest.Get(c.native.Trim(c.ctx, topic, 5))(t) },
		"deleted": func(topic string) { localtest.Get(c.admin().DeleteTopic(c.ctx, topic))(t) },
	}
	for how, remove := range removals {
		for _, read := range []string{how, wire.WholeLogTopic} {
			topic, first := how, int64(0)
			if read != how {
				topic += "-from-all"
			}
			for range 5 {
				localtest.Get(c.native.Append(c.ctx, client.Record{Stream: topic, Value: []byte("secret")}))(t)
			}
			localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "other", Value: []byte("kept")}))(t)
			if read != how {
				first = int64(c.entries(topic)[0].Index)
			}
			consumer := c.dial(c.leader())
			if got := consumer.fetchOne(read, first); bytes.Count(got.RecordBatches, []byte("secret")) != 1 {
				t.Fatalf("the first fetch of %s got %+v", read, got)
			}
			remove(topic)
			consumer.offsetAt("other", -1) // That is linearizable, so this node has then applied the removal.
			if got := consumer.fetchOne(read, first+1); bytes.Contains(got.RecordBatches, []byte("secret")) {
				t.Errorf("a fetch of %s got a record that was %s", read, how)
			} else if read != how && !bytes.Contains(got.RecordBatches, []byte("kept")) {
				t.Errorf("the whole log does not go on beyond what was %s: %+v", how, got)
			}
		}
	}
}

func (l line) offsetAt(topic string, time int64) int64 {
	part := kmsg.NewListOffsetsRequestTopicPartition()
	part.Timestamp = time
	request := kmsg.NewPtrListOffsetsRequest()
	request.Version = 7
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{part}}}
	answer := l.ask(request).(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]
	if answer.ErrorCode != 0 {
		l.t.Fatalf("a search of %s for the time %d got %+v", topic, time, answer)
	}
	return answer.Offset
}

func TestASearchForTheLatestTimeMisleadsNoLaterSearch(t *testing.T) {
	const last = 100
	c := startCluster(t)
	localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "scratch"}))(t)
	localtest.Get(c.native.Trim(c.ctx, "scratch", 1))(t)
	for range last {
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "orders", Value: []byte(strings.Repeat("x", 12_000))}))(t)
	}
	door := c.dial(c.leader())
	if latest := door.offsetAt(wire.WholeLogTopic, -3); latest <= 1 || latest > last {
		t.Errorf("the latest time is said to be at %d", latest)
	}
	if first := door.offsetAt(wire.WholeLogTopic, 0); first != 1 {
		t.Errorf("the first record that is left is said to be at %d", first)
	}
}
