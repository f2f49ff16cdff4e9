package replica_test

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestAReadByPrefixShowsNoRecordThatCompactionHasSuperseded(t *testing.T) {
	t.Parallel()
	bug, c := knownbug.Expect(t, "K23"), newArchived(t)
	c.must(&wire.TopicRequest{Name: "table", Partitions: 1})
	c.must(configure("table", "cleanup.policy", "compact"))
	for range 50 {
		request := lockstep.Append("", 0, "table", nil)
		request.Batches[0].Batch = wire.NewBatch(wire.Record{Key: []byte("k"), Value: make([]byte, 1000)})
		c.must(request)
	}
	c.growTo(c.leader().Commit.Segment()+2, 0)
	check(t, c.Wait(2*time.Minute))
	count := func(request wire.ReadRequest) int {
		request.SkipRemoved, request.Credit = true, 1<<20
		batches, err := c.ReadWith(c.Members[0], request)
		check(t, err)
		return len(batches)
	}
	byName, byPrefix := count(wire.ReadRequest{Streams: []string{"table"}}), count(wire.ReadRequest{Filter: wire.Filter{Prefix: "tab"}})
	if byPrefix > byName {
		bug.Errorf("one key has %d values by a prefix, and %d by its topic's name", byPrefix, byName)
	}
}

func TestOneLongerRetentionDoesNotKeepTheWholeArchive(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "K47")
	oldestBeside := func(setting, value string) wire.Segment {
		c, archive := newExpiringTrio(t, 4, 0, 0, 1, 2)
		c.do(t, &wire.TopicRequest{Name: "t", Partitions: 1}, configure("t", setting, value))
		request := lockstep.Append("", 0, "t", nil)
		request.Batches[0].Batch = wire.NewBatch(wire.Record{Key: []byte("k"), Value: []byte("v")})
		c.do(t, request)
		c.grow(40)
		check(t, c.Wait(time.Minute))
		return oldestIn(archive)
	}
	if oldestBeside("cleanup.policy", "delete") == 0 {
		t.Fatal("nothing is deleted even beside a plain topic")
	}
	for _, setting := range [][2]string{{"cleanup.policy", "compact"}, {"retention.ms", "86400000"}} {
		if oldestBeside(setting[0], setting[1]) == 0 {
			bug.Errorf("for one record under %s=%s, the archive keeps every segment", setting[0], setting[1])
		}
	}
}
