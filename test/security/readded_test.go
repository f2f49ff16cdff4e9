package security

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/tools/local/localtest"
)

func TestARetryIsNotSavedTwiceThoughItsUserWasAddedAgain(t *testing.T) {
	c := startCluster(t)
	alice := c.franzAs("alice")
	c.expect("the topic is made", c.produce(c.franzAs("admin"), "a.1", "first"), nil)
	id, epoch, err := alice.ProducerID(c.ctx)
	localtest.Must(t, err)
	record, now := kmsg.Record{Value: []byte("once")}, time.Now().UnixMilli()
	record.Length = int32(len(record.AppendTo(nil)) - 1)
	batch := (&kmsg.RecordBatch{
		Magic: 2, FirstTimestamp: now, MaxTimestamp: now, ProducerID: id, ProducerEpoch: epoch, NumRecords: 1, Records: record.AppendTo(nil),
	}).AppendTo(nil)
	binary.BigEndian.PutUint32(batch[8:], uint32(len(batch)-12))
	binary.BigEndian.PutUint32(batch[17:], crc32.Checksum(batch[21:], crc32.MakeTable(crc32.Castagnoli)))
	send := func() error {
		response := direct[*kmsg.ProduceResponse](c, c.franzAs("alice"), &kmsg.ProduceRequest{
			Acks: -1, TimeoutMillis: 5000,
			Topics: []kmsg.ProduceRequestTopic{{Topic: "a.1", TopicID: topicID(c, "a.1"), Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}},
		})
		return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	localtest.Must(t, send())
	saved := c.values()
	c.user("remove", "alice")
	c.passwords["alice"] = c.user("add", "alice", "--append", "a.")
	if err := send(); err != nil || c.values() != saved {
		t.Errorf("the retry gave %v, and the log has %s", err, c.values())
	}
}

func topicID(c *cluster, topic string) [16]byte {
	request := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}}
	return direct[*kmsg.MetadataResponse](c, c.franzAs("admin"), request).Topics[0].TopicID
}
