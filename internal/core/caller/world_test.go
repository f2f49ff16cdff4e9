package caller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// world drives one caller among five pretend replicas. They answer Hello and Ping from their views, and leave every
// other message to the test.
type world struct {
	caller       *Caller
	now          time.Duration
	wakeAt       time.Duration
	replicas     map[wire.NodeID]*pretendReplica
	links        map[Link]wire.NodeID
	deadBefore   Link // The links before this one are black holes.
	jammed       Link // This one answers no pings.
	dials        int
	replicaDials int
	layout       wire.Layout
	pings        int

	sent      func(Send)
	delivered func(Delivery)
	done      func(*Call)
	afterStep func() // If it is set, wait calls it after each Flush.
}

type pretendReplica struct {
	state   string // "up", "down" (it refuses connections) or "silent".
	cluster wire.ClusterID
	view    wire.Pong
	lag     time.Duration // How late its reading of the leader's clock is.
	omits   []wire.NodeID // From its list of members.
	edges   uint64        // That it alone has heard of.
}

// successor is the cluster that carries on from the usual one.
const successor = 9

func addrOf(node wire.NodeID) string { return fmt.Sprint("replica:", node) }

// newWorld starts with replica 1 leading in term 1.
func newWorld(config Config, seed uint64) *world {
	w := &world{
		caller: New(config, [2]uint64{seed, 1}), wakeAt: Never,
		replicas: map[wire.NodeID]*pretendReplica{}, links: map[Link]wire.NodeID{},
	}
	for node := wire.NodeID(1); node <= 5; node++ {
		w.replicas[node] = &pretendReplica{state: "up", cluster: 7, view: wire.Pong{Term: 1, Leader: 1, Reading: true}}
	}
	return w
}

// settle flushes until the replicas have nothing more to say.
func (w *world) settle() {
	for {
		effects := w.caller.Flush(w.now)
		if w.wakeAt = effects.WakeAt; w.wakeAt <= w.now {
			panic("the caller asked to be woken in the past")
		}
		var replies []func()
		for _, dial := range effects.Dials {
			var node wire.NodeID
			fmt.Sscanf(dial.Addr, "replica:%d", &node)
			if !node.IsRelay() {
				w.replicaDials++
			}
			if w.dials++; w.replicas[node].state == "down" {
				replies = append(replies, func() { w.caller.Closed(w.now, dial.Link, "refused") })
			} else {
				w.links[dial.Link] = node
			}
		}
		for _, send := range effects.Sends {
			if reply := w.take(send); reply != nil {
				replies = append(replies, func() { w.caller.Received(w.now, send.Link, reply) })
			}
		}
		for _, link := range effects.Closes {
			delete(w.links, link)
		}
		for _, delivery := range effects.Deliveries {
			w.delivered(delivery)
		}
		for _, call := range effects.Done {
			w.done(call)
		}
		if len(replies) == 0 {
			return
		}
		for _, reply := range replies {
			reply()
		}
	}
}

func (w *world) take(send Send) (reply wire.Message) {
	node := w.links[send.Link]
	replica := w.replicas[node]
	if replica == nil {
		return nil
	}
	switch message := send.Message.(type) {
	case *wire.Hello:
		welcome := &wire.Welcome{Cluster: replica.cluster, Node: node, Leader: replica.view.Leader, Layout: w.layout}
		welcome.Layout.AllEdges += replica.edges
		if replica.cluster == successor {
			welcome.Forebears = []wire.ClusterID{7}
		}
		for _, member := range slices.Sorted(maps.Keys(w.replicas)) {
			if found := (wire.Member{ID: member, Addr: addrOf(member)}); member.IsEdge() {
				if node.IsRelay() && !node.IsEdge() {
					welcome.Layout.Edges = append(welcome.Layout.Edges, found)
				}
			} else if member.IsRelay() {
				welcome.Relays = append(welcome.Relays, found)
			} else if !slices.Contains(replica.omits, member) {
				welcome.Members = append(welcome.Members, found)
			}
		}
		reply = welcome
		if slices.Contains(welcome.Forebears, message.Cluster) {
			reply = &wire.Result{Code: wire.Superseded}
		}
	case *wire.Ping:
		w.pings++
		pong := replica.view
		pong.Clock = (time.Hour + w.now - replica.lag).Milliseconds()
		pong.ID, pong.LeaderAddr = message.ID, addrOf(pong.Leader)
		reply = &pong
	default:
		w.sent(send)
	}
	if !w.answers(send.Link) {
		return nil
	}
	return reply
}

func (w *world) answers(link Link) bool {
	replica := w.replicas[w.links[link]]
	return replica != nil && replica.state == "up" && link >= w.deadBefore && link != w.jammed
}

// wait flushes only when the caller asked for it, so that a forgotten alarm shows.
func (w *world) wait(span time.Duration) {
	end := w.now + span
	for w.wakeAt <= end {
		w.now = w.wakeAt
		w.settle()
		if w.afterStep != nil {
			w.afterStep()
		}
	}
	w.now = end
}

// cut breaks the connections to a replica.
func (w *world) cut(node wire.NodeID) {
	for _, link := range slices.Sorted(maps.Keys(w.links)) {
		if w.links[link] == node {
			delete(w.links, link)
			w.caller.Closed(w.now, link, "reset")
		}
	}
}

func (w *world) connected() []wire.NodeID { return slices.Sorted(maps.Values(w.links)) }

// appendOf is an append that is told apart by the name of its stream.
func appendOf(name string, bytes int) *wire.AppendRequest {
	batch := wire.NewBatch(wire.Record{Value: make([]byte, bytes)})
	return &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: name, Batch: batch}}}}
}
