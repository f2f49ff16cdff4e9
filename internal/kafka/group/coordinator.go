// Package group coordinates Kafka's classic consumer groups. It is pure: requests, the replica's replies and the time
// go in, and messages for the replica come out.
//
// The leader coordinates every group. A group goes round these phases, and each round is a generation:
//
//	empty ──> gathering ──> assigning ──> stable
//	  ^        │  ^  every      │  one        │
//	  └────────┘  │  member     │  member     │ a member comes, goes
//	              │  joins      │  shares out │ or falls silent
//	              └─────────────┴─────────────┘
//
// Heartbeats stay in memory. Committed offsets go to the log, and so does the roster of each generation before any
// member hears its assignment. A new leader loads the rosters, so an election causes no rebalance. Every write names the
// term that it was decided in, so a coordinator that has been deposed without knowing it can change nothing.
package group

import (
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/kafka/protocol"
	"tideline/internal/wire"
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
	// Answer is called exactly once, during some call of the coordinator. It must not block.
	Answer func(kmsg.Response)
}

// Coordinator holds the groups while its replica leads. Only one thread may call it at a time.
type Coordinator struct {
	node wire.NodeID
	now  time.Duration

	leader  wire.NodeID
	term    wire.Term
	groups  map[string]*group // Nil unless the replica leads and they have been loaded.
	held    []*group          // Those in their first gathering, oldest first.
	loading bool
	pinging bool
	members uint64 // How many member IDs have been handed out.
	sweepAt time.Duration

	lastID    wire.RequestID
	questions map[wire.RequestID]func(wire.Message)
	toReplica []wire.Message
}

// NewCoordinator makes the coordinator of a replica.
func NewCoordinator(node wire.NodeID) *Coordinator {
	return &Coordinator{
		node: node, questions: make(map[wire.RequestID]func(wire.Message)),
		toReplica: []wire.Message{&wire.Hello{Version: wire.ProtocolVersion}},
	}
}

// Flush returns the messages for the replica since the last Flush. They must reach it in order, on one connection.
func (c *Coordinator) Flush() []wire.Message {
	messages := c.toReplica
	c.toReplica = nil
	return messages
}

// Tick asks the replica who leads, and acts on what has timed out.
func (c *Coordinator) Tick(now time.Duration) {
	c.now = now
	if !c.pinging {
		c.pinging = true
		ping := new(wire.Ping)
		c.ask(ping, &ping.ID, func(reply wire.Message) {
			c.pinging = false
			c.follow(reply.(*wire.Pong))
		})
	}
	for ; len(c.held) > 0 && now >= c.held[0].heldUntil; c.held = c.held[1:] {
		c.held[0].heldUntil = 0
		c.held[0].rebalance()
	}
	if now >= c.sweepAt {
		c.sweepAt = now + 4*TickEvery
		for _, g := range c.sorted() {
			g.expire()
		}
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
	switch request := call.Body.(type) {
	case *kmsg.JoinGroupRequest:
		c.join(call, request)
	case *kmsg.SyncGroupRequest:
		c.sync(call, request)
	case *kmsg.HeartbeatRequest:
		c.heartbeat(call, request)
	case *kmsg.LeaveGroupRequest:
		c.leave(call, request)
	case *kmsg.OffsetCommitRequest:
		c.commit(call, request)
	case *kmsg.OffsetDeleteRequest:
		c.deleteBookmarks(call, request)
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

func (c *Coordinator) follow(pong *wire.Pong) {
	if pong.Term != c.term || pong.Leader != c.node {
		for _, g := range c.sorted() {
			g.turnAway(protocol.NotCoordinator)
		}
		c.groups, c.held = nil, nil
	}
	c.term, c.leader = pong.Term, pong.Leader
	if c.leader != c.node || c.groups != nil || c.loading {
		return
	}
	c.loading = true
	request := &wire.CatalogRequest{Linearizable: true, ListGroups: true}
	c.ask(request, &request.ID, func(reply wire.Message) {
		c.loading = false
		if catalog, ok := reply.(*wire.Catalog); ok && catalog.Term == c.term && catalog.Leader == c.node {
			c.groups = make(map[string]*group, len(catalog.Groups))
			for _, saved := range catalog.Groups {
				c.create(saved.Name).restore(saved.Group)
			}
		}
	})
}

func (c *Coordinator) sorted() (groups []*group) {
	for _, name := range slices.Sorted(maps.Keys(c.groups)) {
		groups = append(groups, c.groups[name])
	}
	return groups
}

// readiness says why the coordinator cannot answer for any group, if it cannot.
func (c *Coordinator) readiness() protocol.Code {
	switch {
	case c.leader != c.node:
		return protocol.NotCoordinator
	case c.groups == nil:
		return protocol.CoordinatorLoadInProgress
	}
	return protocol.None
}

// find returns a group, or else a code, which is ifMissing when nothing else is wrong.
func (c *Coordinator) find(name string, ifMissing protocol.Code) (*group, protocol.Code) {
	switch {
	case c.readiness() != protocol.None:
		return nil, c.readiness()
	case c.groups[name] != nil:
		return c.groups[name], protocol.None
	case wire.CheckName(name) != nil:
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
	return c.create(name), protocol.None
}

func (c *Coordinator) create(name string) *group {
	c.groups[name] = &group{coordinator: c, name: name, deadline: c.now + emptyLife}
	return c.groups[name]
}

// save writes a change to the log. Changes enter it in the order of these calls.
func (c *Coordinator) save(change wire.ChangeGroup, then func(protocol.Code)) {
	request := &wire.GroupRequest{Term: c.term, ChangeGroup: change}
	c.ask(request, &request.ID, func(reply wire.Message) { then(protocol.GroupCode(reply.(*wire.Result).Code)) })
}
