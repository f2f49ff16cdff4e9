package kafka

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// afterAbort is a producer from before KIP-890 that has aborted a transaction, and added each partition of "out" to the next.
type afterAbort struct {
	control line
	name    string
	id      int64
	begin   kmsg.Request
}

func (c *cluster) beginAfterAbort(partitions int32) afterAbort {
	c.createTopic("out", partitions)
	p := afterAbort{control: c.dial(c.leader()), name: "writer"}
	p.id = p.control.ask(&kmsg.InitProducerIDRequest{TransactionalID: &p.name, TransactionTimeoutMillis: 60_000}).(*kmsg.InitProducerIDResponse).ProducerID
	topic := kmsg.AddPartitionsToTxnRequestTopic{Topic: "out"}
	for partition := range partitions {
		topic.Partitions = append(topic.Partitions, partition)
	}
	p.begin = &kmsg.AddPartitionsToTxnRequest{TransactionalID: p.name, ProducerID: p.id, Topics: []kmsg.AddPartitionsToTxnRequestTopic{topic}}
	p.control.ask(p.begin)
	p.end(false)
	p.control.ask(p.begin)
	return p
}

func (p afterAbort) end(commit bool) {
	response := p.control.ask(&kmsg.EndTxnRequest{TransactionalID: p.name, ProducerID: p.id, Commit: commit})
	localtest.Must(p.control.t, kerr.ErrorForCode(response.(*kmsg.EndTxnResponse).ErrorCode))
}

// produce has the first batch of each of so many partitions.
func (p afterAbort) produce(first, count int32, value string) *kmsg.ProduceRequest {
	const attributesAt, transactional = 22, 0x10
	batch := wire.NewBatch(wire.Record{Value: []byte(value)})
	batch[attributesAt] |= transactional
	batch.Mark(wire.Producer{ID: uint64(p.id)})
	topic := kmsg.ProduceRequestTopic{Topic: "out"}
	for i := range count {
		topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: first + i, Records: batch})
	}
	return &kmsg.ProduceRequest{Version: 8, Acks: -1, TransactionID: &p.name, Topics: []kmsg.ProduceRequestTopic{topic}}
}

func (p afterAbort) offsets() kmsg.Request {
	return &kmsg.TxnOffsetCommitRequest{TransactionalID: p.name, ProducerID: p.id, Group: "g", Topics: []kmsg.TxnOffsetCommitRequestTopic{
		{Topic: "out", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: 7}}},
	}}
}

func TestAnAbortedTransactionsLateRequestsDoNotJoinTheNext(t *testing.T) {
	c := startCluster(t)
	p := c.beginAfterAbort(2)
	stalled, live := c.dial(c.leader()), c.dial(c.leader())
	stalled.ask(p.produce(1, 1, "given up"))
	stalled.ask(p.produce(0, 1, "given up"))
	for _, node := range c.Nodes() {
		c.dial(node).ask(p.offsets())
	}
	live.ask(p.produce(0, 1, "wanted"))
	live.ask(p.produce(0, 1, "wanted"))
	p.end(true)
	if offsets := localtest.Get(c.admin().FetchOffsets(c.ctx, "g"))(t); len(offsets) > 0 {
		t.Errorf("the group has %v", offsets)
	}
	if got := append(c.partition("out", 0), c.partition("out", 1)...); len(got) != 1 || string(got[0].Value) != "wanted" {
		t.Errorf("the topic has %+v", got)
	}
}

func TestALateLongProduceIsNotTakenForItsOwnRetry(t *testing.T) {
	c := startCluster(t)
	p := c.beginAfterAbort(20)
	request := p.produce(0, 20, strings.Repeat("x", 900_000))
	request.Version = 7 // As from kafkajs, whose retry need have nothing in common with its first try.
	stalled := c.dial(c.leader())
	for half := range slices.Chunk(encode(request), 9<<20) {
		localtest.Get(stalled.Write(half))(t)
		time.Sleep(time.Second)
	}
	stalled.receive(request)
	p.end(true)
	if got := c.partition("out", 19); len(got) > 0 {
		t.Error("a batch that was given up was committed")
	}
}

// sarama takes most of its refused batches to other nodes.
func TestARetryIsKnownAfterManyRefusalsThatWereNotRepeated(t *testing.T) {
	c := startCluster(t)
	p, live := c.beginAfterAbort(600), c.dial(c.leader())
	live.ask(p.produce(1, 599, "sent elsewhere"))
	live.ask(p.produce(0, 1, "wanted"))
	live.ask(p.produce(0, 1, "wanted"))
	p.end(true)
	if got := c.partition("out", 0); len(got) != 1 {
		t.Errorf("the partition has %+v", got)
	}
}

func (c *cluster) dialAsSarama() (lines []line) {
	for _, node := range c.Nodes() {
		lines = append(lines, c.dial(node))
		lines[len(lines)-1].ask(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "sarama", ClientSoftwareVersion: "1"})
	}
	return lines
}

// Each of sarama's tries can go to another node, and it has four.
func TestSaramaIsRefusedOnlyAPartitionsFirstBatchAfterAnAbort(t *testing.T) {
	c := startCluster(t)
	p, lines := c.beginAfterAbort(2), c.dialAsSarama()
	expect := func(isTaken bool, l line, partition int32, sequence uint32) {
		t.Helper()
		request := p.produce(partition, 1, "v")
		wire.Batch(request.Topics[0].Partitions[0].Records).Mark(wire.Producer{ID: uint64(p.id), Sequence: sequence})
		if code := l.ask(request).(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode; (code == 0) != isTaken {
			t.Errorf("it got code %d", code)
		}
	}
	expect(false, lines[0], 0, 0)
	expect(true, p.control, 0, 0)
	expect(true, lines[1], 0, 1)
	expect(false, lines[1], 1, 0)
	expect(false, c.dial(c.leader()), 0, 2) // Another library may have given this number before the abort too.
	p.end(true)
	p.control.ask(p.begin)
	expect(true, lines[2], 0, 2)
	p.end(false)
	p.control.ask(p.begin)
	expect(false, lines[2], 0, 3)
}

func TestKafkaJSMayMoveWithoutARetryLongAfterAnAbort(t *testing.T) {
	bug, c := knownbug.Expect(t, "K10c"), startCluster(t)
	p := c.beginAfterAbort(1)
	p.control.ask(p.produce(0, 1, "first"))
	p.end(true)
	p.control.ask(p.begin)
	second := p.produce(0, 1, "second")
	second.Version = 7
	wire.Batch(second.Topics[0].Partitions[0].Records).Mark(wire.Producer{ID: uint64(p.id), Sequence: 1})
	if code := c.dial(c.leader()).ask(second).(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode; code != 0 {
		bug.Errorf("it got code %d", code)
	}
}

func leadersOf(lines []line, topic string) map[int32]bool {
	named := map[int32]bool{}
	request := &kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}}
	for _, l := range lines { // All at once, since the answer changes after wire.TxnDoorLife.
		l.send(request)
	}
	for _, l := range lines {
		response := l.receive(request)
		if response == nil {
			l.t.Fatalf("%v hung up when asked who leads %s", l.RemoteAddr(), topic)
		}
		named[response.(*kmsg.MetadataResponse).Topics[0].Partitions[0].Leader] = true
	}
	return named
}

// sarama asks any node who leads, and would be refused once at each that it was sent to. It may not reach them all.
func TestAfterAnAbortSaramaIsSentToWhereItAddedItsPartitions(t *testing.T) {
	c := startCluster(t)
	c.createTopic("other", 1)
	p, lines := c.beginAfterAbort(2), c.dialAsSarama()
	for i, node := range c.Nodes() {
		p.end(false)
		p.control = lines[i]
		p.control.ask(p.begin)
		if got := leadersOf(lines, "out"); len(got) != 1 || !got[int32(node.ID())] {
			t.Errorf("it reached node %d, and is sent to %v", node.ID(), got)
		}
	}
	if got := leadersOf(lines, "other"); len(got) != len(lines) {
		t.Errorf("only %v named themselves for another topic", got)
	}
	time.Sleep(3 * time.Second)
	if got := leadersOf(lines, "out"); len(got) != len(lines) {
		t.Errorf("only %v name themselves again, so a client that cannot reach them is stuck", got)
	}
}

func TestSaramaGoesOnAfterAborts(t *testing.T) {
	c := startCluster(t)
	c.createTopic("out", 1)
	settings := sarama.NewConfig()
	settings.Producer.Idempotent, settings.Producer.RequiredAcks, settings.Producer.Return.Successes = true, sarama.WaitForAll, true
	settings.Producer.Transaction.ID, settings.Net.MaxOpenRequests = "sarama", 1
	client := localtest.Get(sarama.NewClient(c.brokers, settings))(t)
	defer client.Close()
	producer := localtest.Get(sarama.NewSyncProducerFromClient(client))(t)
	defer producer.Close()
	var want []string
	for round := range 8 {
		group, commits := "g"+strconv.Itoa(round), round%2 == 1
		var messages []*sarama.ProducerMessage
		for i := range 200 {
			value := strconv.Itoa(1000*round + i)
			if messages = append(messages, &sarama.ProducerMessage{Topic: "out", Value: sarama.StringEncoder(value)}); commits {
				want = append(want, value)
			}
		}
		localtest.Must(t, producer.BeginTxn())
		localtest.Must(t, producer.SendMessages(messages))
		localtest.Must(t, producer.AddOffsetsToTxn(map[string][]*sarama.PartitionOffsetMetadata{"out": {{Offset: 7}}}, group))
		if commits {
			localtest.Must(t, producer.CommitTxn())
			c.requireOffset(group, "out", 7)
		} else {
			localtest.Must(t, producer.AbortTxn())
		}
	}
	c.requireValues("out", want...)
}

// A request for metadata does not say whose it is, so others are sent there too, and may not reach that node.
func TestNobodyIsSentToACoordinatorOnceItsPartitionsHaveHadABatch(t *testing.T) {
	c := startCluster(t)
	p, lines := c.beginAfterAbort(2), c.dialAsSarama()
	for partition, want := range []int{1, len(lines)} {
		p.control.ask(p.produce(int32(partition), 1, "v"))
		if got := leadersOf(lines, "out"); len(got) != want {
			t.Errorf("after a batch for partition %d, clients are sent to %v", partition, got)
		}
	}
}

// dealsSoFar is how many times the coordinators' shards have been dealt.
func (c *cluster) dealsSoFar() (deals uint64) {
	c.eventually("the leader gives its catalog", func() bool {
		leader := c.leader().Config
		connection := localtest.Get(socket.DialTCP(c.ctx, leader.Addr))(c.t)
		defer connection.Close()
		hello := &wire.Hello{Version: wire.ProtocolVersion, Cluster: leader.Cluster}
		localtest.Must(c.t, socket.Write[wire.Message](connection, hello, &wire.CatalogRequest{ID: 1, Linearizable: true, WithCoordinators: true}))
		for reader := socket.NewReader(connection, nil); ; {
			switch reply := localtest.Get(reader.Next())(c.t).(type) {
			case *wire.Catalog:
				deals = reply.Coordinators.Deals
				return true
			case *wire.Result:
				return false
			}
		}
	})
	return deals
}

func (p afterAbort) coordinatorOf(group string) int32 {
	return p.control.ask(&kmsg.FindCoordinatorRequest{CoordinatorKey: group}).(*kmsg.FindCoordinatorResponse).NodeID
}

// sendOffsets reports whether the node says that it is not the group's coordinator. Like kafkajs, it waits for one that is loading.
func (c *cluster) sendOffsets(p afterAbort, to line, group string) (hasMoved bool) {
	request, code := p.offsets().(*kmsg.TxnOffsetCommitRequest), int16(0)
	request.Group = group
	c.eventually("the coordinator is ready", func() bool {
		code = to.ask(request).(*kmsg.TxnOffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
		return code != kerr.CoordinatorLoadInProgress.Code
	})
	if code != 0 && code != kerr.NotCoordinator.Code {
		c.t.Errorf("group %s got code %d", group, code)
	}
	return code == kerr.NotCoordinator.Code
}

// kafkajs does not look for a group's coordinator again. The known bug is a move on a starved machine: the first deal took longer than
// a door waits for it, or a replica fell behind and there was another. Any other move fails the test.
// TestTheFirstGroupsStayWhereTheirClientsWereSent, in package replica, runs in virtual time and excuses neither.
func TestTheFirstGroupsTakeOffsetsWhereKafkaJSWasToldToSendThem(t *testing.T) {
	const doorsPatience, firstDeals = 800 * time.Millisecond, 2 // An empty one, and one that names the nodes.
	bug, c := knownbug.Sometimes(t, "b-regress-2"), startCluster(t)
	p, groups := c.beginAfterAbort(1), strings.Split("abcdefghijkl", "")
	told, waited := map[string]int32{}, map[string]time.Duration{}
	for _, group := range groups {
		began := time.Now()
		told[group] = p.coordinatorOf(group)
		waited[group] = time.Since(began)
	}
	// A starved machine only delays the first deal. If it takes a group's first commit to bring that about, nothing is excused.
	c.eventually("asking for a coordinator has the shards dealt", func() bool {
		p.coordinatorOf(groups[0])
		return c.dealsSoFar() >= firstDeals
	})
	lines := map[int32]line{}
	for _, node := range c.Nodes() {
		lines[int32(node.ID())] = c.dial(node)
		lines[int32(node.ID())].ask(p.begin)
	}
	for _, group := range groups {
		if c.sendOffsets(p, lines[told[group]], group) {
			report, deals := t.Errorf, c.dealsSoFar()
			if waited[group] >= doorsPatience || deals > firstDeals {
				report = bug.Errorf
			}
			report("group %s has moved. Its coordinator was named in %v, and there have been %d deals", group, waited[group], deals)
		}
		time.Sleep(300 * time.Millisecond)
	}
}

func TestAGroupThatHasMovedTakesOffsetsWhereKafkaJSWasToldToSendThem(t *testing.T) {
	bug, c := knownbug.Expect(t, "b-regress-2"), startCluster(t)
	p := c.beginAfterAbort(1)
	// A replica that has lost a shard keeps nothing of it, so any other will do. But the leader may not have heard of its loss yet,
	// and on a starved machine the shard can come to the one that is chosen.
	for range 5 {
		present, leader := p.coordinatorOf("g"), c.leader()
		former := c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *local.Node) bool { return node != leader && int32(node.ID()) != present })]
		stale := c.dial(former)
		if stale.ask(p.begin); c.sendOffsets(p, stale, "g") {
			bug.Errorf("it got a code after which kafkajs gives up")
			return
		}
	}
}

func TestOnlyOffsetsOnAnotherConnectionThanTheLastAreAskedAgainAfterACommit(t *testing.T) {
	c := startCluster(t)
	p := c.beginAfterAbort(1)
	coordinator := c.admin().FindGroupCoordinators(c.ctx, "g")["g"].NodeID
	at := slices.IndexFunc(c.Nodes(), func(node *local.Node) bool { return int32(node.ID()) == coordinator })
	first, second := c.dial(c.Nodes()[at]), c.dial(c.Nodes()[at])
	isTaken := func(over line) bool {
		return over.ask(p.offsets()).(*kmsg.TxnOffsetCommitResponse).Topics[0].Partitions[0].ErrorCode == 0
	}
	next := func() {
		p.end(true)
		p.control.ask(p.begin)
	}
	if isTaken(first) || !isTaken(first) {
		t.Fatal("after an abort, offsets are not asked again exactly once")
	}
	for range 3 {
		if next(); !isTaken(first) {
			t.Fatal("the usual connection is asked again")
		}
	}
	if next(); isTaken(second) || !isTaken(second) { // The try on the first is held up, and this is its retry.
		t.Fatal("a new connection is not asked again exactly once")
	}
	if next(); isTaken(first) {
		t.Error("a try that was overtaken has joined the next transaction")
	}
}
