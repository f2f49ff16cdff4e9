package kafka

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

// franz-go puts its whole backlog in one request, up to Kafka's limit of 100 MiB.
func TestALongProduceIsSavedOnceThoughItsFirstTryIsCutOff(t *testing.T) {
	const partitions = 20
	c := startCluster(t)
	c.createTopic("t", partitions)
	id, _, err := c.franz().ProducerID(c.ctx)
	localtest.Must(t, err)
	valueOf := func(partition int) []byte { return bytes.Repeat([]byte{byte(partition)}, 900_000) }
	request := produceOf("t", nil)
	request.Topics[0].Partitions = make([]kmsg.ProduceRequestTopicPartition, partitions)
	for number := range partitions {
		batch := wire.NewBatch(wire.Record{Value: valueOf(number)})
		batch.Mark(wire.Producer{ID: uint64(id)})
		request.Topics[0].Partitions[number] = kmsg.ProduceRequestTopicPartition{Partition: int32(number), Records: batch}
	}
	request.Topics = append(request.Topics, produceOf("huge", make([]byte, 17<<20)).Topics...)

	cutOff := c.dial(c.follower())
	localtest.Get(cutOff.Write(encode(request)[:3<<20]))(t)
	c.eventually("the first batch is saved before the rest has come", func() bool { return len(c.partition("t", 0)) > 0 })
	cutOff.Close()

	var topics []kmsg.ProduceResponseTopic
	c.inOneReign(func(localtest.Reign) error {
		// A node whose leader is slow to take so much may refuse a part, and a client then asks again.
		const maxTries = 3
		for tries := 1; ; tries++ {
			began := time.Now()
			topics = c.dial(c.follower()).ask(request).(*kmsg.ProduceResponse).Topics
			arePutOff, err := failuresOf(topics[0], time.Since(began))
			if err == nil || !arePutOff || tries == maxTries {
				return err
			}
			t.Log("asking again:", err)
		}
	})
	if len(topics) != 2 || len(topics[0].Partitions) != partitions || topics[1].Partitions[0].ErrorCode != kerr.MessageTooLarge.Code {
		t.Fatalf("the response has %+v", topics)
	}
	for number := range partitions {
		if saved := c.partition("t", number); len(saved) != 1 || !bytes.Equal(saved[0].Value, valueOf(number)) {
			t.Errorf("partition %d has %d entries, or the wrong one", number, len(saved))
		}
	}
}

// failuresOf also reports whether they are all what a slow node answers. A prompt refusal as busy is not.
func failuresOf(topic kmsg.ProduceResponseTopic, took time.Duration) (arePutOff bool, all error) {
	arePutOff = true
	for _, part := range topic.Partitions {
		if err := kerr.ErrorForCode(part.ErrorCode); err != nil {
			arePutOff = arePutOff && (err == kerr.NotLeaderForPartition || err == kerr.NotEnoughReplicas && took > time.Second)
			all = errors.Join(all, fmt.Errorf("partition %d: %w (%s)", part.Partition, err, *cmp.Or(part.ErrorMessage, new(""))))
		}
	}
	return arePutOff, all
}

// A large produce takes its connection off the poller, and a run of small ones brings it back.
func TestProducesKeepTheirOrderAsTheirSizesChange(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	c.inOneReign(func(localtest.Reign) error {
		const count = 2000
		produce := func(number int) kmsg.Request {
			value := make([]byte, 100)
			if number%37 == 0 {
				value = make([]byte, 100<<10)
			}
			parts := []kmsg.ProduceRequestTopicPartition{{Records: wire.NewBatch(wire.Record{Value: value})}}
			return &kmsg.ProduceRequest{Version: 7, Acks: -1, Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: parts}}}
		}
		l, last := c.dial(c.Node(1)), int64(-1)
		const inFlight = 5
		for number := range count + inFlight {
			if number < count {
				l.send(produce(number))
			}
			if number < inFlight {
				continue
			}
			part := l.receive(produce(1)).(*kmsg.ProduceResponse).Topics[0].Partitions[0]
			if err := kerr.ErrorForCode(part.ErrorCode); errors.Is(err, kerr.NotLeaderForPartition) {
				continue // A slow node sends its producers away.
			} else if err != nil {
				return err
			}
			if last >= 0 && part.BaseOffset != last+1 {
				return fmt.Errorf("offset %d followed %d", part.BaseOffset, last)
			}
			last = part.BaseOffset
		}
		return nil
	})
}
