package store_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// writeSlowly gives a rig frames in several segments, the later ones each synced on its own.
func writeSlowly(t *testing.T) *rig {
	r := newRig(t, 1)
	r.enterTerm()
	r.append(1, 2, 1, 1)
	r.store.SaveHints(0, nil, wire.LogSummary{}, "")
	for _, blocks := range []int{1, 2, 1, 3, 1} {
		r.append(blocks)
		r.drain()
	}
	return r
}

// Damage to any one block either changes nothing or makes the disk Lost. That holds for the last write too.
func TestDamageToAnyBlockIsHarmlessOrNoticed(t *testing.T) {
	r := writeSlowly(t)
	image, last, noticed := r.disk.Image(), r.log[len(r.log)-1], 0
	harms := []func(name string, at int64){
		func(name string, at int64) { r.disk.FlipBit(name, at+1, 0) },
		func(name string, at int64) { r.disk.FlipBit(name, at+30, 3) },
		func(name string, at int64) { r.disk.FlipBit(name, at+2000, 7) },
		r.disk.Stale,
		func(name string, at int64) { r.disk.Misdirect(name, at, store.SegmentName(1), 0) },
		func(name string, at int64) { r.disk.Misdirect(name, at, "manifest", 0) },
	}
	for _, name := range r.disk.Names() {
		for _, at := range r.disk.Written(name) {
			for i, harm := range harms {
				harm(name, at)
				recovered := r.open()
				m := recovered.Manifest
				if m.Hard.Standing == wire.Lost && name != "manifest" {
					noticed++
				} else if m.Hard.Standing != wire.Unproven || m.Floor != last.LogID() || m.Hard.Term != r.term {
					t.Errorf("harm %d to %s at %d: came back %v with the log at %v of %v", i, name, at, m.Hard.Standing, m.Floor, last.LogID())
				}
				if !follows(r.log, recovered) {
					t.Errorf("harm %d to %s at %d: recovered frames that are not the log's", i, name, at)
				}
				if again := r.open().Manifest; again.Hard.Standing != m.Hard.Standing {
					t.Errorf("harm %d to %s at %d: a restart made the disk %v", i, name, at, again.Hard.Standing)
				}
				r.disk.RollBack(image)
			}
		}
	}
	if noticed == 0 {
		t.Error("no damage was noticed")
	}
}

// The second half of the flush must vouch for the first, though the store never heard that it had ended well.
func TestDamageIsNoticedBeforeAFlushThatRanOutOfRoom(t *testing.T) {
	r := newRig(t, 1)
	r.enterTerm()
	r.drain()
	r.disk.Capacity = r.disk.Used()
	r.append(4, 9)
	r.begin()()
	r.disk.Capacity = 0
	r.drain()
	r.disk.FlipBit(store.SegmentName(0), wire.StampBytes, 0)
	if m := r.open().Manifest; m.Hard.Standing != wire.Lost {
		t.Errorf("came back %v with the log at %v", m.Hard.Standing, m.Floor)
	}
}

// Each segment but the last loses its file.
func TestAMissingSegmentIsNoticed(t *testing.T) {
	for segment := range lastOf(writeSlowly(t).log).End.Segment() {
		r := writeSlowly(t)
		r.must(r.disk.Remove(store.SegmentName(segment)))
		if m := r.open().Manifest; m.Hard.Standing != wire.Lost {
			t.Errorf("without segment %d the disk came back %v with the log at %v", segment, m.Hard.Standing, m.Floor)
		}
	}
}

// A read that fails may work next time, so it must not pass for the end of the log, nor cost the disk its standing.
func TestAReadErrorStopsRecoveryAndChangesNothing(t *testing.T) {
	for _, name := range []string{"manifest", "checkpoint-1", store.SegmentName(0), store.SegmentName(3)} {
		r := writeSlowly(t)
		r.disk.Before = func(operation disk.Operation) error {
			if operation.Verb == disk.Read && operation.Name == name {
				return disk.ErrDevice
			}
			return nil
		}
		if _, err := store.Recover(r.disk, owner, 1, &r.board); !errors.Is(err, disk.ErrDevice) {
			t.Errorf("with %s unreadable: %v", name, err)
		}
		r.disk.Before = nil
		r.checkIntact(r.open())
	}
}

func TestACopyIsLostAndVerifiedAgain(t *testing.T) {
	r := writeSlowly(t)
	r.store.SetCheckpoint(r.writeCheckpoint())
	r.drain()
	r.disk.CopyFrom(r.disk.Image())
	for range 2 {
		m := r.open().Manifest
		if m.Hard.Standing != wire.Lost || !slices.Equal(m.Missing, store.Ranges{{To: lastOf(r.log).End}}) {
			t.Fatalf("a copy came back %v, missing %v", m.Hard.Standing, m.Missing)
		}
	}
}

func TestRecoverRefusesAStrangersDirectory(t *testing.T) {
	r := writeSlowly(t)
	refuses := func(stranger store.Owner) {
		if _, err := store.Recover(r.disk, stranger, 1, new(notice.Board)); !strings.Contains(fmt.Sprint(err), owner.Cluster.String()) {
			t.Errorf("%+v: got %v", stranger, err)
		}
	}
	refuses(store.Owner{Cluster: owner.Cluster, Node: 2})
	refuses(store.Owner{Cluster: 8, Node: owner.Node})
	r.must(r.disk.Remove("manifest"))
	refuses(store.Owner{Cluster: 8, Node: owner.Node})
	if store.Found(r.disk, owner, nil) == nil {
		t.Error("a cluster was founded on a used directory")
	}
	if m := r.open().Manifest; m.Hard.Standing != wire.Lost {
		t.Errorf("with no manifest the disk came back %v", m.Hard.Standing)
	}
}

func TestFillWritesOnlyWhatIsDamaged(t *testing.T) {
	for _, unreadable := range []bool{false, true} {
		checkFill(t, unreadable)
	}
}

func checkFill(t *testing.T, unreadable bool) {
	r := writeSlowly(t)
	frames, history, whole := r.log[:3], historyOf(r.log), store.WholeSegment(0)
	r.disk.FlipBit(store.SegmentName(0), frames[1].Start().Within()+500, 0)
	if unreadable {
		r.disk.Spoil(store.SegmentName(0), frames[1].Start().Within())
	}
	if good, err := store.OnDisk(r.disk).Frames(history, whole, segmentBytes); len(good) != 1 || !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("read %d frames and %v", len(good), err)
	}
	r.disk.Before = func(operation disk.Operation) error {
		if operation.Verb == disk.Write && (operation.Offset != frames[1].Start().Within() || operation.Length != frames[1].SlotBytes()) {
			t.Errorf("needless %v", operation)
		}
		return nil
	}
	r.must(store.Fill(r.disk, r.store.Manifest().Key, frames, segmentBytes))
	r.disk.LoseUnsynced()
	if reached, _, err := store.Confirm(r.disk, r.lacking(whole), whole, segmentBytes); reached != whole.To || err != nil {
		t.Errorf("after the repair the segment holds to %v: %v", reached, err)
	}
}

func (r *rig) lacking(gap store.Range) store.Holdings {
	return store.Holdings{History: historyOf(r.log), Key: r.store.Manifest().Key, Missing: store.Ranges{gap}}
}

// A client's value can look just like a slot. Here one is left lying at the very place in a gap where a frame belongs.
func TestAForgeryInAGapIsNotTheLogs(t *testing.T) {
	r := writeSlowly(t)
	forged := r.seal(1)[0]
	gap, name := store.Range{From: forged.Start(), To: forged.End()}, store.SegmentName(forged.Start().Segment())
	slot := make([]byte, wire.BlockBytes)
	copy(slot[wire.StampBytes:], forged)
	r.must(r.disk.Write(name, gap.From.Within(), slot))
	if frames, err := store.OnDisk(r.disk).Frames(historyOf(r.log), gap, segmentBytes); len(frames) != 1 {
		t.Fatalf("the forgery is not good enough to test anything: %v", err)
	}
	if reached, _, err := store.Confirm(r.disk, r.lacking(gap), gap, segmentBytes); reached != gap.From || err != nil {
		t.Errorf("the gap was taken to be filled to %v: %v", reached, err)
	}
}

// A directory that lost its manifest has a new key, and the frames of the old one.
func TestFillSealsAgainWhatAnotherKeySealed(t *testing.T) {
	r := writeSlowly(t)
	whole := store.WholeSegment(0)
	holdings := store.Holdings{History: historyOf(r.log), Key: r.store.Manifest().Key + 1, Missing: store.Ranges{whole}}
	r.must(store.Fill(r.disk, holdings.Key, r.log[:3], segmentBytes))
	if reached, _, err := store.Confirm(r.disk, holdings, whole, segmentBytes); reached != whole.To || err != nil {
		t.Errorf("the segment holds to %v: %v", reached, err)
	}
}

func TestFramesOfADeposedLeaderAreNotTheLogs(t *testing.T) {
	r := writeSlowly(t)
	r.forget(len(r.log) - 1)
	r.term++
	r.seal(2, 1)
	frames, err := store.OnDisk(r.disk).Frames(historyOf(r.log), store.WholeSegment(0), segmentBytes)
	if len(frames) != 1 || !errors.Is(err, store.ErrDamaged) {
		t.Errorf("read %d frames and %v", len(frames), err)
	}
}

// The backup is of a running replica, and no later segment is left to give it away.
func TestABackupCopiedOverTheFilesIsNoticed(t *testing.T) {
	for name, since := range map[string]func(*rig){
		"an entry":  func(r *rig) { r.append(1) },
		"a vote":    (*rig).enterTerm,
		"a restart": func(r *rig) { r.open() },
	} {
		for _, deleteOthers := range []bool{false, true} {
			r := writeSlowly(t)
			backup := r.disk.Image()
			since(r)
			r.drain()
			r.disk.LoseUnsynced()
			r.disk.CopyOver(backup, deleteOthers)
			copied := r.disk.Image()
			for died, n := true, 0; died; n++ { // No crash of the recovery may lose the evidence.
				r.disk.RollBack(copied)
				died = r.dies(n, func() { r.open() })
				r.disk.PowerLoss()
				if m := r.open().Manifest; m.Hard.Standing != wire.Lost {
					t.Fatalf("after %s (deleting: %t, crash at %d) the disk came back %v", name, deleteOthers, n, m.Hard.Standing)
				}
			}
			r.enterTerm() // It has been rebuilt.
			r.drain()
			if m := r.open().Manifest; m.Hard.Standing != wire.Unproven {
				t.Errorf("after %s (deleting: %t) the rebuilt disk came back %v", name, deleteOthers, m.Hard.Standing)
			}
		}
	}
}

func removeGenerationFiles(r *rig) {
	for _, name := range r.disk.Names() {
		if strings.HasPrefix(name, "generation-") {
			r.must(r.disk.Remove(name))
		}
	}
	r.must(r.disk.SyncDirectory())
}

// A backup of a running replica is likely to miss the generation file, which is renamed between the listing and the copying.
func TestABackupThatMissedTheGenerationFileIsNoticed(t *testing.T) {
	r := writeSlowly(t)
	live := r.disk.Image()
	removeGenerationFiles(r)
	backup := r.disk.Image()
	r.disk.RollBack(live)
	r.append(1)
	r.drain()
	r.disk.CopyOver(backup, true)
	if m := r.open().Manifest; m.Hard.Standing != wire.Lost {
		t.Errorf("the disk came back %v", m.Hard.Standing)
	}
}

// The power fails just after an acknowledgement, before the anchor is synced.
func TestABackupFromJustBeforeAPowerCutIsNoticed(t *testing.T) {
	r := newRig(t, 1)
	appendInNoTime := func() {
		r.append(1)
		for busy := true; busy; {
			r.now -= time.Second // Undoes the rig's step.
			busy = r.begin()()
		}
	}
	r.enterTerm()
	r.drain()
	appendInNoTime()
	backup := r.disk.Image()
	appendInNoTime()
	r.disk.LoseUnsynced()
	r.disk.CopyOver(backup, false)
	if m := r.open().Manifest; m.Hard.Standing != wire.Lost && m.Floor != lastOf(r.promised) {
		t.Errorf("the disk came back %v without a frame that it had acknowledged", m.Hard.Standing)
	}
}

// makeOld leaves the directory as an older version would: with no generation file, and a manifest that names none.
func makeOld(r *rig) {
	r.must(store.ForgetGenerationFile(r.disk))
	removeGenerationFiles(r)
}

// An older version kept no generation file, so its absence proves nothing. Later segments still do.
func TestADirectoryWithoutAGenerationFile(t *testing.T) {
	r := writeSlowly(t)
	makeOld(r)
	r.checkIntact(r.open())

	r.drain()
	makeOld(r)
	backup := r.disk.Image()
	r.append(4, 4, 4, 4, 4)
	r.drain()
	removeGenerationFiles(r)
	r.disk.CopyOver(backup, false)
	if m := r.open().Manifest; m.Hard.Standing != wire.Lost {
		t.Errorf("with later segments in it, the disk came back %v", m.Hard.Standing)
	}
}

// A damaged disk may vote by where its log ended, unless anything suggests that it is old too.
func TestOnlyADiskThatIsMerelyDamagedRemembersItsEnd(t *testing.T) {
	for name, row := range map[string]struct {
		also      func(*rig)
		anchor    store.Anchor
		remembers bool
	}{
		"damaged":            {also: func(*rig) {}, remembers: true},
		"and restarted":      {also: func(r *rig) { r.open() }, remembers: true},
		"and copied":         {also: func(r *rig) { r.open(); r.disk.CopyFrom(r.disk.Image()) }},
		"of an old version":  {also: makeOld},
		"behind its anchor":  {also: func(*rig) {}, anchor: store.Anchor{Reached: wire.LogID{Term: 9}}},
		"without its anchor": {also: func(*rig) {}, anchor: store.Anchor{ID: 6}},
	} {
		r := newRig(t, 1)
		recovered := r.open()
		recovered.CheckAnchor(store.Anchor{}, 5, &r.board)
		r.store = store.New(recovered, store.Limits{SegmentBytes: segmentBytes}, &r.jobs, &r.board)
		r.enterTerm()
		r.append(1, 1)
		r.drain()
		r.disk.FlipBit(store.SegmentName(0), wire.StampBytes, 0)
		row.also(r)
		recovered = r.open()
		recovered.CheckAnchor(row.anchor, 5, &r.board)
		var want wire.LogID
		if row.remembers {
			want = lastOf(r.log)
		}
		if hard := recovered.Manifest.Hard; hard.Standing != wire.Lost || hard.Held != want {
			t.Errorf("%s: it is %v, and held %v", name, hard.Standing, hard.Held)
		}
	}
}

// A reverted leader's frames have the marks of the log's own. After a snapshot they would lie in the gap.
func TestErasedFramesFillNoGap(t *testing.T) {
	r := writeSlowly(t)
	r.append(1, 2) // These are still in the queue.
	history, dropped := historyOf(r.log), r.log[len(r.log)-4:]
	r.store.Erase(dropped)
	r.truncate(len(dropped))
	r.drain()
	r.disk.Crash()
	r.checkIntact(r.open())
	for _, frame := range dropped {
		gap := store.Range{From: frame.Start(), To: frame.End()}
		holdings := r.lacking(gap)
		holdings.History = history
		if reached, _, err := store.Confirm(r.disk, holdings, gap, segmentBytes); reached != gap.From || err != nil {
			t.Errorf("the gap was taken to be filled to %v: %v", reached, err)
		}
	}
}
