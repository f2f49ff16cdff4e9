package releases

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

// user speaks HTTP and Kafka's protocol, which every release understands.
type user struct {
	release
	t     *testing.T
	ctx   context.Context
	kafka *kgo.Client
	admin *kadm.Client
}

// The kinds of port, as package local lays them out.
const nativePorts, peerPorts, kafkaPorts, httpPorts = 0, 20, 40, 60

const replicas = 3

func (r release) address(kind, replica int) string {
	return fmt.Sprint("127.0.0.1:", r.port+kind+replica)
}

func (r release) connect(t *testing.T) user {
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	t.Cleanup(cancel)
	u := user{release: r, t: t, ctx: ctx}
	u.kafka = u.franz(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.ZstdCompression()))
	u.admin = kadm.NewClient(u.kafka)
	t.Cleanup(u.kafka.Close)
	return u
}

func (u user) franz(options ...kgo.Opt) *kgo.Client {
	options = append(options, kgo.SeedBrokers(u.address(kafkaPorts, 0)), kgo.MetadataMinAge(10*time.Millisecond))
	return localtest.Get(kgo.NewClient(options...))(u.t)
}

func (u user) await(what string, holds func() bool) {
	u.t.Helper()
	for ; !holds(); time.Sleep(10 * time.Millisecond) {
		if u.ctx.Err() != nil {
			u.t.Fatal("gave up waiting until", what)
		}
	}
}

// ask posts the body, if there is one, and decodes a successful answer.
func (u user) ask(replica int, path, body string, answer any) error {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	return u.send(method, replica, path, body, answer)
}

func (u user) send(method string, replica int, path, body string, answer any) error {
	url := "http://" + u.address(httpPorts, replica) + path
	request := localtest.Get(http.NewRequestWithContext(u.ctx, method, url, strings.NewReader(body)))(u.t)
	if request.Close = true; body != "" {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s: %s (%v)", path, response.Status, text, err)
	}
	return json.Unmarshal(text, answer)
}

// receipts are what it takes to repeat a round's numbered append and its idempotent batch, and how they were answered.
type receipts struct {
	Index, Offset               uint64
	Producer, Time, KafkaOffset int64
	TxnProducer                 int64 // Of the transaction that it left open.
}

// writeRound writes some of everything that the log stores.
func (u user) writeRound(round int) (r receipts) {
	t := u.t
	t.Helper()
	localtest.Must(t, u.appendNumbered(round, &r))
	localtest.Must(t, u.ask(0, "/v1/append", `{"entries": [{"stream": "orders", "value": "without a number"}]}`, new(any)))

	doomed := fmt.Sprint("doomed-", round)
	for topic, partitions := range map[string]int32{"shipments": 3, "ledger": 1, doomed: 2} {
		if _, err := u.admin.CreateTopic(u.ctx, partitions, -1, nil, topic); round == 0 || topic == doomed {
			localtest.Must(t, err)
		}
	}
	batches := 30
	if round == 0 {
		batches = 400 // So that the index of a partition outgrows the state, and goes into the log.
	}
	for i := range batches {
		record := &kgo.Record{
			Topic: "shipments", Partition: int32(min(i%10, 2)), Key: fmt.Append(nil, "HF-", i),
			Value: bytes.Repeat(fmt.Append(nil, round, i), 20), Headers: []kgo.RecordHeader{{Key: "by", Value: []byte("franz")}},
		}
		localtest.Must(t, u.kafka.ProduceSync(u.ctx, record).FirstErr())
	}
	localtest.Must(t, u.kafka.ProduceSync(u.ctx, &kgo.Record{Topic: doomed, Partition: 1, Value: []byte("x")}).FirstErr())
	localtest.Get(u.admin.DeleteTopic(u.ctx, doomed))(t)

	var starts, committed kadm.Offsets
	starts.Add(kadm.Offset{Topic: "shipments", Partition: 1, At: int64(3 + round)})
	localtest.Must(t, localtest.Get(u.admin.DeleteRecords(u.ctx, starts))(t).Error())
	committed.Add(kadm.Offset{Topic: "shipments", Partition: int32(round % 3), At: int64(10 + round), LeaderEpoch: -1, Metadata: "note"})
	localtest.Must(t, u.admin.CommitAllOffsets(u.ctx, "dispatch", committed))

	if u.hasFeatures {
		u.writeFeatures(round)
		r.TxnProducer = u.openTxn(round)
	}

	r.Producer = localtest.Get(kmsg.NewPtrInitProducerIDRequest().RequestWith(u.ctx, u.kafka))(t).ProducerID
	r.Time = time.Now().UnixMilli()
	r.KafkaOffset = localtest.Get(u.produceNumbered(r))(t)
	return r
}

func (u user) appendNumbered(round int, answer *receipts) error {
	return u.ask(0, "/v1/append", fmt.Sprintf(`{"client": "billing", "sequence": %d, "entries": [
		{"stream": "invoices", "key": "HF-%[1]d", "value": "120 €", "headers": [{"name": "by", "value": "billing"}]},
		{"stream": "orders", "value_base64": "AP8C"}, {"stream": "orders"}]}`, round+1), answer)
}

func (u user) produceNumbered(r receipts) (offset int64, err error) {
	const checksumAt, attributesAt, producerAt, countAt = 17, 21, 43, 57
	batch := wire.NewBatch(wire.Record{Time: r.Time, Value: fmt.Append(nil, "from ", r.Producer)})
	clear(batch[producerAt:countAt]) // The epoch and the sequence number are 0.
	binary.BigEndian.PutUint64(batch[producerAt:], uint64(r.Producer))
	binary.BigEndian.PutUint32(batch[checksumAt:], wire.Checksum(batch[attributesAt:]))
	request := &kmsg.ProduceRequest{Acks: -1, TimeoutMillis: 10_000, Topics: []kmsg.ProduceRequestTopic{
		{Topic: "ledger", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}},
	}}
	response, err := request.RequestWith(u.ctx, u.kafka.Broker(u.status(0).Leader))
	if err != nil {
		return 0, err
	}
	answer := response.Topics[0].Partitions[0]
	return answer.BaseOffset, kerr.ErrorForCode(answer.ErrorCode)
}

// retry repeats a round's numbered writes. Each gets its first answer, or may fail if there is no digest to compare it with.
func (u user) retry(round int, first receipts, hasDigests bool) {
	u.t.Helper()
	u.retryAppend(round, first, hasDigests)
	if offset, err := u.produceNumbered(first); err != nil && hasDigests || err == nil && offset != first.KafkaOffset {
		u.t.Errorf("the batch at offset %d is now answered with %d, %v", first.KafkaOffset, offset, err)
	}
}

func (u user) retryAppend(round int, first receipts, hasDigests bool) {
	u.t.Helper()
	var again receipts
	err := u.appendNumbered(round, &again)
	if !hasDigests && err != nil && strings.Contains(err.Error(), "unchecked") {
		return
	}
	if err != nil || again.Index != first.Index || again.Offset != first.Offset {
		u.t.Errorf("the append at index %d is now answered with %+v, %v", first.Index, again, err)
	}
}

type status struct {
	Leader   int
	Entries  uint64
	Archived int `json:"archived_segments"`
}

func (u user) status(replica int) (s status) {
	_ = u.ask(replica, "/v1/status", "", &s) // A replica that is not up yet has no leader.
	return s
}

// fill ends so many segments, each with an entry that is as large as one, and waits until as many more are archived.
func (u user) fill(segments int) {
	u.t.Helper()
	goal := u.status(0).Archived + segments
	for i := range segments {
		body := fmt.Sprintf(`{"entries": [{"stream": "filler", "value": "%d%s"}]}`, i, strings.Repeat("x", wire.MaxEntryBytes-2))
		localtest.Must(u.t, u.ask(0, "/v1/append", body, new(any)))
	}
	u.await("the segments are archived", func() bool { return u.status(0).Archived >= goal })
}

// contents is all that a user can see, as lists of text under names.
type contents map[string][]string

const wholeLog = "the log"

func (u user) expect(want contents) {
	u.t.Helper()
	for replica := range replicas {
		got := u.contents(replica)
		for name := range want {
			requireEqual(u.t, fmt.Sprintf("at replica %d, %s", replica+1, name), got[name], want[name])
		}
	}
}

func (u user) contents(replica int) contents {
	t := u.t
	t.Helper()
	var client struct {
		Last int `json:"last_sequence"`
	}
	localtest.Must(t, u.ask(replica, "/v1/clients/billing", "", &client))
	all := contents{
		wholeLog: u.read(replica, ""), "orders": u.read(replica, "&stream=orders"), "invoices": u.read(replica, "&stream=invoices"),
		"the last sequence number": {fmt.Sprint(client.Last)},
		"topics":                   localtest.Get(u.admin.ListTopics(u.ctx))(t).Names(),
	}
	for _, o := range localtest.Get(u.admin.FetchOffsets(u.ctx, "dispatch"))(t).Sorted() {
		all["committed offsets"] = append(all["committed offsets"], fmt.Sprintln(o.Topic, o.Partition, o.At, o.Metadata, o.Err))
	}
	all["topics"] = slices.DeleteFunc(all["topics"], func(name string) bool { return name == "_all" })
	if u.hasFeatures {
		u.addFeatures(replica, all)
	}
	ends := localtest.Get(u.admin.ListEndOffsets(u.ctx, "shipments", "ledger"))(t)
	localtest.Get(u.admin.ListStartOffsets(u.ctx, "shipments", "ledger"))(t).Each(func(start kadm.ListedOffset) {
		end, _ := ends.Lookup(start.Topic, start.Partition)
		all[fmt.Sprint(start.Topic, "/", start.Partition)] = u.consume(start, end.Offset)
	})
	return all
}

func (u user) read(replica int, query string) (lines []string) {
	u.t.Helper()
	var answer struct {
		Entries []struct {
			Index, Offset, Time uint64
			Stream              string
			Key, Value, Headers json.RawMessage
			Binary              string `json:"value_base64"`
		}
	}
	localtest.Must(u.t, u.ask(replica, "/v1/read?linearizable"+query, "", &answer))
	for _, e := range answer.Entries {
		lines = append(lines, fmt.Sprintf("%d %s@%d at %d: %s %.20s%s %s %.8x",
			e.Index, e.Stream, e.Offset, e.Time, e.Key, e.Value, e.Binary, e.Headers, sha256.Sum256(e.Value)))
	}
	return lines
}

func (u user) consume(start kadm.ListedOffset, end int64) []string {
	u.t.Helper()
	consumer := u.franz(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{start.Topic: {start.Partition: kgo.NewOffset().AtStart()}}))
	defer consumer.Close()
	lines := []string{fmt.Sprint("from ", start.Offset, " to ", end)}
	for next := start.Offset; next < end; {
		fetches := consumer.PollFetches(u.ctx)
		localtest.Must(u.t, fetches.Err())
		for r := range fetches.RecordsAll() {
			lines = append(lines, fmt.Sprintf("%d at %d: %s %s %s", r.Offset, r.Timestamp.UnixMilli(), r.Key, r.Value, r.Headers))
			next = r.Offset + 1
		}
	}
	return lines
}
