package raft

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/base/timing"
	"tideline/internal/core/wire"
)

const testHeartbeat, indent = 40 * time.Millisecond, "    "

// platter is what a fake disk has made durable.
type platter struct {
	hard   HardState
	frames []wire.Frame
}

// damage spoils the last frame, and gives the verdict that recovery would.
func (p *platter) damage() {
	if len(p.frames) == 0 {
		return
	}
	last := p.frames[len(p.frames)-1].LogID()
	hadForgotten := p.hard.Standing == wire.Lost && p.hard.Held == wire.LogID{}
	p.hard = p.hard.Restarted(last)
	if !hadForgotten && last.Compare(p.hard.Held) > 0 {
		p.hard.Held = last
	}
	p.hard.Standing = wire.Lost
	p.frames = p.frames[:len(p.frames)-1]
}

// fakeStorage makes everything durable at once, unless it is stalled.
type fakeStorage struct {
	asked, saved platter
	stalled      bool
	full         bool
	unsaved      bool
	anchorHangs  bool // Frames are written, and do not become durable.
	written      wire.Position
	durable      wire.Position
	erased       []wire.Frame
}

func (s *fakeStorage) SaveState(hard HardState)   { s.asked.hard, s.unsaved = hard, true }
func (s *fakeStorage) Append(frame wire.Frame)    { s.asked.frames = append(s.asked.frames, frame) }
func (s *fakeStorage) StateSaved() bool           { return !s.unsaved }
func (s *fakeStorage) Written() wire.Position     { return s.written }
func (s *fakeStorage) Durable() wire.Position     { return s.durable }
func (s *fakeStorage) HasRoom(wire.Position) bool { return !s.full }
func (s *fakeStorage) HasRoomFor(wire.Frame) bool { return !s.full }

func (s *fakeStorage) SaveProof(wire.CommitProof)   {}
func (s *fakeStorage) SetAside([]wire.Frame) string { return "a file" }
func (s *fakeStorage) Skipped() []wire.Span         { return nil }

func (s *fakeStorage) Erase(frames []wire.Frame) { s.erased = append(s.erased, frames...) }

func (s *fakeStorage) Truncate(to wire.LogID) {
	s.asked.frames = slices.Clone(s.asked.frames[:frameCount(to.End)])
	s.written, s.durable, s.unsaved = min(s.written, to.End), min(s.durable, to.End), true
}

// flush reports whether it had anything to do.
func (s *fakeStorage) flush() bool {
	end := wire.Position(len(s.asked.frames) * wire.BlockBytes)
	if s.stalled || !s.unsaved && s.written == end && (s.durable == end || s.anchorHangs) {
		return false
	}
	if s.saved, s.unsaved, s.written = (platter{s.asked.hard, slices.Clone(s.asked.frames)}), false, end; !s.anchorHangs {
		s.durable = end
	}
	return true
}

// frameCount works because every frame in a script takes one block.
func frameCount(end wire.Position) int { return int(end / wire.BlockBytes) }

// machine is a replica's disk, and its node while it runs.
type machine struct {
	*Node
	id           wire.NodeID
	incarnation  wire.Incarnation
	disk         *fakeStorage
	image        platter
	notices      notice.Board
	startAt      time.Duration
	inbox        []*wire.Envelope
	paused       bool
	strict       bool
	hasGap       bool
	anchor       wire.LogID // It outlives damage and an emptied disk, but not the rollback of the whole machine.
	imagedAnchor wire.LogID
	key          wire.ProofKeys // As it would be saved.
	side         int
	checked      int  // Committed frames of this run that have been compared with the others'.
	damaged      bool // It has been rolled back or emptied, and not admitted since.

	predecessors wire.DiskID // How many machines have run as its replica before it.

	reverted bool // Together with its memory.

	founders *wire.Membership // If it was founded with others than the cluster was.

	ticket     ReadTicket
	ticketOwed int // How many frames were committed when the read began.
}

// cluster runs nodes on a network that takes no time. No follower stands until the script says so.
type cluster struct {
	removals uint64 // How many calls have asked for one.

	leapPerBoot wire.Term // Gives each run a FoundingLeap of its own. At 0 terms begin at 1, which is easier to read.

	archived     map[wire.NodeID]wire.LogID // The copies of the anchors, if there is an archive.
	archiveHangs bool

	accusation string // The text of the latest notice that a disk is old.

	t      *testing.T
	output strings.Builder
	lost   []string    // The kinds of body that the network drops.
	deaf   wire.NodeID // The node, if any, that hears no peer statuses.
	quiet  bool

	now       time.Duration
	founders  wire.Membership
	machines  []*machine
	ghosts    []*machine // Machines that were taken for dead and replaced, and still run.
	boots     wire.Incarnation
	committed []wire.Frame     // By anyone, ever.
	witnessed wire.CommitProof // What a relay has been given.
	forked    bool             // The script has lost a frame on purpose.
	// intercept, if set, takes over the network, and leaves followers to stand by their own timers.
	intercept func(*wire.Envelope)
}

func (c *cluster) printf(format string, args ...any) {
	if !c.quiet {
		fmt.Fprintf(&c.output, indent+format+"\n", args...)
	}
}

func (c *cluster) start(m *machine) {
	saved := m.disk.saved
	log := NewLog(Base{Membership: *cmp.Or(m.founders, &c.founders)}, saved.frames, 0)
	m.disk = &fakeStorage{asked: platter{saved.hard.Restarted(log.Last()), slices.Clone(saved.frames)}, unsaved: true}
	m.disk.flush()
	c.boots++
	m.checked, m.incarnation = 0, c.boots
	m.Node, m.startAt, m.inbox, m.paused, m.ticket = New(Config{
		Cluster: 1, ID: m.id, Incarnation: c.boots, Disk: wire.DiskID(m.id)<<32 + m.predecessors, StrictRecovery: m.strict, Anchored: m.anchor,
		SegmentBytes: 1 << 30, WindowBytes: 1 << 20, MessageBytes: wire.BlockBytes,
		Timers: scriptTimers, LoadBytes: 1 << 20, FoundingLeap: c.leapPerBoot * wire.Term(c.boots),
		AnchorIsArchived: c.archived != nil, ProofKeys: m.key, FreshProofKey: wire.ProofKey{byte(c.boots), 1},
	}, m.disk.saved.hard, nil, log, m.disk, &m.notices, rand.New(rand.NewPCG(uint64(c.boots), 0))), c.now, nil, false, 0
}

// scriptTimers give up on a leader sooner than the real ones, which keeps the scripts' waits short.
func scriptTimers(roundTrip time.Duration) timing.Timers {
	timers := timing.For(roundTrip)
	timers.Patience = 300 * time.Millisecond
	timers.Absence, timers.Lapse = timers.Patience, timers.Patience
	timers.QuorumTimeout = 450 * time.Millisecond
	return timers
}

// settle runs until no envelope is in flight and no disk has work.
func (c *cluster) settle() {
	for busy := true; busy; {
		busy = false
		for _, m := range slices.Concat(c.machines, c.ghosts) {
			if m.Node != nil && !m.paused {
				busy = c.turn(m) || busy
			}
		}
	}
}

func (c *cluster) turn(m *machine) (busy bool) {
	m.SetTime(c.now - m.startAt)
	m.Conditions.HasGap, m.Conditions.LacksUnarchived = m.hasGap, m.hasGap
	m.Conditions.DiskFull = m.disk.full
	for _, envelope := range m.inbox {
		m.Receive(envelope)
	}
	busy, m.inbox = len(m.inbox) > 0, nil
	if _, following := m.role.(*follower); following && m.elector.trial == nil && c.intercept == nil {
		m.elector.standAt = math.MaxInt64
	}
	if m.Recall.Begin() && !c.archiveHangs {
		m.Recall.Finish(c.archived[m.id])
	}
	if c.archived != nil && m.Acknowledged().Compare(c.archived[m.id]) > 0 {
		c.archived[m.id] = m.Acknowledged()
	}
	m.Advance()
	for _, envelope := range m.Emit() {
		if c.intercept != nil {
			c.intercept(envelope)
		} else {
			busy = c.deliver(envelope) || busy
		}
	}
	m.key = m.Proofs.Keys()
	m.anchor = cmp.Or(m.Counted(), m.anchor)
	m.damaged = m.damaged && (m.disk.saved.hard.Standing != wire.Proven)
	c.report(m)
	c.checkCommitted(m)
	return m.disk.flush() || busy
}

func (c *cluster) deliver(envelope *wire.Envelope) bool {
	if envelope.To.IsRelay() {
		return false // Scripts only speak for a relay, and run none.
	}
	from, to := c.machines[envelope.From-1], c.machines[envelope.To-1]
	for _, ghost := range c.ghosts {
		if ghost.incarnation == envelope.FromIncarnation {
			from = ghost
		}
	}
	for _, ghost := range c.ghosts {
		if ghost.id == envelope.To && to.side != from.side { // The address leads to whichever is on this side.
			to = ghost
		}
	}
	if to.Node == nil || to.side != from.side ||
		slices.Contains(c.lost, reflect.TypeOf(envelope.Body).Elem().Name()) {
		return false
	}
	if _, isPeerStatus := envelope.Body.(*wire.PeerStatus); isPeerStatus && to.id == c.deaf {
		return false
	}
	to.inbox = append(to.inbox, envelope)
	return true
}

func (c *cluster) hasGhost(id wire.NodeID) bool {
	return slices.ContainsFunc(c.ghosts, func(ghost *machine) bool { return ghost.id == id })
}

func (c *cluster) report(m *machine) {
	for _, posted := range m.notices.Take() {
		if posted.Name == notice.DiskRolledBack {
			c.accusation = posted.Text
		}
		if posted.Level != notice.Trace && posted.Name != notice.LeaderFound {
			c.printf("n%d: %s", m.id, posted.Name)
		}
		if posted.Name == notice.DiskRolledBack && !m.damaged && !m.reverted && !c.hasGhost(m.id) {
			c.t.Fatalf("%s\nn%d is intact, and was accused", &c.output, m.id)
		}
	}
	if m.ticket != 0 && m.ReadsReady() >= m.ticket {
		m.ticket = 0
		c.printf("n%d: read is ready with %d frames", m.id, frameCount(m.log.Commit().End))
		if frameCount(m.log.Commit().End) < m.ticketOwed {
			c.t.Fatalf("%s\nn%d served a stale read: %d frames were committed before it", &c.output, m.id, m.ticketOwed)
		}
	}
	if expelled := m.Expelled(); expelled != nil && expelled.Replaced {
		c.printf("n%d: replaced", m.id)
		if !c.hasGhost(m.id) {
			c.t.Fatalf("%s\nn%d has only one run, and was told that another has replaced it", &c.output, m.id)
		}
	} else if expelled != nil && !m.Reverted() {
		c.printf("n%d: expelled (removed: %t)", m.id, expelled.Removed)
		if !expelled.Removed && !c.forked {
			c.t.Fatalf("%s\nn%d holds committed frames that its leader lacks", &c.output, m.id)
		}
	}
}

// checkCommitted holds every script to the one order, whatever output it expects.
func (c *cluster) checkCommitted(m *machine) {
	for ; m.checked < frameCount(m.log.Commit().End); m.checked++ {
		if i, frame := m.checked, m.disk.asked.frames[m.checked]; i == len(c.committed) {
			c.committed = append(c.committed, frame)
		} else if !slices.Equal(frame, c.committed[i]) && !c.forked {
			c.t.Fatalf("%s\nn%d committed frame %d of term %d, where one of term %d was committed",
				&c.output, m.id, i+1, frame.Term(), c.committed[i].Term())
		}
	}
	if m.Expelled() != nil {
		m.Node = nil
	}
}

func (c *cluster) status() {
	for _, m := range c.machines {
		if m.Node == nil {
			c.printf("n%d down", m.id)
			continue
		}
		var terms []string
		for i, frame := range m.disk.asked.frames {
			if terms = append(terms, fmt.Sprint(frame.Term())); i+1 == frameCount(m.log.Commit().End) {
				terms = append(terms, "|")
			}
		}
		c.printf("n%d %-9v %-8v term=%d voters=%v log=%v",
			m.id, m.Role(), m.Standing(), m.Term(), m.log.Membership().Voters(), terms)
	}
}
