package kafka

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

func produceOf(topic string, batch wire.Batch) *kmsg.ProduceRequest {
	return &kmsg.ProduceRequest{Version: 8, Acks: -1, Topics: []kmsg.ProduceRequestTopic{{
		Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}},
	}}}
}

// rewritten changes a batch and then mends its length and checksum, as a client with a bug would.
func rewritten(batch wire.Batch, change func(*kmsg.RecordBatch)) wire.Batch {
	var parsed kmsg.RecordBatch
	parsed.ReadFrom(batch)
	change(&parsed)
	batch = parsed.AppendTo(nil)
	binary.BigEndian.PutUint32(batch[8:], uint32(len(batch)-12))
	binary.BigEndian.PutUint32(batch[17:], wire.Checksum(batch[21:]))
	return batch
}

func compressed(t *testing.T, batch wire.Batch, codec kgo.CompressionCodec) wire.Batch {
	return rewritten(batch, func(b *kmsg.RecordBatch) {
		records, number := localtest.Get(kgo.DefaultCompressor(codec))(t).Compress(new(bytes.Buffer), b.Records)
		b.Records, b.Attributes = records, int16(number)
	})
}

func TestBadBatchesNeverReachTheLog(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	good := wire.NewBatch(wire.Record{Value: []byte("good")}, wire.Record{Value: []byte("too")})
	flipped := slices.Clone(good)
	flipped[len(flipped)-2] ^= 1
	bomb := wire.NewBatch(slices.Repeat([]wire.Record{{Value: make([]byte, 1<<20)}}, 100)...)
	type example struct {
		batch wire.Batch
		want  *kerr.Error
	}
	examples := map[string]example{
		"a flipped bit": {flipped, kerr.CorruptMessage},
		"no batch":      {nil, kerr.InvalidRecord},
		"half a batch":  {good[:len(good)-5], kerr.InvalidRecord},
		"two batches":   {slices.Concat(good, good), kerr.InvalidRecord},
		"an old format": {rewritten(good, func(b *kmsg.RecordBatch) { b.Magic = 1 }), kerr.InvalidRecord},
		"a false count": {
			rewritten(good, func(b *kmsg.RecordBatch) { b.NumRecords, b.LastOffsetDelta = 1<<30, 1<<30-1 }),
			kerr.InvalidRecord,
		},
		"a false codec":    {rewritten(good, func(b *kmsg.RecordBatch) { b.Attributes = 4 }), kerr.InvalidRecord},
		"an unknown codec": {rewritten(good, func(b *kmsg.RecordBatch) { b.Attributes = 7 }), kerr.InvalidRecord},
		"a transaction's":  {rewritten(good, func(b *kmsg.RecordBatch) { b.Attributes = 16 }), kerr.InvalidRecord},
		"a control batch":  {rewritten(good, func(b *kmsg.RecordBatch) { b.Attributes = 32 }), kerr.InvalidRecord},
		"an invented sender": {
			rewritten(good, func(b *kmsg.RecordBatch) { b.ProducerID, b.ProducerEpoch, b.FirstSequence = 9999, 0, 0 }),
			kerr.InvalidRecord,
		},
		"a large record": {wire.NewBatch(wire.Record{Value: make([]byte, wire.MaxEntryBytes+1)}), kerr.MessageTooLarge},
		"a gzip bomb":    {compressed(t, bomb, kgo.GzipCompression()), kerr.MessageTooLarge},
		"a snappy bomb":  {compressed(t, bomb, kgo.SnappyCompression()), kerr.MessageTooLarge},
		"an lz4 bomb":    {compressed(t, bomb, kgo.Lz4Compression()), kerr.MessageTooLarge},
		"a zstd bomb":    {compressed(t, bomb, kgo.ZstdCompression()), kerr.MessageTooLarge},
	}
	producer := c.dial(c.leader())
	verdictOn := func(batch wire.Batch) (code int16) {
		c.inOneReign(func(localtest.Reign) error {
			code = producer.ask(produceOf("t", batch)).(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode
			if code == kerr.NotLeaderForPartition.Code || code == kerr.RequestTimedOut.Code {
				return kerr.ErrorForCode(code)
			}
			return nil
		})
		return code
	}
	for name, bad := range examples {
		code := verdictOn(bad.batch)
		if code != bad.want.Code {
			t.Errorf("%s: got %v, and want %v", name, kerr.ErrorForCode(code), bad.want)
		}
	}
	if end := localtest.Get(c.native.End(c.ctx))(t); end.Index != 0 {
		t.Errorf("the log has %d entries", end.Index)
	}
	if code := verdictOn(good); code != 0 {
		t.Errorf("a good batch then gave %v", kerr.ErrorForCode(code))
	}
}

func TestBadRequestsHarmNoOtherClient(t *testing.T) {
	c := startCluster(t)
	leader, bystander := c.leader(), c.franz(kgo.DefaultProduceTopic("calm"))
	localtest.Must(t, bystander.ProduceSync(c.ctx, new(kgo.Record)).FirstErr())
	for name, request := range map[string][]byte{
		"another protocol":  []byte("GET / HTTP/1.1\r\n\r\n"),
		"a negative length": {0xff, 0xff, 0xff, 0xff, 0, 0},
		"a huge produce":    {0x7f, 0, 0, 0, 0, 0},
		"a large metadata":  {0, 0x20, 0, 0, 0, 3},
		"an unknown key":    {0, 0, 0, 10, 0x7f, 0x7f, 0, 0, 0, 0, 0, 1, 0xff, 0xff},
		"a false count":     {0, 0, 0, 14, 0, 3, 0, 1, 0, 0, 0, 1, 0xff, 0xff, 0x7f, 0xff, 0xff, 0xff},
		"a broker's own":    encode(new(kmsg.WriteTxnMarkersRequest)),
	} {
		attacker := c.dial(leader)
		localtest.Get(attacker.Write(request))(t)
		if response := attacker.receive(new(kmsg.MetadataRequest)); response != nil {
			t.Errorf("%s was answered with %+v", name, response)
		}
	}

	// Requests that are nearly right get further in. A replica that panics fails the test when its log is checked.
	seeds := [][]byte{
		encode(produceOf("calm", wire.NewBatch(wire.Record{Value: []byte("x")}))), encode(fetchFrom("calm", 0)),
		encode(&kmsg.JoinGroupRequest{Version: 2, Group: "g", SessionTimeoutMillis: 1000, ProtocolType: "consumer",
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}}),
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 600 {
		request := slices.Clone(seeds[random.IntN(len(seeds))])
		request[4+random.IntN(len(request)-4)] = byte(random.IntN(256))
		attacker := c.dial(leader)
		localtest.Get(attacker.Write(request))(t)
		attacker.Close()
	}

	// This one asks for much and reads nothing, and that one stops in the middle of a request.
	localtest.Must(t, bystander.ProduceSync(c.ctx, &kgo.Record{Value: make([]byte, 900_000)}).FirstErr())
	deaf := fetchFrom("calm", 0)
	deaf.Version = 10
	localtest.Get(c.dial(leader).Write(bytes.Repeat(encode(deaf), 200)))(t)
	localtest.Get(c.dial(leader).Write([]byte{0, 0xf0, 0, 0, 0, 0, 0, 8}))(t)
	for range 20 {
		localtest.Must(t, bystander.ProduceSync(c.ctx, new(kgo.Record)).FirstErr())
	}
}
