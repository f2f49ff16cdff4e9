package raft

import (
	"math/rand/v2"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// say makes an envelope for a peer, a moment after the last one.
func (m *machine) say(to *machine, body wire.Body) *wire.Envelope {
	m.SetTime(m.now + time.Nanosecond)
	m.startAt -= time.Nanosecond
	if _, isPeerStatus := body.(*wire.PeerStatus); isPeerStatus {
		p := m.Roster.find(to.id)
		p.peerStatusesSent++
		m.memory.noteStatusSent()
		body = m.Roster.statusFor(p)
	}
	return m.envelope(to.id, to.incarnation, body)
}

// 1 and 2 commit a frame. 3 is sent only a heartbeat, and then confirms 1, which has forgotten both.
func TestAFollowerThatHadOnlyAHeartbeatConfirmsNoStaleRead(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
	c.machine("3").Receive(c.machine("1").say(c.machine("3"), &wire.Heartbeat{}))
	c.run("partition 1 2; lose PeerStatus; wait 1ms; propose 1; partition 1 3")
	revert(true)
	c.run("read 1; wait 20ms")
	c.requireRebuilt("1")
}

// The leader has not had the acknowledgement, or has forgotten it. The read waits for the commit, and no longer.
func TestAReadWaitsForWhatItsConfirmerHasAcknowledged(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 100ms; kill 3; lose Ack; propose 1; read 1; wait 200ms")
	if c.machine("1").ticket == 0 {
		t.Error("the read is ready, although the leader could have committed more before a revert")
	}
	if c.run("lose; wait 200ms"); c.machine("1").ticket != 0 {
		t.Error("the read is not ready")
	}
}

// A frame that only a minority has synced holds up no read.
func TestAReadDoesNotWaitForAFrameThatCannotCommit(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5; elect 1; wait 100ms; stall 3 4 5; propose 1; read 1")
	if c.machine("1").ticket != 0 {
		t.Error("the read is not ready")
	}
}

func TestReadsShareRoundsOnlyBesideManyFrames(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5; elect 1; wait 100ms; stall 3 4 5; propose 1; read 1; read 1")
	if c.machine("1").ticket != 0 {
		t.Error("a read waits for its round beside one frame")
	}
	if c.run("propose 1; propose 1; propose 1; read 1"); c.machine("1").ticket == 0 {
		t.Error("a read had a round to itself beside four frames")
	}
	if c.run("wait 5ms"); c.machine("1").ticket != 0 {
		t.Error("the read is not ready")
	}
}

// 1 has a forgotten peer status late, and next a new one with the number that follows it, which answers a peer status from before the revert.
func TestANewPulseThatSeemsToFollowAForgottenOneHidesNothing(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3 strict; elect 3; wait 100ms", "2")
	one := c.machine("1")
	forgotten := c.machine("2").say(one, &wire.PeerStatus{})
	revert(true)
	two := c.machine("2")
	two.SetTime(two.now + time.Millisecond)
	two.say(one, &wire.PeerStatus{}) // It is lost.
	two.Receive(one.say(two, &wire.PeerStatus{}))
	one.Receive(forgotten)
	one.Receive(two.say(one, &wire.PeerStatus{}))
	if two.Receive(one.say(two, &wire.PeerStatus{})); !two.Reverted() {
		t.Error("it has not stopped")
	}
}

// Two runs exchange envelopes that are lost, repeated and reordered. In half of the stories one is reverted. It must stop at the first
// envelope that the other made after it had a forgotten one, and never before.
func TestARunStopsExactlyWhenItsPeerKnowsBetter(t *testing.T) {
	for seed := range uint64(400) {
		story := revertStory{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0))}
		story.tell()
	}
}

type revertStory struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	ends   [2]*machine // The second is the one that may be reverted.
	sent   [2][]*wire.Envelope

	forgotten, knowing map[*wire.Envelope]bool
	isForgetting       bool
	hasHeard           bool
}

func (s *revertStory) tell() {
	c := &cluster{t: s.t}
	revert := c.snapshot("cluster 3; elect 3; wait 100ms", "2")
	s.ends = [2]*machine{c.machine("1"), c.machine("2")}
	s.forgotten, s.knowing = map[*wire.Envelope]bool{}, map[*wire.Envelope]bool{}
	s.isForgetting = s.seed%2 == 1
	for range s.random.IntN(20) {
		s.step(false)
	}
	if s.isForgetting {
		revert(true)
		s.ends[1], s.isForgetting = c.machine("2"), false
		s.ends[1].SetTime(s.ends[1].now + time.Millisecond)
	}
	for i := 0; i < 100 && !s.ends[1].Reverted(); i++ {
		s.step(true)
	}
}

func (s *revertStory) step(isAfterRevert bool) {
	from := s.random.IntN(2)
	sender, receiver := s.ends[from], s.ends[1-from]
	bodies := []wire.Body{&wire.PeerStatus{}, &wire.PeerStatus{}, &wire.HeartbeatReply{}, &wire.Ballast{}}
	made := sender.say(receiver, bodies[s.random.IntN(len(bodies))])
	s.forgotten[made], s.knowing[made] = from == 1 && s.isForgetting, from == 0 && s.hasHeard
	s.sent[from] = append(s.sent[from], made)
	if s.random.IntN(3) == 0 {
		return
	}
	arrives := made
	if s.random.IntN(2) == 0 {
		arrives = s.sent[from][s.random.IntN(len(s.sent[from]))]
	}
	receiver.Receive(arrives)
	s.hasHeard = s.hasHeard || s.forgotten[arrives]
	if want := isAfterRevert && s.knowing[arrives]; receiver.Reverted() != want {
		s.t.Fatalf("seed %d: n%d has stopped: %t, and should have: %t", s.seed, receiver.id, receiver.Reverted(), want)
	}
}

// 2 is reverted with its clock, and says something else at the same nanosecond. 1 has both envelopes.
func TestAStampShowsARevertThoughItsTimeIsUsedAgain(t *testing.T) {
	frames := func(time int64) wire.Body {
		return &wire.Replicate{Frames: []wire.Frame{wire.SealFrame(wire.FrameHeader{Time: time}, nil)}}
	}
	for name, bodies := range map[string][2]wire.Body{
		"a field":         {&wire.HeartbeatReply{Round: 1}, &wire.HeartbeatReply{Round: 2}},
		"a frame":         {frames(1), frames(2)},
		"a bundle":        {&wire.Forward{Bundle: wire.Bundle{1}}, &wire.Forward{Bundle: wire.Bundle{2}}},
		"a copy, or none": {&wire.HeartbeatReply{}, &wire.BundleCopy{}},
		"a peer status":   {&wire.PeerStatus{Whole: 1}, &wire.PeerStatus{Whole: 2}},
		"a peer status to a run that it has not heard": {&wire.PeerStatus{Whole: 1}, &wire.PeerStatus{Whole: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			c := &cluster{t: t}
			revert := c.snapshot("cluster 3; elect 3; wait 100ms", "2")
			one, at := c.machine("1"), c.machine("2").now+time.Nanosecond
			sayAt := func(two *machine, body wire.Body) *wire.Envelope {
				two.SetTime(at)
				to := one.incarnation
				if peerStatus, isPeerStatus := body.(*wire.PeerStatus); isPeerStatus {
					two.memory.noteStatusSent()
					peerStatus.SentAt = uint64(at)
					if name != "a peer status" {
						to = 0
					}
				}
				return two.envelope(one.id, to, body)
			}
			one.memory.keepStamp(one.Roster.find(2), sayAt(c.machine("2"), bodies[0]))
			revert(true)
			two := c.machine("2")
			one.memory.keepStamp(one.Roster.find(2), sayAt(two, bodies[1]))
			if two.Receive(one.say(two, &wire.HeartbeatReply{})); !two.Reverted() {
				t.Error("it has not stopped")
			}
		})
	}
}

// The digests are dropped before the times are, and in the middle of a round.
func TestAStampOfALongRoundAccusesNobody(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 100ms")
	one, two := c.machine("1"), c.machine("2")
	one.Receive(two.say(one, &wire.HeartbeatReply{}))
	for round := range uint64(3 * rememberedStamps) {
		two.envelope(one.id, one.incarnation, &wire.HeartbeatReply{Round: round})
	}
	if two.Receive(one.say(two, &wire.HeartbeatReply{})); two.Reverted() {
		t.Error("a sound replica has stopped")
	}
}

func TestFewStampsAreKept(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 100ms")
	one, two := c.machine("1"), c.machine("2")
	kept := func() int { return len(one.say(two, &wire.HeartbeatReply{}).Reminder.Echoes) }
	for range 100 {
		one.Receive(two.say(one, &wire.HeartbeatReply{}))
	}
	if count := kept(); count > chains {
		t.Errorf("%d stamps are echoed, and nothing was lost", count)
	}
	for range 100 {
		two.say(one, &wire.HeartbeatReply{})
		one.Receive(two.say(one, &wire.HeartbeatReply{}))
	}
	if count := kept(); count > maxKeptStamps {
		t.Errorf("%d stamps are echoed", count)
	}
	if c.run("wait 300ms"); kept() > chains {
		t.Errorf("%d stamps are still echoed after an exchange of peer statuses", kept())
	}
}

// A peer that was cut off for long echoes a stamp that its maker has since dropped.
func TestAnOldStampAccusesNobody(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 100ms")
	one, two := c.machine("1"), c.machine("2")
	one.Receive(two.say(one, &wire.HeartbeatReply{}))
	for range 3 * rememberedStamps {
		two.say(one, &wire.HeartbeatReply{})
		if two.Receive(one.say(two, &wire.HeartbeatReply{})); two.Reverted() {
			t.Fatal("a sound replica has stopped")
		}
	}
}
