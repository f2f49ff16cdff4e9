package relay

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// shape is the worst of each cost, over two seconds.
type shape struct {
	depth, children        int
	voterChildren          int
	voterPeers, relayPeers int
	voterBytes, relayBytes int // A second.
	crossings, moves       int
}

func (f *forest) sources() map[wire.NodeID]wire.NodeID {
	sources := map[wire.NodeID]wire.NodeID{}
	for _, p := range f.nodes {
		if p.uplink != nil {
			sources[p.id()] = p.uplink.Source()
		}
	}
	return sources
}

// checkShape requires that every relay keeps up, in a tree that is shallow and at rest.
func (f *forest) checkShape() (s shape) {
	f.t.Helper()
	before := f.sources()
	f.measure(2 * time.Second)
	children := map[wire.NodeID]int{}
	for _, p := range f.nodes {
		if p.uplink == nil {
			s.voterPeers, s.voterBytes = max(s.voterPeers, len(p.sentTo)), max(s.voterBytes, p.sentBytes/2)
			continue
		}
		s.relayPeers, s.relayBytes = max(s.relayPeers, len(p.sentTo)), max(s.relayBytes, p.sentBytes/2)
		source := f.byID[p.uplink.Source()]
		if source == nil || p.Leader() == 0 || p.uplink.Lag() > 2*time.Second {
			f.t.Fatalf("node %d follows %d, and lags by %v", p.id(), p.uplink.Source(), p.uplink.Lag())
		}
		children[source.id()]++
		s.depth, s.children = max(s.depth, p.uplink.Depth()), max(s.children, children[source.id()])
		if source.uplink == nil {
			s.voterChildren = max(s.voterChildren, children[source.id()])
		}
		if source.Zone() != p.Zone() {
			s.crossings++
		}
		if source.id() != before[p.id()] {
			s.moves++
		}
	}
	f.t.Logf("%d relays: %+v", len(before), s)
	if deepest := 1 + int(math.Ceil(math.Log(float64(len(before)))/math.Log(usualFanout))); s.depth > deepest || s.moves > 0 {
		f.t.Errorf("the tree is %d deep, where %d would do, and %d relays are still moving", s.depth, deepest, s.moves)
	}
	if census, _ := f.nodes[0].Census(); census.Population() != len(before) {
		f.t.Errorf("a replica counts %d relays of %d", census.Population(), len(before))
	}
	return s
}

func TestNoNodesCostsGrowWithTheCluster(t *testing.T) {
	t.Parallel()
	const places = 10
	for _, relays := range []int{10, 100, 1000} {
		f := newForest(t, 1)
		f.add(wire.FirstRelay, relays) // All at once.
		f.run(16 * time.Second)
		if s := f.checkShape(); s.children > places || s.voterChildren > usualFanout || s.voterPeers > 16 || s.relayPeers > 5+places || s.voterBytes > 16<<10 || s.relayBytes > places*4<<10 {
			t.Errorf("with %d relays, some node does too much", relays)
		}
	}
}

func TestTheTreeMendsWhenATenthLosesPower(t *testing.T) {
	t.Parallel()
	f := newForest(t, 2)
	f.add(wire.FirstRelay, 1000)
	f.run(8 * time.Second)
	sources := f.sources()
	f.cutPower(func(p *plant) bool { return p.uplink != nil && f.random.IntN(10) == 0 })
	f.measure(16 * time.Second)
	var longest [2]time.Duration
	var counts [2]int
	for _, p := range f.nodes {
		orphaned := 0
		for above := sources[p.id()]; above.IsRelay(); above = sources[above] {
			if f.byID[above] == nil {
				orphaned = 1
			}
		}
		longest[orphaned], counts[orphaned] = max(longest[orphaned], p.longestPause), counts[orphaned]+1
	}
	t.Logf("%d nodes below a dead one paused for up to %v, and the other %d for %v", counts[1], longest[1], counts[0], longest[0])
	if longest[1] > time.Second || longest[0] > 400*time.Millisecond { // Here the log moves only with beacons, 80 ms apart at each level.
		t.Error("that is too long")
	}
	f.checkShape()
}

func TestChildrenPassADeadRelayBeforeItTimesOut(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ relays, edges int }{{300, 0}, {60, 400}} {
		f := newForest(t, 2)
		f.add(wire.FirstRelay, size.relays)
		f.add(wire.FirstEdge, size.edges)
		f.run(10 * time.Second)
		f.cutPower(func(p *plant) bool { return p.uplink != nil && f.random.IntN(10) == 0 })
		f.measure(2 * time.Second)
		var waits []time.Duration
		for _, p := range f.nodes {
			if p.orphanedFor > 0 {
				waits = append(waits, p.orphanedFor)
			}
		}
		slices.Sort(waits)
		t.Logf("%+v: %d orphans waited %v at the median, and %v at most", size, len(waits), waits[len(waits)/2], waits[len(waits)-1])
		if waits[len(waits)-1] > 10*tick { // A round trip takes two ticks here.
			t.Error("that is too long")
		}
	}
}

func TestEdgesSpreadOverTheRelaysThatReadersUse(t *testing.T) {
	t.Parallel()
	for relays, used := range map[int]int{8: 8, 60: 44} {
		f := newForest(t, 1)
		f.add(wire.FirstRelay, relays/4)
		f.add(wire.FirstEdge, 6*used)
		f.run(3 * time.Second)
		f.add(wire.FirstRelay+wire.NodeID(relays/4), relays-relays/4)
		f.run(30 * time.Second)
		var counts []int
		for _, p := range f.nodes {
			if p.uplink != nil && !p.id().IsEdge() && (used == relays || p.uplink.Depth() > 1) {
				counts = append(counts, len(p.Edges()))
			}
		}
		if t.Log(counts); len(counts) != used || slices.Min(counts) < 4 || slices.Max(counts) > 8 {
			t.Errorf("%d relays should have about six edges each", used)
		}
	}
}

func TestAnElectionBringsNoCrowdToTheReplicas(t *testing.T) {
	t.Parallel()
	f := newForest(t, 1)
	f.add(wire.FirstRelay, 1000)
	f.run(8 * time.Second)
	sources := f.sources()
	f.leader = 0
	f.measure(3 * time.Second)
	if peers := len(f.nodes[1].sentTo); peers > 200 || !maps.Equal(sources, f.sources()) {
		t.Errorf("with no leader, a replica answered %d relays, or some changed their source", peers)
	}
	f.leader = 2
	f.run(14 * time.Second)
	f.checkShape()
	if fed := f.nodes[1].children(family{}); len(fed) > 0 {
		t.Errorf("the new leader still feeds %d relays", len(fed))
	}
}

func TestTheLogEntersEachZoneOnce(t *testing.T) {
	t.Parallel()
	f := newForest(t, 1, "a", "b", "c")
	f.add(wire.FirstRelay, 200, "a", "b", "c", "standby")
	expect := func(crossings int, when string) {
		t.Helper()
		if f.run(16 * time.Second); f.checkShape().crossings != crossings {
			t.Errorf("%s, the log should cross to %d zones", when, crossings)
		}
	}
	expect(1, "at first")
	f.leader = 3
	expect(1, "when a zone's only replica leads")
	f.leader = 1
	f.cutPower(func(p *plant) bool { return p.id() == 3 })
	expect(2, "when that has died")
	f.add(3, 1, "c")
	expect(1, "when it is back")
	f.cutPower(func(p *plant) bool { return p.Zone() == "b" || p.Zone() == "standby" && p.uplink.Depth() == 1 })
	expect(1, "when a zone and the standby's entrance are lost")
}

func TestGatewaysFormATreeOfTheirOwn(t *testing.T) {
	t.Parallel()
	f := newForest(t, 1)
	f.add(wire.FirstRelay, 30)
	f.add(wire.FirstGateway, 270)
	f.run(14 * time.Second)
	if s := f.checkShape(); s.voterPeers > 48 {
		t.Errorf("a replica talks to %d of them", s.voterPeers)
	}
	var deep *Uplink
	for _, p := range f.nodes[5:] {
		if source := p.uplink.Source(); source.IsRelay() && source.IsGateway() != p.id().IsGateway() {
			t.Errorf("node %d follows %d", p.id(), source)
		} else if source.IsGateway() {
			deep = p.uplink
		}
	}
	deep.HasWrites()
	f.run(3 * tick)
	if upstream, _ := deep.Upstream(f.leader, 0, 0); upstream != f.leader {
		t.Errorf("a round trip after its first write, a gateway far down would send it to %d", upstream)
	}
}

func TestEveryRelayIsNamedAboutEquallyOften(t *testing.T) {
	t.Parallel()
	const relays, draws = 300, 2000
	f := newForest(t, 1)
	f.add(wire.FirstRelay, relays)
	f.run(10 * time.Second)
	named := map[wire.NodeID]int{}
	for range draws {
		for _, node := range f.nodes[0].draw().Named(wire.LowerTier) {
			named[node.ID]++
		}
	}
	const lower = relays - 16
	for id, times := range named {
		if fair := draws * sampleSize / lower; len(named) != lower || times < fair*2/3 || times > fair*3/2 {
			t.Fatalf("%d of %d were named, and %d of them %d times, where %d is fair", len(named), lower, id, times, fair)
		}
	}
}

func TestARelayCannotForgeReplicasOrTheTopOfTheTree(t *testing.T) {
	f := newForest(t, 1)
	for i, cohort := range []wire.Cohort{
		{Tier: wire.TopRelayTier, Count: 1, Sample: []wire.Member{{ID: 2000}}},
		{Tier: wire.ReplicaTier, Zone: "x", Count: 1, Sample: []wire.Member{{ID: 2}}},
		{Tier: wire.LowerTier, Count: 1, Sample: []wire.Member{{ID: 2, Addr: "elsewhere:1"}}},
		{Tier: wire.LowerTier, Count: 1 << 30},
	} {
		id := wire.FirstRelay + wire.NodeID(i)
		visit := &wire.Visit{Self: wire.Member{ID: id}, Source: 1, Lists: true, Below: wire.Census{cohort}}
		f.nodes[0].ReceiveVisit(&wire.Envelope{From: id, FromIncarnation: 1}, visit)
		f.run(100 * time.Millisecond)
		if census, _ := f.nodes[0].Census(); census.Population() != i+1 || f.nodes[0].SpansZones() {
			t.Errorf("%+v was believed: %+v", cohort, census)
		}
	}
}

func TestLagGrowsWhileARelayIsCutOff(t *testing.T) {
	f := newForest(t, 1)
	f.add(wire.FirstRelay, 30)
	f.run(3 * time.Second)
	f.cutPower(func(p *plant) bool { return p.uplink == nil })
	f.run(7 * time.Second)
	for _, p := range f.nodes {
		if lag := p.uplink.Lag(); lag < 7*time.Second || lag > 7500*time.Millisecond || p.Leader() != 0 {
			t.Errorf("relay %d reports a lag of %v, and leader %d", p.id(), lag, p.Leader())
		}
	}
}

// loneUplink is in touch with some followers of replica 5.
func loneUplink(t *testing.T, followers ...wire.NodeID) *Uplink {
	f := newForest(t, 1)
	f.add(wire.FirstRelay, 1)
	u := f.byID[wire.FirstRelay].uplink
	for _, id := range followers {
		p := u.want(wire.Contact{ID: id}, time.Hour)
		p.touchUntil, p.leader = time.Hour, 5
	}
	return u
}

func TestARelayOnASlowLinkStopsMovingOnFromTransfersThatAdvance(t *testing.T) {
	u := loneUplink(t, 2, 3)
	// waitFor is how long the relay stays with a source that owes it a frame.
	waitFor := func(source wire.NodeID, arriving bool) time.Duration {
		began := u.tree.now
		u.source, u.suppliedAt, u.confirmedAt = u.find(source), began, began
		u.source.leader, u.source.shunnedUntil, u.beacon.Commit.End = 5, 0, 1
		for u.fit(u.source) {
			u.tree.now += 50 * time.Millisecond
			if arriving {
				u.PartArrived(source)
			}
			u.judgeSource()
		}
		return u.tree.now - began
	}
	const prompt = 1500 * time.Millisecond
	if waited := waitFor(2, true); waited > prompt {
		t.Errorf("it waited %v for the first slow source, whose own link may be at fault", waited)
	}
	if waited := waitFor(3, true); waited < 15*time.Second {
		t.Errorf("it left the second after %v, though 8 MB take 13 s on half of 10 Mbit/s", waited)
	}
	if waited := waitFor(2, false); waited > prompt {
		t.Errorf("it waited %v for a source that sent nothing", waited)
	}
	u.tree.now += 2 * time.Minute
	if waited := waitFor(3, true); waited > prompt {
		t.Errorf("long afterwards, it waited %v for a slow source", waited)
	}
}

// Each move gives up all the writes in flight.
func TestARelayKeepsItsUpstreamWhileAnotherFollowerComesAndGoes(t *testing.T) {
	u := loneUplink(t, 2, 3, 4)
	const attempt = 2
	first, _ := u.Upstream(5, attempt, 0)
	u.find(2).leader = 0
	if next, _ := u.Upstream(5, attempt, first); first != 3 || next != first {
		t.Errorf("writes went to %d, and to %d once 2 was gone", first, next)
	}
	u.find(first).leader = 0
	if next, _ := u.Upstream(5, attempt, first); next != 4 {
		t.Errorf("writes go to %d, though only 4 is fit", next)
	}
}
