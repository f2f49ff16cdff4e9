package kafka

import (
	"time"

	"tideline/internal/core/kafka/group"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/machine"
)

// coordinator is the group coordinator of one process.
type coordinator struct {
	*group.Coordinator
	session      *machine.Session
	starvedUntil time.Duration // It gets no ticks before this.
}

// Host gives a machine a coordinator whenever it has a replica.
func (k *Clients) Host(m *machine.Machine) {
	if len(k.consumers) == 0 {
		return
	}
	k.machines[m.Place] = m
	defer k.Timeline.After(group.TickEvery, func() { k.Host(m) })
	c := k.coordinators[m.Place]
	if c != nil && c.session.Ended() {
		c, k.coordinators[m.Place] = nil, nil
	}
	if c == nil && m.Listening() {
		c = &coordinator{Coordinator: group.NewCoordinator(m.Place.Node())}
		c.ConsumerSession = counterSession
		c.session = m.Open(func(reply wire.Message) {
			c.FromReplica(k.now(), reply)
			c.flush()
		})
		k.coordinators[m.Place] = c
	}
	if c != nil && (k.now() >= c.starvedUntil || k.Paused()) {
		c.Tick(k.now())
		c.flush()
		k.meddle(c, m)
	}
}

func (c *coordinator) flush() {
	for _, message := range c.Flush() {
		c.session.Submit(message)
	}
}

// meddle now and then deals all shards to one replica, and keeps this coordinator from learning of it for a while. Faults alone
// seldom leave a group with two coordinators that can both reach the leader.
func (k *Clients) meddle(c *coordinator, m *machine.Machine) {
	const ticksBetween = 400
	if k.Paused() || m.Status == nil || !k.meddler.random.OneIn(ticksBetween) {
		return
	}
	c.starvedUntil = k.now() + chance.Scale(k.meddler.random, session/2, 2*session)
	nodes := []wire.NodeID{k.meddler.anyBroker().Node()}
	const unawaited = 1 << 62
	c.session.Submit(&wire.ShardsRequest{Route: wire.Route{ID: unawaited}, Term: m.Status.Term, Deal: wire.DealShards{Nodes: nodes}})
}
