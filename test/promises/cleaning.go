package main

// Compaction, collections and erasure. Like those of topics.go, these clients
// start once the final log has been read, and keep a record of their own.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
)

const (
	storePrefix                            = "store-"
	compactedTopic, keptTopic, piecedTopic = storePrefix + "table", storePrefix + "kept", storePrefix + "large"
	tombstoneLife                          = 8 * time.Second
	valueMark                              = "<item "
)

var (
	cleanedStreams = []string{compactedTopic, compactedTopic + "#1", keptTopic, keptTopic + "#1", storePrefix + "cart/0", storePrefix + "cart/1"}
	piecedStreams  = []string{piecedTopic, piecedTopic + "#1"}
)

// Store is all that those clients sent and got back.
type Store struct {
	Streams  []string
	Items    []*Item // By ID.
	Erasures []*Erasure
	Looks    []*Look
	Searches []*Search
}

// Item is one keyed record. A header has its ID, since a tombstone has no value.
type Item struct {
	ID, Size          int
	Stream, Key, Door string
	IsTombstone       bool
	Transaction       int // From 1, if it is in one.
	Begin, End        Time
	Outcome           Outcome
	Offset            int64 // -1 if not given.
}

// Erasure is of one key in a stream, or else of a range of its offsets.
type Erasure struct {
	Stream, Key string
	From, Until int64
	Begin, End  Time
	Confirmed   bool
}

// Look is one read from the oldest entry: of a stream, or with none of all by their prefix.
type Look struct {
	Stream, Door                string
	Node                        int
	Begin, End                  Time
	Whole, Linearizable, IsLast bool
	Trouble                     string
	Got                         []Got
}

// Search lists the items whose bytes were in a directory, once every erasure was said to be done.
type Search struct {
	Directory string
	Found     map[int]string // The file of each.
}

func (i *Item) String() string {
	return fmt.Sprintf("item %d [%s, key %s, tombstone %v, %s, %s to %s]", i.ID, i.Stream, i.Key, i.IsTombstone, i.Door, seconds(i.Begin), seconds(i.End))
}

func (l *Look) String() string {
	return fmt.Sprintf("the read of %q [%s, node %d, %s to %s, %d entries] %s", l.Stream, l.Door, l.Node, seconds(l.Begin), seconds(l.End), len(l.Got), l.Trouble)
}

func (i *Item) value() []byte {
	if i.IsTombstone {
		return nil
	}
	return fmt.Appendf(nil, "%s%d>%s", valueMark, i.ID, filler(i.ID, 0, i.Size))
}

func (i *Item) kafka() *kgo.Record {
	topic, partition := partitionOf(i.Stream)
	return &kgo.Record{Topic: topic, Partition: partition, Key: []byte(i.Key), Value: i.value(), Headers: []kgo.RecordHeader{{Key: "id", Value: fmt.Append(nil, i.ID)}}}
}

func isPartition(stream string) bool { return !strings.Contains(stream, "/") }

func (h *History) newItem(i *Item) *Item {
	h.mu.Lock()
	defer h.mu.Unlock()
	i.ID, i.Begin, i.End, i.Offset = len(h.Store.Items), h.now(), forever, -1
	h.Store.Items = append(h.Store.Items, i)
	return i
}

func (h *History) seeItem(stream string, offset int64, id string, key, value []byte) Got {
	h.mu.Lock()
	items := h.Store.Items
	h.mu.Unlock()
	n, err := strconv.Atoi(id)
	if err != nil || n < 0 || n >= len(items) || items[n].Key != string(key) || !bytes.Equal(items[n].value(), value) {
		n = -1
	}
	return Got{stream, offset, n}
}

// underClients plays some faults under the clients that begin starts, and waits for those to end.
func underClients(c *cluster, begin func(*load), faults func(*cluster)) {
	l := &load{cluster: c}
	l.writing, l.stopWriting = context.WithCancel(context.Background())
	c.clients = l
	defer both(l.stopWriting, l.writers.Wait)()
	begin(l)
	c.sleep(2, 2)
	faults(c)
	c.settle()
}

func createPair(c *cluster, topic string, settings ...string) {
	admin := c.franz("admin", 0)
	defer admin.Close()
	wanted := kmsg.CreateTopicsRequestTopic{Topic: topic, NumPartitions: 2, ReplicationFactor: -1}
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		wanted.Configs = append(wanted.Configs, kmsg.CreateTopicsRequestTopicConfig{Name: name, Value: &value})
	}
	request := &kmsg.CreateTopicsRequest{TimeoutMillis: 10000, Topics: []kmsg.CreateTopicsRequestTopic{wanted}}
	must(kerr.ErrorForCode(c.askKafka(admin, request).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode))
}

func underStore(c *cluster, faults func(*cluster)) {
	c.Store = &Store{Streams: cleanedStreams}
	createPair(c, keptTopic)
	createPair(c, compactedTopic, "cleanup.policy=compact", "segment.ms=1000", "min.cleanable.dirty.ratio=0.1", fmt.Sprint("delete.retention.ms=", tombstoneLife.Milliseconds()))
	underClients(c, func(l *load) {
		for _, door := range []string{"native", "http", "kafka"} {
			l.write("store-"+door, 3, func(a *actor) { a.storeItems(door) })
			l.write("look-"+door, 2, func(a *actor) { a.looks(door, 60) })
		}
		l.write("store-transaction", 1, (*actor).storeInTransactions)
		l.write("reread", 3, (*actor).reread)
	}, faults)
}

// cleaning erases all the time, so one collection follows another, and each copies the final log too.
func cleaning(faults func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		underStore(c, func(c *cluster) { c.clients.write("erase", 1, (*actor).erase); faults(c) })
		awaitErasures(c)
		lastLooks(c)
		if c.plan.archive {
			restoreAll(c)
			c.search("archive/")
			lastLooks(c)
		}
	}
}

func cleaningFaults(c *cluster) {
	topicFaults(c)
	for range 5 { // One of the followers is the cleaner.
		n := c.ranked()[1:3]
		c.powerOff(n...)
		c.start(n...)
		c.settle()
		c.sleep(1, 3)
	}
	emptyEach(c)
	c.settle()
	n := []*node{c.ranked()[1], c.relay()}
	backups := both(oldCopy(c, n[0]), rollback(c, n[1])) // They will hold what has been erased since.
	c.sleep(10, 12)
	c.during(c.down(n...), backups)
}

// restoreAll waits for a quiet log to reach the archive, loses every disk, and restores.
func restoreAll(c *cluster) {
	awaitArchive(c)
	loseAll(c)
}

func awaitArchive(c *cluster) {
	c.sleep(6, 6)
	c.await(30*time.Second, c.replicas(), func(_ *node, s *status) bool { return s.Archive.Lag == 0 })
}

func loseAll(c *cluster) {
	c.kill(c.everyone()...)
	for _, lost := range c.replicas() {
		wipe(c, lost)()
	}
	c.RestoredAt = c.now()
	reseed(c, c.takeOver(c.replicas()[0].config(), "restored.seed")...)
}

func (a *actor) drawItems(door string) (items []*Item) {
	stream := pick(a, cleanedStreams)
	if door == "kafka" && !isPartition(stream) || a.chance(0.4) {
		stream = pick(a, cleanedStreams[:2])
	}
	for range 1 + a.dice.IntN(5) {
		key := fmt.Sprint("key-", int(a.now().Seconds())*3+a.dice.IntN(30)) // Keys fall out of use, so their last values must last.
		items = append(items, a.newItem(&Item{Stream: stream, Key: key, Door: door, Size: a.dice.IntN(400), IsTombstone: a.chance(0.1)}))
	}
	return items
}

func (a *actor) storeItems(door string) {
	web, log := a.web(), a.connect("", time.Second)
	kafka := a.franz(a.name, 500*time.Millisecond, kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerBatchCompression(pick(a, []kgo.CompressionCodec{kgo.NoCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()})))
	defer log.Close()
	defer kafka.Close()
	context.AfterFunc(a.ctx, func() { time.AfterFunc(3*time.Second, kafka.Close) })
	for a.pace(15) {
		items := a.drawItems(door)
		outcome, first := Unknown, int64(-1)
		switch door {
		case "native":
			outcome, first = storeNative(log, items)
		case "http":
			outcome, first = web.store(pick(a, a.everyone()), items)
		case "kafka":
			produceItems(kafka, items, func(i *Item, offset int64) { i.Outcome, i.Offset, i.End = Saved, offset, a.now() })
			continue
		}
		for k, i := range items {
			if i.Outcome, i.End = outcome, a.now(); outcome == Saved {
				i.Offset = first + int64(k)
			}
		}
	}
}

// storeInTransactions leaves a second copy of each item, the staged one, for an erasure to overlook.
func (a *actor) storeInTransactions() {
	for a.pace(30) {
		kafka := a.franz(a.name, time.Second, kgo.TransactionalID(a.name), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))
		life := time.AfterFunc(10*time.Second, kafka.Close)
		for a.pace(30) && kafka.BeginTransaction() == nil {
			var staged []*Item
			items := a.drawItems("kafka")
			produceItems(kafka, items, func(i *Item, _ int64) { record(a.History, &staged, i) })
			if a.pace(30); len(staged) < len(items) || kafka.EndTransaction(context.Background(), kgo.TryCommit) != nil {
				break
			}
			for _, i := range items {
				i.Outcome, i.End = Saved, a.now()
			}
		}
		life.Stop()
		kafka.Close()
	}
}

func produceItems(kafka *kgo.Client, items []*Item, taken func(*Item, int64)) {
	var pending sync.WaitGroup
	for _, i := range items {
		pending.Add(1)
		kafka.Produce(context.Background(), i.kafka(), func(r *kgo.Record, err error) {
			if err == nil {
				taken(i, r.Offset)
			}
			pending.Done()
		})
	}
	pending.Wait()
}

func outcomeOf(err error) Outcome {
	switch {
	case err == nil:
		return Saved
	case errors.Is(err, client.ErrRefused):
		return Refused
	}
	return Unknown
}

func storeNative(log *client.Client, items []*Item) (Outcome, int64) {
	var records []client.Record
	for _, i := range items {
		r := client.Record{Stream: i.Stream, Key: []byte(i.Key), Value: i.value(), Headers: []client.Header{{Name: "id", Value: fmt.Append(nil, i.ID)}}}
		if topic, partition := partitionOf(i.Stream); isPartition(i.Stream) {
			r.Stream, r.Topic, r.Partition = "", topic, new(int(partition))
		}
		records = append(records, r)
	}
	receipt, err := log.Append(context.Background(), records...)
	return outcomeOf(err), int64(receipt.Offset)
}

func (w *web) store(n *node, items []*Item) (Outcome, int64) {
	var entries []map[string]any
	for _, i := range items {
		entry := map[string]any{"key": i.Key, "headers": []webHeader{{"id", fmt.Sprint(i.ID)}}}
		if isPartition(i.Stream) {
			entry["topic"], entry["partition"] = partitionOf(i.Stream)
		} else {
			entry["stream"] = i.Stream
		}
		if entries = append(entries, entry); !i.IsTombstone {
			entry["value"] = string(i.value())
		}
	}
	body, _ := json.Marshal(map[string]any{"entries": entries})
	var answer webAnswer
	if code, _ := w.json(n, 1500*time.Millisecond, "POST", "/v1/append?timeout=1s", body, &answer); code == 200 && answer.Offset != nil {
		return Saved, *answer.Offset
	}
	return map[string]Outcome{"refused": Refused}[answer.Outcome], -1
}

func (a *actor) erase() {
	log := a.connect("", 3*time.Second)
	defer log.Close()
	for a.pace(200) {
		e := &Erasure{Stream: pick(a, cleanedStreams), End: forever}
		what := client.Erasure{Name: e.Stream}
		if topic, partition := partitionOf(e.Stream); isPartition(e.Stream) {
			what.Name, what.Partitions = topic, []int{int(partition)}
		}
		if end, err := log.End(a.ctx, e.Stream); err != nil || end.Offsets[0] < 20 {
			continue
		} else if a.chance(0.5) {
			e.Key = fmt.Sprint("key-", a.dice.IntN(int(a.now().Seconds())*3+30))
			what.Key = []byte(e.Key)
		} else {
			e.From = a.dice.Int64N(int64(end.Offsets[0]) - 10)
			if e.Until = e.From + 1 + a.dice.Int64N(10); a.chance(0.2) {
				e.From, e.Until = 0, 1+e.Until/8
			}
			what.From, what.Until = uint64(e.From), uint64(e.Until)
		}
		e.Begin = a.now()
		record(a.History, &a.Store.Erasures, e)
		_, _, err := log.Erase(context.Background(), what)
		e.End, e.Confirmed = a.now(), err == nil
	}
}

// reread reads parts of the final log again, for the judge of the whole log. Nobody has removed any of that.
func (a *actor) reread() {
	log, length := a.connect("", time.Second), int64(a.finalEnd())
	defer log.Close()
	for a.pace(20) {
		entry := pick(a, a.Final)
		r := &Read{Who: a.name, Node: pick(a, a.everyone()).id, Start: "index", From: int64(entry.Index), Until: min(length, int64(entry.Index)+1+a.dice.Int64N(1000))}
		if a.chance(0.7) {
			r.Streams = []string{allStreams[entry.Stream]}
		}
		if stamp := a.Appends[entry.Append].Stamp; stamp != 0 && a.chance(0.3) {
			r.Start, r.From = "time", stamp
		} else if r.Streams != nil && a.chance(0.5) {
			r.Start, r.From = "offset", int64(entry.Offset)
		}
		ctx, cancel := context.WithTimeout(a.ctx, 2*time.Second)
		a.readNative(ctx, log, r, nil)
		cancel()
	}
}

// awaitErasures runs the command for one more erasure, which returns after all earlier ones, and then searches every file.
func awaitErasures(c *cluster) {
	e := record(c.History, &c.Store.Erasures, &Erasure{Stream: cleanedStreams[5], From: 1, Until: 9, Begin: c.now()})
	out, code := c.command(2*time.Minute, "", "erase", e.Stream, "--from", "1", "--until", "9", "--addr", c.addr())
	e.End, e.Confirmed = c.now(), code == 0
	if c.note("erase: %s", out); !c.probe("P168", e.Confirmed, "with every node sound, erase exited with %d: %s", code, out) {
		return
	}
	for _, n := range c.everyone() {
		c.search(n.data())
	}
	c.search("archive/")
}

func (c *cluster) search(directory string) {
	s := record(c.History, &c.Store.Searches, &Search{directory, map[int]string{}})
	filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // It may be a directory, or have just been deleted.
		for _, rest := range bytes.Split(data, []byte(valueMark))[1:] {
			number, _, isWhole := bytes.Cut(rest[:min(len(rest), 10)], []byte(">"))
			if id, err := strconv.Atoi(string(number)); isWhole && err == nil {
				s.Found[id] = path
			}
		}
		return nil
	})
}

func (a *actor) looks(door string, every float64) {
	web, log := a.web(), a.connect("", time.Second)
	defer log.Close()
	for a.pace(every) {
		l := &Look{Stream: pick(a, a.Store.Streams), Door: door, Linearizable: door != "kafka" && a.chance(0.7)}
		if door == "kafka" && !isPartition(l.Stream) {
			continue
		} else if door != "kafka" && a.chance(0.1) {
			l.Stream = ""
		}
		a.look(l, pick(a, a.everyone()), log, web)
	}
}

func lastLooks(c *cluster) { lastLooksBy(c, "native", "http") }

// lastLooksBy reads every stream at every node by these doors, and each partition by Kafka's too.
func lastLooksBy(c *cluster, doors ...string) {
	web, log := c.web(), c.connect("", 10*time.Second)
	defer log.Close()
	for _, stream := range append([]string{""}, c.Store.Streams...) {
		for _, n := range slices.DeleteFunc(c.everyone(), func(n *node) bool { return !n.running() }) {
			for _, door := range doors {
				c.look(&Look{Stream: stream, Door: door, Linearizable: true, IsLast: true}, n, log, web)
			}
		}
		if stream != "" && isPartition(stream) {
			c.look(&Look{Stream: stream, Door: "kafka", Linearizable: true, IsLast: true}, c.replicas()[0], log, web)
		}
	}
	for _, n := range c.replicas() {
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		r := c.readNative(ctx, log, &Read{Who: "the final log again", Node: n.id, Start: "index", Until: int64(c.finalEnd())}, nil)
		cancel()
		c.probe("P167", r.Whole, "%v failed: %s", r, r.Reason)
	}
}

func (c *cluster) look(l *Look, n *node, log *client.Client, web *web) {
	limit := map[bool]Time{false: 3 * time.Second, true: 30 * time.Second}[l.IsLast]
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	l.Node, l.Begin = n.id, c.now()
	query := client.Query{Node: n.id, Linearizable: l.Linearizable, OnRemoved: func(client.Removal) {}}
	values := url.Values{"linearizable": {fmt.Sprint(l.Linearizable)}}
	switch topic, partition := partitionOf(l.Stream); {
	case l.Stream == "":
		query.Prefix, values["prefix"] = storePrefix, []string{storePrefix}
	case isPartition(l.Stream):
		query.Topics, query.Partitions = []string{topic}, []int{int(partition)}
		values["topic"], values["partition"] = query.Topics, []string{fmt.Sprint(partition)}
	default:
		query.Streams, values["stream"] = []string{l.Stream}, []string{l.Stream}
	}
	var err error
	switch l.Door {
	case "native":
		err = lookNative(c, ctx, l, log, query)
	case "http":
		err = web.look(l, n, limit, values)
	case "kafka":
		err = lookKafka(c, ctx, l, log)
	}
	if l.Whole, l.End = err == nil, c.now(); err != nil {
		l.Trouble = err.Error()
	}
	record(c.History, &c.Store.Looks, l)
}

func lookNative(c *cluster, ctx context.Context, l *Look, log *client.Client, query client.Query) error {
	for e, err := range log.Read(ctx, query) {
		if err != nil {
			return err
		}
		var id string
		for _, h := range e.Headers {
			id += string(h.Value)
		}
		l.Got = append(l.Got, c.seeItem(e.Stream, int64(e.Offset), id, e.Key, e.Value))
	}
	return nil
}

func (w *web) look(l *Look, n *node, limit Time, query url.Values) error {
	var answer webAnswer
	if code, garbled := w.json(n, limit, "GET", "/v1/read?"+query.Encode(), nil, &answer); code != 200 || garbled != nil {
		return fmt.Errorf("status %d: %s %v", code, answer.Detail, garbled)
	}
	for _, e := range answer.Entries {
		var id, key string
		for _, h := range e.Headers {
			id += h.Value
		}
		if e.Key != nil {
			key = *e.Key
		}
		l.Got = append(l.Got, w.c.seeItem(e.Stream, e.Offset, id, []byte(key), []byte(e.Value)))
	}
	return nil
}

// lookKafka reads up to the stream's end, as kafka.md advises for a linearizable read.
func lookKafka(c *cluster, ctx context.Context, l *Look, log *client.Client) error {
	end, err := log.End(ctx, l.Stream)
	if l.Node = 0; err != nil {
		return err
	}
	topic, partition := partitionOf(l.Stream)
	kafka := c.franz("looker", time.Second, kgo.FetchMaxWait(100*time.Millisecond),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: {partition: kgo.NoResetOffset().AtStart()}}))
	defer kafka.Close()
	for next := int64(0); next < int64(end.Offsets[0]) && err == nil; {
		fetches := kafka.PollFetches(ctx)
		for r := range fetches.RecordsAll() {
			var id string
			for _, h := range r.Headers {
				id += string(h.Value)
			}
			l.Got, next = append(l.Got, c.seeItem(l.Stream, r.Offset, id, r.Key, r.Value)), r.Offset+1
		}
		err = fetches.Err()
	}
	return err
}
