package kafka

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

const longAgo = 1_700_000_000_000

// produceDated saves one batch for each time, in milliseconds after longAgo.
func (c *cluster) produceDated(producer *kgo.Client, size int, times ...int64) {
	for _, at := range times {
		record := &kgo.Record{Topic: "t", Value: make([]byte, size), Timestamp: time.UnixMilli(longAgo + at)}
		rand.Read(record.Value)
		localtest.Get(producer.ProduceSync(c.ctx, record).First())(c.t)
	}
}

func (c *cluster) expectSeek(admin *kadm.Client, at, wantOffset, wantTime int64) {
	c.t.Helper()
	got, _ := localtest.Get(admin.ListOffsetsAfterMilli(c.ctx, longAgo+at, "t"))(c.t).Lookup("t", 0)
	if got.Err != nil || got.Offset != wantOffset || got.Timestamp != longAgo+wantTime {
		c.t.Errorf("the seek for time %d gave %+v, and should give offset %d with time %d", at, got, wantOffset, wantTime)
	}
}

func TestASeekByTimePassesOverHiddenRecords(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	admin := c.admin()
	c.produceDated(c.franz(), 1, 10, 90, 20, 30, 40)
	var before kadm.Offsets
	before.AddOffset("t", 0, 3, -1)
	localtest.Get(admin.DeleteRecords(c.ctx, before))(t)
	c.expectSeek(admin, 5, 3, 30)
	c.expectSeek(admin, 35, 4, 40)
}

func TestWhatRetentionHasDeletedMisleadsNoConsumer(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) {
		settings.RetainMB, settings.DeleteOld, settings.Archive = 2, true, config.Archive{}
	})
	c.createTopic("t", 1)
	producer, admin := c.franz(), c.admin()
	c.produceDated(producer, 1, 1000) // Its clock is fast.
	const count = 12
	for at := range int64(count) {
		c.produceDated(producer, 500_000, at+1)
	}
	c.eventually("every replica has deleted the first record", func() bool {
		for _, node := range c.Nodes() {
			if status, err := node.Status(c.ctx); err != nil || status.FirstLocal == 0 {
				return false
			}
		}
		return true
	})
	c.expectSeek(admin, count-1, count-1, count-1)

	// A reader that asks for a time is told that entries of that time are gone, as one that asks for an index is.
	reader, err := c.native.Open(c.ctx, client.Query{Streams: []string{"t"}, From: client.AtTime(time.UnixMilli(longAgo))})
	if err == nil {
		defer reader.Close()
		_, err = reader.Next(c.ctx)
	}
	if !errors.Is(err, client.ErrGone) {
		t.Errorf("a read from a time that has been deleted gave %v", err)
	}

	// Clients reset to the start that comes with the error, so it must not be a deleted offset.
	for _, node := range c.Nodes() {
		request := kmsg.NewPtrFetchRequest()
		request.Version, request.MaxBytes, request.MaxWaitMillis = 11, 1<<20, 10_000
		request.Topics = []kmsg.FetchRequestTopic{{Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: -1, PartitionMaxBytes: 1 << 20}}}}
		var part kmsg.FetchResponseTopicPartition
		line := c.dial(node)
		c.eventually("the replica serves fetches", func() bool {
			part = line.ask(request).(*kmsg.FetchResponse).Topics[0].Partitions[0]
			return part.ErrorCode != kerr.NotLeaderForPartition.Code
		})
		if part.ErrorCode != kerr.OffsetOutOfRange.Code || part.LogStartOffset < 1 || part.LogStartOffset >= count {
			t.Errorf("a fetch of a deleted offset from replica %d gave code %d, and the start %d", node.ID(), part.ErrorCode, part.LogStartOffset)
		}
	}
}
