package replica_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// anchored is three replicas whose anchors outlast whatever is done to their disks.
type anchored struct {
	lockstep.Cluster
	t       *testing.T
	disks   [4]*disk.Disk
	anchors [4]store.Anchor

	checkpointPause time.Duration // For the next start, or 0 for the usual one.
}

func newAnchored(t *testing.T) *anchored {
	c := &anchored{t: t}
	members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	for _, member := range members {
		c.disks[member.ID] = disk.New(uint64(member.ID))
		check(t, replica.Found(c.disks[member.ID], forkedCluster, member.ID, members))
	}
	c.restart(1, 2, 3)
	return c
}

// restart stops every replica, and starts some.
func (c *anchored) restart(ids ...wire.NodeID) {
	now := c.Now()
	c.Cluster = lockstep.Cluster{Transit: 5 * time.Millisecond, Attended: isUnderTheDefault(c.t)} // Nothing is in flight.
	check(c.t, c.Wait(now))
	c.start(ids...)
}

func (c *anchored) start(ids ...wire.NodeID) {
	for _, id := range ids {
		config := configFor(id)
		config.Anchor = new(c.anchors[id])
		config.Timing.Checkpoint = cmp.Or(c.checkpointPause, config.Timing.Checkpoint)
		hold := func(frame wire.LogID, voted wire.Term) func() error {
			c.anchors[id] = c.anchors[id].Holding(frame).Voting(voted)
			return func() error { return nil }
		}
		check(c.t, c.Start(config, store.Devices{Disk: c.disks[id], Anchor: hold}))
		c.anchors[id] = c.Members[len(c.Members)-1].Anchor()
	}
}

// isolateLeader stops the others at the instant at which a leader has a standing.
func (c *anchored) isolateLeader(standing wire.Standing) *lockstep.Member {
	leads := func(m *lockstep.Member) bool {
		return m.Status().Role == wire.Leader && m.Status().Standing == standing
	}
	check(c.t, c.Until(func() bool { return slices.ContainsFunc(c.Members, leads) }))
	c.Members = []*lockstep.Member{c.Members[slices.IndexFunc(c.Members, leads)]}
	return c.Members[0]
}

func (c *anchored) values(m *lockstep.Member) (values []string) {
	batches, err := c.ReadWith(m, wire.ReadRequest{Credit: 1 << 20})
	check(c.t, err)
	for _, delivery := range batches {
		values = append(values, delivery.Stream)
	}
	return values
}

// Two unconfirmed elections draw their terms at random. If a voter of the first could forget it, the second might draw a lower one,
// and what that commits would give way to the first one's log.
func TestADiskThatIsRolledBackOverAVoteHelpsNoEarlierTerm(t *testing.T) {
	t.Parallel()
	rollBackOverAVote(t, noDetour)
}

// Each manifest of a damaged disk goes to the anchor too. Its old vote must not take the place of the later one there.
func TestADamagedRollbackTakesNoVoteOutOfTheAnchor(t *testing.T) {
	t.Parallel()
	rollBackOverAVote(t, damagedSnapshot)
}

// So does each manifest of a disk that names an earlier anchor of the replica.
func TestARollbackToBeforeTheAnchorTakesNoVoteOutOfIt(t *testing.T) {
	t.Parallel()
	rollBackOverAVote(t, snapshotOfAnEarlierAnchor)
}

// detour is what the operator restores and runs, before the sound snapshot.
type detour int

const (
	noDetour detour = iota
	damagedSnapshot
	snapshotOfAnEarlierAnchor
)

// renewAnchors has each follower in turn lose its anchor and be admitted again. It returns their disks from just before the admission.
func (c *anchored) renewAnchors() map[wire.NodeID]disk.Image {
	images := make(map[wire.NodeID]disk.Image)
	for _, m := range slices.Clone(c.Members) {
		if m.Status().Role == wire.Leader {
			continue
		}
		id := m.Status().Node
		c.Members = slices.DeleteFunc(c.Members, func(other *lockstep.Member) bool { return other == m })
		c.anchors[id] = store.Anchor{}
		c.start(id)
		check(c.t, c.Until(func() bool {
			isAdmitted := c.Members[len(c.Members)-1].Status().Standing == wire.Proven
			if !isAdmitted {
				images[id] = c.disks[id].Image()
			}
			return isAdmitted
		}))
		check(c.t, c.Wait(time.Second))
	}
	return images
}

// runDamaged spoils a replica's last frame, and lets it run alone.
func (c *anchored) runDamaged(id wire.NodeID) {
	survey, err := store.TakeSurvey(c.disks[id])
	check(c.t, err)
	last := survey.Frames[len(survey.Frames)-1].Start()
	c.disks[id].FlipBit(store.SegmentName(last.Segment()), last.Within()+wire.StampBytes+10, 0)
	c.runAlone(id)
}

// runAlone lasts until the replica has renewed its checkpoint.
func (c *anchored) runAlone(id wire.NodeID) {
	c.checkpointPause = time.Millisecond
	c.restart(id)
	c.checkpointPause = 0
	check(c.t, c.Until(func() bool { return c.Members[0].Posted[notice.CheckpointSaved] }))
	check(c.t, c.Wait(20*time.Millisecond))
}

func rollBackOverAVote(t *testing.T, first detour) {
	for luck := range time.Duration(8) {
		c := newAnchored(t)
		_, err := c.Write(lockstep.Append("", 0, "first", nil))
		check(t, err)
		check(t, c.Wait(time.Second+luck*time.Millisecond))
		var earlier map[wire.NodeID]disk.Image
		if first == snapshotOfAnEarlierAnchor {
			earlier = c.renewAnchors()
		}
		old := c.isolateLeader(wire.Proven)
		old.Submit(lockstep.Append("", 0, "tail", nil))
		check(t, c.Wait(20*time.Millisecond))

		// The other two elect one of them, whose first frame stays on its own disk. The voter's disk is then rolled back.
		holder := old.Status().Node
		one, other := holder%3+1, (holder+1)%3+1
		images := map[wire.NodeID]disk.Image{one: c.disks[one].Image(), other: c.disks[other].Image()}
		c.restart(one, other)
		winner := c.isolateLeader(wire.Unproven).Status().Node
		check(t, c.Wait(20*time.Millisecond))
		voter := one + other - winner
		switch first {
		case damagedSnapshot:
			c.disks[voter].RollBack(images[voter])
			c.runDamaged(voter)
		case snapshotOfAnEarlierAnchor:
			c.disks[voter].RollBack(earlier[voter])
			c.runAlone(voter)
		}
		c.disks[voter].RollBack(images[voter])

		// The tail commits and is read. The voter does not hear of that.
		c.restart(holder, voter)
		before := c.values(c.isolateLeader(wire.Proven))

		c.restart(winner, voter)
		_, err = c.Write(lockstep.Append("", 0, "last", nil))
		check(t, err)
		check(t, c.Wait(time.Second))
		if after := c.values(c.Members[0]); !slices.Equal(after, append(before, "last")) || len(before) != 2 {
			t.Errorf("with luck %d one reader saw %q, and a later one %q", luck, before, after)
		}
	}
}
