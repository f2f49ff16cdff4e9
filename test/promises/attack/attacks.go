package main

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pierrec/lz4/v4"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/base/compression"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/local"
)

var attacks = map[string]func(*target){
	"large":           large,
	"tiny-batches":    tinyBatches,
	"cold-streams":    coldStreams,
	"cold-at-leader":  coldAtLeader,
	"heavy-rows":      heavyRows,
	"wide-and-deep":   wideAndDeep,
	"many-reads":      manyReads,
	"many-commits":    manyCommits,
	"fill-state":      fillState,
	"odd-reads":       oddReads,
	"wide-produce":    wideProduce,
	"many-topics":     manyTopics,
	"new-producers":   newProducers,
	"new-txn-ids":     newTxnIDs,
	"kafka-churn":     kafkaChurn,
	"http-lines":      httpLines,
	"cold-conditions": coldConditions,
	"cold-reads":      coldReads,
	"huge-blocks":     hugeBlocks,
	"padding":         padding,
	"hit-and-run":     hitAndRun,
	"slow-gzip":       func(t *target) { slowGzip(t, 7<<20) },
	"slow-gzip-small": func(t *target) { slowGzip(t, 1<<20) },
	"many-lz4":        manyLZ4,
	"kafka-padding":   kafkaPadding,
	"half-sent":       halfSent,
	"group-pages":     groupPages,
	"all-at-once":     allAtOnce,
}

var tiny = wire.NewBatch(wire.Record{})

func appendOf(batches ...wire.StreamBatch) *wire.AppendRequest {
	return &wire.AppendRequest{Route: wire.Route{ID: 1}, Append: wire.Append{Batches: batches}}
}

func streamName(number int) string { return "m" + strconv.FormatInt(int64(number), 36) }

// spread has so many tiny batches for each of some streams.
func spread(first, streams, each int) *wire.AppendRequest {
	request := appendOf()
	for number := range streams {
		part := wire.StreamBatch{Stream: streamName(first + number), Batch: tiny}
		request.Batches = append(request.Batches, slices.Repeat([]wire.StreamBatch{part}, each)...)
	}
	return request
}

// mostBatches is about as many tiny batches as fit in one append.
const mostBatches = 120_000

// widest is appends of the chosen width. Together they name far more streams than the cache of rows holds.
func widest() (appends []wire.Message) {
	for first := 0; first < max(32_000, 2**width); first += *width {
		appends = append(appends, spread(first, *width, 1))
	}
	return appends
}

// heavyRows sends appends that go round and round some streams, so that each batch decodes one large row and evicts another.
func heavyRows(t *target) {
	makeHeavyRows(t)
	round := spread(0, heavyStreams, 1).Batches
	t.flood(t.Everyone(), 2, appendOf(slices.Repeat(round, mostBatches/heavyStreams)...))
}

// large sends the largest appends to every node.
func large(t *target) {
	records := slices.Repeat([]wire.Record{{Value: make([]byte, 1<<20)}}, 8)
	t.flood(t.Everyone(), 4, appendOf(wire.StreamBatch{Stream: "m", Batch: wire.NewBatch(records...)}))
}

// tinyBatches gives one stream's index as many pointers as it can.
func tinyBatches(t *target) { t.flood(t.Everyone(), 2, spread(0, 1, mostBatches)) }

// coldStreams makes every batch miss the cache of rows.
func coldStreams(t *target) {
	t.flood(t.Everyone(), 4, widest()...)
}

// coldAtLeader does the same without a proxy's window in the way.
func coldAtLeader(t *target) {
	t.flood([]*local.Node{t.leader}, 8, widest()...)
}

// heavyStreams is just more than the cache of rows holds.
const heavyStreams = 9 * 1024

// makeHeavyRows leaves each stream with as many loose pointers as it can keep.
func makeHeavyRows(t *target) {
	for first := 0; first < heavyStreams; first += 512 {
		t.prepare(spread(first, 512, 30))
	}
}

// coldConditions sends appends that each look up 1,024 uncached rows, and then fail.
func coldConditions(t *target) {
	makeHeavyRows(t)
	var requests []wire.Message
	for first := 0; first < heavyStreams; first += 1024 {
		request := spread(0, 1, 1)
		for number := range 1024 {
			request.Conditions = append(request.Conditions, wire.Condition{Stream: streamName(first + number), NextOffset: 30})
		}
		request.Conditions[1023].NextOffset = 0
		requests = append(requests, request)
	}
	t.flood(t.Everyone(), 1, requests...)
}

// coldReads opens reads that each look up 1,024 uncached rows for every byte of credit.
func coldReads(t *target) {
	makeHeavyRows(t)
	var requests []wire.Message
	for first := 0; first < heavyStreams; first += 1024 {
		read := &wire.ReadRequest{ID: wire.RequestID(first + 1), Credit: 1, Until: 5}
		for number := range 1024 {
			read.Streams = append(read.Streams, streamName(first+number))
		}
		requests = append(requests, read)
	}
	t.flood(t.Everyone(), 8, requests...)
}

// hugeBlocks reads one entry at a time through the largest index block that one append can make.
func hugeBlocks(t *target) {
	t.prepare(spread(0, 1, mostBatches))
	t.prepare(spread(0, 1, 1))
	time.Sleep(200 * time.Millisecond)
	var requests []wire.Message
	for id := range wire.RequestID(1000) {
		read := &wire.ReadRequest{ID: id + 1, Streams: []string{streamName(0)}, Credit: 1, Origin: wire.FromOffset, From: 5}
		requests = append(requests, read)
	}
	for id := range wire.RequestID(1000) {
		requests = append(requests, &wire.Cancel{ID: id + 1})
	}
	for _, node := range t.Everyone() {
		for range 4 {
			connection := t.dial(node)
			go t.drain(connection, -1)
			go func() {
				for socket.Write(connection, requests[:1000]...) == nil {
					time.Sleep(3 * time.Second)
					socket.Write(connection, requests[1000:]...)
				}
			}()
		}
	}
}

// padding hides megabytes in a field that the server overwrites. The appends wait behind a backlog of her own.
func padding(t *target) {
	padded := spread(0, 1, 1)
	padded.Owner = strings.Repeat("x", 2<<20)
	messages := append(widest(), slices.Repeat([]wire.Message{padded}, 100)...)
	t.flood([]*local.Node{t.leader}, 24, messages...)
}

// hitAndRun hangs up as soon as it has sent an append, which frees its charge.
func hitAndRun(t *target) {
	var encoded []byte
	for _, request := range widest() {
		encoded = wire.Encode(encoded, request)
	}
	for range 32 {
		go func() {
			for t.ctx.Err() == nil {
				if connection := t.dial(t.leader); connection != nil {
					connection.Write(encoded)
					time.Sleep(30 * time.Millisecond)
					connection.Close()
				}
			}
		}()
	}
}

// slowGzip sends batches that expand to almost nothing, but are made of a great many empty blocks.
func slowGzip(t *target, size int) {
	compress := func(data []byte) []byte {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		writer.Write(data)
		writer.Close()
		return compressed.Bytes()
	}
	// Each is a deflate block that describes its own Huffman codes, and then ends at once.
	emptyBlocks := bytes.Repeat(emptyDynamicBlocks(), size/len(emptyDynamicBlocks()))
	member := compress(tiny[wire.BatchHeaderBytes:])
	const gzipHeaderBytes = 10
	batch := compressedTiny(compression.Gzip, slices.Concat(member[:gzipHeaderBytes], emptyBlocks, member[gzipHeaderBytes:]))
	t.flood(t.relaysOrReplicas(), 2, appendOf(wire.StreamBatch{Stream: "m", Batch: batch}))
}

// manyLZ4 sends appends of very many compressed batches, each of which needs a decoder with room for 4 MiB.
func manyLZ4(t *target) {
	var compressed bytes.Buffer
	writer := lz4.NewWriter(&compressed)
	writer.Write(tiny[wire.BatchHeaderBytes:])
	writer.Close()
	part := wire.StreamBatch{Stream: "m", Batch: compressedTiny(compression.LZ4, compressed.Bytes())}
	t.flood(t.relaysOrReplicas(), 2, appendOf(slices.Repeat([]wire.StreamBatch{part}, mostBatches*2/3)...))
}

func compressedTiny(codec compression.Codec, records []byte) wire.Batch {
	batch := slices.Concat(tiny[:wire.BatchHeaderBytes], records)
	binary.BigEndian.PutUint32(batch[8:], uint32(len(batch)-12))
	batch[22] = byte(codec)
	binary.BigEndian.PutUint32(batch[17:], wire.Checksum(batch[21:]))
	return batch
}

func (t *target) relaysOrReplicas() []*local.Node {
	if len(t.Relays()) > 0 {
		return t.Relays()
	}
	return t.Nodes()
}

// kafkaPadding sends a tiny batch with a large one that is refused at once. It waits behind a backlog of her own.
func kafkaPadding(t *target) {
	t.prepare(spread(0, 1, 1))
	coldAtLeader(t)
	request := produceOf(streamName(0), wire.NewBatch(wire.Record{Value: make([]byte, 100<<10)}))
	parts := &request.Topics[0].Partitions
	*parts = append(*parts, kmsg.ProduceRequestTopicPartition{Partition: -1, Records: make([]byte, 7<<20)})
	encoded := kafkaBytes(request)
	for range 16 {
		go func() {
			connection := t.dialKafka(t.leader)
			for connection != nil && t.ctx.Err() == nil {
				connection.Write(encoded)
			}
		}()
	}
}

// emptyDynamicBlocks is eight such blocks, so that they end on a byte.
func emptyDynamicBlocks() (blocks []byte) {
	written := 0
	put := func(value, width int) {
		for bit := range width {
			if written%8 == 0 {
				blocks = append(blocks, 0)
			}
			blocks[written/8] |= byte(value >> bit & 1 << (written % 8))
			written++
		}
	}
	for range 8 {
		put(4, 3)  // Not the last block, and dynamic.
		put(0, 10) // 257 literal codes and one distance code.
		put(14, 4) // 18 code lengths follow, of which only those for 18 and for 1 are used.
		put(1<<6|1<<51, 54)
		put(1|127<<1, 8) // 138 unused literals,
		put(1|107<<1, 8) // and 118 more.
		put(0, 3)        // The end code and the distance code have one bit each. Then the end.
	}
	return blocks
}

// halfSent leaves a request of just under 64 KiB unfinished on every connection that it may have.
func halfSent(t *target) {
	native := wire.Encode(nil, appendOf(wire.StreamBatch{Stream: "m", Batch: wire.NewBatch(wire.Record{Value: make([]byte, 63<<10)})}))
	kafka := kafkaBytes(produceOf("m", wire.NewBatch(wire.Record{Value: make([]byte, 63<<10)})))
	for range 8 {
		go func() {
			for range 1150 {
				if connection := t.dial(t.leader); connection != nil {
					connection.Write(native[:len(native)-1])
					t.count("native")
				}
				if connection := t.dialKafka(t.leader); connection != nil {
					connection.Write(kafka[:len(kafka)-1])
					t.count("kafka")
				}
			}
			<-t.ctx.Done()
		}()
	}
}

func kafkaBytes(request kmsg.Request) []byte {
	return new(kmsg.RequestFormatter).AppendRequest(nil, request, 1)
}

func produceOf(topic string, batch wire.Batch) *kmsg.ProduceRequest {
	return &kmsg.ProduceRequest{Version: 8, Acks: -1, Topics: []kmsg.ProduceRequestTopic{{
		Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}},
	}}}
}

// dialKafka logs in at a Kafka door. It returns nil if that fails.
func (t *target) dialKafka(node *local.Node) net.Conn {
	if *leaderOnly {
		node = t.leader
	}
	return t.dialKafkaAs(t.mallory, node)
}

func (t *target) dialKafkaAs(user socket.Credentials, node *local.Node) net.Conn {
	connection, err := socket.Credentials{TLS: user.TLS}.Over(socket.DialTCP)(t.ctx, node.Config.Kafka)
	if err != nil {
		return nil
	}
	t.closeAtEnd(connection)
	t.ask(connection, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"},
		&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00" + user.User + "\x00" + user.Password)})
	return connection
}

// ask pipelines some Kafka requests, and waits for all of their responses.
func (t *target) ask(connection net.Conn, requests ...kmsg.Request) (commitCode int16) {
	var encoded []byte
	for _, request := range requests {
		encoded = append(encoded, kafkaBytes(request)...)
	}
	go connection.Write(encoded)
	reader := socket.NewReader(connection, nil)
	for _, request := range requests {
		length, err := reader.Take(4)
		if err != nil {
			return commitCode
		}
		body, _ := reader.Take(int(binary.BigEndian.Uint32(length)))
		response := request.ResponseKind()
		if commit, ok := response.(*kmsg.OffsetCommitResponse); ok && len(body) > 4 && commit.ReadFrom(body[4:]) == nil {
			commitCode = commit.Topics[0].Partitions[0].ErrorCode
			t.count("commit " + strconv.Itoa(int(commitCode)))
		}
	}
	return commitCode
}

// groupPages puts huge groups in one page of the table, and then creates and deletes small ones in front of them.
func groupPages(t *target) {
	const topics, hugeGroups, smallGroups = 900, 8, 8
	t.prepare(spread(0, topics, 1))
	commit := func(group string, first, count, noteBytes int) *kmsg.OffsetCommitRequest {
		request := &kmsg.OffsetCommitRequest{Version: 2, Group: group, Generation: -1}
		for number := range count {
			part := kmsg.OffsetCommitRequestTopicPartition{Metadata: new(strings.Repeat("n", noteBytes))}
			request.Topics = append(request.Topics,
				kmsg.OffsetCommitRequestTopic{Topic: streamName(first + number), Partitions: []kmsg.OffsetCommitRequestTopicPartition{part}})
		}
		return request
	}
	groups := t.newGroupClient(t.mallory)
	var front []string
	for number := range smallGroups {
		front = append(front, streamName(number))
		groups.commit(commit(front[number], 0, 1, 0))
	}
	for number := range hugeGroups {
		for first := 0; first < topics; first += 100 {
			groups.commit(commit("m-huge"+strconv.Itoa(number), first, 100, 4096))
		}
	}
	// Enough other rows pass through the cache to have the huge ones written back to their page.
	done := make(chan struct{})
	const evictors = 200
	for evictor := range evictors {
		go func() {
			groups := t.newGroupClient(t.mallory)
			for number := range 42 {
				groups.commit(commit(streamName(100+evictor*100+number), 0, 1, 0))
			}
			done <- struct{}{}
		}()
	}
	for range evictors {
		<-done
	}
	groups.remove(front...)
	t.count("prepared")
	for number := range 64 {
		go func() {
			groups, name := t.newGroupClient(t.mallory), "m-churn"+strconv.Itoa(number)
			groups.commit(commit(name, 0, 1, 0))
			connection, remove := groups.lines[groups.coordinators[name]], &kmsg.DeleteGroupsRequest{Groups: []string{name}}
			for t.ctx.Err() == nil {
				t.ask(connection, slices.Repeat([]kmsg.Request{commit(name, 0, 1, 0), remove}, 50)...)
			}
		}()
	}
}
