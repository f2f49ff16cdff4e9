package sim

import (
	"fmt"
	"maps"
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// checkOldPlaces plays the readers that had followed the dead cluster to its end, whether or not the rescue has kept that much. Each
// must get the next entry of its stream, by its offset and by its index. The streams are those that were written last, which are the
// likeliest to have lost entries, or to have been born among those.
func (d *disaster) checkOldPlaces(next *lockstep.Cluster) error {
	const mostStreams = 4
	last := map[string]wire.Delivery{}
	var end wire.Index
	d.ledger.Batches(func(saved wire.Delivery) {
		last[saved.Stream], end = saved, saved.Index+wire.Index(saved.Batch.Count())
	})
	latest := slices.SortedFunc(maps.Values(last), func(a, b wire.Delivery) int { return int(b.Index) - int(a.Index) })
	for _, old := range latest[:min(len(latest), mostStreams)] {
		offset := old.Batch.Offset() + wire.Offset(old.Batch.Count())
		results, err := next.Write(lockstep.Append("", 0, old.Stream, nil))
		if err != nil {
			return err
		}
		if results[0].Code != wire.OK { // It is closed, or its topic or a quota refuses such an entry.
			continue
		}
		saved, streams := results[0], []string{old.Stream}
		if saved.Index < end || saved.Offset < offset {
			return fmt.Errorf("index %d, or offset %d of %q, now names another entry", saved.Index, saved.Offset, old.Stream)
		}
		for _, read := range []wire.ReadRequest{{Origin: wire.FromOffset, From: uint64(offset)}, {Origin: wire.FromIndex, From: uint64(end)}} {
			read.Streams, read.Linearizable, read.SkipRemoved, read.Credit = streams, true, true, 1<<30
			batches, err := readOn(next, next.Members[0], read)
			if err != nil || !slices.ContainsFunc(batches, func(got wire.Delivery) bool { return got.Index == saved.Index }) {
				return fmt.Errorf("a reader of %q that goes on from %d misses index %d: %v", old.Stream, read.From, saved.Index, err)
			}
		}
	}
	return nil
}
