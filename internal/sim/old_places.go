package sim

import (
	"fmt"
	"maps"
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// checkOldPlaces plays readers that had followed the dead cluster to its end, and through a few more entries of which the rescue can
// know nothing. Each must get the next entry of its stream, by its offset and by its index. The streams are those that were written
// last, and one that was born among those few.
func (d *disaster) checkOldPlaces(next *lockstep.Cluster) error {
	const mostStreams, unknown = 4, 3
	last := map[string]wire.Delivery{}
	var end wire.Index
	d.ledger.Batches(func(saved wire.Delivery) {
		last[saved.Stream], end = saved, saved.Index+wire.Index(saved.Batch.Count())
	})
	latest := slices.SortedFunc(maps.Values(last), func(a, b wire.Delivery) int { return int(b.Index) - int(a.Index) })
	for _, old := range latest[:min(len(latest), mostStreams)] {
		if err := checkOldPlace(next, old.Stream, end+unknown, old.Batch.Offset()+wire.Offset(old.Batch.Count())+unknown); err != nil {
			return err
		}
	}
	return checkOldPlace(next, "born-last", end+unknown, unknown)
}

func checkOldPlace(next *lockstep.Cluster, stream string, index wire.Index, offset wire.Offset) error {
	results, err := next.Write(lockstep.Append("", 0, stream, nil))
	if err != nil || results[0].Code != wire.OK { // It may be closed, or its topic or a quota may refuse such an entry.
		return err
	}
	saved := results[0]
	if saved.Index < index || saved.Offset < offset {
		return fmt.Errorf("index %d, or offset %d of %q, now names another entry", saved.Index, saved.Offset, stream)
	}
	for _, read := range []wire.ReadRequest{{Origin: wire.FromOffset, From: uint64(offset)}, {Origin: wire.FromIndex, From: uint64(index)}} {
		read.Streams, read.Linearizable, read.SkipRemoved, read.Credit = []string{stream}, true, true, 1<<30
		batches, err := readOn(next, next.Members[0], read)
		if err != nil || !slices.ContainsFunc(batches, func(got wire.Delivery) bool { return got.Index == saved.Index }) {
			return fmt.Errorf("a reader of %q that goes on from %d misses index %d: %v", stream, read.From, saved.Index, err)
		}
	}
	return nil
}
