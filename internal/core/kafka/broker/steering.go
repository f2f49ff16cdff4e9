package broker

import (
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

// This file chooses the broker that a client is told leads its partitions. Any replica or relay can serve every
// partition, so the answer is only a way to spread clients. It differs from one connection to the next:
//
//   - A connection that produces or fetches is told this node. So a client that asks its own broker stays there,
//     whichever replica leads.
//   - Any other is referred, and keeps getting that answer. It goes to the leader, as a native writer would, if its consumers can be
//     sent on from there. Otherwise, or if the leader wants its writes through proxies, it goes to the next node in turn.
//   - If it soon asks the same again, it has probably failed to reach that node. It is then pinned to this one, which it
//     evidently can reach.
//   - A client that asks a broker drawn at random, each time that it is in trouble, is told this node. It spreads itself, and
//     it seldom asks one twice, so referrals could send it back to a node that it cannot reach any number of times.
//   - After an abort each connection refuses a batch once (see txn_late.go), but for the one that added its partition.
//     A client that may move with each refusal is sent there, by every node. It has only just reached that one.
//   - A connection is evicted from a node that has become slow, and a producer from a leader that wants proxies: its requests are
//     refused until the client has moved.
//
// The leader epoch follows Raft's term (see wire.Term.Epoch). Clients ignore metadata with a lower epoch than they have seen, but accept a new
// leader in the same epoch. That is not so for the hint that a refusal can carry (KIP-951), so none is sent.

const (
	// MoveTime is how long a client is given to reach the broker that it was referred to. Clients repeat a metadata
	// request several times as they start, so an earlier repeat is no sign of trouble.
	MoveTime = 500 * time.Millisecond
	// RoutineRefresh is the pause after which a repeat is no sign of trouble either. It is longer than clients' default
	// timeouts (up to 60 s), and shorter than their default period of refreshing metadata (5 or 10 minutes).
	RoutineRefresh = 2 * time.Minute
)

// steering is what one connection has been told about who leads.
type steering struct {
	leader wire.NodeID   // 0 before the first answer.
	toldAt time.Duration // When it was first given that answer for these topics.
	topics uint32        // A checksum of their names.
	pinned bool
	rack   rackSteering
	// These are as of the replica's latest Pong.
	writesDirectly, leads bool
	// suitsLeader says that the client's consumers would not stay there.
	suitsLeader bool

	// An evicted client is refused until this time. It is Never until the first refusal has told the client.
	refusedUntil time.Duration
	heldUntil    time.Duration  // Until then every node would send an evicted client back, and it would run out of retries.
	catalogID    wire.RequestID // Not 0 while the catalog that decides an eviction is awaited.
	watching     bool           // The replica has been asked for news of leader changes.
	slowdown     slowdown
}

// prepareReferral goes before a metadata request's catalog, so that the replica has said by then where writes should go.
func (c *Conn) prepareReferral(request *kmsg.MetadataRequest) {
	if c.steering.suitsLeader = c.client.LeavesTheLeader(request); c.steering.suitsLeader {
		c.tell(&wire.Ping{ID: c.nextID()})
	}
}

// partitionLeader answers a metadata request for some topics. It returns 0 if the cluster has no leader.
func (c *Conn) partitionLeader(catalog *wire.Catalog, topics []string) wire.NodeID {
	if catalog.Leader == 0 {
		return 0
	}
	if _, listed := findBroker(catalog, catalog.TxnDoor); listed && !isStandby(catalog, catalog.TxnDoor) {
		return catalog.TxnDoor // Not kept as a referral, since the repeats to come are no sign of failure.
	}
	s := &c.steering
	checksum := wire.Checksum([]byte(strings.Join(topics, " ")))
	sinceTold := c.now - s.toldAt
	isRepeat := s.leader != 0 && checksum == s.topics && sinceTold < RoutineRefresh
	candidates := servingNodes(catalog)
	stillServes := slices.Contains(candidates, s.leader)
	referralFailed := isRepeat && sinceTold >= MoveTime && s.leader != c.config.Node && stillServes
	_, selfListed := findBroker(catalog, c.config.Node)

	switch {
	case selfListed && (s.pinned || referralFailed):
		s.leader = c.config.Node
		s.pinned = true
		s.refusedUntil = 0
	case c.client.AsksAtRandom() && len(topics) > 0 && s.refusedUntil == 0 && slices.Contains(candidates, c.config.Node):
		s.leader = c.config.Node
	case !stillServes:
		s.leader = c.refer(candidates, catalog.Leader)
		s.toldAt = c.now
	case !isRepeat:
		s.toldAt = c.now
	}
	s.topics = checksum
	return s.leader
}

// refer chooses among the nodes that serve clients.
func (c *Conn) refer(nodes []wire.NodeID, leader wire.NodeID) wire.NodeID {
	switch at := slices.Index(nodes, leader); {
	case at < 0 || !c.steering.suitsLeader:
		return c.nextInTurn(nodes)
	case c.steering.writesDirectly || len(nodes) == 1:
		return leader
	default:
		return c.nextInTurn(slices.Delete(nodes, at, at+1))
	}
}

// servingNodes lists the nodes that clients are spread over: the relays if there are enough, and otherwise every node.
func servingNodes(catalog *wire.Catalog) []wire.NodeID {
	var all, relays []wire.NodeID
	replicas := 0
	for _, member := range catalog.Members {
		if !member.ID.IsRelay() {
			replicas++
		}
		if _, listed := findBroker(catalog, member.ID); !listed || isStandby(catalog, member.ID) {
			continue
		}
		all = append(all, member.ID)
		if member.ID.IsRelay() {
			relays = append(relays, member.ID)
		}
	}
	if wire.SparesReplicas(replicas, len(relays)) {
		return relays
	}
	return all
}

// nextInTurn spreads successive calls evenly over some nodes, or returns 0 if there are none. Each door starts at a
// different one.
func (c *Conn) nextInTurn(nodes []wire.NodeID) wire.NodeID {
	if len(nodes) == 0 {
		return 0
	}
	start := slices.Index(nodes, c.config.Node)
	if start < 0 {
		start = int(c.config.Node)
	}
	return nodes[(start+scatter(c.config.NextTurn(), len(nodes)))%len(nodes)]
}

// scatter maps successive turns evenly to the numbers below count, in steps of the golden ratio (Fibonacci hashing). With
// plain round robin, applications that each start a producer and then a consumer would put every producer on the same
// half of the nodes.
func scatter(turn, count int) int {
	const goldenRatio = 0x9E3779B9 // As a fraction of 2^32.
	fraction := uint32(turn) * goldenRatio
	return int(uint64(fraction) * uint64(count) >> 32)
}

// betterSources lists the nodes that this connection's consumer should fetch from instead of this one, if any. Metadata
// cannot tell a consumer from a producer, so consumers come to the relays too, which pass most of them on.
func (c *Conn) betterSources(catalog *wire.Catalog) []wire.NodeID {
	if !c.config.Node.IsRelay() {
		return catalog.Readers // Empty unless this is the leader.
	}
	relays := servingNodes(catalog)
	if len(relays) == 0 || !relays[0].IsRelay() || c.steering.pinned {
		return nil
	}
	var followers []wire.NodeID
	for _, member := range catalog.Members {
		_, listed := findBroker(catalog, member.ID)
		if listed && !member.ID.IsRelay() && member.ID != catalog.Leader {
			followers = append(followers, member.ID)
		}
	}
	staysByWeight := scatter(c.config.Spread, len(relays)+wire.FollowerWeight*len(followers)) < len(relays)
	if staysByWeight || wire.RelaysTakeAllReaders(len(followers)+1, len(relays)) {
		return nil
	}
	return followers
}

// admit is called for each produce and fetch, and reports whether to serve it.
func (c *Conn) admit() bool {
	s := &c.steering
	if c.now < s.heldUntil {
		return true
	}
	if s.refusedUntil == Never {
		s.refusedUntil = c.now + MoveTime
		s.toldAt = c.now
	}
	if c.now < s.refusedUntil {
		return false
	}
	// Requests that were on their way when the client was referred elsewhere do not undo that.
	if s.leader == 0 || c.now-s.toldAt >= MoveTime {
		s.leader = c.config.Node
	}
	return true
}

// observeWrite takes in the result of a batch that arrived at the given time.
func (c *Conn) observeWrite(arrivedAt time.Duration, result *wire.Result) {
	s := &c.steering
	if !s.watching {
		s.watching = true
		c.tell(&wire.Ping{ID: c.nextID(), Watch: true})
	}
	crowdsLeader := s.leads && result.UseProxy && s.refusedUntil == 0 // A client that stays all the same is left in peace.
	if s.slowdown.observe(c.now, arrivedAt, result) || crowdsLeader {
		c.considerEviction()
	}
}

// observePong takes in a Pong. One that comes unasked says that the leader has changed, or that this node is behind.
func (c *Conn) observePong(pong *wire.Pong) {
	c.steering.writesDirectly, c.steering.leads = !pong.UseProxy, pong.Leader == c.config.Node
	if pong.ID != 0 {
		return
	}
	// Writes are slow at every node during a change of leader, so that is no reason to move.
	c.steering.slowdown = slowdown{ignoreBefore: c.now}
	c.steering.catalogID = 0
	if pong.Behind && len(c.fetcher.cursors) > 0 {
		c.considerEviction()
	}
}

// considerEviction asks where else the client could go. The catalog is linearizable, so if the delay was an election,
// the news of the new leader arrives first and cancels the question.
func (c *Conn) considerEviction() {
	s := &c.steering
	if s.pinned || c.now < s.refusedUntil || s.catalogID != 0 {
		return
	}
	s.catalogID = c.nextID()
	c.tell(&wire.CatalogRequest{ID: s.catalogID, Linearizable: true})
}

// evict takes in the reply to considerEviction's question.
func (c *Conn) evict(reply wire.Message) {
	s := &c.steering
	s.catalogID = 0
	catalog, ok := reply.(*wire.Catalog)
	if !ok || s.pinned {
		return
	}
	others := slices.DeleteFunc(servingNodes(catalog), func(id wire.NodeID) bool { return id == c.config.Node })
	if len(others) == 0 {
		return
	}
	s.leader = c.nextInTurn(others)
	s.toldAt = c.now
	s.refusedUntil = Never
	s.slowdown = slowdown{ignoreBefore: c.now} // A client that stays all the same is not evicted again at this latency.
}
