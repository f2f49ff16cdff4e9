package replica_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// newCachedTail is newTail with caches that keep every frame, so that a replica which returns is sent no snapshot.
func newCachedTail(t *testing.T, values ...string) *tail {
	c := &tail{t: t, keepsFrames: true}
	var writes []wire.Write
	for _, value := range values {
		writes = append(writes, lockstep.Append("", 0, "s", []byte(value)))
	}
	c.begin(writes)
	return c
}

// lastWords starts a replica, and returns the reason for which it stops.
func (c *tail) lastWords(id wire.NodeID) error {
	c.start(id)
	err := c.Wait(5 * time.Second)
	if err == nil {
		c.t.Fatalf("replica %d has not stopped", id)
	}
	c.t.Log(err)
	c.stop(id)
	return err
}

func TestARevertedLeaderDoesNotSayThatCommittedEntriesAreLost(t *testing.T) {
	t.Parallel()
	for _, sealed := range [][]string{{"wrong"}, {"wrong", "and longer"}} {
		c := newCachedTail(t, "right")
		c.moveOn()
		c.disks[c.leader] = newCachedTail(t, sealed...).disks[c.leader]
		err := c.lastWords(c.leader)
		if errors.Is(err, replica.ErrForked) || !strings.Contains(err.Error(), "All that it knows to be committed is in the cluster's log") {
			t.Errorf("it never committed %q, and says: %v", sealed, err)
		}
		c.requireCommittedFrameEverywhere()
	}
}

// commitAndSealAnother lets the first leader go on. It returns a follower that knows the first frame to be committed, and not the next.
func (c *tail) commitAndSealAnother(value string) wire.NodeID {
	c.Members = append(c.Members, c.paused)
	check(c.t, c.Wait(time.Second))
	c.at = c.paused.Status().Commit
	c.paused.Submit(lockstep.Append("", 0, "s", []byte(value)))
	check(c.t, c.Until(func() bool { return c.paused.Status().Durable > c.at }))
	c.stop(c.leader)
	return c.stopAFollower()
}

// Both sides have committed in one term. The first difference that the leader finds is in the holder's uncommitted tail.
func TestAHolderOfLostEntriesIsToldSoThoughItsTailDiffersToo(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"right", "wrong"} {
		c, fork := newCachedTail(t, "right"), newCachedTail(t, first)
		holder := c.commitAndSealAnother("ours")
		fork.commitAndSealAnother("them")
		fork.start(fork.leader)
		check(t, fork.Wait(3*time.Second))
		fork.disks[holder] = c.disks[holder]
		err := fork.lastWords(holder)
		if errors.Is(err, replica.ErrForked) != (first == "wrong") {
			t.Errorf("it has committed the right frame, and the cluster the %s one. It says: %v", first, err)
		}
		if !slices.ContainsFunc(fork.Members, func(m *lockstep.Member) bool { return m.Status().Role == wire.Leader }) {
			t.Error("the others have no leader")
		}
	}
}
