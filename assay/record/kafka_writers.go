package record

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/assay/history"
	"tideline/client"
)

const (
	producers = 10
	extra     = 5 // Each has a producer's rate, on top of Load.DoorRate.
)

var kafkaRoles = []role{writers(producers, (*actor).produce), writers(3, (*actor).produceOnce),
	writers(1, (*actor).committedOffset), readers(4, (*actor).consume), readers(3, (*actor).fetch),
	writers(extra, (*actor).produce)}

var codecs = []kgo.CompressionCodec{kgo.NoCompression(), kgo.Lz4Compression(), kgo.ZstdCompression(),
	kgo.SnappyCompression(), kgo.GzipCompression()}

// produce is an idempotent producer. It keeps to one topic, since Kafka's clients keep no order across topics.
func (a *actor) produce(ctx context.Context) {
	stream, clientID := a.anyStream(), "assay"
	if a.OwnClientIDs {
		clientID = fmt.Sprint("assay-", a.number)
	}
	kafka := a.kafkaClient(kgo.ProducerBatchCompression(codecs[int(a.number)%len(codecs)]), kgo.ProducerLinger(0),
		kgo.ClientID(clientID), kgo.ProducerOnDataLossDetected(func(topic string, _ int32) {
			a.fail(fmt.Errorf("producer %d was told at %v that %s had lost its place", a.number, history.Now(), topic))
		}))
	var unfinished sync.WaitGroup // Flush does not wait for a record that was turned away before it was buffered.
	for serial := range a.paced(ctx, time.Second*time.Duration(a.fewer(producers))/time.Duration(a.DoorRate)) {
		call := a.begin(serial, history.Steady, 1)
		record := compose(nil, call.Name, stream, 0)
		sent := &kgo.Record{Topic: record.Stream, Key: record.Key, Value: record.Value}
		for _, header := range record.Headers {
			sent.Headers = append(sent.Headers, kgo.RecordHeader{Key: header.Name, Value: header.Value})
		}
		unfinished.Add(1)
		kafka.Produce(ctx, sent, func(_ *kgo.Record, err error) {
			defer unfinished.Done()
			if err != nil {
				err = client.ErrUnknown // A client reports only its last try.
			}
			a.finish(call, client.Receipt{Offset: uint64(sent.Offset)}, err)
		})
	}
	limit, cancel := context.WithTimeout(context.Background(), steadyTimeout)
	defer cancel()
	kafka.Flush(limit) // What is left then ends as unknown.
	kafka.Close()
	unfinished.Wait()
}

// produceOnce sends each record in one bare request, so that each error code is held to what docs/kafka.md says of it.
// It stays with a replica until that refuses, and so is there when leadership is lost.
func (a *actor) produceOnce(ctx context.Context) {
	kafka := a.kafkaClient()
	defer kafka.Close()
	replica := a.anyReplica()
	for serial := range a.paced(ctx, breath+a.Rest) {
		timeout := a.shortly()
		limit, cancel := context.WithTimeout(ctx, timeout+lateness)
		call := a.begin(serial, history.Hasty, 1)
		request := produceRequest(compose(nil, call.Name, a.anyStream(), 0), timeout)
		var receipt client.Receipt
		err := client.ErrUnknown
		if response, failure := request.RequestWith(limit, kafka.Broker(replica.ID)); failure != nil {
			replica = a.anyReplica()
		} else if partition := response.Topics[0].Partitions[0]; partition.ErrorCode == 0 {
			receipt.Offset, err = uint64(partition.BaseOffset), nil
		} else if partition.ErrorCode != kerr.RequestTimedOut.Code {
			replica, err = a.anyReplica(), client.ErrRefused
		}
		a.finish(call, receipt, err)
		cancel()
	}
}

func produceRequest(record client.Record, timeout time.Duration) *kmsg.ProduceRequest {
	entry := kmsg.Record{Key: record.Key, Value: record.Value}
	for _, header := range record.Headers {
		entry.Headers = append(entry.Headers, kmsg.Header{Key: header.Name, Value: header.Value})
	}
	entry.Length = int32(len(entry.AppendTo(nil)) - 1) // A length of zero takes one byte.
	now := time.Now().UnixMilli()
	batch := (&kmsg.RecordBatch{PartitionLeaderEpoch: -1, Magic: 2, FirstTimestamp: now, MaxTimestamp: now, ProducerID: -1,
		ProducerEpoch: -1, FirstSequence: -1, NumRecords: 1, Records: entry.AppendTo(nil)}).AppendTo(nil)
	const lengthAt, checksumAt = 8, 17 // Each covers all that follows it.
	binary.BigEndian.PutUint32(batch[lengthAt:], uint32(len(batch[lengthAt+4:])))
	binary.BigEndian.PutUint32(batch[checksumAt:], crc32.Checksum(batch[checksumAt+4:], crc32.MakeTable(crc32.Castagnoli)))
	request := kmsg.NewPtrProduceRequest()
	request.TimeoutMillis = int32(timeout.Milliseconds())
	request.Topics = []kmsg.ProduceRequestTopic{
		{Topic: record.Stream, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}}
	return request
}

// committedOffset commits offsets, and asks for them again, at once and long after. Each has a group of its own, so that a
// commit in doubt cannot overwrite a later one.
func (a *actor) committedOffset(ctx context.Context) {
	kafka := kadm.NewClient(a.kafkaClient())
	defer kafka.Close()
	group := func(serial uint32) string { return fmt.Sprint("assay-", a.number, "-", serial) }
	var committed []uint32
	for serial := range a.paced(ctx, 10*breath+a.Rest) {
		limit, cancel := context.WithTimeout(ctx, time.Second)
		offsets := kadm.OffsetsList{{Topic: streamNames[0], At: int64(serial), LeaderEpoch: -1}}.Offsets()
		if kafka.CommitAllOffsets(limit, group(serial), offsets) == nil {
			committed = append(committed, serial)
		}
		if len(committed) > 0 {
			back := a.random.IntN(min(len(committed), 1<<a.random.IntN(16)))
			call := a.begin(committed[len(committed)-1-back], history.CommittedOffset, 0)
			if got, err := kafka.FetchOffsets(limit, group(call.Serial)); err == nil && got.Ok() {
				if offset, _ := got.Lookup(streamNames[0], 0); offset.At != int64(call.Serial) {
					call.Outcome = history.Denied
				}
				call.Ended = history.Now()
				a.file.Append(call)
			}
		}
		cancel()
	}
}
