package replica_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestACompactedTopicFoldsToTheSameTableHoweverItIsRead(t *testing.T) {
	t.Parallel()
	c, want := newArchived(t), map[string]string{}
	c.must(&wire.TopicRequest{Name: "table", Partitions: 1})
	c.must(configure("table", "cleanup.policy", "compact"))
	c.must(configure("table", "delete.retention.ms", "0"))
	c.appendBatches("other", 1)
	from := uint64(c.leader().Entries)
	fold := func(table map[string]string, key, value []byte) {
		if table[string(key)] = string(value); value == nil {
			delete(table, string(key))
		}
	}
	const records = 50
	for i := range records {
		record, request := wire.Record{Key: fmt.Append(nil, i%7), Value: fmt.Appendf(nil, "%1000d", i)}, lockstep.Append("", 0, "table", nil)
		if i%5 == 0 {
			record.Value = nil
		}
		request.Batches[0].Batch = wire.NewBatch(record)
		c.must(request)
		fold(want, record.Key, record.Value)
	}
	c.growTo(c.leader().Commit.Segment()+2, 0)
	count := func(request wire.ReadRequest) (count int) {
		request.From, request.Credit = from, 1<<30
		batches, err := c.ReadWith(c.Members[0], request)
		check(t, err)
		table := map[string]string{}
		for _, one := range batches {
			if one.Stream == "table" {
				count++
				check(t, one.Batch.Scan(func(record wire.RawRecord) { fold(table, record.Key, record.Value) }))
			}
		}
		if !maps.Equal(table, want) {
			t.Errorf("%+v folds to another table, of %d keys for %d", request, len(table), len(want))
		}
		return count
	}
	for _, isCollected := range []bool{false, true} {
		if isCollected {
			c.must(&wire.TopicRequest{Action: wire.EraseStream, Name: "other", Ranges: wire.OffsetRanges{{Until: 1}}})
		}
		check(t, c.Wait(2*time.Minute))
		byName, byPrefix := count(wire.ReadRequest{Streams: []string{"table"}}), count(wire.ReadRequest{Filter: wire.Filter{Prefix: "tab"}})
		if whole := count(wire.ReadRequest{}); byName == records || whole != byPrefix || isCollected && byPrefix == records {
			t.Errorf("collected: %v: it has %d records by name, %d by prefix and %d in the whole log", isCollected, byName, byPrefix, whole)
		}
	}
}
