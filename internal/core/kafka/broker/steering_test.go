package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// fakeNode plays the replica behind one door, in virtual time.
type fakeNode struct {
	t           *testing.T
	id          wire.NodeID
	now         time.Duration
	turns       int
	connections int
	catalog     wire.Catalog
	end         wire.Offset // Of every partition.
	useProxy    bool
	// oldest, if not nil, collects the reads from the oldest entry, which are then not answered.
	oldest *[]wire.RequestID
}

func newFakeNode(t *testing.T, id wire.NodeID, relays int) *fakeNode {
	n := &fakeNode{t: t, id: id, now: time.Hour, catalog: wire.Catalog{Term: 7, Leader: 1}}
	for i := range 5 + relays {
		member := wire.NodeID(i + 1)
		if i >= 5 {
			member = wire.FirstRelay + wire.NodeID(i-5)
		}
		n.catalog.Members = append(n.catalog.Members, wire.Member{ID: member, Kafka: fmt.Sprintf("host-%d:9092", member)})
		n.catalog.Alive = append(n.catalog.Alive, member)
	}
	return n
}

// fakeClient is one connection to a fakeNode.
type fakeClient struct {
	*fakeNode
	conversation *Conn
	modern       bool             // Its consumers can be sent on.
	appends      int              // How many have reached the replica.
	opening      []wire.RequestID // Its requests for producer IDs, which are not answered.

	// What the replica does with an append.
	code                 wire.Code
	overhead, leaderTime time.Duration
}

func (n *fakeNode) connect() *fakeClient {
	nextTurn := func() int {
		n.turns++
		return n.turns - 1
	}
	n.connections++
	config := Config{Node: n.id, Spread: n.connections, Crowded: true, NextTurn: nextTurn}
	return &fakeClient{fakeNode: n, conversation: New(config), overhead: time.Millisecond, leaderTime: 2 * time.Millisecond}
}

// ask returns the response, or nil if there is none yet.
func (c *fakeClient) ask(request kmsg.Request) (response kmsg.Response) {
	c.conversation.FromClient(c.now, protocol.Request{Body: request})
	return c.settle()
}

func (c *fakeClient) settle() (response kmsg.Response) {
	for {
		effects := c.conversation.Flush(c.now)
		if effects.HangUp != nil {
			c.t.Fatal("the door hung up:", effects.HangUp)
		}
		for _, answered := range effects.ToClient {
			response = answered.Body
		}
		if len(effects.ToReplica) == 0 {
			return response
		}
		for _, message := range append([]wire.Message(nil), effects.ToReplica...) {
			c.serve(message)
		}
	}
}

func (c *fakeClient) serve(message wire.Message) {
	switch request := message.(type) {
	case *wire.CatalogRequest:
		catalog := c.catalog
		catalog.ID = request.ID
		names := request.Topics
		if request.ListTopics {
			names = []string{"t"}
		}
		for _, name := range names {
			catalog.Topics = append(catalog.Topics, wire.TopicView{Name: name, Topic: wire.Topic{Partitions: 1}, Ends: []wire.Offset{c.end}})
		}
		c.conversation.FromReplica(c.now, &catalog)
	case *wire.ReadRequest:
		if c.oldest != nil && request.Origin == wire.FromOldest {
			*c.oldest = append(*c.oldest, request.ID)
		} else if c.catalog.Trimmed && request.Origin == wire.FromOldest {
			c.conversation.FromReplica(c.now, &wire.Entries{ID: request.ID})
		} else if c.catalog.Trimmed {
			c.conversation.FromReplica(c.now, &wire.Result{ID: request.ID, Code: wire.Gone})
		}
	case *wire.Ping:
		c.conversation.FromReplica(c.now, &wire.Pong{ID: request.ID, Leader: c.catalog.Leader, UseProxy: c.useProxy})
	case *wire.ClientRequest:
		c.opening = append(c.opening, request.ID)
	case *wire.AppendRequest:
		c.appends++
		c.now += c.overhead + c.leaderTime
		c.conversation.FromReplica(c.now, &wire.Result{ID: request.ID, Code: c.code, LeaderTime: c.leaderTime, UseProxy: c.useProxy})
	}
}

// leaderOf asks about some topics, or with none about all.
func (c *fakeClient) leaderOf(topics ...string) wire.NodeID {
	request := &kmsg.MetadataRequest{Version: 9}
	if c.modern {
		request.Version = 12
	}
	for _, topic := range topics {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &topic})
	}
	response := c.ask(request).(*kmsg.MetadataResponse)
	partition := response.Topics[0].Partitions[0]
	if partition.LeaderEpoch != int32(c.catalog.Term) || response.ControllerID != int32(c.catalog.Leader) {
		c.t.Fatalf("in term %d of replica %d, the epoch is %d and the controller %d",
			c.catalog.Term, c.catalog.Leader, partition.LeaderEpoch, response.ControllerID)
	}
	return wire.NodeID(partition.Leader)
}

func (c *fakeClient) produce(acks int16) kmsg.Response {
	return c.ask(&kmsg.ProduceRequest{Version: 10, Acks: acks, Topics: []kmsg.ProduceRequestTopic{{
		Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: wire.NewBatch(wire.Record{})}},
	}}})
}

// produceFor sends one batch after another. If it is evicted first, it asks for metadata, and returns the leader.
func (c *fakeClient) produceFor(span time.Duration) wire.NodeID {
	for until := c.now + span; c.now < until; {
		before := c.appends
		part := c.produce(-1).(*kmsg.ProduceResponse).Topics[0].Partitions[0]
		if part.ErrorCode != protocol.NotLeaderOrFollower {
			continue
		}
		if c.appends != before {
			c.t.Fatal("a batch that was refused had reached the replica")
		}
		return c.leaderOf("t")
	}
	return 0
}

func (c *fakeClient) announce(pong wire.Pong) {
	c.conversation.FromReplica(c.now, &pong)
	c.settle()
}

func (n *fakeNode) connectModern() *fakeClient {
	client := n.connect()
	client.modern = true
	return client
}

func TestAModernClientWritesWhereANativeOneWould(t *testing.T) {
	for _, test := range []struct {
		relays, nodes      int
		useProxy, toLeader bool
	}{{0, 1, false, true}, {3, 1, false, true}, {0, 4, true, false}, {4, 4, true, false}} {
		node, counts := newFakeNode(t, 2, test.relays), map[wire.NodeID]int{}
		node.useProxy = test.useProxy
		for range 40 {
			counts[node.connectModern().leaderOf("t")]++
		}
		if len(counts) != test.nodes || (counts[node.catalog.Leader] > 0) != test.toLeader {
			t.Errorf("%+v: the clients went to %v", test, counts)
		}
	}
}

func TestAModernClientThatCannotReachTheLeaderIsServedWhereItAsks(t *testing.T) {
	client := newFakeNode(t, 2, 0).connectModern()
	client.leaderOf("t")
	client.now += MoveTime
	if got := client.leaderOf("t"); got != 2 {
		t.Errorf("it was referred to %d", got)
	}
}

func TestALeaderThatWantsProxiesSendsAProducerAwayOnce(t *testing.T) {
	for id, leaves := range map[wire.NodeID]bool{1: true, 2: false} {
		client := newFakeNode(t, id, 0).connectModern()
		if to := client.produceFor(time.Second); to != 0 {
			t.Fatalf("node %d sent it to %d for no reason", id, to)
		}
		client.useProxy = true
		if to := client.produceFor(time.Second); (to != 0) != leaves || to == 1 {
			t.Errorf("node %d sent it to %d", id, to)
		}
		client.now += MoveTime
		if to := client.produceFor(time.Second); to != 0 {
			t.Errorf("it stayed at node %d, and was sent to %d", id, to)
		}
	}
}

func TestClientsOfOneBootstrapAddressAreSpreadEvenly(t *testing.T) {
	for _, test := range []struct{ relays, serving int }{{0, 5}, {3, 8}, {4, 4}, {8, 8}} {
		node := newFakeNode(t, 2, test.relays)
		producers, listers := map[wire.NodeID]int{}, map[wire.NodeID]int{}
		for range 20 * test.serving {
			producers[node.connect().leaderOf("t")]++
			listers[node.connect().leaderOf()]++
		}
		for _, counts := range []map[wire.NodeID]int{producers, listers} {
			for id, count := range counts {
				if count < 17 || count > 23 || test.relays >= 4 && !id.IsRelay() {
					t.Fatalf("with %d relays the clients went to %v", test.relays, counts)
				}
			}
		}
	}
}

func TestAClientThatAsksAgainIsServedWhereItAsks(t *testing.T) {
	client := newFakeNode(t, 2, 8).connect()
	referred := client.leaderOf("t")
	client.now += MoveTime / 2
	if again := client.leaderOf("t"); again != referred {
		t.Fatalf("a repeat at start-up moved the client from %d to %d", referred, again)
	}
	client.now += time.Second
	if again := client.leaderOf("t", "u"); again != referred {
		t.Fatalf("a new topic moved the client from %d to %d", referred, again)
	}
	client.now += 5 * time.Minute
	if again := client.leaderOf("t", "u"); again != referred {
		t.Fatalf("a routine refresh moved the client from %d to %d", referred, again)
	}
	for _, pause := range []time.Duration{time.Second, 5 * time.Minute} {
		client.now += pause
		if again := client.leaderOf("t", "u"); again != client.id {
			t.Fatalf("a client that cannot reach %d was told %d", referred, again)
		}
	}
}

func TestAChangeOfLeaderMovesNoProducer(t *testing.T) {
	client := newFakeNode(t, 2, 0).connect()
	client.turns = 1
	client.produceFor(time.Second)
	client.code, client.overhead = wire.Unknown, 600*time.Millisecond
	client.produceFor(time.Second)
	client.catalog.Term, client.catalog.Leader = 8, 3
	client.announce(wire.Pong{Term: 8, Leader: 3})
	client.code, client.overhead = wire.OK, 200*time.Millisecond // The backlog.
	evictedTo := client.produceFor(time.Second)
	if leader := client.leaderOf("t"); evictedTo != 0 || leader != client.id {
		t.Fatalf("the producer was evicted to %d, and told that %d leads", evictedTo, leader)
	}
}

func TestAProducerIsMovedOffANodeThatBecomesSlow(t *testing.T) {
	client := newFakeNode(t, wire.FirstRelay, 8).connect()
	client.produceFor(time.Second)
	client.leaderTime = 100 * time.Millisecond
	if to := client.produceFor(5 * time.Second); to != 0 {
		t.Fatal("a slow leader moved the producer")
	}
	client.leaderTime, client.overhead = 2*time.Millisecond, 100*time.Millisecond
	to := client.produceFor(time.Second)
	if !to.IsRelay() || to == client.id || client.leaderOf("t") != to {
		t.Fatalf("the producer was sent to %d, and told that %d leads", to, client.leaderOf("t"))
	}

	// It cannot reach that node, and comes back for good.
	client.now += time.Second
	if leader := client.leaderOf("t"); leader != client.id {
		t.Fatalf("it was told that %d leads", leader)
	}
	client.produceFor(time.Second)
	client.overhead = time.Second
	if to := client.produceFor(time.Minute); to != 0 {
		t.Fatal("it was evicted again")
	}
}

func TestAProducerIsMovedOffANodeThatGetsNothingSaved(t *testing.T) {
	client := newFakeNode(t, 2, 0).connect()
	client.code, client.overhead = wire.Unknown, 600*time.Millisecond
	if client.produceFor(3*time.Second) == 0 {
		t.Fatal("the producer stayed")
	}
}

func TestADistantNodeKeepsItsProducers(t *testing.T) {
	client := newFakeNode(t, 2, 0).connect()
	client.overhead = 150 * time.Millisecond
	if client.produceFor(time.Minute) != 0 {
		t.Fatal("the producer was evicted")
	}
}

func TestAProducerThatReadsNoResponsesIsNeverRefused(t *testing.T) {
	client := newFakeNode(t, 2, 0).connect()
	const batches = 1000
	for sent := range batches {
		if sent == batches/2 {
			client.overhead = 100 * time.Millisecond
		}
		client.produce(0)
	}
	if client.appends != batches {
		t.Fatalf("%d batches of %d reached the replica", client.appends, batches)
	}
}

func TestAConsumerIsMovedOffANodeThatFallsBehind(t *testing.T) {
	client := newFakeNode(t, 2, 0).connect()
	fetch := func() protocol.Code {
		client.ask(&kmsg.FetchRequest{Version: 11, MaxWaitMillis: 1, MinBytes: 1, Topics: []kmsg.FetchRequestTopic{{
			Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1 << 20}},
		}}})
		client.now += time.Second
		if response, waited := client.settle().(*protocol.Fetched); waited {
			return response.Topics[0].Partitions[0].Code
		}
		return protocol.NotLeaderOrFollower // Only an error is answered at once.
	}
	if code := fetch(); code != protocol.None {
		t.Fatalf("a healthy node answered %d", code)
	}
	client.announce(wire.Pong{Behind: true})
	if code := fetch(); code != protocol.NotLeaderOrFollower {
		t.Fatalf("a node that is behind answered %d", code)
	}
}

func TestRelaysThatTakeTheWritesPassMostConsumersOnToFollowers(t *testing.T) {
	node := newFakeNode(t, wire.FirstRelay, 8)
	sentTo := map[int32]int{}
	for range 240 {
		client := node.connect()
		response := client.ask(&kmsg.FetchRequest{Version: 12, Topics: []kmsg.FetchRequestTopic{{
			Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1 << 20}},
		}}})
		if fetched, answered := response.(*protocol.Fetched); answered {
			sentTo[fetched.Topics[0].Partitions[0].ReadFrom]++
		}
	}
	for follower := int32(2); follower <= 5; follower++ {
		if count := sentTo[follower]; count < 35 || count > 45 || len(sentTo) != 4 {
			t.Fatalf("of 240 consumers, these were sent away: %v", sentTo)
		}
	}
}

// Java's consumer believes that its offset is out of range only from the leader, and comes back to hear it.
func TestAConsumerBehindRetentionIsNotSentToAFollower(t *testing.T) {
	node := newFakeNode(t, 1, 0)
	node.catalog.Trimmed, node.catalog.Readers = true, []wire.NodeID{2, 3}
	client := node.connect()
	for range 5 {
		client.now += 2 * steerEvery
		response := client.ask(&kmsg.FetchRequest{Version: 12, Topics: []kmsg.FetchRequestTopic{{
			Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1 << 20}},
		}}})
		if part := response.(*protocol.Fetched).Topics[0].Partitions[0]; part.Code != protocol.OffsetOutOfRange || part.ReadFrom >= 0 {
			t.Fatalf("the leader answered %+v", part)
		}
	}
}

func TestAFetchBeyondTheEndWaitsForASlowMajority(t *testing.T) {
	client := newFakeNode(t, 2, 0).connect()
	client.ask(&kmsg.FetchRequest{Version: 11, MaxWaitMillis: 100, Topics: []kmsg.FetchRequestTopic{{
		Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: 2, PartitionMaxBytes: 1 << 20}},
	}}})
	client.now += 800 * time.Millisecond
	if early := client.settle(); early != nil {
		t.Fatalf("before the majority had spoken, the follower answered %+v", early)
	}
	client.conversation.FromReplica(client.now, &wire.Result{ID: client.conversation.fetcher.cursors[0].read, Code: wire.BeyondEnd})
	if part := client.settle().(*protocol.Fetched).Topics[0].Partitions[0]; part.Code != protocol.OffsetOutOfRange {
		t.Errorf("the follower answered %+v", part)
	}
}

func TestAClientThatAsksAtRandomIsNeverSentBackToANodeThatItCannotReach(t *testing.T) {
	node, first := newFakeNode(t, 2, 0), map[wire.NodeID]bool{}
	for range 20 {
		client := node.connect()
		client.ask(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "sarama"})
		first[client.leaderOf()] = true
		if leader := client.leaderOf("orders"); leader != 2 {
			t.Fatalf("it was referred to %d", leader)
		}
	}
	if len(first) < 2 {
		t.Errorf("new clients were all sent to %v", first)
	}
}

// The door finds that nothing is left, and tells the consumer only in its next fetch. A client may reset to the start that it is told.
func TestTheStartOfAnEmptiedPartitionPassesNoLaterRecord(t *testing.T) {
	node := newFakeNode(t, 1, 0)
	node.catalog.Trimmed, node.end, node.oldest = true, 5, new([]wire.RequestID)
	client := node.connect()
	request := &kmsg.FetchRequest{Version: 11, Topics: []kmsg.FetchRequestTopic{{
		Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1 << 20}},
	}}}
	client.ask(request)
	client.now += catalogLife + openingWait
	if client.settle() == nil || len(*node.oldest) != 1 {
		t.Fatal("the first fetch should end while the door still looks for the start")
	}
	client.conversation.FromReplica(client.now, &wire.Entries{ID: (*node.oldest)[0]})
	node.end = 8
	if part := client.ask(request).(*protocol.Fetched).Topics[0].Partitions[0]; part.Code != protocol.OffsetOutOfRange || part.Start != 5 {
		t.Errorf("offsets 5 to 7 are retained, and the answer is %+v", part)
	}
}

func TestAConsumerOfVersion11IsSentOnOnlyIfItNamesItsRack(t *testing.T) {
	node := newFakeNode(t, 1, 0)
	node.catalog.Readers = []wire.NodeID{2}
	for rack, want := range map[string]int32{"": -1, "north": 2} {
		client := node.connect()
		response := client.ask(&kmsg.FetchRequest{Version: 11, Rack: rack, Topics: []kmsg.FetchRequestTopic{{
			Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1 << 20}},
		}}})
		if client.now += openingWait; response == nil {
			response = client.settle()
		}
		if got := response.(*protocol.Fetched).Topics[0].Partitions[0].ReadFrom; got != want {
			t.Errorf("with rack %q the preferred replica is %d", rack, got)
		}
	}
}
