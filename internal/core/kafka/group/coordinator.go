// Package group coordinates Kafka's consumer groups. It is pure: requests, the replica's replies and the time
// go in, and messages for the replica come out.
//
// Groups fall into shards, which the leader deals among the replicas (dealer.go). A group with the protocol of KIP-848 is in
// reconcile.go. A classic one goes round these phases, and each round is a generation:
//
//	empty ──> gathering ──> assigning ──> stable
//	  ^        │  ^  every      │  one        │
//	  └────────┘  │  member     │  member     │ a member comes, goes
//	              │  joins      │  shares out │ or falls silent
//	              └─────────────┴─────────────┘
//
// Heartbeats stay in memory. Committed offsets go to the log, and so does the roster of each generation before any
// member hears its assignment, and a member's departure before it is answered. A new coordinator loads the rosters, so a
// move causes no rebalance. Every write names the claim that it was decided under, so a coordinator that has been replaced
// without knowing it can change nothing (shards.go).
package group

import (
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

const (
	// TickEvery is how often a driver calls Tick.
	TickEvery = 50 * time.Millisecond
	// emptyLife is how long a group with no members and no offsets is remembered.
	emptyLife = 10 * time.Minute
)

// Call is a client's request.
type Call struct {
	protocol.Request
	Host string // Where it came from, for people to read.
	User string // Who sent it, if there is security.
	// Answer is called exactly once, during some call of the coordinator. It must not block.
	Answer func(kmsg.Response)
}

// Coordinator holds the groups of its replica's shards. Only one thread may call it at a time.
type Coordinator struct {
	// UserBytes bounds the memory that one user's groups and members hold.
	UserBytes int
	// ConsumerSession is how long a member of a KIP-848 group may be silent.
	ConsumerSession time.Duration
	usage           map[string]int

	node wire.NodeID
	now  time.Duration
	user string // Whose request is being handled.

	holdings
	dealer  dealer
	groups  map[string]*group // Of the shards that are loaded.
	held    []*group          // Those in their first gathering, oldest first.
	early   []earlyCall
	sweepAt time.Duration

	heartbeats []waitingHeartbeat

	lastID    wire.RequestID
	questions map[wire.RequestID]func(wire.Message)
	toReplica []wire.Message
}

// NewCoordinator makes the coordinator of a replica.
func NewCoordinator(node wire.NodeID) *Coordinator {
	return &Coordinator{
		UserBytes: DefaultUserBytes, ConsumerSession: DefaultConsumerSession, usage: make(map[string]int),
		node: node, groups: make(map[string]*group), questions: make(map[wire.RequestID]func(wire.Message)),
		toReplica: []wire.Message{&wire.Hello{Version: wire.ProtocolVersion}},
	}
}

// Flush returns the messages for the replica since the last Flush. They must reach it in order, on one connection.
func (c *Coordinator) Flush() []wire.Message {
	messages := c.toReplica
	c.toReplica = nil
	return messages
}

// Tick asks the replica which shards to hold, and acts on what has timed out.
func (c *Coordinator) Tick(now time.Duration) {
	c.now = now
	if !c.looking {
		c.look()
	}
	c.serveHeartbeats()
	c.serveEarlyCalls()
	for ; len(c.held) > 0 && now >= c.held[0].heldUntil; c.held = c.held[1:] {
		c.held[0].heldUntil = 0
		c.held[0].rebalance()
	}
	if now >= c.sweepAt {
		c.sweepAt = now + 4*TickEvery
		groups := c.sorted()
		for _, g := range groups {
			g.expire()
		}
		if slices.ContainsFunc(groups, func(g *group) bool { return len(g.members) > 0 }) {
			c.confirmDeal()
		}
		c.recount(groups)
	}
}

// Abandon answers every call that is waiting, for a driver that has lost its connection to the replica. The coordinator
// cannot be used afterwards. Its clients find the next one, as they do after an election.
func (c *Coordinator) Abandon() {
	c.loseLeader()
	c.dealt = 0
	c.serveHeartbeats()
	c.serveEarlyCalls()
	for _, id := range slices.Sorted(maps.Keys(c.questions)) {
		c.FromReplica(c.now, &wire.Result{ID: id, Code: wire.Unknown})
	}
}

// FromReplica takes in a reply.
func (c *Coordinator) FromReplica(now time.Duration, reply wire.Message) {
	c.now = now
	id := wire.ReplyID(reply)
	if then := c.questions[id]; then != nil {
		delete(c.questions, id)
		then(reply)
	}
}

// FromClient takes in a request.
func (c *Coordinator) FromClient(now time.Duration, call Call) {
	c.now = now
	if _, lists := call.Body.(*kmsg.ListGroupsRequest); lists {
		c.listOnceCurrent(call)
	} else if !c.mustWait(call) && !c.awaitsLease(call) {
		c.serve(call)
	}
}

func (c *Coordinator) serve(call Call) {
	c.user = call.User
	switch request := call.Body.(type) {
	case *kmsg.JoinGroupRequest:
		c.join(call, request)
	case *kmsg.SyncGroupRequest:
		c.sync(call, request)
	case *kmsg.HeartbeatRequest:
		c.heartbeat(call, request)
	case *protocol.ResolvedHeartbeat:
		c.consumerHeartbeat(call, request)
	case *kmsg.ConsumerGroupDescribeRequest:
		c.describeConsumers(call, request)
	case *kmsg.LeaveGroupRequest:
		c.leave(call, request)
	case *kmsg.OffsetCommitRequest:
		c.commit(call, request)
	case *kmsg.TxnOffsetCommitRequest:
		c.stageOffsets(call, request)
	case *kmsg.OffsetDeleteRequest:
		c.deleteCommittedOffsets(call, request)
	case *kmsg.DescribeGroupsRequest:
		c.describe(call, request)
	case *kmsg.ListGroupsRequest:
		c.list(call, request)
	case *kmsg.DeleteGroupsRequest:
		c.deleteGroups(call, request)
	}
}

func (c *Coordinator) ask(message wire.Message, id *wire.RequestID, then func(wire.Message)) {
	c.lastID++
	*id, c.questions[c.lastID], c.toReplica = c.lastID, then, append(c.toReplica, message)
}

func (c *Coordinator) sorted() (groups []*group) {
	for _, name := range slices.Sorted(maps.Keys(c.groups)) {
		groups = append(groups, c.groups[name])
	}
	return groups
}

// readiness says why the coordinator cannot answer for a group, if it cannot.
func (c *Coordinator) readiness(name string) protocol.Code {
	switch shard := wire.ShardOfGroup(name); {
	case c.loaded.Has(shard):
		return protocol.None
	case c.dealt.Has(shard) && c.leader != 0:
		return protocol.CoordinatorLoadInProgress
	}
	return protocol.NotCoordinator
}

// find returns a group, or else a code, which is ifMissing when nothing else is wrong.
func (c *Coordinator) find(name string, ifMissing protocol.Code) (*group, protocol.Code) {
	switch {
	case c.readiness(name) != protocol.None:
		return nil, c.readiness(name)
	case c.groups[name] != nil:
		return c.groups[name], protocol.None
	case wire.CheckGroupName(name) != nil:
		return nil, protocol.InvalidGroupID
	}
	return nil, ifMissing
}

func (c *Coordinator) findOrCreate(name string) (*group, protocol.Code) {
	g, code := c.find(name, protocol.None)
	switch {
	case g != nil || code != protocol.None:
		return g, code
	case len(c.groups) >= wire.MaxGroups:
		return nil, protocol.GroupMaxSizeReached
	}
	if !c.reserve(c.user, groupBytes) {
		return nil, protocol.GroupMaxSizeReached
	}
	g = c.create(name)
	g.creator = c.user
	return g, protocol.None
}

func (c *Coordinator) create(name string) *group {
	c.groups[name] = &group{coordinator: c, name: name, shard: wire.ShardOfGroup(name), deadline: c.now + emptyLife}
	c.groups[name].generation = int(c.deal.BaseGeneration)
	return c.groups[name]
}
