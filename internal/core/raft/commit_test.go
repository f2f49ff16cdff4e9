package raft

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tideline/internal/core/wire"
)

// How far a voter has got with the last frame.
const (
	lacksIt = iota
	wroteIt
	anchoredIt
)

// eachSpread calls do for each way in which voters can have got so far with a frame. The leader comes first, and the rest are alike.
func eachSpread(voters int, do func(spread []int)) {
	for leader := lacksIt; leader <= anchoredIt; leader++ {
		for anchored := range voters {
			for written := range voters - anchored {
				do(slices.Concat([]int{leader}, slices.Repeat([]int{anchoredIt}, anchored), slices.Repeat([]int{wroteIt}, written),
					slices.Repeat([]int{lacksIt}, voters-1-anchored-written)))
			}
		}
	}
}

// spreadAFrame also reports whether the frame has committed.
func spreadAFrame(t *testing.T, spread []int) (c *cluster, hasCommitted bool) {
	c = &cluster{t: t}
	c.run(fmt.Sprintf("cluster %d strict; wait 400ms; elect 1; wait 100ms", len(spread)))
	for i, m := range c.machines {
		m.disk.stalled, m.disk.anchorHangs = spread[i] == lacksIt, spread[i] == wroteIt
	}
	before := len(c.committed)
	c.run("propose 1")
	return c, len(c.committed) > before
}

func TestAFrameCommitsOnAnAnchoredMajorityOrOnceAllOfThreeOrMoreHaveWrittenIt(t *testing.T) {
	for voters := 1; voters <= 7; voters++ {
		eachSpread(voters, func(spread []int) {
			anchored := len(slices.DeleteFunc(slices.Clone(spread), func(got int) bool { return got != anchoredIt }))
			want := 2*anchored > voters || voters >= 3 && !slices.Contains(spread, lacksIt)
			if _, hasCommitted := spreadAFrame(t, spread); hasCommitted != want {
				t.Errorf("with %v it is %t that the frame commits", spread, hasCommitted)
			}
		})
	}
}

// After each commit the power fails. As many disks as may be bad lose the frame, and those that had not anchored it cannot know.
// The smallest majority returns that has the fewest holders, and the operator resumes. A sole voter's disk is bad too.
func TestNoCommitIsLostToBadDisksAndAResume(t *testing.T) {
	for voters := 1; voters <= 7; voters++ {
		eachSpread(voters, func(spread []int) {
			c, hasCommitted := spreadAFrame(t, spread)
			if !hasCommitted {
				return
			}
			frame := c.committed[len(c.committed)-1]
			byCopy := slices.Clone(c.machines)
			slices.SortStableFunc(byCopy, func(a, b *machine) int { return spread[a.id-1] - spread[b.id-1] })
			for _, m := range byCopy {
				m.Node = nil
			}
			back, bad := byCopy[:majority(voters)], max(tolerance(voters), 1)
			var names []string
			for _, m := range back {
				if got := spread[m.id-1]; got != lacksIt && bad > 0 {
					m.loseLastFrame(got == anchoredIt)
					bad--
				}
				c.start(m)
				names = append(names, fmt.Sprint(m.id))
			}
			c.run("wait 2s; vouch " + strings.Join(names, " "))
			for _, m := range back {
				if m.elector.mayStand() {
					c.run(fmt.Sprintf("stand %d; wait 500ms", m.id))
				}
				if m.Role() == wire.Leader && !m.log.Passes(frame.LogID()) {
					t.Fatalf("%s\nwith %v, n%d leads without the frame", &c.output, spread, m.id)
				}
			}
			isNoticed := slices.ContainsFunc(back, func(m *machine) bool { return m.Standing() == wire.Lost })
			if !isNoticed && !slices.ContainsFunc(back, func(m *machine) bool { return m.Accepting() }) {
				t.Fatalf("%s\nwith %v, the resume elects nobody", &c.output, spread)
			}
		})
	}
}

func (m *machine) loseLastFrame(isNoticed bool) {
	saved := &m.disk.saved
	if saved.frames, m.damaged = saved.frames[:len(saved.frames)-1], true; isNoticed {
		saved.hard.Standing = wire.Lost
	}
}

func TestWrittenCopiesCommitNothingWhileTheMembersOrTheTermAreNew(t *testing.T) {
	for name, story := range map[string]string{
		"a learner is added": "add 1 6; propose 1",
		"a voter is removed": "remove 1 5; propose 1",
		"a term begins":      "handover 1 2; propose 2",
	} {
		c := &cluster{t: t}
		c.run("cluster 5 strict; elect 1; wait 100ms")
		before := len(c.committed)
		for _, m := range c.machines {
			m.disk.anchorHangs = true
		}
		if c.run(story); len(c.committed) != before {
			t.Errorf("%s\n%s, and frames commit that no anchor covers", &c.output, name)
		}
		for _, m := range c.machines {
			m.disk.anchorHangs = false
		}
		if c.run("wait 20ms"); len(c.committed) != before+2 {
			t.Errorf("%s\n%s, and %d frames commit once the anchors cover them", &c.output, name, len(c.committed)-before)
		}
	}
}

func TestAVoterThatDoesNotCountCompletesNoWrittenCommit(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5 strict; elect 1; wait 100ms; kill 5; wait 100ms")
	before := len(c.committed)
	c.start(c.machine("5"))
	for _, m := range c.machines {
		m.disk.anchorHangs = true
	}
	c.run("wait 100ms; propose 1; wait 100ms")
	if fifth := c.machine("5"); fifth.disk.Written() != c.machine("1").log.Last().End || len(c.committed) != before {
		t.Errorf("%s\n5 has written to %v, and %d frames have committed", &c.output, fifth.disk.Written(), len(c.committed)-before)
	}
}

func TestOnlyTheDurabilityOfCommittedFramesWaitsForTheNextAcknowledgement(t *testing.T) {
	for _, isCommitted := range []bool{true, false} {
		spread := []int{wroteIt, wroteIt, wroteIt}
		if !isCommitted {
			spread[2] = lacksIt
		}
		c, _ := spreadAFrame(t, spread)
		leader, follower := c.machines[0].role.(*leader), c.machines[1]
		first := follower.disk.written
		follower.disk.stalled = true
		c.run("propose 1")
		follower.disk.durable = first
		c.run("wait 1ms")
		if isTold := leader.progressOf(follower.id).match == first; isTold == isCommitted {
			t.Errorf("while the next frame is being written, it is %t that the leader hears of one that is committed: %t", isTold, isCommitted)
		}
		follower.disk.stalled = false
		c.run("wait 1ms")
		if match := leader.progressOf(follower.id).match; match != first {
			t.Errorf("once that has been written the leader knows of %v, want %v", match, first)
		}
	}
}
