package main

import (
	"encoding/binary"
	"hash/crc32"
	"log"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// producer sends just the batches that it is told to, so that it can play any client. Each goes on a new connection.
type producer struct {
	trial
	id    int64
	epoch int16
	began time.Time
}

func (t trial) newProducer() *producer {
	client := connect()
	defer client.Close()
	given := must(kmsg.NewPtrInitProducerIDRequest().RequestWith(t.ctx, client))
	must(0, kerr.ErrorForCode(given.ErrorCode))
	return &producer{trial: t, id: given.ProducerID, began: time.Now()}
}

const produceVersion = 7

// exchange returns the bytes of the broker's answer. The date is in milliseconds from the producer's start.
func (p *producer) exchange(sequence int32, date int64, values ...string) []byte {
	date += p.began.UnixMilli()
	batch := kmsg.RecordBatch{
		Magic: 2, ProducerID: p.id, ProducerEpoch: p.epoch, FirstSequence: sequence, FirstTimestamp: date, MaxTimestamp: date,
		NumRecords: int32(len(values)), LastOffsetDelta: int32(len(values) - 1),
	}
	for i, value := range values {
		record := kmsg.Record{OffsetDelta: int32(i), Value: []byte(value)}
		record.Length = int32(len(record.AppendTo(nil)) - 1) // Its length takes one byte.
		batch.Records = record.AppendTo(batch.Records)
	}
	const lengthAt, checksumAt = 8, 17
	encoded := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(encoded[lengthAt:], uint32(len(encoded[lengthAt+4:])))
	binary.BigEndian.PutUint32(encoded[checksumAt:], crc32.Checksum(encoded[checksumAt+4:], crc32.MakeTable(crc32.Castagnoli)))
	request := &kmsg.ProduceRequest{Version: produceVersion, Acks: -1, TimeoutMillis: 30_000,
		Topics: []kmsg.ProduceRequestTopic{{Topic: p.topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: encoded}}}}}

	connection := must(net.Dial("tcp", *broker))
	defer connection.Close()
	must(connection.Write(kmsg.NewRequestFormatter().AppendRequest(nil, request, 1)))
	return readMessage(connection)
}

func refusalIn(answer []byte) error {
	const headerBytes = 8
	response := kmsg.ProduceResponse{Version: produceVersion}
	must(0, response.ReadFrom(answer[headerBytes:]))
	return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
}

// try returns the broker's refusal, if there is one.
func (p *producer) try(sequence int32, date int64, values ...string) error {
	return refusalIn(p.exchange(sequence, date, values...))
}

// send is for a batch that must be acknowledged, or the case is not staged.
func (p *producer) send(sequence int32, date int64, values ...string) {
	if err := p.try(sequence, date, values...); err != nil {
		log.Panicf("in %s, number %d was refused: %v", p.topic, sequence, err)
	}
}
