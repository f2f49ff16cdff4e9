package lockstep

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// withFollowerLast has four replicas, of which the last does not lead. Like withRelay, it always comes out the same.
func withFollowerLast(t *testing.T) *Cluster {
	c := &Cluster{Transit: 2 * time.Millisecond}
	members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	for _, member := range members {
		devices := store.Devices{Disk: disk.New(uint64(member.ID))}
		require(t, replica.Found(devices.Disk, 1, member.ID, members))
		require(t, c.Start(replica.Config{
			Cluster: 1, Node: member.ID, Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming(),
		}, devices))
	}
	_, err := c.Write(Append("", 0, "s", []byte("first")))
	require(t, err)
	require(t, c.Wait(2*time.Second))
	if c.Members[3].Status().Role == wire.Leader {
		c.Members[0], c.Members[3] = c.Members[3], c.Members[0]
	}
	// Just after a peer status, so that the revert makes it forget none.
	isItsPeerStatus := func(p parcel) bool {
		_, isPeerStatus := p.envelope.Body.(*wire.PeerStatus)
		return isPeerStatus && p.envelope.From == c.Members[3].id
	}
	require(t, c.Until(func() bool { return slices.ContainsFunc(c.inTransit, isItsPeerStatus) }))
	return c
}

// withRevertedFollower runs a test in which the follower must stop.
func withRevertedFollower(t *testing.T, test func(t *testing.T, c *Cluster, reverted *Member) error) {
	reverted := withFollowerLast(t).Members[3]
	if test(t, withFollowerLast(t), reverted) == nil {
		t.Errorf("the follower was not stopped")
	}
}

func TestARevertedFollowerTakesNoForgottenResultForANewWrite(t *testing.T) {
	withRevertedFollower(t, func(t *testing.T, c *Cluster, reverted *Member) error {
		c.Members[3].submitValue("forgotten")
		late := stopLastBefore[*wire.Forwarded](t, c)

		c.Members = append(c.Members, reverted)
		c.inTransit = []parcel{{late, c.now + 2*roundTime}}
		reverted.submitValue("new")
		err := c.Wait(100 * time.Millisecond)
		for _, result := range reverted.Results() {
			if result.Code.Saved() {
				t.Errorf("the append was acknowledged with the result of another")
			}
		}
		return err
	})
}

func TestARevertedFollowerTakesNoForgottenAnswerForANewRead(t *testing.T) {
	withRevertedFollower(t, func(t *testing.T, c *Cluster, reverted *Member) error {
		c.Members[3].Tell(&wire.ReadRequest{ID: 1, Linearizable: true, Credit: 1 << 30})
		late := stopLastBefore[*wire.ReadIndexResponse](t, c)
		_, err := c.Write(Append("", 0, "s", []byte("second")))
		require(t, err)

		c.Members = append(c.Members, reverted)
		c.inTransit = []parcel{{late, c.now + 2*roundTime}}
		batches, err := c.Read(reverted)
		if len(batches) == 1 {
			t.Errorf("a linearizable read gave 1 of the 2 appends")
		}
		return err
	})
}

// The relay is sent no sign of the revert, and so cannot know that it has forwarded the append before.
func TestARevertedRelayRefusesNoAppendThatItHadForwarded(t *testing.T) {
	bug := knownbug.Expect(t, "W46")
	c, reverted := withRelay(t, wire.FirstRelay), withRelay(t, wire.FirstRelay).Members[3]
	c.Members[3].submitValue("twice")
	reverted.submitValue("twice")
	stopLastBefore[*wire.Forwarded](t, c)
	batches, err := c.Read(c.Members[0])
	require(t, err)

	c.Members, c.inTransit = nil, nil
	require(t, c.Wait(10*time.Second))
	c.Members = []*Member{reverted}
	var results []*wire.Result
	require(t, c.Until(func() bool {
		results = reverted.Results()
		return len(results) > 0
	}))
	if code := results[0].Code; len(batches) == 2 && code != wire.Unknown {
		bug.Errorf("an append that is in the log was answered %v", code)
	}
}

// The append may have been forwarded in the life that is forgotten. A closed connection leaves its outcome unknown.
func TestARelayThatIsToldOfItsRevertAnswersNothing(t *testing.T) {
	c := withRelay(t, wire.FirstRelay)
	reverted := c.Members[3]
	reverted.submitValue("twice")
	c.Members, c.inTransit = nil, nil
	require(t, c.Wait(10*time.Second))
	c.Members, c.reverts = []*Member{reverted}, 1
	if err := c.Until(func() bool { return len(reverted.Results()) > 0 }); !errors.Is(err, replica.ErrLoaded) {
		t.Errorf("it should stop without an answer, but: %v", err)
	}
}
