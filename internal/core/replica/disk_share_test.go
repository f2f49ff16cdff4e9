package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// newShared has no retention, and room for so many more segments on each disk.
func newShared(t *testing.T, segments int64) *cramped {
	c := newCrampedWith(t, func(config *replica.Config) { config.HasArchive, config.RetainBytes = false, 0 })
	c.leaveRoom(segments, 0, 1, 2)
	return c
}

func (c *cramped) leaveRoom(segments int64, which ...int) {
	for _, i := range which {
		c.disks[i].Capacity = c.disks[i].Used() + segments*crampedSegment
	}
}

func (c *cramped) appendAs(user string, bytes int) wire.Code {
	request := lockstep.Append("", 0, user, make([]byte, bytes))
	request.Owner = user
	return c.try(request)
}

func (c *cramped) commitAs(user string) wire.Code {
	change := wire.ChangeGroup{Name: user, Owner: user, Group: wire.Group{Roster: make([]byte, 2*wire.BlockBytes)}}
	return c.try(&wire.GroupRequest{Term: c.leader().Term, ChangeGroup: change})
}

// untilRefused returns how many times a write was saved.
func (c *cramped) untilRefused(write func() wire.Code) (saved int) {
	c.Helper()
	code := write()
	for ; code == wire.OK; code = write() {
		saved++
	}
	if code != wire.DiskFull {
		c.Fatalf("after %d writes came %v", saved, code)
	}
	return saved
}

func (c *cramped) fillAs(user string) (saved int) {
	return c.untilRefused(func() wire.Code { return c.appendAs(user, wire.BlockBytes) })
}

// Alice has appended nothing, and must not be refused for what mallory has.
func TestOneUserCannotFillTheDisks(t *testing.T) {
	t.Parallel()
	c := newShared(t, 4)
	c.fillAs("mallory")
	if code := c.appendAs("alice", 0); code != wire.OK {
		t.Errorf("another user's append gave %v", code)
	}
}

func TestAUserLeavesAPartOfTheDisksWhateverItWrites(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*cramped) wire.Code{
		"empty entries": func(c *cramped) wire.Code { return c.appendAs("mallory", 0) },
		"large entries": func(c *cramped) wire.Code { return c.appendAs("mallory", crampedSegment/3) },
		"groups":        func(c *cramped) wire.Code { return c.commitAs("mallory") },
		"client IDs": func(c *cramped) wire.Code {
			return c.try(&wire.ClientRequest{Action: wire.OpenID, Owner: "mallory"})
		},
	} {
		c := newShared(t, 40)
		start := c.leader().Commit.Segment()
		c.untilRefused(func() wire.Code { return write(c) })
		hers := c.leader().Commit.Segment() - start
		c.fillAs("alice")
		if others := c.leader().Commit.Segment() - start - hers; hers < 30 || others < 2 {
			t.Errorf("%s: of 40 segments she got %d, and the next user %d", name, hers, others)
		}
	}
}

// Her segments end with part of each file unused, which the others cannot have either.
func TestAUserLeavesANinthOfTheDisksThoughItsAppendsWasteTheEndsOfFiles(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{crampedSegment / 5, crampedSegment * 2 / 5, crampedSegment * 3 / 5} {
		c := newShared(t, 120)
		found := c.disks[0].Free()
		c.untilRefused(func() wire.Code { return c.appendAs("mallory", bytes) })
		// Her last append can take one more file. She is not refused much too soon either.
		if left := c.disks[0].Free(); left < found/9-crampedSegment || left > found/7 {
			t.Errorf("with appends of %d bytes she found %d bytes free, and left %d", bytes, found, left)
		}
	}
}

// Alice's empty append comes first in each frame that mallory's makes too large for the rest of its file.
func TestAUserDoesNotPayForTheFileEndsThatAnothersAppendsWaste(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) {
		config.HasArchive, config.RetainBytes = false, 0
		config.Limits.FrameBytes = crampedSegment / 8 // As with segments of 2 MiB.
	})
	c.leaveRoom(120, 0, 1, 2)
	c.untilRefused(func() wire.Code {
		small := lockstep.Append("", 0, "alice", nil)
		large := lockstep.Append("", 0, "mallory", make([]byte, crampedSegment*3/5))
		small.Owner, large.Owner = "alice", "mallory"
		results, err := c.Write(small, large)
		check(t, err)
		if code := c.appendAs("alice", 0); code != wire.OK {
			t.Fatalf("an append of the user who has written little gave %v", code)
		}
		return results[slices.IndexFunc(results, func(r *wire.Result) bool { return r.ID == large.ID })].Code
	})
}

func TestAShareOfTheDisksOutlastsAnElectionAndGrowsWithThem(t *testing.T) {
	t.Parallel()
	c := newShared(t, 20)
	c.fillAs("mallory")
	check(t, c.Wait(time.Second)) // For the leader to pass on.
	if code := c.commitAs("mallory"); code != wire.OK {
		t.Errorf("her group's commit gave %v", code)
	}
	if code := c.try(&wire.HandoverRequest{To: c.leader().Node%3 + 1}); code != wire.OK {
		t.Fatalf("the handover gave %v", code)
	}
	if saved := c.fillAs("mallory"); saved > 0 {
		t.Errorf("the next leader saved %d more", saved)
	}
	c.leaveRoom(20, 0, 1, 2)
	check(t, c.Wait(2*time.Second))
	if code := c.appendAs("mallory", wire.BlockBytes); code != wire.OK {
		t.Errorf("on larger disks her append gave %v", code)
	}
}

func TestDisksAreSharedOnlyWhileRetentionIsBehind(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	c.resumes()
	c.leaveRoom(12, 0, 1, 2)
	for c.leader().Commit.Segment() < 150 {
		if code := c.appendAs("mallory", crampedSegment/2); code != wire.OK {
			t.Fatalf("with the archive up, an append gave %v", code)
		}
		check(t, c.Wait(5*time.Second))
	}
	c.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	start := c.leader().Commit.Segment()
	c.fillAs("mallory")
	if code, hers := c.appendAs("alice", 0), c.leader().Commit.Segment()-start; code != wire.OK || hers < 8 {
		t.Errorf("with the archive down she got %d segments, and another user's append gave %v", hers, code)
	}
	if !c.resumes() || c.appendAs("mallory", wire.BlockBytes) != wire.OK {
		t.Error("her appends did not resume once the archive was mended")
	}
}

// Something else has filled it. To refuse her would keep that replica from ever finding that it is full.
func TestALeaderWhoseDiskIsFilledLeavesNoUserRefused(t *testing.T) {
	t.Parallel()
	c := newShared(t, 1000)
	for range 40 {
		c.appendAs("alice", crampedSegment/2)
	}
	c.fill(int(c.leader().Node) - 1)
	for range 20 {
		c.appendAs("alice", crampedSegment/2)
		check(t, c.Wait(time.Second))
	}
	if code := c.appendAs("alice", 0); code != wire.OK {
		t.Errorf("a majority has room, and an append gave %v", code)
	}
}

func TestALeaderWithTheSmallestDiskMakesWay(t *testing.T) {
	t.Parallel()
	c := newShared(t, 1000)
	c.leaveRoom(10, int(c.leader().Node)-1)
	refused := 0
	for range 40 {
		if c.appendAs("alice", crampedSegment/2) != wire.OK {
			refused++
		}
		check(t, c.Wait(time.Second))
	}
	if refused > 1 {
		t.Errorf("a majority has room, and %d appends were refused", refused)
	}
}

func TestAUserThatIsRefusedCausesNoHandover(t *testing.T) {
	t.Parallel()
	c := newShared(t, 10)
	term := c.leader().Term
	c.fillAs("mallory")
	for until := c.Now() + time.Minute; c.Now() < until; {
		check(t, c.Wait(5*time.Second))
		c.appendAs("mallory", wire.BlockBytes)
	}
	if code, terms := c.appendAs("alice", 0), c.leader().Term-term; code != wire.OK || terms != 0 {
		t.Errorf("after %d changes of leader, another user's append gave %v", terms, code)
	}
}

// fillUnder has one leader save a user's appends until it refuses one.
func (c *cramped) fillUnder(leader wire.NodeID, user string) {
	c.Helper()
	c.untilRefused(func() wire.Code {
		if now := c.leader().Node; now != leader {
			c.Fatalf("replica %d took over before %d refused anybody", now, leader)
		}
		return c.appendAs(user, wire.BlockBytes)
	})
}

func TestOneUserCannotFillDisksThatAreSmallerThanTheLeaders(t *testing.T) {
	t.Parallel()
	c := newShared(t, 10)
	c.leaveRoom(1000, int(c.leader().Node)-1)
	c.fillAs("mallory")
	if code := c.appendAs("alice", 0); code != wire.OK {
		t.Errorf("another user's append gave %v", code)
	}
}

// followers are the places of the two in Members and disks.
func (c *cramped) followers() (one, other int) {
	leader := int(c.leader().Node)
	return leader % 3, (leader + 1) % 3
}

func TestOneUserCannotFillASmallDiskThatAMajorityNeeds(t *testing.T) {
	t.Parallel()
	for name, loseOther := range map[string]func(c *cramped, other int){
		"is down": func(c *cramped, other int) { c.Members[other] = nil },
		"is full": func(c *cramped, other int) { c.fill(other) },
	} {
		c := newShared(t, 1000)
		small, other := c.followers()
		c.leaveRoom(10, small)
		leader := c.leader().Node
		loseOther(c, other)
		c.Members = slices.DeleteFunc(c.Members, func(m *lockstep.Member) bool { return m == nil })
		check(t, c.Wait(2*time.Second))
		c.fillUnder(leader, "mallory")
		if code := c.appendAs("alice", 0); code != wire.OK || c.leader().Node != leader {
			t.Errorf("the third replica %s, and another user's append gave %v under replica %d", name, code, c.leader().Node)
		}
	}
}

func TestOneSmallDiskRefusesNobody(t *testing.T) {
	t.Parallel()
	c := newShared(t, 1000)
	small, _ := c.followers()
	c.leaveRoom(4, small)
	for i := range 20 {
		if code := c.appendAs("alice", crampedSegment/2); code != wire.OK {
			t.Fatalf("a majority has room, and append %d gave %v", i, code)
		}
	}
}

// The log stands still while she is refused, so no allocation shows the room.
func TestRoomThatIsMadeOnOneFollowerEndsARefusal(t *testing.T) {
	t.Parallel()
	c := newShared(t, 10)
	c.leaveRoom(1000, int(c.leader().Node)-1)
	c.fillAs("alice")
	one, _ := c.followers()
	c.leaveRoom(1000, one)
	check(t, c.Wait(2*time.Second))
	if code := c.appendAs("alice", 0); code != wire.OK {
		t.Errorf("a majority has room, and her append gave %v", code)
	}
}

// The archive is down. The leader is within its own retain_mb, and the others are far beyond theirs.
func TestOneUserCannotFillDisksThatRetainLessThanTheLeaders(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) {
		if config.Node == 3 {
			config.RetainBytes = 500 * crampedSegment
		}
	})
	if c.leader().Node != 3 {
		c.try(&wire.HandoverRequest{To: 3})
	}
	c.leaveRoom(20, 0, 1)
	c.fillUnder(3, "mallory")
	if saved := c.fillAs("alice"); saved == 0 || c.leader().Node != 3 {
		t.Errorf("replica %d saved %d appends of another user", c.leader().Node, saved)
	}
}

// Retention drops as much as she writes, so she takes no room from anybody.
func TestWhatRetentionHasDroppedCountsAgainstNobody(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) {
		config.HasArchive, config.DeleteOld = false, true
		if config.Node == 3 {
			config.RetainBytes = 12 * crampedSegment // The largest counts, so the others keep more than their own.
		}
	})
	c.growTo(20, 0)
	check(t, c.Wait(time.Minute))
	c.leaveRoom(8, 0, 1, 2)
	if c.leader().Node == 3 {
		c.try(&wire.HandoverRequest{To: 1})
	}
	for c.leader().Commit.Segment() < 150 {
		if code := c.appendAs("alice", crampedSegment/2); code != wire.OK {
			t.Fatalf("in segment %d an append gave %v", c.leader().Commit.Segment(), code)
		}
		check(t, c.Wait(2*time.Second))
	}
}

// A producer without numbers sends a refused batch again, which would then come after the smaller ones that followed it.
func TestNoSmallAppendOvertakesALargeOneThatIsBeyondTheShare(t *testing.T) {
	t.Parallel()
	c := newShared(t, 10)
	c.untilRefused(func() wire.Code { return c.appendAs("mallory", crampedSegment*3/4) })
	if code := c.appendAs("mallory", 0); code != wire.DiskFull {
		t.Errorf("the small append gave %v", code)
	}
}

// The others go on without the old leader, which has yet to notice. Its table of client IDs is out of date.
func TestADeposedLeaderDoesNotRefuseTheRetryOfASavedAppend(t *testing.T) {
	t.Parallel()
	c := newShared(t, 10)
	for range 4 { // Until none passes on.
		c.fillAs("alice")
		check(t, c.Wait(time.Second))
	}
	old := c.Members[c.leader().Node-1]
	alone := c.Cluster // Its clock stands still meanwhile.
	alone.Members = []*lockstep.Member{old}
	c.Members = slices.DeleteFunc(slices.Clone(c.Members), func(m *lockstep.Member) bool { return m == old })
	numbered := func() *wire.AppendRequest {
		request := lockstep.Append("billing@alice", 1, "alice", make([]byte, wire.BlockBytes))
		request.Owner = "alice"
		return request
	}
	c.leaveRoom(1000, 0, 1, 2)
	for c.try(numbered()) != wire.OK {
		check(t, c.Wait(time.Second))
	}
	results, err := alone.Write(numbered())
	check(t, err)
	if code := results[0].Code; code != wire.NotLeader {
		t.Errorf("the retry gave %v", code)
	}
}

// She has written more than her share of that one disk, however often its replica comes to lead.
func TestALeaderWithTheSmallestDiskRefusesNobodyWhileAMajorityHasRoom(t *testing.T) {
	t.Parallel()
	c := newShared(t, 1000)
	short := c.leader().Node
	c.leaveRoom(10, int(short)-1)
	for c.disks[short-1].Free() >= 2*crampedSegment || c.leader().Commit.Within() < crampedSegment/2 {
		c.appendAs("alice", wire.BlockBytes)
	}
	for _, to := range []wire.NodeID{short%3 + 1, short, short%3 + 1, short} {
		if c.leader().Node != to {
			c.try(&wire.HandoverRequest{To: to})
		}
		check(t, c.Wait(5*time.Second))
		if code := c.appendAs("alice", 0); code != wire.OK || c.leader().Node != to {
			t.Fatalf("after a handover to %d her append gave %v under replica %d", to, code, c.leader().Node)
		}
	}
}

// Each of the two writes as much as the archive takes, so together they gain on it.
func TestTwoUsersCannotFillTheDisksBehindASlowArchive(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	c.resumes()
	c.leaveRoom(40, 0, 1, 2)
	cluster, start, turn := c.leader().Cluster, c.leader().Commit.Segment(), 0
	c.archive.Before = func(operation disk.Operation) error {
		limit := cluster.String() + "/" + store.SegmentName(start+wire.Segment(turn/2))
		if strings.HasSuffix(operation.Name, ".segment") && operation.Name > limit {
			return disk.ErrDevice
		}
		return nil
	}
	users := []string{"mallory", "trudy"}
	c.untilRefused(func() wire.Code {
		if turn++; turn > 400 {
			t.Fatal("the disks do not fill")
		}
		check(t, c.Wait(time.Second))
		return c.appendAs(users[turn%2], crampedSegment/2)
	})
	for _, user := range users {
		c.fillAs(user)
	}
	if saved := c.fillAs("alice"); saved == 0 {
		t.Errorf("after %d appends nothing was left for a third user", turn)
	}
}

// newWithLargestRetention deletes beyond 240 segments, which is what replica 3 retains. Each disk has room for so many more.
func newWithLargestRetention(t *testing.T, segments int64) *cramped {
	c := newCrampedWith(t, func(config *replica.Config) {
		config.HasArchive, config.DeleteOld = false, true
		if config.Node == 3 {
			config.RetainBytes = 240 * crampedSegment
		}
	})
	c.leaveRoom(segments, 0, 1, 2)
	return c
}

// If she were refused, the log would never come to the size at which some of it is deleted.
func TestNobodyIsRefusedOnTheWayToTheLargestRetention(t *testing.T) {
	t.Parallel()
	c := newWithLargestRetention(t, 256)
	for c.leader().Commit.Segment() < 280 {
		if code := c.appendAs("alice", crampedSegment/2); code != wire.OK {
			t.Fatalf("in segment %d an append gave %v", c.leader().Commit.Segment(), code)
		}
		if c.leader().Commit.Segment() >= 240 {
			check(t, c.Wait(2*time.Second)) // For the deletion.
		}
	}
}

func TestDisksThatCannotHoldTheLargestRetentionAreShared(t *testing.T) {
	t.Parallel()
	c := newWithLargestRetention(t, 20)
	c.fillAs("mallory")
	if code := c.appendAs("alice", 0); code != wire.OK {
		t.Errorf("another user's append gave %v", code)
	}
}

// The archive is down. Replica 3 is within its own retain_mb, and follows while she writes.
func TestAFollowerThatRetainsMoreCountsForWhenItLeads(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) {
		if config.Node == 3 {
			config.RetainBytes = 500 * crampedSegment
		}
	})
	c.leaveRoom(20, 0, 1)
	for _, to := range []wire.NodeID{1, 3, 1, 3} {
		if c.leader().Node != to {
			c.try(&wire.HandoverRequest{To: to})
		}
		c.fillUnder(to, "mallory")
		if code := c.appendAs("alice", 0); code != wire.OK || c.leader().Node != to {
			t.Fatalf("after a handover to %d another user's append gave %v under replica %d", to, code, c.leader().Node)
		}
	}
}

// Replica 2 is down, so the only short disk that replica 3 hears of is its leader's.
func TestAFollowerThatRetainsMoreCountsBesideALeaderThatIsShort(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) {
		if config.Node == 3 {
			config.RetainBytes = 500 * crampedSegment
		}
	})
	c.handOverTo(1)
	c.leaveRoom(20, 0)
	c.Members = slices.Delete(c.Members, 1, 2)
	check(t, c.Wait(3*time.Second))
	for _, to := range []wire.NodeID{1, 3, 1, 3} {
		c.handOverTo(to)
		c.fillAs("mallory")
		if code := c.appendAs("alice", 0); code != wire.OK {
			t.Fatalf("after a handover to %d another user's append gave %v", to, code)
		}
	}
}

func (c *cramped) handOverTo(to wire.NodeID) {
	c.Helper()
	if c.leader().Node != to {
		c.try(&wire.HandoverRequest{To: to})
	}
	check(c.T, c.Wait(time.Second))
	if leader := c.leader().Node; leader != to {
		c.Fatalf("replica %d leads, and not %d", leader, to)
	}
}
