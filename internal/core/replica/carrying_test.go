package replica_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func TestOneLongerRetentionDoesNotKeepTheWholeArchive(t *testing.T) {
	t.Parallel()
	for _, setting := range [][2]string{{"cleanup.policy", "compact"}, {"retention.ms", "86400000"}, {"retention.ms", "-1"}} {
		c, archive := newExpiringTrio(t, 4, 0, 0, 1, 2)
		c.do(t, &wire.TopicRequest{Name: "t", Partitions: 1}, configure("t", setting[0], setting[1]), keyed("k", "v"))
		c.grow(40)
		if oldest := oldestIn(archive); oldest < 30 {
			t.Errorf("for one record under %v, the archive keeps the segments from %d", setting, oldest)
		}
		c.expectTable(map[string]string{"k": "v"})
	}
}

func keyed(key, value string) *wire.AppendRequest {
	request := lockstep.Append("", 0, "t", nil)
	request.Batches[0].Batch = wire.NewBatch(wire.Record{Key: []byte(key), Value: []byte(value)})
	return request
}

// tableAt folds the topic t, as a read of some streams from the oldest gives it.
func tableAt(t *testing.T, c *lockstep.Cluster, member *lockstep.Member, streams ...string) map[string]string {
	t.Helper()
	request := wire.ReadRequest{Origin: wire.FromOldest, Streams: streams, Since: wire.SinceNow, Linearizable: true, Credit: 1 << 30}
	batches, err := c.ReadWith(member, request)
	check(t, err)
	table := map[string]string{}
	for _, got := range batches {
		if got.Stream == "t" {
			check(t, got.Batch.Records(func(record wire.Record) { table[string(record.Key)] = string(record.Value) }))
		}
	}
	return table
}

// expectTable also reads it beside a stream that the rule has cut short.
func (c *trio) expectTable(want map[string]string) {
	c.Helper()
	for _, streams := range [][]string{{"t"}, {"s", "t"}} {
		if got := tableAt(c.T, &c.Cluster, c.Members[1], streams...); !maps.Equal(got, want) {
			c.Fatalf("a read of %v gives %d keys of %d, or other values", streams, len(got), len(want))
		}
	}
}

func (c *trio) expectRestoredTable(archive *disk.Archive, want map[string]string) {
	c.Helper()
	salvage, err := rescue.FromArchive(archive, configFor(1).Cluster)
	check(c.T, err)
	if check(c.T, salvage.ReadArchive(archive, rescue.Reading{})); salvage.Damage != nil {
		c.Fatalf("the restore met damage: %q", salvage.Damage)
	}
	const successor = 0xbeef
	config, members, device := configFor(1), []wire.Member{{ID: 1}}, disk.New(1)
	config.Cluster, config.Seeds, config.HasArchive = successor, nil, true
	archive.HasRoom = nil
	check(c.T, salvage.Record(archive, successor, 1))
	seed := salvage.Seed(successor, members)
	seed.Archive = archive
	check(c.T, seed.Plant(device, store.Owner{Cluster: successor, Node: 1}, members))
	var next lockstep.Cluster
	check(c.T, next.Start(config, store.Devices{Disk: device, Archive: archive}))
	if got := tableAt(c.T, &next, next.Members[0], "t"); !maps.Equal(got, want) {
		c.Fatalf("the restored topic has %d keys of %d, or other values", len(got), len(want))
	}
}

// The topic comes to be larger than the archive's limit, and its lag keeps compaction from most of it.
func TestACompactedTopicOutlastsTwentyTurnoversOfTheArchive(t *testing.T) {
	t.Parallel()
	const limit, keys = 8, 60
	c, archive := newExpiringTrio(t, limit, 0, 0, 1, 2)
	c.do(t, &wire.TopicRequest{Name: "t", Partitions: 1}, configure("t", "cleanup.policy", "compact"))
	want, written := map[string]string{}, 0
	for turnover := range 20 {
		for range 5 {
			key, value := fmt.Sprint(written%keys), fmt.Sprintf("%2000d", written)
			want[key], written = value, written+1
			c.do(t, keyed(key, value))
		}
		if turnover == 3 {
			c.do(t, &wire.TopicRequest{Action: wire.EraseStream, Name: "t", Ranges: wire.OffsetRanges{{From: 0, Until: 1}}})
			delete(want, "0")
		} else if turnover%4 == 0 {
			c.restart(0, 1, 2)
		}
		c.grow(c.Members[0].Status().Commit.Segment() + limit)
		c.expectTable(want)
	}
	status := c.Members[0].Status()
	if check(t, c.Wait(5*time.Minute)); c.Members[0].Status().Commit.Segment() > status.Commit.Segment()+3*keys*2000/tinySegment {
		t.Error("the copies of an idle topic push each other out")
	}
	held := 0
	for _, name := range archive.Names() {
		if strings.HasSuffix(name, ".segment") {
			held++
		}
	}
	if most := limit*3/2 + 3*keys*2000/tinySegment; held > most || status.Erasures.Erased != 1 {
		t.Errorf("the archive has %d segments, where %d would do, and the erasures are at %+v", held, most, status.Erasures)
	}
	c.grow(c.Members[0].Status().Commit.Segment() + 2)
	c.expectRestoredTable(archive, want)
}

// The copy is committed, but the archive has no room for it, so a restore still needs the originals.
func TestAFullArchiveKeepsATopicWhoseCopyItLacks(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 42, 0, 0, 1, 2)
	c.grow(10)
	c.do(t, &wire.TopicRequest{Name: "t", Partitions: 1}, configure("t", "retention.ms", "-1"), keyed("k", "v"))
	c.grow(40)
	archive.HasRoom = func(bytes int) bool { return bytes <= len(store.DeletionText) }
	if c.grow(90); c.deleted() <= 11 {
		t.Fatalf("the log has given up only %d segments", c.deleted())
	}
	c.expectRestoredTable(archive, map[string]string{"k": "v"})
}

func TestStatusSaysWhatRemovalWaitsFor(t *testing.T) {
	t.Parallel()
	c, _ := newExpiringTrio(t, 4, 0, 0, 1, 2)
	c.do(t, &wire.TopicRequest{Name: "t", Partitions: 1}, configure("t", "retention.ms", "-1"), keyed("k", "v"))
	c.delayReads(time.Hour)
	c.do(t, &wire.TopicRequest{Action: wire.EraseStream, Name: "t"})
	c.grow(20)
	var got wire.RemovalStatus
	for _, member := range c.Members {
		if status := member.Status(); status.Role == wire.Leader {
			got = status.Removal
		}
	}
	if got.OverdueBytes < 10*tinySegment || got.RetentionWait == "" || got.Collection.Wait == "" || got.ErasureSeconds < 10 {
		t.Errorf("the leader says %+v", got)
	}
}

// Each pass is cut short, and the next has a later cut.
func TestRetentionEndsAnErasureWhoseCollectionNeverDoes(t *testing.T) {
	t.Parallel()
	c, _ := newExpiringTrio(t, 60, 0, 0, 1, 2)
	c.grow(70)
	c.do(t, &wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{Until: 1}}})
	for rounds := 0; c.Members[0].Status().Erasures.Collected == 0; rounds++ {
		c.restart(0, 1, 2)
		c.delayReads(4 * time.Second)
		if c.grow(c.Members[0].Status().Commit.Segment() + 10); rounds > 8 {
			t.Fatalf("the log has given up %d segments, and not the erasure's", c.deleted())
		}
	}
}
