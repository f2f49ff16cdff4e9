package main

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
)

// fillState makes new streams and client IDs until her quota refuses them, and goes on trying.
func fillState(t *target) {
	t.flood(t.Everyone(), 1, slices.Repeat([]wire.Message{&wire.ClientRequest{Route: wire.Route{ID: 1}, Action: wire.OpenID}}, 1000)...)
	connection := t.dial(t.leader)
	go t.drain(connection, -1)
	for first := 0; socket.Write(connection, spread(first, *width, 1)) == nil; {
		first += *width
	}
}

// oddReads asks for stripes and other reads with extreme bounds, in search of a crash.
func oddReads(t *target) {
	records := make([]wire.Record, 5)
	t.flood(t.Nodes()[:1], 1, appendOf(wire.StreamBatch{Stream: "m0", Batch: wire.NewBatch(records...)}), spread(0, 3, 2))
	extreme := func() uint64 {
		return []uint64{0, rand.Uint64N(50), rand.Uint64N(1 << 20), math.MaxInt64, math.MaxUint64 - rand.Uint64N(2)}[rand.N(5)]
	}
	for _, node := range t.Everyone() {
		connection := t.dial(node)
		go t.drain(connection, -1)
		go func() {
			for err := error(nil); err == nil; {
				read := &wire.ReadRequest{
					ID: rand.N[wire.RequestID](500) + 1, Streams: []string{"m0", "m1", "m9"}[:1+rand.N(3)], Origin: rand.N[wire.Origin](6),
					From: extreme(), Until: wire.Index(extreme()), Stripe: rand.N(4) > 0, Linearizable: rand.N(4) == 0, Credit: rand.Uint32N(500),
				}
				credit := &wire.Credit{ID: rand.N[wire.RequestID](500) + 1, Bytes: rand.Uint32N(5000)}
				err = socket.Write[wire.Message](connection, &wire.Cancel{ID: read.ID}, read, credit)
			}
		}()
	}
}

// floodKafka sends the same requests over and over, on some connections to each node.
func (t *target) floodKafka(connections int, requests ...kmsg.Request) {
	var encoded []byte
	for _, request := range requests {
		encoded = append(encoded, kafkaBytes(request)...)
	}
	for _, node := range t.Everyone() {
		for range connections {
			go func() {
				for t.ctx.Err() == nil {
					connection := t.dialKafka(node)
					if connection == nil {
						return
					}
					t.count("kafka connection")
					go io.Copy(io.Discard, connection)
					for err := error(nil); err == nil; {
						_, err = connection.Write(encoded)
					}
				}
			}()
		}
	}
}

// wideProduce makes 32,000 appends of each request.
func wideProduce(t *target) {
	t.prepare(spread(0, 1, 1))
	request := produceOf(streamName(0), tiny)
	request.Topics[0].Partitions = slices.Repeat(request.Topics[0].Partitions, 32_000)
	t.floodKafka(20, request)
}

// manyTopics has the door create 16,000 topics for each request.
func manyTopics(t *target) {
	request := &kmsg.MetadataRequest{Version: 2}
	for number := range 16_000 {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: new(streamName(number))})
	}
	t.floodKafka(20, request)
}

// newProducers asks for producer IDs, and uses none.
func newProducers(t *target) {
	t.floodKafka(100, slices.Repeat([]kmsg.Request{&kmsg.InitProducerIDRequest{Version: 1}}, 1000)...)
}

// newTxnIDs does the same for transactional IDs.
func newTxnIDs(t *target) {
	var requests []kmsg.Request
	for number := range 1_000_000 {
		requests = append(requests, &kmsg.InitProducerIDRequest{Version: 1, TransactionalID: new(streamName(number)), TransactionTimeoutMillis: 60_000})
	}
	for part := range slices.Chunk(requests, len(requests)/10) {
		t.floodKafka(1, part...)
	}
}

// kafkaChurn keeps the leader's watchdog busy with connections that come and go.
func kafkaChurn(t *target) {
	for range 64 {
		go func() {
			for t.ctx.Err() == nil {
				if connection, err := socket.DialTCP(t.ctx, t.leader.Config.Kafka); err == nil {
					socket.Reset(connection)
					connection.Close()
					t.count("connection")
				}
			}
		}()
	}
}

// httpLines posts bodies of as many empty entries as are allowed.
func httpLines(t *target) {
	body := bytes.Repeat([]byte("x\n"), 100_000)
	transport := &http.Transport{TLSClientConfig: t.mallory.TLS, MaxIdleConnsPerHost: 100}
	for _, node := range t.Everyone() {
		for range 20 {
			go func() {
				for t.ctx.Err() == nil {
					url := fmt.Sprintf("https://%s/v1/append/m?lines=true", node.Config.HTTP)
					request := must(http.NewRequestWithContext(t.ctx, "POST", url, bytes.NewReader(body)))
					request.SetBasicAuth(t.mallory.User, t.mallory.Password)
					if response, err := transport.RoundTrip(request); err == nil {
						io.Copy(io.Discard, response.Body)
						response.Body.Close()
						t.count(strings.Fields(response.Status)[0])
					}
				}
			}()
		}
	}
}

// wideAndDeep sends the widest appends with as many batches as fit.
func wideAndDeep(t *target) {
	var requests []wire.Message
	for first := 0; first < 10_000; first += 1000 {
		requests = append(requests, spread(first, 1000, mostBatches/1000))
	}
	t.flood(t.Everyone(), 2, requests...)
}

// manyReads keeps nearly her whole quota of reads replaying a stream at every node, while she appends to it.
func manyReads(t *target) {
	records := slices.Repeat([]wire.Record{{Value: make([]byte, 100)}}, 10)
	part := wire.StreamBatch{Stream: "m", Batch: wire.NewBatch(records...)}
	t.prepare(slices.Repeat([]wire.Message{appendOf(slices.Repeat([]wire.StreamBatch{part}, 4000)...)}, *backlogMB/4)...)
	var reads []wire.Message
	for id := range wire.RequestID(1000) {
		reads = append(reads, &wire.ReadRequest{
			ID: id + 1, Streams: []string{"m"}, Origin: wire.FromOffset, From: rand.Uint64N(uint64(*backlogMB) * 10_000),
			Until: wire.Forever, Credit: math.MaxUint32,
		})
	}
	for _, node := range t.Everyone() {
		for range 49 {
			if connection := t.dial(node); connection != nil {
				go io.Copy(io.Discard, connection)
				socket.Write(connection, reads...)
			}
		}
	}
	t.count("opened")
	for ; t.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		t.prepare(appendOf(part))
	}
}

// manyCommits commits offsets with long notes on 200 connections.
func manyCommits(t *target) {
	const topics = 200
	t.prepare(spread(0, topics, 1))
	for number := range 200 {
		request := &kmsg.OffsetCommitRequest{Version: 2, Group: "m" + strconv.Itoa(number%20), Generation: -1}
		parts := []kmsg.OffsetCommitRequestTopicPartition{{Metadata: new(strings.Repeat("n", 1000))}}
		for topic := range topics {
			request.Topics = append(request.Topics, kmsg.OffsetCommitRequestTopic{Topic: streamName(topic), Partitions: parts})
		}
		go func() {
			for groups := t.newGroupClient(t.mallory); t.ctx.Err() == nil; {
				groups.commit(request)
			}
		}()
	}
}

// allAtOnce draws on every quota together. Each of a crowd of connections first makes TLS grow its buffers.
func allAtOnce(t *target) {
	*leaderOnly = true
	refused := kafkaBytes(produceOf("x", wire.NewBatch(wire.Record{Value: make([]byte, *crowdBytes)})))
	var crowd sync.WaitGroup
	for range 8 {
		crowd.Go(func() {
			for range 1100 {
				if connection := t.dialKafka(t.leader); connection != nil {
					connection.Write(refused)
					connection.Read(make([]byte, 500))
				}
			}
		})
	}
	crowd.Wait()
	for _, attack := range []func(*target){httpLines, large, manyCommits, fillState, manyReads} {
		go attack(t)
	}
}
