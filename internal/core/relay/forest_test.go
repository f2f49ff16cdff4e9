package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/base/timing"
	"tideline/internal/core/wire"
)

// forest runs thousands of trees in virtual time. Its nodes have only a commit position for a log, which a source's beacon moves.
// Every message goes through the codec, and takes one tick.
type forest struct {
	t      *testing.T
	now    time.Duration
	random *rand.Rand
	nodes  []*plant
	byID   map[wire.NodeID]*plant
	voters []wire.Member
	leader wire.NodeID
	commit wire.Position
	mail   []*wire.Envelope
}

const tick = 20 * time.Millisecond

type plant struct {
	*Tree
	forest   *forest
	commit   wire.Position
	standing wire.Standing
	board    notice.Board
	timers   timing.Timers
	// These count from the last measure.
	sentBytes    int
	sentTo       map[wire.NodeID]bool
	grewAt       time.Duration
	longestPause time.Duration
	orphanedFor  time.Duration // How long it had no source, or a dead one.
}

func newForest(t *testing.T, seed uint64, zones ...string) *forest {
	f := &forest{t: t, random: rand.New(rand.NewPCG(seed, 0)), byID: map[wire.NodeID]*plant{}, leader: 1}
	for id := range wire.NodeID(5) {
		f.voters = append(f.voters, wire.Member{ID: id + 1})
	}
	f.add(1, 5, zones...)
	return f
}

// add deals nodes out over zones.
func (f *forest) add(first wire.NodeID, count int, zones ...string) {
	for i := range count {
		id := first + wire.NodeID(i)
		config := Config{Self: wire.Member{ID: id, Addr: fmt.Sprint("node-", id, ":7100"), Peer: fmt.Sprint("node-", id, ":7110")}, WindowBytes: 4}
		if len(zones) > 0 {
			config.Zone = zones[i%len(zones)]
		}
		p := &plant{forest: f, timers: timing.For(0), sentTo: map[wire.NodeID]bool{}, standing: wire.Proven}
		if p.Tree = New(config, p, &p.timers, &p.board, f.random); id.IsRelay() {
			p.standing, p.uplink.contentAt, p.uplink.sparedAt = wire.Lost, f.now, f.now
		}
		p.SetFormat(wire.NewestFormat)
		f.nodes, f.byID[id] = append(f.nodes, p), p
	}
}

// cutPower gives no hint to anyone.
func (f *forest) cutPower(dies func(*plant) bool) {
	f.nodes = slices.DeleteFunc(f.nodes, func(p *plant) bool {
		if !dies(p) {
			return false
		}
		delete(f.byID, p.id())
		return true
	})
}

func (f *forest) run(length time.Duration) {
	for end := f.now + length; f.now < end; {
		if f.now += tick; f.leader != 0 {
			f.commit++
		}
		for _, p := range f.nodes {
			p.SetTime(f.now)
		}
		mail := f.mail
		f.mail = nil
		for _, envelope := range mail {
			if to := f.byID[envelope.To]; to != nil {
				to.receive(envelope)
			}
		}
		for _, p := range f.nodes {
			p.flush()
		}
	}
}

// measure runs with fresh counts.
func (f *forest) measure(length time.Duration) {
	for _, p := range f.nodes {
		p.sentBytes, p.sentTo, p.longestPause, p.orphanedFor = 0, map[wire.NodeID]bool{}, 0, 0
	}
	f.run(length)
}

func (p *plant) receive(envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.Visit:
		p.ReceiveVisit(envelope, body)
	case *wire.Beacon:
		if !p.uplink.Visits(envelope.From) {
			return
		}
		if p.uplink.ReceiveBeacon(envelope, body); envelope.From == p.uplink.Source() && !body.Full && body.Commit.End > p.commit {
			if p.commit, p.grewAt = body.Commit.End, p.now; p.standing != wire.Proven && !p.id().IsGateway() {
				p.standing = wire.Proven
				p.uplink.Admitted()
			}
		}
	}
}

func (p *plant) flush() {
	if p.uplink == nil {
		p.commit, p.grewAt = p.forest.commit, p.now
		for _, voter := range p.forest.voters {
			if other := p.forest.byID[voter.ID]; other != nil && other != p {
				p.HearReplica(voter.ID, other.Zone(), nil)
			}
		}
	} else {
		p.uplink.Advance(Conditions{})
	}
	if p.Advance(); p.uplink != nil {
		p.uplink.Emit()
		if p.forest.byID[p.uplink.Source()] == nil {
			p.orphanedFor += tick
		}
	}
	p.Emit()
	p.board.Take()
	p.longestPause = max(p.longestPause, p.now-p.grewAt)
}

func (p *plant) SendTo(id wire.NodeID, _ wire.Incarnation, body wire.Body) {
	data, envelope := wire.Marshal(nil, &wire.Envelope{Format: p.format, From: p.id(), FromIncarnation: 1, To: id, Standing: p.standing, Body: body}), new(wire.Envelope)
	if err := wire.Unmarshal(data, envelope); err != nil {
		p.forest.t.Fatal(err)
	}
	p.sentBytes, p.sentTo[id] = p.sentBytes+len(data), true
	p.forest.mail = append(p.forest.mail, envelope)
}

func (p *plant) Leader() wire.NodeID {
	if p.uplink != nil {
		return p.uplink.Leader()
	}
	return p.forest.leader
}

func (p *plant) Beacon() *wire.Beacon {
	beacon := &wire.Beacon{Commit: p.Commit(), Leader: p.Leader()}
	if p.uplink != nil {
		beacon.Lag = p.uplink.Lag()
	}
	return beacon
}

func (p *plant) Commit() wire.Tip                       { return wire.Tip{LogID: wire.LogID{End: p.commit}} }
func (p *plant) Members() []wire.Member                 { return p.forest.voters }
func (p *plant) Standing() wire.Standing                { return p.standing }
func (*plant) Removed() []wire.NodeID                   { return nil }
func (*plant) CommitProof() wire.CommitProof            { return "" }
func (*plant) HearProof(wire.CommitProof) bool          { return false }
func (*plant) BeginQuery() uint64                       { return 0 }
func (*plant) QueriesReady() uint64                     { return 0 }
func (*plant) CacheStart() wire.Position                { return 0 }
func (*plant) Contradicts(wire.Tip) bool                { return false }
func (*plant) Supersedes(wire.LogID) bool               { return false }
func (*plant) FramesAfter(wire.LogID, int) []wire.Frame { return nil }
func (*plant) BytesBetween(_, _ wire.Position) int      { return 0 }
