package record

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/assay/history"
	"tideline/client"
)

const (
	wholeLogTopic    = "_all"
	streamHeader     = "tideline-stream"
	latest, earliest = -1, -2 // As ListOffsets has them.
)

func topicOf(stream uint16) string {
	if stream == history.Everything {
		return wholeLogTopic
	}
	return streamNames[stream]
}

// consume follows a topic with an ordinary consumer, wherever the cluster sends it.
func (a *actor) consume(ctx context.Context) {
	asker := a.kafkaClient()
	defer asker.Close()
	for stream := a.anyStream(); ctx.Err() == nil; a.breathe(1) {
		position, err := a.latestOffset(ctx, asker, stream)
		if err != nil {
			continue
		}
		kafka := a.kafkaClient(kgo.ConsumeResetOffset(kgo.NoResetOffset()), kgo.ConsumePartitions(
			map[string]map[int32]kgo.Offset{topicOf(stream): {0: kgo.NoResetOffset().At(int64(position))}}))
		for err == nil {
			read := a.beginFetch(stream, position)
			fetches := kafka.PollFetches(ctx)
			position, err = a.endFetch(read, fetches.Records()), fetches.Err()
		}
		kafka.Close()
		a.explain(ctx, asker, stream, position, err)
	}
}

// fetch makes the linearizable read of docs/kafka.md: it asks for the latest offset, and then any one replica for the
// entries just before that.
func (a *actor) fetch(ctx context.Context) {
	kafka := a.kafkaClient()
	defer kafka.Close()
	for ; ctx.Err() == nil; a.breathe(2) {
		stream, replica := a.anyStream(), a.anyReplica()
		if a.random.IntN(2) == 0 {
			stream = history.Everything
		}
		end, err := a.latestOffset(ctx, kafka, stream)
		if err != nil {
			continue
		}
		read := a.beginFetch(stream, end-a.random.Uint64N(min(end, 20)+1))
		read.Replica = uint32(replica.ID)
		got, err := fetchOnce(ctx, kafka.Broker(replica.ID), topicOf(stream), read.From)
		if err == nil && len(got.Records) > 0 {
			read.Finished = got.Records[len(got.Records)-1].Offset+1 >= got.HighWatermark
			a.endFetch(read, got.Records)
		}
		a.explain(ctx, kafka, stream, read.From, err)
	}
}

func fetchOnce(ctx context.Context, replica *kgo.Broker, topic string, offset uint64) (kgo.FetchPartition, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	partition.FetchOffset, partition.PartitionMaxBytes = int64(offset), 64<<10
	request.MaxWaitMillis, request.MinBytes = 100, 1
	request.Topics = []kmsg.FetchRequestTopic{{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, replica)
	if err != nil || len(response.Topics) == 0 {
		return kgo.FetchPartition{}, err
	}
	got, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Topic: topic, Offset: int64(offset)},
		&response.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	return got, got.Err
}

// explain allows an offset that the log has reached to be out of range for one reason only: it has been deleted.
func (a *actor) explain(ctx context.Context, kafka *kgo.Client, stream uint16, offset uint64, failure error) {
	if !errors.Is(failure, kerr.OffsetOutOfRange) {
		return
	}
	if first, err := listOffset(ctx, kafka, topicOf(stream), earliest); err == nil && first <= offset {
		a.fail(fmt.Errorf("offset %d of %s was out of range at %v, though it begins at %d",
			offset, topicOf(stream), history.Now(), first))
	}
}

func (a *actor) latestOffset(ctx context.Context, kafka *kgo.Client, stream uint16) (uint64, error) {
	read := a.beginFetch(stream, 0)
	end, err := listOffset(ctx, kafka, topicOf(stream), latest)
	if err == nil {
		read.Linearizable, read.Finished, read.From, read.Position = true, true, end, end
		a.file.Read(read)
	}
	return end, err
}

func listOffset(ctx context.Context, kafka *kgo.Client, topic string, which int64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, partition := kmsg.NewPtrListOffsetsRequest(), kmsg.NewListOffsetsRequestTopicPartition()
	partition.Timestamp = which
	request.Topics = []kmsg.ListOffsetsRequestTopic{
		{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, kafka)
	if err != nil {
		return 0, err
	}
	got := response.Topics[0].Partitions[0]
	return uint64(got.Offset), kerr.ErrorForCode(got.ErrorCode)
}

func (a *actor) beginFetch(stream uint16, from uint64) history.Read {
	return history.Read{Machine: a.Machine, Door: a.door, Stream: stream, Began: history.Now(), From: from, Position: from}
}

// endFetch records a read, and returns the offset at which to go on.
func (a *actor) endFetch(read history.Read, records []*kgo.Record) uint64 {
	for _, record := range records {
		entry := client.Entry{Index: uint64(record.Offset),
			Record: client.Record{Stream: record.Topic, Key: record.Key, Value: record.Value}}
		for _, header := range record.Headers {
			entry.Headers = append(entry.Headers, client.Header{Name: header.Key, Value: header.Value})
		}
		at := slices.IndexFunc(entry.Headers, func(header client.Header) bool { return header.Name == streamHeader })
		if at >= 0 && record.Topic == wholeLogTopic {
			entry.Stream = string(entry.Headers[at].Value)
			entry.Headers = slices.Delete(entry.Headers, at, at+1)
		}
		read.Entries, read.Position = append(read.Entries, examine(entry)), entry.Index+1
	}
	a.file.Read(read)
	return read.Position
}
