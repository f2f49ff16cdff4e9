package main

// Topics that are written by key, trimmed and expired through all three protocols while nodes fail. The judge of the whole log
// expects no entry to be removed, so these clients start once the final log has been read, and keep a record of their own.

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
)

const (
	trimmedTopic, expiringTopic = "trimmed", "expiring"
	topicPartitions             = 4
	topicRetention              = 6 * time.Second
)

var bothTopics = []string{trimmedTopic, expiringTopic}

// TopicRecord is all that those clients sent and got back.
type TopicRecord struct {
	Puts  []*Put // By ID.
	Trims []*Trim
	Scans []*Scan
}

// Put is one keyed record. Its value is its ID.
type Put struct {
	ID                int
	Topic, Door       string
	Stream            string // Where Kafka's Java client would put its key.
	Begin, End        Time
	Outcome           Outcome
	Offset            int64
	ReceiptsPartition string // The stream that the receipt names, if any.
}

type Trim struct {
	Stream, Door string
	Before       int64
	Begin, End   Time
	Confirmed    bool
}

// Scan is one read: of a whole topic from its oldest entries, or of one stream from an offset.
type Scan struct {
	Topic, Stream, Door string
	Node                int
	From                int64
	Begin, End          Time
	Whole, Gone         bool
	Linearizable        bool
	IsLast              bool // Every fault and every client had ended.
	Got                 []Got
}

type Got struct {
	Stream string
	Offset int64
	Put    int // -1 for bytes that nobody sent.
}

func (s *Scan) String() string {
	return fmt.Sprintf("the read of %s%s from offset %d [%s, node %d, %s to %s, %d entries]",
		s.Topic, s.Stream, s.From, s.Door, s.Node, seconds(s.Begin), seconds(s.End), len(s.Got))
}

func (p *Put) key() []byte { return fmt.Appendf(nil, "key-%d", p.ID%97) }

// value carries a checksum of the key, so that a reader can check both.
func (p *Put) value() []byte {
	sum := fnv.New64()
	sum.Write(p.key())
	return fmt.Appendf(nil, "%d %x %s", p.ID, sum.Sum64(), filler(p.ID, 0, 400))
}

func got(stream string, offset int64, key, value []byte) Got {
	var p Put
	if _, err := fmt.Sscan(string(value), &p.ID); err != nil || p.ID < 0 || string(key) != string(p.key()) || string(value) != string(p.value()) {
		p.ID = -1
	}
	return Got{stream, offset, p.ID}
}

type topicLoad struct {
	*load
	ends [topicPartitions]atomic.Int64 // How far the trimmed topic is known to have come.
}

// withTopics plays some faults under those clients, and then reads both topics from every node.
func withTopics(faults func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		l := &topicLoad{load: &load{cluster: c}}
		var stop func()
		l.writing, stop = context.WithCancel(context.Background())
		defer stop()
		c.clients, c.Topics = l.load, new(TopicRecord)
		l.createTopics()
		for _, door := range []string{"native", "http", "kafka"} {
			l.write("put-"+door, 3, func(a *actor) { l.puts(a, door) })
			l.write("trim-"+door, 1, func(a *actor) { l.trims(a, door) })
			l.write("scan-"+door, 2, func(a *actor) { l.scans(a, door) })
		}
		why, played := attempt(func() { c.sleep(2, 2); faults(c); c.settle() })
		stop()
		if l.writers.Wait(); !played {
			panic(unstaged(why))
		}
		l.lastScans()
	}
}

func topicFaults(c *cluster) {
	c.inTurn(
		func(n []*node) { c.during(c.down(n[0], c.relay()), c.short) },
		func(n []*node) { c.during(c.freeze(n[0], n[1]), func() { c.sleep(2, 3) }) },
		func(n []*node) { c.during(c.isolate(n[0], c.relay()), func() { c.sleep(3, 4) }) },
		func(n []*node) { c.ruin(wipe, nothing, n[0], c.relay()) },
		func(n []*node) { c.ruin(rollback, nothing, n[1], n[2]) },
		func(n []*node) { c.handover(n[1]); c.short() },
		func(n []*node) { c.during(c.down(c.everyone()...), c.short) },
		func(n []*node) { c.powerOff(c.everyone()...); c.start(c.everyone()...) },
	)
}

func (l *topicLoad) createTopics() {
	admin := l.franz("admin", 0)
	defer admin.Close()
	retention := fmt.Sprint(topicRetention.Milliseconds())
	request := &kmsg.CreateTopicsRequest{TimeoutMillis: 10000, Topics: []kmsg.CreateTopicsRequestTopic{
		{Topic: trimmedTopic, NumPartitions: topicPartitions, ReplicationFactor: -1},
		{Topic: expiringTopic, NumPartitions: topicPartitions, ReplicationFactor: -1, Configs: []kmsg.CreateTopicsRequestTopicConfig{{Name: "retention.ms", Value: &retention}}},
	}}
	for _, topic := range l.askKafka(admin, request).(*kmsg.CreateTopicsResponse).Topics {
		must(kerr.ErrorForCode(topic.ErrorCode))
	}
}

func (l *topicLoad) puts(a *actor, door string) {
	web, log, kafka := a.web(), a.connect("", time.Second), a.franz(a.name, 500*time.Millisecond)
	defer log.Close()
	defer kafka.Close()
	context.AfterFunc(a.ctx, func() { time.AfterFunc(3*time.Second, kafka.Close) }) // A record in flight waits for its answer without end.
	java := kgo.StickyKeyPartitioner(nil).ForTopic("")
	for a.pace(5) {
		a.mu.Lock()
		p := &Put{ID: len(a.Topics.Puts), Topic: pick(a, bothTopics), Door: door, Begin: a.now(), End: forever}
		a.Topics.Puts = append(a.Topics.Puts, p)
		a.mu.Unlock()
		partition := java.Partition(&kgo.Record{Key: p.key()}, topicPartitions)
		p.Stream = streamOf(p.Topic, int32(partition))
		switch door {
		case "native":
			receipt, err := log.Append(context.Background(), client.Record{Topic: p.Topic, Key: p.key(), Value: p.value()})
			if err == nil {
				p.Outcome, p.Offset, p.ReceiptsPartition = Saved, int64(receipt.Offset), receipt.Stream
			} else if errors.Is(err, client.ErrRefused) {
				p.Outcome = Refused
			}
		case "http":
			web.put(a, p)
		case "kafka":
			if r, err := kafka.ProduceSync(context.Background(), &kgo.Record{Topic: p.Topic, Key: p.key(), Value: p.value()}).First(); err == nil {
				p.Outcome, p.Offset, p.ReceiptsPartition = Saved, r.Offset, streamOf(r.Topic, r.Partition)
			}
		}
		if p.End = a.now(); p.Outcome == Saved && p.Topic == trimmedTopic {
			l.ends[partition].Store(p.Offset)
		}
	}
}

// put repeats a record round the nodes under one Idempotency-Key, at times even after it is saved.
func (w *web) put(a *actor, p *Put) {
	path := fmt.Sprintf("/v1/topics/%s?key=%s&timeout=%dms", p.Topic, p.key(), 10+a.fickle().Milliseconds())
	for tries, doubt := 0, false; tries < 4 && (p.Outcome != Saved || a.chance(0.1)); tries++ {
		var answer webAnswer
		code, _ := w.json(pick(a, a.everyone()), 1500*time.Millisecond, "POST", path, p.value(), &answer, "Idempotency-Key", fmt.Sprint("put-", p.ID))
		switch {
		case code == 200 && answer.Offset != nil && p.Outcome == Saved:
			a.probe("P152", *answer.Offset == p.Offset, "record %d was saved at offset %d, and its repeat at %d", p.ID, p.Offset, *answer.Offset)
		case code == 200 && answer.Offset != nil:
			p.Outcome, p.Offset, p.ReceiptsPartition = Saved, *answer.Offset, answer.Stream
		case p.Outcome == Saved:
			a.probe("P152", code != 422, "the true repeat of record %d was refused: %s", p.ID, answer.Detail)
		case answer.Outcome == "refused" && !doubt:
			p.Outcome = Refused
		default:
			p.Outcome, doubt = Unknown, true
		}
	}
}

func (l *topicLoad) trims(a *actor, door string) {
	web, log, kafka := a.web(), a.connect("", time.Second), a.franz(a.name, 500*time.Millisecond)
	defer log.Close()
	defer kafka.Close()
	for a.pace(150) {
		partition := a.dice.IntN(topicPartitions)
		trim := &Trim{Stream: streamOf(trimmedTopic, int32(partition)), Door: door, Begin: a.now(), End: forever}
		trim.Before = max(0, l.ends[partition].Load()-20-a.dice.Int64N(200))
		record(a.History, &a.Topics.Trims, trim)
		switch door {
		case "native":
			_, err := log.TrimPartition(context.Background(), trimmedTopic, partition, uint64(trim.Before))
			trim.Confirmed = err == nil
		case "http":
			path := fmt.Sprintf("/v1/trim/%s?partition=%d&before=%d&timeout=1s", trimmedTopic, partition, trim.Before)
			code, _ := web.json(pick(a, a.everyone()), 1500*time.Millisecond, "POST", path, nil, new(any))
			trim.Confirmed = code == 200
		case "kafka":
			ctx, cancel := context.WithTimeout(a.ctx, 2*time.Second)
			response, err := (&kmsg.DeleteRecordsRequest{TimeoutMillis: 1000, Topics: []kmsg.DeleteRecordsRequestTopic{{
				Topic: trimmedTopic, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Partition: int32(partition), Offset: trim.Before}},
			}}}).RequestWith(ctx, kafka)
			cancel()
			trim.Confirmed = err == nil && len(response.Topics) == 1 && len(response.Topics[0].Partitions) == 1 && response.Topics[0].Partitions[0].ErrorCode == 0
		}
		trim.End = a.now()
	}
}

func (l *topicLoad) scans(a *actor, door string) {
	web, log := a.web(), a.connect("", time.Second)
	defer log.Close()
	for a.pace(60) {
		s, n := &Scan{Door: door, Linearizable: door != "kafka" && a.chance(0.7)}, pick(a, a.everyone())
		if partition := a.dice.IntN(topicPartitions); a.chance(0.6) {
			s.Stream, s.From = streamOf(trimmedTopic, int32(partition)), max(0, l.ends[partition].Load()-a.dice.Int64N(300))
		} else {
			s.Topic = pick(a, bothTopics)
		}
		l.scan(s, n, log, web)
	}
}

func (l *topicLoad) scan(s *Scan, n *node, log *client.Client, web *web) {
	limit := map[bool]Time{false: 2 * time.Second, true: 20 * time.Second}[s.IsLast]
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	s.Node, s.Begin = n.id, l.now()
	switch s.Door {
	case "native":
		scanNative(ctx, s, log)
	case "http":
		web.scan(n, limit, s)
	case "kafka":
		l.scanKafka(s)
	}
	s.End = l.now()
	record(l.History, &l.Topics.Scans, s)
}

func scanNative(ctx context.Context, s *Scan, log *client.Client) {
	query := client.Query{Topics: []string{s.Topic}, Linearizable: s.Linearizable, Node: s.Node}
	if topic, partition := partitionOf(s.Stream); s.Stream != "" {
		query.Topics, query.Partitions, query.From = []string{topic}, []int{int(partition)}, client.AtOffset(uint64(s.From))
	}
	s.Whole = true
	for entry, err := range log.Read(ctx, query) {
		if s.Whole, s.Gone = err == nil, errors.Is(err, client.ErrGone); err == nil {
			s.Got = append(s.Got, got(entry.Stream, int64(entry.Offset), entry.Key, entry.Value))
		}
	}
}

func (w *web) scan(n *node, limit Time, s *Scan) {
	query := url.Values{"topic": {s.Topic}, "linearizable": {fmt.Sprint(s.Linearizable)}, "timeout": {(limit / 2).String()}}
	if topic, partition := partitionOf(s.Stream); s.Stream != "" {
		query["topic"], query["partition"], query["from_offset"] = []string{topic}, []string{fmt.Sprint(partition)}, []string{fmt.Sprint(s.From)}
	}
	var answer webAnswer
	code, garbled := w.json(n, limit, "GET", "/v1/read?"+query.Encode(), nil, &answer)
	s.Whole, s.Gone = code == 200 && w.c.probe("P13", garbled == nil, "%v ended in good order, but its body is not whole", s), code == 410
	for _, e := range answer.Entries {
		var key []byte
		if e.Key != nil {
			key = []byte(*e.Key)
		}
		s.Got = append(s.Got, got(e.Stream, e.Offset, key, []byte(e.Value)))
	}
}

// scanKafka polls for a moment with a fresh consumer, which never resets its offset. So it cannot tell that it has had everything.
func (l *topicLoad) scanKafka(s *Scan) {
	start := kgo.NoResetOffset().AtStart()
	wanted := kgo.ConsumeTopics(s.Topic)
	if topic, partition := partitionOf(s.Stream); s.Stream != "" {
		wanted = kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: {partition: kgo.NoResetOffset().At(s.From)}})
	}
	kafka := l.franz("scanner", time.Second, wanted, kgo.ConsumeResetOffset(start), kgo.FetchMaxWait(100*time.Millisecond))
	defer kafka.Close()
	s.Node = 0
	ctx, cancel := context.WithTimeout(context.Background(), Time(200+rand.IntN(600))*time.Millisecond)
	defer cancel()
	for ctx.Err() == nil && !s.Gone {
		fetches := kafka.PollFetches(ctx)
		for r := range fetches.RecordsAll() {
			s.Got = append(s.Got, got(streamOf(r.Topic, r.Partition), r.Offset, r.Key, r.Value))
		}
		fetches.EachError(func(_ string, _ int32, err error) { s.Gone = s.Gone || errors.Is(err, kerr.OffsetOutOfRange) })
	}
}

func (l *topicLoad) lastScans() {
	web, log := l.web(), l.connect("", 10*time.Second)
	defer log.Close()
	everywhere := func(topic string) {
		for _, n := range l.everyone() {
			for _, door := range []string{"native", "http"} {
				l.scan(&Scan{Topic: topic, Door: door, Linearizable: true, IsLast: true}, n, log, web)
			}
		}
	}
	everywhere(trimmedTopic)
	topic, err := log.Topic(context.Background(), expiringTopic)
	must(err)
	l.probe("P151", topic.Settings["retention.ms"] == fmt.Sprint(topicRetention.Milliseconds()), "the topic's settings are now %v", topic.Settings)
	// A record may stay a 32nd longer, and a few seconds.
	time.Sleep(topicRetention + 5*time.Second)
	everywhere(expiringTopic)

	_, err = log.Append(context.Background(), client.Record{Stream: trimmedTopic, Key: []byte("k")})
	l.probe("P149", errors.Is(err, client.ErrRefused), "a keyed append to a topic's bare name gave: %v", err)
	code, body := web.get(l.replicas()[0], "/v1/read?stream="+trimmedTopic)
	l.probe("P149", code == 400, "a read of a topic's bare name got status %d: %.200s", code, body)
}
