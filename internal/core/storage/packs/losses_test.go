package packs

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// Streams lose entries in turn, with a live entry after each round.
func TestLossesStayFewAndForgetNoEntry(t *testing.T) {
	const packBytes, rounds = 16 << 10, 10
	for _, row := range []struct {
		streams int
		isExact bool
	}{{10, true}, {500, true}, {3000, false}} {
		writer, streamAt := Writer{PackBytes: packBytes}, map[wire.Index]string{}
		for at := range wire.Index(rounds * (row.streams + 1)) {
			round, turn := int(at)/(row.streams+1), int(at)%(row.streams+1)
			item := ItemOf(index.Pointer{End: index.Place{Index: at + 1, Offset: wire.Offset(round + 1)}, Count: 1})
			if item.Stream = fmt.Sprintf("position-%04d", turn); turn == row.streams {
				writer.Add(item, wire.NewBatch(wire.Record{}))
				continue
			}
			streamAt[at] = item.Stream
			writer.Add(item.Removed(wire.CauseTrimmed), nil, item.AsLoss())
		}
		writer.Flush(nil)
		items, err := Items(writer.Ready[0])
		if size := len(writer.Ready[0].Data); err != nil || len(writer.Ready) != 1 || size > packBytes*5/4 {
			t.Fatalf("%d streams took %d packs, the first of %d bytes: %v", row.streams, len(writer.Ready), size, err)
		}
		var reader LossReader
		for _, gap := range slices.DeleteFunc(items, func(item Item) bool { return !item.IsGap() }) {
			losses, err := reader.In(gap)
			if err != nil || slices.ContainsFunc(losses, func(l Loss) bool { return l.Concerns(wire.Filter{Prefix: "invoice"}) || row.isExact && l.IsPrefix }) {
				t.Fatalf("%d streams have the losses %v: %v", row.streams, losses, err)
			}
			for _, l := range losses {
				if !l.IsVague && (streamAt[l.From] != l.Stream || streamAt[l.Until-1] != l.Stream) {
					t.Fatalf("of %d streams, %+v passes for exact", row.streams, l)
				}
			}
			for at := gap.First; at < gap.End.Index; at++ {
				if !slices.ContainsFunc(losses, func(l Loss) bool {
					return l.From <= at && at < l.Until && l.Concerns(wire.Filter{Prefix: streamAt[at]})
				}) {
					t.Fatalf("of %d streams, %s has no loss at index %d", row.streams, streamAt[at], at)
				}
			}
		}
	}
}

func TestAnOlderDirectorysNamesStandForAllItsGaps(t *testing.T) {
	gap := ItemOf(index.Pointer{End: index.Place{Index: 9, Offset: 4}, Count: 4}).Removed(wire.CauseTrimmed)
	data := wire.Marshal(nil, &directory{items: []Item{gap}, losses: storedLosses{names: []string{"a", "car"}, shortBy: wire.MaxNameBytes - 3}})
	items, err := parseDirectory(data[:len(data)-2], 0) // It ended before the gap's excess and the list's length.
	if err != nil {
		t.Fatal(err)
	}
	losses, err := new(LossReader).In(items[0])
	all := wire.OffsetRange{Until: wire.ToEnd}
	if want := []Loss{{"a", false, 5, 9, all, math.MaxInt64, false, true}, {"car", true, 5, 9, all, math.MaxInt64, false, true}}; err != nil || !slices.Equal(losses, want) {
		t.Errorf("the losses are %v: %v", losses, err)
	}
}

func TestALossWithNoTimeIsNeverTakenForEarly(t *testing.T) {
	timed := wire.Marshal(nil, &lossList{{Stream: "s", From: 3, Until: 5, Time: 1}})
	for i, losses := range []storedLosses{{encoded: timed}, {encoded: timed[:len(timed)-2]}, {names: []string{"s"}}} {
		gap := Item{Pointer: index.Pointer{End: index.Place{Index: 9, Time: 2}}, First: 3, losses: &losses}
		if first, err := SkipEarly(gap, 2); err != nil || first != []wire.Index{5, 3, 3}[i] {
			t.Errorf("with the losses %v a read begins at %d: %v", losses, first, err)
		}
	}
}

func TestASupersededLossIsNeverJoinedWithAnother(t *testing.T) {
	for _, streams := range []int{2, 20_000} { // With so many, names are shortened.
		var writer lossWriter
		for at := range wire.Index(2 * streams) {
			writer.add(Loss{Stream: fmt.Sprintf("customer/%05d", at/2), From: at, Until: at + 1, IsSuperseded: at != 2}, 0, 64<<10)
		}
		list, err := (&storedLosses{encoded: wire.Marshal(nil, &writer.list)}).decode()
		if list = slices.DeleteFunc(list, func(l Loss) bool { return l.IsSuperseded }); err != nil || len(list) != 1 || list[0].Until != 3 {
			t.Errorf("of %d streams, these losses would stop a read: %v: %v", streams, list, err)
		}
	}
}
