package store_test

import (
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// Each test here needs one particular sync that the crash tests can do without.

// neverSyncs stands for an earlier process that died before any of its syncs.
type neverSyncs struct{ store.Disk }

func (neverSyncs) Sync(string) error    { return nil }
func (neverSyncs) SyncDirectory() error { return nil }

func (r *rig) wantAfterPowerLoss(frames []wire.Frame) {
	r.t.Helper()
	r.disk.LoseUnsynced()
	within := store.Range{From: frames[0].Start(), To: lastOf(frames).End}
	_, err := store.OnDisk(r.disk).Frames(historyOf(r.log), within, segmentBytes)
	r.must(err)
}

func TestAFoundedDirectorySurvivesAPowerLoss(t *testing.T) {
	founded := disk.New(1)
	if err := store.Found(founded, owner, stateAt(wire.LogID{})); err != nil {
		t.Fatal(err)
	}
	founded.LoseUnsynced()
	if survey, err := store.TakeSurvey(founded); survey == nil || survey.Damage != nil {
		t.Errorf("the survey is %+v: %v", survey, err)
	}
}

func TestAManifestThatASurveyBelievesIsDurable(t *testing.T) {
	founded := disk.New(1)
	if err := store.Found(neverSyncs{founded}, owner, stateAt(wire.LogID{})); err != nil {
		t.Fatal(err)
	}
	for _, when := range []string{"before", "after"} {
		if survey, err := store.TakeSurvey(founded); survey == nil {
			t.Fatalf("there is no manifest %s the power loss: %v", when, err)
		}
		founded.LoseUnsynced()
	}
}

func TestFramesThatConfirmFindsAreDurable(t *testing.T) {
	r := newRig(t, 1)
	frames := r.seal(1, 1)
	r.must(store.Fill(neverSyncs{r.disk}, 5, frames, segmentBytes))
	holdings := store.Holdings{History: historyOf(r.log), Key: 5}
	reached, _, err := store.Confirm(r.disk, holdings, store.Range{To: lastOf(frames).End}, segmentBytes)
	if err != nil || reached != lastOf(frames).End {
		t.Fatalf("it confirmed up to %v: %v", reached, err)
	}
	r.wantAfterPowerLoss(frames)
}

// After a failed sync, Linux goes on showing pages that it will never write.
func TestFillIsNotFooledByWhatAFailedSyncLeftInTheCache(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed)
		frames := r.seal(1, 1)
		r.must(store.Fill(neverSyncs{r.disk}, 5, frames, segmentBytes))
		r.disk.Before = func(disk.Operation) error { return disk.ErrDevice }
		_ = r.disk.Sync(store.SegmentName(0))
		r.disk.Before = nil
		r.disk.Crash()
		r.must(store.Fill(r.disk, 5, frames, segmentBytes))
		r.wantAfterPowerLoss(frames)
	}
}

func TestAFileIsRecycledOnlyOnceItsPresentNameIsDurable(t *testing.T) {
	r := writeSlowly(t)
	r.store.SetCheckpoint(r.writeCheckpoint())
	r.drain()
	r.must(r.disk.Reuse(store.SegmentName(0), "former"))
	r.must(r.disk.SyncDirectory())
	r.must(r.disk.Reuse("former", store.SegmentName(0)))
	r.disk.After = func(operation disk.Operation) {
		if r.disk.MayShareFile() {
			t.Fatalf("after %v, a power loss could leave one file with two names", operation)
		}
	}
	r.store.Drop(1)
	r.drain()
}

func TestFormattingLeavesNothingUnsyncedBehind(t *testing.T) {
	r := newRig(t, 1)
	r.store = store.New(r.open(), store.Limits{SegmentBytes: segmentBytes, KeptSegments: 10}, &r.jobs, &r.board)
	r.disk.Before = func(operation disk.Operation) error {
		switch {
		case operation.Verb == disk.Reuse:
			// Or the log's first sync of that segment would have to wait for all the zeros.
			if r.disk.Unsynced("blank") > 0 {
				t.Error("the zeros are not synced")
			}
			return r.disk.SyncDirectory() // As another job might, which makes the name "blank" durable.
		case operation.Verb == disk.Allocate && operation.Name == "blank":
			after := r.disk.AfterCrash(1)
			after.LoseUnsynced()
			if after.Size("blank") > 0 {
				t.Error("a power loss could give the name back to a file that is now a segment")
			}
		}
		return nil
	}
	r.drain()
}
