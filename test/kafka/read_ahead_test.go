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

func longFetch(topic string, offset int64) *kmsg.FetchRequest {
	part := kmsg.NewFetchRequestTopicPartition()
	part.FetchOffset, part.PartitionMaxBytes = offset, 1<<20
	request := kmsg.NewPtrFetchRequest()
	request.Version, request.MaxWaitMillis = 10, 10_000
	request.Topics = []kmsg.FetchRequestTopic{{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{part}}}
	return request
}

// fetchOne takes a single batch, and lets the door read far beyond it.
func (l line) fetchOne(topic string, offset int64) kmsg.FetchResponseTopicPartition {
	request := longFetch(topic, offset)
	request.MaxBytes = 1
	return l.ask(request).(*kmsg.FetchResponse).Topics[0].Partitions[0]
}

// removals are the ways to remove the five records of a topic.
func (c *cluster) removals(t *testing.T) map[string]func(topic string) {
	return map[string]func(topic string){
		"erased": func(topic string) {
			_, _, err := c.native.Erase(c.ctx, client.Erasure{Name: topic})
			localtest.Must(t, err)
		},
		"trimmed": func(topic string) { localtest.Get(c.native.Trim(c.ctx, topic, 5))(t) },
		"deleted": func(topic string) { localtest.Get(c.admin().DeleteTopic(c.ctx, topic))(t) },
	}
}

func TestAnOpenConsumerGetsNothingThatWasRemovedSinceItsLastFetch(t *testing.T) {
	c := startCluster(t)
	for how, remove := range c.removals(t) {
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

func TestAFetchThatWaitsAcrossARemovalGetsJustWhatIsLeft(t *testing.T) {
	c := startCluster(t)
	for how, remove := range c.removals(t) {
		for range 5 {
			localtest.Get(c.native.Append(c.ctx, client.Record{Stream: how, Value: []byte("secret")}))(t)
		}
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "other", Value: []byte("kept")}))(t)
		requests := map[string]*kmsg.FetchRequest{
			how: longFetch(how, 0), "other": longFetch("other", 0), wire.WholeLogTopic: longFetch(wire.WholeLogTopic, int64(c.entries(how)[0].Index)),
		}
		consumers := map[string]line{}
		for topic, request := range requests {
			request.MinBytes, request.MaxWaitMillis = 1<<20, 5000
			consumers[topic] = c.dial(c.leader())
			consumers[topic].send(request)
		}
		c.dial(c.leader()).offsetAt("other", -1) // The fetches have their entries at hand by now.
		remove(how)
		for topic, request := range requests {
			got := consumers[topic].receive(request).(*kmsg.FetchResponse).Topics[0].Partitions[0]
			if bytes.Contains(got.RecordBatches, []byte("secret")) || bytes.Contains(got.RecordBatches, []byte("kept")) == (topic == how) {
				t.Errorf("with a topic %s meanwhile, a fetch of %s got %q", how, topic, got.RecordBatches)
			}
		}
	}
}

func TestTrimsDoNotShrinkTheFetchesOfTheWholeLog(t *testing.T) {
	const valueBytes, records = 4000, 400
	c := startCluster(t)
	for range records {
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "orders", Value: bytes.Repeat([]byte("x"), valueBytes)}))(t)
	}
	consumer, offset := c.dial(c.leader()), int64(0)
	fetch := func(minBytes int32) int {
		request := longFetch(wire.WholeLogTopic, offset)
		request.MinBytes, request.MaxBytes = minBytes, 11*valueBytes
		got := bytes.Count(consumer.ask(request).(*kmsg.FetchResponse).Topics[0].Partitions[0].RecordBatches, bytes.Repeat([]byte("x"), valueBytes))
		offset += int64(got)
		return got
	}
	for fetch(10*valueBytes) < 10 && offset < records/2 { // The read's credit starts small.
	}
	localtest.Get(c.native.Trim(c.ctx, "orders", 1))(t)
	if consumer.offsetAt("orders", -1); fetch(1) < 10 {
		t.Error("the read began again with the least credit")
	}
}
