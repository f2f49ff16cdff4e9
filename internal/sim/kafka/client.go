package kafka

import (
	"cmp"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/group"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/network"
	"tideline/internal/sim/place"
	"tideline/internal/sim/timeline"
)

// client is what producers and consumers have in common: connections, and an idea of who leads.
type client struct {
	topicID [16]byte // It comes with the leader.
	*Clients
	name     string
	clientID string // In its requests, if that is not its name.
	zone     place.Place
	random   *chance.Stream

	connections [place.Limit]*connection
	leader      place.Place // Of the partitions. It is 0 if it must be looked up.
	controller  place.Place // It is looked up together with the leader, and serves transactions.
	coordinator place.Place // Of the group. It is 0 if it must be looked up.

	// barred keeps it from whichever replica leads, so it keeps promise 5 only through another node.
	barred bool
}

func (c *client) barredFrom(to place.Place) bool {
	m := c.machines[to]
	return c.barred && m != nil && m.Status != nil && m.Status.Role == wire.Leader && c.Ledger.Voters().Count() > 2
}

func (c *client) later(do func()) {
	c.Timeline.After(chance.Scale(c.random, time.Millisecond, 200*time.Millisecond), do)
}

func (c *client) anyBroker() (found place.Place) {
	brokers := c.Servers()
	// Real clients call only on the brokers that Metadata lists. These are that careful only while traffic is paused.
	// Otherwise machines that are not members, and keep them waiting, could cost them their sessions for ever.
	if c.Paused() {
		brokers = c.Ledger.Voters() | c.Ledger.Learners()
	}
	for found = range brokers.Nth(c.random.Below(brokers.Count())).All() {
	}
	return found
}

// withLeader calls then once the client has an idea of who leads, which may be wrong.
func (c *client) withLeader(then func()) {
	if c.leader != 0 {
		then()
		return
	}
	request := &kmsg.MetadataRequest{Version: 10, Topics: []kmsg.MetadataRequestTopic{{Topic: new(topic)}}}
	send(c, c.anyBroker(), request, time.Second, func(response *kmsg.MetadataResponse) {
		if response != nil && len(response.Topics[0].Partitions) > 0 && response.ControllerID > 0 {
			c.topicID = response.Topics[0].TopicID
			c.controller = place.Of(wire.NodeID(response.ControllerID))
			c.leader = place.Of(wire.NodeID(max(0, response.Topics[0].Partitions[0].Leader)))
		}
		c.later(func() { c.withLeader(then) })
	})
}

// withCoordinator is withLeader for the coordinator of the client's group.
func (c *client) withCoordinator(group string, then func()) {
	if c.coordinator != 0 {
		then()
		return
	}
	request := &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: group}
	send(c, c.anyBroker(), request, time.Second, func(response *kmsg.FindCoordinatorResponse) {
		if response != nil && response.ErrorCode == protocol.None {
			c.coordinator = place.Of(wire.NodeID(response.NodeID))
		}
		c.later(func() { c.withCoordinator(group, then) })
	})
}

// timeout is sometimes short enough to give up on a request that is still on its way.
func (c *client) timeout() time.Duration {
	return chance.Pick(c.random, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second, 2*time.Second)
}

// send calls then once: with the response, or with nil if the connection has broken. A timeout breaks it.
func send[Response kmsg.Response](c *client, to place.Place, request kmsg.Request, timeout time.Duration, then func(Response)) {
	if c.barredFrom(to) {
		c.later(func() {
			var none Response
			then(none)
		})
		return
	}
	line := c.connections[to]
	if line == nil || line.broken {
		line = c.connect(to)
		c.connections[to] = line
	}
	answered := false
	line.take(awaited{request: request, then: func(response kmsg.Response) {
		typed, _ := response.(Response)
		answered = true
		then(typed)
	}})
	c.Timeline.After(timeout, func() {
		if !answered {
			line.hangUp()
		}
	})
}

func (c *client) connect(to place.Place) *connection {
	line := &connection{client: c, to: to, conversation: broker.New(broker.Config{
		Node: to.Node(), Spread: c.random.Below(8), NextTurn: func() int { return c.random.Below(64) },
		Software: "apache-kafka-java", Connection: c.random.Uint64(), LatestFrame: func() wire.LogID { return c.Ledger.Last },
	})}
	line.alarm, line.network = c.Timeline.NewAlarm(line.flush), c.Network.Dial(c.zone, to, line)
	return line
}

// take has a request arrive at the door.
func (c *connection) take(call awaited) {
	c.sent++
	c.awaited = append(c.awaited, call)
	formatter := kmsg.NewRequestFormatter(kmsg.FormatterClientID(cmp.Or(c.clientID, c.name)))
	decoded, err := protocol.Decode(formatter.AppendRequest(nil, call.request, c.sent))
	if err != nil {
		c.wrong("%s could not be understood: %v", c.name, err)
	}
	c.conversation.FromClient(c.now(), decoded)
	c.alarm.Set(c.now())
}

// connection does for one conversation what package kafka does on a real socket.
type connection struct {
	*client
	to           place.Place
	conversation *broker.Conn
	network      *network.Connection
	alarm        *timeline.Alarm

	sent    int32
	awaited []awaited
	broken  bool
}

type awaited struct {
	request kmsg.Request
	then    func(kmsg.Response)
	errand  *ledger.Errand // Nil unless the door has asked for a ticket for it.
	// isGivenUp says that its call ended before it arrived, so nobody hears the answer.
	isGivenUp bool
}

func (c *connection) Receive(reply wire.Message) {
	c.conversation.FromReplica(c.now(), reply)
	c.flush()
}

func (c *connection) Closed() { c.fail() }

func (c *connection) hangUp() {
	if !c.broken {
		stream := &c.network.ToServer
		chance.Pick(c.random, stream.Close, stream.Close, stream.Abort)()
		c.fail()
	}
}

func (c *connection) fail() {
	lost := c.awaited
	c.broken, c.awaited = true, nil
	for _, request := range lost {
		request.endErrand(nil)
		c.Timeline.After(0, func() { request.then(nil) })
	}
}

func (c *connection) flush() {
	if c.broken {
		return
	}
	effects := c.conversation.Flush(c.now())
	c.alarm.Set(effects.WakeAt)
	for _, message := range effects.ToReplica {
		c.network.ToServer.Send(message)
	}
	for _, response := range effects.ToClient {
		c.deliver(response)
	}
	c.noteErrands(effects.ToReplica)
	if effects.ToCoordinator != nil {
		c.callCoordinator(*effects.ToCoordinator)
	}
	if effects.HangUp != nil {
		c.hangUp()
	}
}

// deliver goes through the encoding.
func (c *connection) deliver(response protocol.Response) {
	oldest, headerBytes := c.awaited[0], 8
	if oldest.request.IsFlexible() {
		headerBytes++ // It has no tagged fields.
	}
	decoded := oldest.request.ResponseKind()
	err := decoded.ReadFrom(protocol.Encode(nil, response)[headerBytes:])
	if want := c.sent + 1 - int32(len(c.awaited)); err != nil || response.Correlation != want {
		c.wrong("%s awaited response %d and got %d: %v", c.name, want, response.Correlation, err)
	}
	c.awaited = c.awaited[1:]
	oldest.endErrand(decoded)
	c.Timeline.After(0, func() { oldest.then(decoded) })
}

func (c *connection) callCoordinator(request protocol.Request) {
	const transit = 20 * time.Millisecond
	c.Timeline.After(chance.Scale(c.random, time.Microsecond, transit), func() {
		coordinator := c.coordinators[c.to]
		if coordinator == nil || coordinator.session.Ended() {
			c.hangUp()
			return
		}
		coordinator.FromClient(c.now(), group.Call{Request: request, Answer: func(response kmsg.Response) {
			c.conversation.FromCoordinator(response)
			c.alarm.Set(c.now())
		}})
		coordinator.flush()
	})
}
