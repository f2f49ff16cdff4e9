package main

// Many Kafka groups, whose members succeed each other while their coordinators move. Each former member goes on committing.

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// An offset names the member that committed it, by how many times this goes into it. No rightful member commits zombieOffset.
const offsetsPerMember, zombieOffset = 1_000_000, 7

// dynasty is a group that has one member at a time.
type dynasty struct {
	name      string
	confirmed atomic.Int64 // The last offset that was.
	strays    sync.Map     // Offsets whose commits were not confirmed, and may land while their member lasts.
	former    atomic.Pointer[member]
}

func coordinators(c *cluster) {
	var dynasties []*dynasty
	var begun sync.WaitGroup
	var served sync.Map
	const count = 20
	begun.Add(count)
	some := func() { c.sleep(3, 4) }
	underClients(c, func(l *load) {
		l.write("dynasty", count, func(a *actor) {
			g := record(a.History, &dynasties, &dynasty{name: a.name})
			g.confirmed.Store(-1)
			begun.Done()
			a.succeed(g, &served)
		})
		begun.Wait()
		for _, n := range c.everyone() {
			l.write("zombie-at-"+n.String(), 3, func(a *actor) { a.haunt(n, dynasties) })
		}
	}, func(c *cluster) {
		c.inTurn(
			func(n []*node) { c.during(c.down(n[1], n[2]), some) },
			func(n []*node) { c.during(c.freeze(n[1], n[2]), some); c.long() },
			func(n []*node) { c.during(c.isolate(n[1], n[2]), some); c.long() },
			func(n []*node) { c.during(both(c.deafen(n[1]), c.mute(n[2])), some); c.long() },
			func(n []*node) { c.during(both(c.hangDisk(n[1]), c.lossy(n[2])), some); c.long() },
		)
		topicFaults(c)
		for _, g := range dynasties {
			was := g.confirmed.Load()
			goesOn := c.await(30*time.Second, c.replicas()[:1], func(*node, *status) bool { return g.confirmed.Load() > was })
			c.probe("P187", goesOn, "%s could commit nothing in the 30 s after the faults", g.name)
		}
	})
	followers := -1
	served.Range(func(_, _ any) bool { followers++; return true })
	c.probe("P187", followers >= 2, "before any election, only %d followers coordinated any of %d groups", followers, count)
}

// succeed has one member after another take the group: by the same instance ID, or by outlasting a silent one.
func (a *actor) succeed(g *dynasty, servedInFirstTerm *sync.Map) {
	d, kafka := &direct{actor: a}, a.franz(a.name, 2*time.Second)
	defer both(d.close, kafka.Close)()
	var last *member
	instance := pick(a, []*string{nil, kmsg.StringPtr("pod")})
	for first := int64(offsetsPerMember); a.ctx.Err() == nil; first += offsetsPerMember {
		m := &member{kafka: kafka, group: g.name, instance: instance, session: time.Second}
		if m.join(a.ctx); a.ctx.Err() != nil {
			return
		}
		g.former.Store(last)
		last = m
		n := d.coordinator(pick(a, a.everyone()), g.name)
		for offset, end := first, first+1+a.dice.Int64N(20); offset < end && a.pace(10); offset++ {
			if !m.commit(d, n, offset) {
				g.strays.Store(offset, true)
				n = d.coordinator(pick(a, a.everyone()), g.name)
				continue
			}
			g.confirmed.Store(offset)
			a.mu.Lock()
			if len(a.Terms) == 1 {
				servedInFirstTerm.Store(n, true)
			}
			a.mu.Unlock()
		}
	}
}

func (m *member) commit(d *direct, n *node, offset int64) (confirmed bool) {
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group, request.MemberID, request.InstanceID, request.Generation = m.group, m.id, m.instance, m.generation.Load()
	request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "k", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1}}}}
	response, _ := d.ask(n, request).(*kmsg.OffsetCommitResponse)
	return response != nil && len(response.Topics) == 1 && response.Topics[0].Partitions[0].ErrorCode == 0
}

// haunt stays at one node whatever it is told, as a client with old metadata does. It commits as former members, and asks for offsets.
func (a *actor) haunt(n *node, dynasties []*dynasty) {
	d := &direct{actor: a}
	defer d.close()
	for a.pace(5) {
		g := pick(a, dynasties)
		if m := g.former.Load(); m != nil && a.chance(0.5) {
			a.probe("P188", !m.commit(d, n, zombieOffset), "node %v let %s commit to %s, after its successor had its assignment", n, m.id, g.name)
			continue
		}
		least := g.confirmed.Load()
		if got := d.askOffsets(n, g.name); len(got) > 0 && got[0].Partition == 0 {
			offset := got[0].Offset
			_, isStray := g.strays.Load(offset)
			a.probe("P188", offset != zombieOffset && (offset >= least || isStray && offset/offsetsPerMember == least/offsetsPerMember),
				"node %v gave %s the offset %d, after %d was confirmed", n, g.name, offset, least)
		}
	}
}
