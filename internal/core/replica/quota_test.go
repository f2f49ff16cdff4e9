package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// Only frames age the log, and a refusal makes none.
func TestDeadIDsMakeWayInALogThatNobodyElseWritesTo(t *testing.T) {
	t.Parallel()
	const pressedIdle = 2 * time.Second
	c, openAfter := newOverItsQuotaOfIDs(t, pressedIdle)
	openAfter(pressedIdle/2, wire.OverQuota)
	openAfter(2*pressedIdle, wire.OK)

	check(t, c.Wait(2*pressedIdle))
	end := c.Members[0].Status().Commit
	check(t, c.Wait(2*pressedIdle))
	if now := c.Members[0].Status().Commit; now != end {
		t.Errorf("with nobody waiting, the log grew from %v to %v", end, now)
	}
}

func TestAQuietLogAgesInFewFrames(t *testing.T) {
	t.Parallel()
	const pressedIdle = time.Minute
	for _, appends := range []int{0, 65} { // The second never leaves a silence that is worth a frame.
		c, openAfter := newOverItsQuotaOfIDs(t, pressedIdle)
		before := c.Members[0].Status().Commit
		for second := range 65 {
			if check(t, c.Wait(time.Second)); second < appends {
				_, err := c.Write(lockstep.Append("", 0, "s", nil))
				check(t, err)
			}
		}
		openAfter(10*time.Second, wire.OK)
		if frames := int(c.Members[0].Status().Commit-before)/wire.BlockBytes - appends; frames > 50 {
			t.Errorf("beside %d appends one refusal cost %d frames", appends, frames)
		}
	}
}

// An ID whose writes were refused all along has not been idle.
func TestTheTimeOfFullDisksExpiresNoID(t *testing.T) {
	t.Parallel()
	const pressedIdle = time.Minute
	c := newCrampedWith(t, func(config *replica.Config) {
		config.Quotas.Default.ClientIDs, config.Timing.ClientIdle = 1, state.PressedIdleDivisor*pressedIdle
	})
	open := func() wire.Code { return c.try(&wire.ClientRequest{Action: wire.OpenID}) }
	if first, second := open(), open(); first != wire.OK || second != wire.OverQuota {
		t.Fatalf("asking for two IDs gave %v and %v", first, second)
	}
	c.fill(0, 1, 2)
	c.untilRefused(func() wire.Code { return c.append(0) })
	check(t, c.Wait(2*pressedIdle))
	for _, directory := range c.disks {
		directory.Capacity *= 2
	}
	check(t, c.Wait(10*time.Second))
	if code := open(); code != wire.OverQuota {
		t.Errorf("the first ID has made way for another, which got %v", code)
	}
}

// newOverItsQuotaOfIDs has just refused one.
func newOverItsQuotaOfIDs(t *testing.T, pressedIdle time.Duration) (*lockstep.Cluster, func(wait time.Duration, want wire.Code)) {
	const quota = 3
	c := new(lockstep.Cluster)
	for id := range wire.NodeID(3) {
		devices, config := store.Devices{Disk: disk.New(uint64(id))}, configFor(id+1)
		config.Quotas.Default.ClientIDs, config.Timing.ClientIdle = quota, state.PressedIdleDivisor*pressedIdle
		check(t, replica.Found(devices.Disk, config.Cluster, config.Node, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
		check(t, c.Start(config, devices))
	}
	openAfter := func(wait time.Duration, want wire.Code) {
		t.Helper()
		check(t, c.Wait(wait))
		results, err := c.Write(&wire.ClientRequest{Action: wire.OpenID})
		check(t, err)
		if results[0].Code != want {
			t.Fatalf("after %v a request for an ID got %v, want %v", wait, results[0].Code, want)
		}
	}
	check(t, c.Wait(3*time.Second))
	for range quota {
		openAfter(0, wire.OK)
	}
	openAfter(0, wire.OverQuota)
	return c, openAfter
}
