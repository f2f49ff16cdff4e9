package broker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// BenchmarkProduce is a small produce from its bytes to its response's, among as many connections and topics as the main job has.
func BenchmarkProduce(b *testing.B) {
	for name, software := range map[string]string{"unnamed": "", "java": "apache-kafka-java"} {
		b.Run(name, func(b *testing.B) {
			conns, requests := make([]*Conn, 2000), make([][]byte, 500)
			for i := range conns {
				conns[i] = New(Config{Node: 1, Software: software, ShortOfMemory: func() bool { return true }})
			}
			for i := range requests {
				batch := wire.NewBatch(wire.Record{Value: make([]byte, 1000)})
				batch.Mark(wire.Producer{ID: 1, Sequence: 1})
				topic := kmsg.ProduceRequestTopic{Topic: fmt.Sprint("topic-", i), Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}
				request := &kmsg.ProduceRequest{Version: 7, Acks: -1, Topics: []kmsg.ProduceRequestTopic{topic}}
				requests[i] = kmsg.NewRequestFormatter(kmsg.FormatterClientID("a-producer")).AppendRequest(nil, request, 1)
			}
			random, result := rand.New(rand.NewPCG(1, 1)), new(wire.Result)
			var out []byte
			b.ReportAllocs()
			for b.Loop() {
				c := conns[random.IntN(len(conns))]
				request, err := protocol.Decode(slices.Clone(requests[random.IntN(len(requests))]))
				if err != nil {
					b.Fatal(err)
				}
				c.FromClient(0, request)
				sent := c.Flush(0).ToReplica
				result.ID, result.Offset = sent[len(sent)-1].(*wire.AppendRequest).ID, result.Offset+1
				c.FromReplica(0, result)
				out = protocol.Encode(out[:0], c.Flush(0).ToClient[0])
			}
		})
	}
}
