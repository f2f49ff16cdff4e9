package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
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

// A slow survey finds that the last ten batches are enough. Before it ends, eight of those are erased and collected.
func TestATrimThatWasReckonedBeforeACleaningIsDropped(t *testing.T) {
	t.Parallel()
	const surveyTime = 20 * time.Second
	c := newCrampedWith(t, func(config *replica.Config) {
		config.Limits.IndexFanout, config.RetainBytes = 4, 0
		config.Timing.ScrubPause = time.Hour // So the next read of the disk is the survey's.
	})
	c.archive.Before = nil
	c.appendBatches("t", 100)
	check(t, c.Wait(15*time.Second))
	leader, surveyEnd := c.leader().Node-1, time.Duration(0)
	c.disks[leader].Before = func(o disk.Operation) error {
		if surveyEnd == 0 && o.Verb == disk.Read {
			c.Members[leader].JobTime, surveyEnd = surveyTime, c.Now()+surveyTime
		}
		return nil
	}
	c.must(configure("t", "retention.bytes", "10000"))
	check(t, c.Until(func() bool { return surveyEnd > 0 }))
	c.must(&wire.TopicRequest{Action: wire.EraseStream, Name: "t", Ranges: wire.OffsetRanges{{From: 91, Until: 99}}})
	check(t, c.Until(func() bool { return c.leader().Erasures.Collected > 0 }))
	if c.Now() >= surveyEnd {
		t.Fatal("the survey ended before the collection")
	}
	check(t, c.Wait(surveyEnd-c.Now()+3*time.Second))
	batches, err := c.ReadWith(c.Members[leader], wire.ReadRequest{Streams: []string{"t"}, Origin: wire.FromOldest, Credit: 1 << 20, SkipRemoved: true})
	if err != nil || len(batches) != 10 {
		t.Errorf("%d batches are left, and 10 should be: %v", len(batches), err)
	}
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

func (c *cramped) skewAll(skew time.Duration) {
	for _, m := range c.Members {
		m.Skew = skew
	}
}

func TestClocksThatAreBehindForAWhileDeleteNothing(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	c := newArchived(t)
	c.skewAll(3 * year) // The right date.
	c.appendBatches("t", 3)
	c.must(configure("t", "retention.ms", "30000"))
	c.expectLeftAfter(4*time.Second, "t", 3)
	c.skewAll(year)
	c.appendBatches("t", 2)
	for _, date := range []time.Duration{year, 2 * year, 3 * year} {
		c.skewAll(date)
		c.expectLeftAfter(5*time.Second, "t", 5)
	}
	c.expectLeftAfter(35*time.Second, "t", 0)
}

func TestClocksThatWereOnceAheadKeepNothingForEver(t *testing.T) {
	t.Parallel()
	c := newArchived(t)
	c.skewAll(365 * 24 * time.Hour)
	c.appendBatches("t", 3)
	c.must(configure("t", "retention.ms", "10000"))
	c.expectLeftAfter(4*time.Second, "t", 3)
	c.skewAll(0)
	c.expectLeftAfter(5*time.Second, "t", 3)
	c.expectLeftAfter(10*time.Second, "t", 0)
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

// Every other record goes, and each that is left gets a header of its own, which is several times its size.
func TestCleaningNeverMakesRetentionDeleteMore(t *testing.T) {
	t.Parallel()
	const records = 32
	for _, row := range []struct {
		name, policy    string
		batches, halves int // The limit is so many halves of a batch, which keeps all of them.
	}{
		{"compaction", "compact,delete", 4, 9}, {"erasure", "delete", 4, 9},
		{"compaction of the batch at the limit", "compact,delete", 2, 3}, {"erasure in the batch at the limit", "delete", 2, 3},
	} {
		t.Run(row.name, func(t *testing.T) {
			c := newCrampedWith(t, func(config *replica.Config) { config.RetainBytes, config.Timing.CleanPause = 0, time.Second })
			c.archive.Before = nil
			var erased wire.OffsetRanges
			var batch wire.Batch
			appendBatch := func(number int) {
				var sent []wire.Record
				for i := range records {
					sent = append(sent, wire.Record{Key: fmt.Appendf(nil, "%d-%02d", number, i/2), Value: []byte("v")})
				}
				request := lockstep.Append("", 0, "t", nil)
				batch = wire.NewBatch(sent...)
				request.Batches[0].Batch = batch
				c.must(request)
			}
			for number := range row.batches {
				appendBatch(number)
			}
			for offset := wire.Offset(0); int(offset) < row.batches*records; offset += 2 {
				erased = append(erased, wire.OffsetRange{From: offset, Until: offset + 1})
			}
			c.must(configure("t", "retention.bytes", fmt.Sprint(row.halves*len(batch)/2)))
			c.expectLeftAfter(3*time.Second, "t", row.batches)
			if c.must(configure("t", "cleanup.policy", row.policy)); row.policy == "delete" {
				c.must(&wire.TopicRequest{Action: wire.EraseStream, Name: "t", Ranges: erased})
			}
			c.expectLeftAfter(30*time.Second, "t", row.batches*records/2)

			c.must(configure("t", "cleanup.policy", "delete"))
			for number := range row.halves/2 + 1 {
				appendBatch(row.batches + number)
			}
			c.expectLeftAfter(3*time.Second, "t", row.halves/2+1) // The pieces go when their batches would have.
		})
	}
}
