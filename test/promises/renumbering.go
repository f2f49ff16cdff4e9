package main

// Kafka producers with other habits than those of the stock clients, and what only the Kafka door hides.

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// renumberer gives up on answers, and then sends what is in doubt again: in its order, but under a new epoch, with a new date and
// in other batches. It asks for no versions. It keeps clear of W12: its records differ, and no connection sees five failures.
type renumberer struct {
	*actor
	id       int64
	epoch    int16
	next     int32
	version  int16
	queue    []*Append
	conn     net.Conn
	node     int
	failures int
	doubts   *atomic.Int64
}

// flight is one batch, with a call for each record.
type flight struct {
	records []*Append
	calls   []*Call
}

func (r *renumberer) hangUp() {
	if r.conn != nil {
		r.conn.Close()
	}
	r.conn, r.failures = nil, 0
}

func (r *renumberer) send(records []*Append) flight {
	f, now := flight{records: records}, time.Now().UnixMilli()
	batch := kmsg.RecordBatch{
		Magic: 2, FirstTimestamp: now, MaxTimestamp: now, ProducerID: r.id, ProducerEpoch: r.epoch, FirstSequence: r.next,
		NumRecords: int32(len(records)), LastOffsetDelta: int32(len(records) - 1),
	}
	for i, add := range records {
		_, value, _ := add.entry(0)
		one := kmsg.Record{OffsetDelta: int32(i), Value: value}
		one.Length = int32(len(one.AppendTo(nil)) - 1)
		batch.Records = one.AppendTo(batch.Records)
		f.calls = append(f.calls, r.call(add, "kafka", r.node, 0))
	}
	bare := batch.AppendTo(nil)
	batch.Length, batch.CRC = int32(len(bare)-12), int32(crc32.Checksum(bare[21:], crc32.MakeTable(crc32.Castagnoli)))
	r.next += batch.NumRecords
	r.conn.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("other")).AppendRequest(nil, &kmsg.ProduceRequest{
		Version: r.version, Acks: -1, TimeoutMillis: 1000,
		Topics: []kmsg.ProduceRequestTopic{{Topic: "again", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch.AppendTo(nil)}}}},
	}, 1))
	return f
}

// receive hangs up if no answer comes in time, and gives that as a timeout.
func (r *renumberer) receive() (code int16, offset int64) {
	response, length := &kmsg.ProduceResponse{Version: r.version}, make([]byte, 4)
	if r.conn != nil {
		if _, err := io.ReadFull(r.conn, length); err == nil {
			body, header := make([]byte, binary.BigEndian.Uint32(length)), map[bool]int{false: 4, true: 5}[response.IsFlexible()]
			if _, err = io.ReadFull(r.conn, body); err == nil && response.ReadFrom(body[header:]) == nil {
				return response.Topics[0].Partitions[0].ErrorCode, response.Topics[0].Partitions[0].BaseOffset
			}
		}
	}
	r.hangUp()
	return kerr.RequestTimedOut.Code, 0
}

// exchange has up to three batches in flight.
func (r *renumberer) exchange() {
	var flights []flight
	r.conn.SetDeadline(time.Now().Add(time.Second))
	for left := 1 + r.dice.IntN(3); left > 0 && len(r.queue) > 0; left-- {
		size := min(len(r.queue), 1+r.dice.IntN(6))
		flights, r.queue = append(flights, r.send(r.queue[:size])), r.queue[size:]
	}
	if r.chance(0.2) {
		r.conn.SetDeadline(time.Now().Add(r.fickle() / 16))
	}
	var again []*Append
	failed := false
	for _, f := range flights {
		code, offset := r.receive()
		for i, call := range f.calls {
			switch code {
			case 0:
				call.Outcome, call.Offset = Saved, offset+int64(i)
			case kerr.UnknownServerError.Code, kerr.RequestTimedOut.Code:
			default:
				call.Outcome, call.Reason = Refused, "other"
			}
			call.Detail = fmt.Sprintf("code %d, producer %d, epoch %d", code, r.id, r.epoch)
			r.ended(call)
		}
		if failed = failed || code != 0; code == kerr.UnknownServerError.Code {
			r.failures++
			r.doubts.Add(1)
		} else if code != 0 {
			again = append(again, f.records...)
		}
	}
	r.queue = append(slices.DeleteFunc(again, func(*Append) bool { return r.chance(0.1) }), r.queue...)
	if failed {
		r.epoch, r.next = r.epoch+1, 0
	}
	if r.failures >= 2 || r.chance(0.02) {
		r.hangUp()
	}
}

func (r *renumberer) run() {
	defer r.hangUp()
	for r.pace(4) {
		for more := 1 + r.dice.IntN(8); more > 0 && len(r.queue) < 20; more-- {
			add := r.newAppend(r.name, r.dice.IntN(100), "again")
			add.Stamp, add.Lane = 0, r.name
			r.queue = append(r.queue, add)
		}
		if r.conn == nil {
			n := pick(r.actor, r.everyone())
			r.conn, _ = net.DialTimeout("tcp", n.kafka(), 300*time.Millisecond)
			r.node = n.id
		}
		if r.conn != nil {
			r.exchange()
		}
	}
}

func (c *cluster) askKafka(admin *kgo.Client, request kmsg.Request) kmsg.Response {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	response, err := admin.Request(ctx, request)
	must(err)
	return response
}

// create gives the code for the first name.
func create(c *cluster, admin *kgo.Client, names ...string) int16 {
	request := kmsg.NewPtrCreateTopicsRequest()
	for _, name := range names {
		request.Topics = append(request.Topics, kmsg.CreateTopicsRequestTopic{Topic: name, NumPartitions: 1, ReplicationFactor: -1})
	}
	return c.askKafka(admin, request).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode
}

func renumbering(c *cluster) {
	admin := c.franz("admin", 0)
	defer admin.Close()
	must(kerr.ErrorForCode(create(c, admin, "again")))
	var doubts atomic.Int64
	for i := range 8 {
		issued := c.askKafka(admin, kmsg.NewPtrInitProducerIDRequest()).(*kmsg.InitProducerIDResponse)
		must(kerr.ErrorForCode(issued.ErrorCode))
		c.clients.write(fmt.Sprint("renumbering-", i), 1, func(a *actor) {
			(&renumberer{actor: a, id: issued.ProducerID, version: []int16{7, 9}[i%2], doubts: &doubts}).run()
		})
	}
	c.inTurn(
		func(n []*node) { c.during(c.freeze(n[0], c.relay()), c.long) },
		func(n []*node) { c.during(c.down(n[0], n[1]), c.short) },
		func(n []*node) { c.during(c.isolate(n[0], n[1]), c.long) },
		func(n []*node) { c.during(c.hangDisk(n[1]), c.short); c.during(c.mute(n[2]), c.short) },
		func(n []*node) { c.ruin(wipe, c.flood, n[0], c.relay()) },
		func(n []*node) { c.handover(n[1]); c.short(); c.handover(n[2]) },
		func(n []*node) { c.powerOff(n...); c.start(n...); c.long() },
	)
	if c.note("%d batches failed as unknown", doubts.Load()); doubts.Load() < 20 {
		panic(unstaged("hardly any batch was in doubt"))
	}
}

// firstOffset is -1 for a topic that does not exist.
func firstOffset(c *cluster, admin *kgo.Client, topic string) int64 {
	listing := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}}
	if c.askKafka(admin, listing).(*kmsg.MetadataResponse).Topics[0].ErrorCode == kerr.UnknownTopicOrPartition.Code {
		return -1
	}
	kafka := c.franz("earliest", 0)
	defer kafka.Close()
	request, partition := kmsg.NewPtrListOffsetsRequest(), kmsg.NewListOffsetsRequestTopicPartition()
	partition.Timestamp = -2
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	answer := c.askKafka(kafka, request).(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]
	must(kerr.ErrorForCode(answer.ErrorCode))
	return answer.Offset
}

// hiding comes after the final log, since the judge does not know its topic.
func hiding(c *cluster) {
	admin, topic := c.franz("admin", 0), "hidden"
	defer admin.Close()
	code := create(c, admin, topic, topic)
	c.probe("P117", code != 0 && firstOffset(c, admin, topic) == -1, "a topic that was named twice got code %d, or was created", code)
	must(kerr.ErrorForCode(create(c, admin, topic)))
	write := func(lines string) {
		if out, code := c.command(20*time.Second, lines, "append", "--addr", c.addr(), "--stream", topic); code != 0 {
			panic(unstaged(out))
		}
	}
	beginsAt := func(promise string, want int64, after string) {
		c.powerOff(c.everyone()...)
		c.start(c.everyone()...)
		c.settle()
		got := firstOffset(c, admin, topic)
		c.probe(promise, got == want, "after %s the topic begins at %d, and not at %d", after, got, want)
	}
	write("a\nb\nc\n")
	c.askKafka(admin, &kmsg.DeleteRecordsRequest{TimeoutMillis: 10000, Topics: []kmsg.DeleteRecordsRequestTopic{{
		Topic: topic, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: 2}},
	}}})
	beginsAt("P125", 2, "DeleteRecords")
	twice := &kmsg.DeleteTopicsRequest{TimeoutMillis: 10000, TopicNames: []string{topic, topic}, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: &topic}, {Topic: &topic}}}
	answers := c.askKafka(admin, twice).(*kmsg.DeleteTopicsResponse).Topics
	deletions := count(len(answers), 1, func(i int) bool { return answers[i-1].ErrorCode == 0 })
	c.probe("P117", deletions == 1, "a topic that was named twice was deleted %d times", deletions)
	beginsAt("P117", -1, "its deletion")
	write("d\n")
	beginsAt("P125", 3, "a write at another door")
	out := c.mustCommand("read", "--addr", c.addr(), "--stream", topic, "--linearizable")
	out = regexp.MustCompile(`(?m)^passing over entries .*\n`).ReplaceAllString(out, "") // What it says on standard error.
	c.probe("P150", out == "d", "at another door the stream has %q", out)
}
