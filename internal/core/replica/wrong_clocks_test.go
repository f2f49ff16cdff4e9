package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

const (
	retainedWeek = 7 * 24 * time.Hour
	// rightDate is the skew that stands for the true time, so that clocks can be behind it.
	rightDate = 100 * retainedWeek
)

// newRetainedForAWeek has three batches in its topic, which are dated rightly.
func newRetainedForAWeek(t *testing.T) *cramped {
	t.Parallel()
	c := newArchived(t)
	c.skewAll(rightDate)
	c.appendBatches("t", 3)
	c.must(configure("t", "retention.ms", "604800000"))
	c.expectLeftAfter(4*time.Second, "t", 3)
	return c
}

func (c *cramped) reportIfExpired(young int) {
	c.Helper()
	check(c.T, c.Wait(5*time.Second))
	batches, err := c.ReadWith(c.Members[0], wire.ReadRequest{Streams: []string{"t"}, Origin: wire.FromOldest, Credit: 1 << 20})
	check(c.T, err)
	if len(batches) < young {
		c.Errorf("%d batches are left of %d that are younger than their retention", len(batches), young)
	}
}

func TestClocksThatAreAheadForAWhileDeleteNothing(t *testing.T) {
	c := newRetainedForAWeek(t)
	c.skewAll(rightDate + 2*retainedWeek)
	check(t, c.Wait(5*time.Second))
	c.skewAll(rightDate)
	c.reportIfExpired(3)
}

// The log has been idle for three weeks, so clocks that are two behind are still past its last milestone.
func TestRecordsThatAreSavedWhileClocksAreBehindLastTheirTime(t *testing.T) {
	c := newRetainedForAWeek(t)
	c.must(&wire.TopicRequest{Action: wire.TrimTopic, Name: "t", Before: 3})
	c.expectLeftAfter(30*time.Second, "t", 0)
	const later = rightDate + 3*retainedWeek
	c.skewAll(later)
	c.expectLeftAfter(4*time.Second, "t", 0)
	c.skewAll(later - 2*retainedWeek)
	c.appendBatches("t", 2)
	c.expectLeftAfter(4*time.Second, "t", 2)
	c.skewAll(later)
	c.reportIfExpired(2)
}

// The log is idle, so no milestone is logged between these elections.
func TestElectionsDoNotPutOffExpiry(t *testing.T) {
	t.Parallel()
	c := newArchived(t)
	c.skewAll(rightDate)
	c.appendBatches("t", 3)
	c.must(configure("t", "retention.ms", "15000"))
	for range 4 {
		c.expectLeftAfter(3*time.Second, "t", 3)
		c.must(&wire.HandoverRequest{To: c.leader().Node%3 + 1})
	}
	c.expectLeftAfter(8*time.Second, "t", 0)
}
