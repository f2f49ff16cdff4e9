package store_test

import (
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

func TestADroppedFileBecomesALaterSegment(t *testing.T) {
	r := writeSlowly(t)
	dropped, err := r.disk.Identity(store.SegmentName(0))
	r.must(err)
	r.store.SetCheckpoint(r.writeCheckpoint())
	r.store.Drop(1)
	r.drain()
	present, err := store.ListSegments(r.disk)
	r.must(err)
	last := present[len(present)-1]
	if reused, _ := r.disk.Identity(store.SegmentName(last)); reused != dropped || present[0] != 1 {
		t.Fatalf("the segments are %v, and the last is not the file of the one that was dropped", present)
	}
	// The old frames and stamps now lie right after the log's end. They are neither frames nor signs of damage.
	for lastOf(r.log).End <= last.Start() {
		r.append(1)
		r.drain()
		r.disk.PowerLoss()
		r.checkIntact(r.open())
	}
}

func TestAnIdleStoreFormatsAsMuchAsItWillKeep(t *testing.T) {
	r := newRig(t, 1)
	r.store = store.New(r.open(), store.Limits{SegmentBytes: segmentBytes, KeptSegments: 6}, &r.jobs, &r.board)
	r.drain()
	present, err := store.ListSegments(r.disk)
	if r.must(err); len(present) != 6 || len(r.disk.Names()) != 9 || r.store.Formatting() {
		t.Errorf("the directory holds %v", r.disk.Names())
	}
	if size := r.disk.Size(store.SegmentName(5)); size != int64(wire.WholeBlocks(segmentBytes)) {
		t.Errorf("the last segment has %d bytes", size)
	}
}

func TestTheFilesThatABacklogAddedAreGivenBack(t *testing.T) {
	const retained, backlog = 2, 10
	r := writeSlowly(t)
	for current := lastOf(r.log).End.Segment() + backlog; current < 4*backlog; current++ {
		for lastOf(r.log).End.Segment() < current {
			r.append(1)
			r.drain()
		}
		r.store.SetCheckpoint(r.writeCheckpoint())
		r.store.Drop(current - retained)
		r.drain()
	}
	present, err := store.ListSegments(r.disk)
	if r.must(err); len(present) != retained+1+wire.SpareSegments+2 {
		t.Errorf("the log ends at %v, and the segments are %v", lastOf(r.log).End, present)
	}
}
