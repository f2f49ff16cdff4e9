package replica_test

import (
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func newArchived(t *testing.T) *cramped {
	c := newCrampedWith(t, func(config *replica.Config) { config.Limits.IndexFanout = 4 })
	c.archive.Before = nil
	return c
}

func configure(topic, name, value string) *wire.TopicRequest {
	changes := []wire.SettingChange{{Setting: wire.Setting{Name: name, Value: value}}}
	return &wire.TopicRequest{Action: wire.ChangeSettings, Name: topic, Changes: changes}
}

func (c *cramped) must(request wire.Write) {
	c.Helper()
	if code := c.try(request); code != wire.OK {
		c.Fatalf("a %T gave %v", request, code)
	}
}

func (c *cramped) appendBatches(stream string, count int) {
	for range count {
		c.must(lockstep.Append("", 0, stream, make([]byte, 1000)))
	}
}

func (c *cramped) expectLeftAfter(wait time.Duration, stream string, want int) {
	c.Helper()
	check(c.T, c.Wait(wait))
	for _, m := range c.Members {
		if batches, err := c.ReadWith(m, wire.ReadRequest{Streams: []string{stream}, Origin: wire.FromOldest, Credit: 1 << 20}); err != nil || len(batches) != want {
			c.Fatalf("%d batches are left, and %d should be: %v", len(batches), want, err)
		}
	}
}

func TestRecordsExpireByTheirAge(t *testing.T) {
	t.Parallel()
	c := newArchived(t)
	c.appendBatches("kept", 3)
	c.appendBatches("t", 50)
	c.must(configure("t", "retention.ms", "20000"))
	c.expectLeftAfter(10*time.Second, "t", 50)
	c.appendBatches("t", 50)
	c.must(&wire.HandoverRequest{To: c.leader().Node%3 + 1})
	c.expectLeftAfter(15*time.Second, "t", 50)
	if _, err := c.ReadWith(c.Members[0], wire.ReadRequest{Credit: 1 << 20}); err == nil || !strings.HasPrefix(err.Error(), wire.Gone.String()) {
		t.Errorf("a read of every index gave %v", err)
	}
	c.expectLeftAfter(10*time.Second, "t", 0)
	c.expectLeftAfter(0, "kept", 3)
}

func TestAStreamKeepsItsNewestBytes(t *testing.T) {
	t.Parallel()
	c := newArchived(t)
	c.appendBatches("t", 100)
	c.must(configure("t", "retention.bytes", "10000"))
	c.expectLeftAfter(3*time.Second, "t", 10)
	c.must(&wire.TopicRequest{Action: wire.TrimTopic, Name: "t", Before: 97})
	c.must(&wire.HandoverRequest{To: c.leader().Node%3 + 1})
	c.appendBatches("t", 6)
	c.expectLeftAfter(3*time.Second, "t", 9)
	c.appendBatches("t", 6)
	c.expectLeftAfter(3*time.Second, "t", 10)
}

func TestOneWrongClockNeitherDeletesNorKeeps(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for _, skews := range [][2]time.Duration{{0, year}, {-year, 0}, {year, -year}} {
		c := newArchived(t)
		leader := c.Members[c.leader().Node-1]
		leader.Skew = skews[0]
		c.appendBatches("t", 3)
		c.must(configure("t", "retention.ms", "10000"))
		c.expectLeftAfter(4*time.Second, "t", 3)
		leader.Skew = skews[1]
		c.expectLeftAfter(4*time.Second, "t", 3)
		c.expectLeftAfter(6*time.Second, "t", 0)
	}
}

func TestDeleteOldTakesNoCompactedTopic(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) { config.HasArchive, config.DeleteOld = false, true })
	if code := c.try(configure("s", "cleanup.policy", "compact")); code != wire.BadSetting {
		t.Errorf("the change gave %v", code)
	}
}

func TestTheHeaviestWriterIsRefusedUntilEntriesAreOldEnoughToDelete(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) {
		config.HasArchive, config.DeleteOld, config.Timing.LeastAge = false, true, time.Minute
	})
	c.appendAs("alice", 1)
	c.leaveRoom(40, 0, 1, 2)
	c.untilRefused(func() wire.Code { return c.appendAs("mallory", crampedSegment/2) })
	if code := c.appendAs("alice", 1); code != wire.OK {
		t.Errorf("the modest user's append gave %v", code)
	}
	c.expectLeftAfter(time.Second, "alice", 2)
	check(t, c.Wait(90*time.Second))
	if code := c.appendAs("mallory", crampedSegment/2); code != wire.OK {
		t.Errorf("once the entries were old, an append gave %v", code)
	}
}
