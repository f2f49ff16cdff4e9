package replica_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// The collector reads a segment in longer than the load takes to write one. The second erasure begins with the first one's base.
func TestAnErasureEndsThoughRetentionOvertakesItsCollection(t *testing.T) {
	t.Parallel()
	const keptSegments, pause = 120, 20 * time.Millisecond
	for name, hasArchive := range map[string]bool{"delete_old": false, "archive": true} {
		for _, readTime := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", readTime), func(t *testing.T) {
				t.Parallel()
				c := newTrio(t, nil)
				if c.retain(keptSegments, true, 0, 1, 2); hasArchive {
					shared := disk.NewArchive(1)
					c.archives = [3]*disk.Archive{shared, shared, shared}
					c.retain(8, false, 0, 1, 2)
				}
				for i := range c.configs {
					c.configs[i].Timing.CleanPause, c.configs[i].Timing.PurgeWait = time.Second, time.Second
					if c.configs[i].Limits.IndexFanout = 8; hasArchive {
						c.configs[i].ArchiveBytes = keptSegments * tinySegment
					}
				}
				c.restart(0, 1, 2)
				written := 0
				loadUntil := func(what string, holds func() bool) {
					for began := c.Now(); !holds(); written++ {
						c.do(t, lockstep.Append("", 0, "s", fmt.Appendf(nil, "%1000d", written)))
						if check(t, c.Wait(pause)); c.Now()-began > 2*time.Minute {
							t.Fatalf("%s took too long: %+v", what, c.Members[0].Status().Erasures)
						}
					}
				}
				loadUntil("retention", func() bool { return c.deleted() > 0 })
				for round := range uint64(2) {
					c.delayReads(readTime)
					c.do(t, &wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{Until: 1}}})
					loadUntil("the collection", func() bool { return c.Members[0].Status().Erasures.Collected > round })
					c.delayReads(0)
					c.expectRunEndingAt(wire.Offset(written))
				}
				loadUntil("the erasure", func() bool { return c.Members[0].Status().Erasures.Erased == 2 })
				for _, member := range c.Members {
					if member.Posted[notice.DeletionRefused] {
						t.Error("the cleaner has complained")
					}
				}
			})
		}
	}
}

func (c *trio) delayReads(delay time.Duration) {
	for _, member := range c.Members {
		member.Delay = func(kind store.JobKind) time.Duration {
			return map[store.JobKind]time.Duration{store.JobRead: delay}[kind]
		}
	}
}

// expectRunEndingAt requires that what is left of the log has no gap, and that each entry has its offset as its value.
func (c *trio) expectRunEndingAt(end wire.Offset) {
	check(c.T, c.Wait(3*time.Second))
	for _, streams := range [][]string{{"s"}, nil} {
		request := wire.ReadRequest{Origin: wire.FromOldest, Streams: streams, SkipRemoved: true, SkipDeleted: true, Credit: 1 << 30}
		batches, err := c.ReadWith(c.Members[0], request)
		if check(c.T, err); len(batches) < 100 {
			c.Fatalf("a read of %v gave only %d entries", streams, len(batches))
		}
		for i, got := range batches {
			want := end - wire.Offset(len(batches)-i)
			check(c.T, got.Batch.Records(func(record wire.Record) {
				if got.Batch.Offset() != want || string(record.Value) != fmt.Sprintf("%1000d", want) {
					c.Fatalf("a read of %v gave offset %d in place of %d", streams, got.Batch.Offset(), want)
				}
			}))
		}
	}
}

// One replica takes longer to wipe its disk than the log takes to collect the next erasure.
func TestErasuresEndThoughAReplicaIsAlwaysACollectionBehind(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	for i := range c.configs {
		c.configs[i].Limits.UncommittedBytes = 4 * tinySegment // An erasure seals as many segments as that fills.
	}
	c.restart(0, 1, 2)
	c.grow(2)
	slow := c.Members[0]
	if slow.Status().Role == wire.Leader {
		slow = c.Members[1]
	}
	slow.Delay = func(kind store.JobKind) time.Duration {
		return map[store.JobKind]time.Duration{store.JobRemove: 8 * time.Second}[kind]
	}
	for asked := 0; slow.Status().Erasures.Erased == 0; asked++ {
		c.do(t, &wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{Until: 1}}})
		if check(t, c.Wait(time.Second)); asked > 60 {
			t.Fatalf("none has ended: %+v", slow.Status().Erasures)
		}
	}
}
