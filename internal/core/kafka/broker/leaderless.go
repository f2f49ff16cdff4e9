package broker

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// doWithoutCatalog hangs up, since the client then asks another node at once. But in two cases it answers a request for some topics'
// metadata with "no leader":
//
//   - The whole cluster waits, so no other node knows better. A client that asks its brokers in turn is given only those that are
//     waiting. Or it would still be timing out on the absent ones, one after another, when the wait ends. See journal/bugs/kafka/K60-silent-brokers-in-turn.md.
//   - Behind a proxy the client would see an orderly close. In place of a connection's first answer, that makes franz-go
//     fail its buffered records.
func (c *Conn) doWithoutCatalog(x *exchange, topics []string, refusal *wire.Result) {
	_, isMetadata := x.response.(*kmsg.MetadataResponse)
	mayAnswer := isMetadata && len(topics) > 0 && c.welcome != nil
	conclude := func(brokers []wire.NodeID) {
		if len(brokers) == 0 && mayAnswer && c.mayCloseInsteadOfFirstAnswer() {
			// Any of them may be up, for all that this node can tell.
			brokers = mapped(c.welcome.Members, func(member wire.Member) wire.NodeID { return member.ID })
		}
		if len(brokers) == 0 || !c.describeLeaderless(x, topics, brokers) {
			c.hangUp(fmt.Errorf("%w: %s", ErrUnavailable, refusal.Detail))
		}
	}
	if !mayAnswer || !c.client.AsksInTurn() {
		conclude(nil)
		return
	}
	question := new(wire.StatusRequest)
	c.ask(x, question, &question.ID, func(reply wire.Message) {
		var waiting []wire.NodeID
		if status, ok := reply.(*wire.Status); ok && status.Wait.Cause.Resumable() {
			waiting = mapped(status.Wait.Runs, func(run wire.Run) wire.NodeID { return run.Node })
		}
		conclude(waiting)
	})
}

func (c *Conn) mayCloseInsteadOfFirstAnswer() bool { return c.config.MayBeProxied && !c.served }

// describeLeaderless reports whether any of the nodes has a Kafka door.
func (c *Conn) describeLeaderless(x *exchange, topics []string, nodes []wire.NodeID) bool {
	known := &wire.Catalog{Cluster: c.welcome.Cluster, Members: c.welcome.Members, Alive: nodes}
	for _, name := range topics {
		known.Topics = append(known.Topics, wire.TopicView{Name: name})
	}
	c.describe(x, known, 0, protocol.LeaderNotAvailable)
	return len(x.response.(*kmsg.MetadataResponse).Brokers) > 0
}
