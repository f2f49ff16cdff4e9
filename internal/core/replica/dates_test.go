package replica_test

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// rightSkew is what the right clocks read beyond the cluster's own time.
const rightSkew = 1000 * time.Hour

// newDated returns a cluster with right clocks, whose leader was elected under them.
func newDated(t *testing.T) *cramped {
	c := newArchived(t)
	c.skewAll(rightSkew)
	c.leadWithClockOutBy(0)
	return c
}

func (c *cramped) leadWithClockOutBy(wrong time.Duration) {
	next := c.leader().Node%3 + 1
	c.Members[next-1].Skew += wrong
	c.must(&wire.HandoverRequest{To: next})
}

// appendDated returns the date that it gave the entry.
func (c *cramped) appendDated(ahead time.Duration) int64 {
	date := (rightSkew + c.Now() + ahead).Milliseconds()
	request := lockstep.Append("", 0, "t", nil)
	request.Batches[0].Batch = wire.NewBatch(wire.Record{Time: date})
	c.must(request)
	return date
}

func (c *cramped) countFromTime(m *lockstep.Member, date int64) int {
	batches, err := c.ReadWith(m, wire.ReadRequest{Origin: wire.FromTime, From: uint64(date), Linearizable: true, Credit: 1 << 20})
	check(c.T, err)
	return len(batches)
}

func (c *cramped) expectFromTime(date int64, want int) {
	c.Helper()
	for _, m := range c.Members {
		if got := c.countFromTime(m, date); got != want {
			c.Fatalf("a read from a time gave %d batches, and should give %d", got, want)
		}
	}
}

func TestOneWrongClockMakesNoReadFromATimeSkipEntries(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cramped){
		"it is behind when elected": func(c *cramped) { c.leadWithClockOutBy(-2 * time.Hour) },
		"it is set back as leader":  func(c *cramped) { c.Members[c.leader().Node-1].Skew -= 2 * time.Hour },
		"it is the last to be put right": func(c *cramped) {
			c.skewAll(rightSkew - 2*time.Hour)
			c.leadWithClockOutBy(0)
			check(c.T, c.Wait(3*time.Second))
			c.skewAll(rightSkew)
			c.Members[c.leader().Node-1].Skew -= 2 * time.Hour
			check(c.T, c.Wait(62*time.Second))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDated(t)
			fault(c)
			first := c.appendDated(0)
			check(t, c.Wait(3*time.Second))
			second := c.appendDated(0)
			c.skewAll(rightSkew)
			c.appendDated(0)
			c.expectFromTime(first, 3)
			c.expectFromTime(second, 2)
		})
	}
}

func TestALeaderElectedWithAClockFarAheadMisleadsNoReadFromATime(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	c := newDated(t)
	c.leadWithClockOutBy(year)
	c.appendDated(year)
	check(t, c.Wait(3*time.Second))
	c.expectFromTime(c.appendDated(0), 1)
}

func TestAClockThatLeapsAheadAsItLeadsMisleadsNoReadFromATime(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	c := newDated(t)
	c.Members[c.leader().Node-1].Skew += year
	c.appendDated(year)
	check(t, c.Wait(3*time.Second))
	c.expectFromTime(c.appendDated(0), 1)
}

// So it seems to the replicas when all of their machines are suspended.
func TestClocksThatAllLeapAheadHideNoEntryAndHoldUpNone(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	c := newDated(t)
	c.appendDated(0)
	c.skewAll(rightSkew + day)
	began := c.Now()
	date := c.appendDated(day)
	if took := c.Now() - began; took > 100*time.Millisecond {
		t.Errorf("the append took %v", took)
	}
	c.expectFromTime(date, 1)
}

func TestClocksThatAreBehindFromTheStartHideNoEntry(t *testing.T) {
	t.Parallel()
	for _, behind := range []time.Duration{2 * time.Hour, 30 * 24 * time.Hour} {
		c := newArchived(t)
		c.skewAll(rightSkew - behind)
		c.leadWithClockOutBy(0)
		c.appendDated(200 * 365 * 24 * time.Hour) // It stays disbelieved, and so hides nothing.
		check(t, c.Wait(3*time.Second))
		first := c.appendDated(0)
		c.skewAll(rightSkew)
		c.appendDated(0)
		c.expectFromTime(first, 2)
		check(t, c.Wait(3*time.Second))
		c.expectFromTime(c.appendDated(0), 1)
	}
}

// Until they are put right, nothing in the log tells right dates from those of a writer whose clock is ahead.
func TestClocksThatAreStillBehindHideNoEntry(t *testing.T) {
	t.Parallel()
	bug, c := knownbug.Expect(t, "t-commit-1"), newArchived(t)
	c.skewAll(rightSkew - 2*time.Hour)
	c.leadWithClockOutBy(0)
	if got := c.countFromTime(c.Members[0], c.appendDated(0)); got != 1 {
		bug.Errorf("a read from a time gave %d batches of 1", got)
	}
}

// Of two clocks that disagree the later counts, though the one that is away is right too.
func TestAFollowerThatIsAheadWhileTheOtherIsAwayMisleadsNoReadFromATime(t *testing.T) {
	t.Parallel()
	c := newDated(t)
	all, leader := c.Members, c.leader().Node
	ahead := all[leader%3]
	ahead.Skew += 365 * 24 * time.Hour
	c.Members = []*lockstep.Member{all[leader-1], ahead}
	check(t, c.Wait(65*time.Second))
	c.appendDated(0)

	c.Members = all
	c.skewAll(rightSkew)
	check(t, c.Wait(5*time.Second))
	c.appendDated(24 * time.Hour)
	check(t, c.Wait(3*time.Second))
	c.expectFromTime(c.appendDated(0), 1)
}
