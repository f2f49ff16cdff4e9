package store_test

import (
	"errors"
	"testing"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func TestWhatAnAnchorMakesOfADisk(t *testing.T) {
	const id = 41
	acknowledged := wire.LogID{Term: 5, End: 800}
	anchor := store.Anchor{ID: id, Reached: acknowledged}
	for name, row := range map[string]struct {
		term   wire.Term
		last   wire.LogID
		named  uint64
		anchor store.Anchor
		want   wire.Standing
	}{
		"level with it":                   {5, acknowledged, id, anchor, wire.Unproven},
		"ahead of it":                     {5, wire.LogID{Term: 5, End: 900}, id, anchor, wire.Unproven},
		"cut short by a later leader":     {6, wire.LogID{Term: 4, End: 100}, id, anchor, wire.Unproven},
		"from a release without anchors":  {5, acknowledged, 0, store.Anchor{}, wire.Unproven},
		"behind in position":              {5, wire.LogID{Term: 5, End: 700}, id, anchor, wire.Lost},
		"behind in term":                  {4, wire.LogID{Term: 4, End: 900}, id, anchor, wire.Lost},
		"with a longer tail that was cut": {5, wire.LogID{Term: 4, End: 900}, id, anchor, wire.Lost},
		"from before the upgrade":         {4, wire.LogID{Term: 4, End: 100}, 0, anchor, wire.Lost},
		"whose anchor is missing":         {5, acknowledged, id, store.Anchor{}, wire.Lost},
		"whose anchor has been made anew": {5, acknowledged, id, store.Anchor{ID: id + 2}, wire.Lost},
	} {
		hard := raft.HardState{Term: row.term, Standing: wire.Proven}.Restarted(row.last)
		recovered := store.Recovered{Manifest: store.Manifest{Hard: hard, Floor: row.last, AnchorID: row.named}}
		if row.term > acknowledged.Term {
			recovered.Manifest.CutFrom = acknowledged
		}
		recovered.CheckAnchor(row.anchor, 7, new(notice.Board))
		if got := recovered.Standing(); got != row.want {
			t.Errorf("a disk %s is %v", name, got)
		}
	}
}

// A disk can have a later term than a frame that it never held. It may have run for a while without its anchor. Or it was
// imaged in a term that nobody else heard of, and the replica was rebuilt before the image came back.
func TestOnlyACutExcusesADiskThatLacksItsAnchorsFrame(t *testing.T) {
	r := newRig(t, 1)
	r.enterTerm()
	r.append(1)
	r.drain()
	image := r.disk.Image()
	r.append(1)
	r.drain()
	anchor := store.Anchor{Held: lastOf(r.log)}
	standing := func() wire.Standing {
		recovered := r.open()
		recovered.CheckAnchor(anchor, 7, &r.board)
		return recovered.Standing()
	}

	r.enterTerm()
	r.truncate(1)
	r.drain()
	if got := standing(); got != wire.Unproven {
		t.Errorf("a disk whose log a later leader has cut is %v", got)
	}

	r.disk.RollBack(image)
	r.open()
	r.enterTerm()
	r.drain()
	if got := standing(); got != wire.Lost {
		t.Errorf("a disk that never had the frame is %v", got)
	}
}

// A quiet log may seal no segment for weeks. Founders with other node IDs would never read these copies.
func TestACopyOfAnAnchorShowsThatAClusterIDIsInUse(t *testing.T) {
	archive := disk.NewArchive(1)
	if err := archive.Put(store.AnchorName(owner), []byte("an anchor")); err != nil {
		t.Fatal(err)
	}
	if err := store.CheckArchiveUnused(archive, owner.Cluster); !errors.Is(err, store.ErrArchiveTaken) {
		t.Errorf("founding it again gave: %v", err)
	}
	if err := store.CheckArchiveUnused(archive, owner.Cluster+1); err != nil {
		t.Errorf("founding another gave: %v", err)
	}
}

// The process was killed before any seal had raised its anchor.
func TestARunBeginsWithAnAnchorThatCoversTheFramesThatItRecovered(t *testing.T) {
	r := newRig(t, 1)
	r.enterTerm()
	r.append(1)
	r.drain()
	anchor := r.open().CheckAnchor(store.Anchor{}, 7, new(notice.Board))
	if want := lastOf(r.log); anchor.Held != want {
		t.Errorf("it may acknowledge %v, and its anchor is at %v", want, anchor.Held)
	}
}
