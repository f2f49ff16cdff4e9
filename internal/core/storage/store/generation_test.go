package store_test

import (
	"strings"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/raft"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// refusals are the ways of a file system that still takes writes to the blocks that its files have.
var refusals = map[string]func(disk.Operation) bool{
	"no renaming": func(o disk.Operation) bool { return o.Verb == disk.Rename },
	"no new file either": func(o disk.Operation) bool {
		return o.Verb == disk.Rename || o.Verb == disk.Allocate && o.Name == "generation-0"
	},
}

func (r *rig) refuse(isRefused func(disk.Operation) bool) {
	earlier := r.disk.Before
	r.disk.Before = func(o disk.Operation) error {
		if earlier != nil {
			_ = earlier(o) // It only kills the process.
		}
		if isRefused(o) {
			return store.ErrNoSpace
		}
		return nil
	}
}

func eachRefusal(t *testing.T, test func(r *rig, refuse func())) {
	for name, isRefused := range refusals {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.enterTerm()
			r.append(1)
			r.drain()
			test(r, func() { r.refuse(isRefused) })
		})
	}
}

// voteAndAppend needs both to be acknowledged, since the record that frees the room depends on that.
func (r *rig) voteAndAppend() {
	r.enterTerm()
	r.append(1)
	r.advance()
	if !r.store.StateSaved() || r.store.Durable() != lastOf(r.log).End {
		r.t.Fatalf("the disk has stopped: %v", r.store.Failure())
	}
}

// The rig has no anchor, which is as if that were restored too.
func TestABackupIsNoticedThoughNothingCouldBeRenamed(t *testing.T) {
	for _, deleteOthers := range []bool{false, true} {
		eachRefusal(t, func(r *rig, refuse func()) {
			backup := r.disk.Image()
			refuse()
			r.voteAndAppend()
			r.disk.LoseUnsynced()
			r.disk.Before = nil
			r.disk.CopyOver(backup, deleteOthers)
			if m := r.open().Manifest; m.Hard.Standing != wire.Lost {
				r.t.Errorf("the disk came back %v without a frame that it had acknowledged", m.Hard.Standing)
			}
		})
	}
}

func TestABackupFromWhenNothingCouldBeRenamedStaysInDoubtUntilItIsAdmitted(t *testing.T) {
	eachRefusal(t, func(r *rig, refuse func()) {
		refuse()
		r.voteAndAppend()
		backup := r.disk.Image()
		r.voteAndAppend()
		r.disk.CopyOver(backup, true)
		for start := range 3 {
			if m := r.open().Manifest; !m.MayBeOld {
				r.t.Fatalf("at start %d it passed for intact", start)
			}
			r.disk.Before = nil
		}
		r.enterTerm() // It is Proven.
		r.drain()
		if m := r.open().Manifest; m.MayBeOld || m.Hard.Standing != wire.Unproven {
			r.t.Errorf("after its admission it came back %v, and in doubt: %t", m.Hard.Standing, m.MayBeOld)
		}
	})
}

func TestADiskThatCanRenameAgainIsInNoDoubt(t *testing.T) {
	eachRefusal(t, func(r *rig, refuse func()) {
		refuse()
		r.voteAndAppend()
		r.disk.Before = nil
		r.voteAndAppend()
		r.disk.LoseUnsynced()
		recovered := r.open()
		if r.checkIntact(recovered); recovered.Manifest.MayBeOld {
			r.t.Error("it is still in doubt")
		}
	})
}

func TestTheOperatorCanVouchForADiskThatCouldRenameNothing(t *testing.T) {
	eachRefusal(t, func(r *rig, refuse func()) {
		refuse()
		r.voteAndAppend()
		r.open()
		survey, err := store.TakeSurvey(r.disk)
		r.must(err)
		r.must(survey.LiftDoubt(r.disk))
		recovered := r.open()
		if r.checkIntact(recovered); recovered.Manifest.MayBeOld {
			r.t.Error("it is still in doubt")
		}
	})
}

// The power fails at each step of giving up the file, of a start without it, and of making it again.
func TestGivingUpTheGenerationFileAccusesNoIntactDisk(t *testing.T) {
	for _, isRefused := range refusals {
		for died, n := true, 0; died; n++ {
			for seed := range uint64(8) {
				r := newRig(t, seed)
				r.enterTerm()
				r.drain()
				died = r.dies(n, func() {
					counting := r.disk.Before
					r.refuse(isRefused)
					r.voteAndAppend()
					r.open()
					r.voteAndAppend()
					r.disk.Before = counting
					r.voteAndAppend()
				})
				r.disk.PowerLoss()
				if r.dies(n%24, func() { r.open() }) {
					r.disk.PowerLoss()
				}
				r.checkIntact(r.open())
			}
		}
	}
}

// The process stops between amending the manifest and deleting the file, and then at each step of the next start.
func TestAFileThatWasBeingGivenUpIsNoSignOfACopy(t *testing.T) {
	for died, n := true, 0; died; n++ {
		r := newRig(t, 1)
		r.refuse(func(o disk.Operation) bool { return o.Verb == disk.Rename || o.Verb == disk.Remove })
		r.store.SaveState(raft.HardState{Term: 1, Standing: wire.Unproven})
		r.advance()
		if r.store.Failure() == nil || r.store.StateSaved() {
			t.Fatal("a vote that a backup could take back unnoticed was reported as saved")
		}
		died = r.dies(n, func() { r.open() })
		r.disk.PowerLoss()
		r.checkIntact(r.open())
	}
}

// Such a disk still takes writes. But it could leave no sign of them that a backup would not undo.
func TestADiskThatCanNeitherRenameNorDeleteGoesOn(t *testing.T) {
	bug := knownbug.Expect(t, "L6")
	r := newRig(t, 1)
	r.enterTerm()
	r.append(1)
	r.drain()
	r.refuse(func(o disk.Operation) bool { return o.Verb == disk.Rename || o.Verb == disk.Remove })
	r.enterTerm()
	r.append(1)
	r.advance()
	switch err := r.store.Failure(); {
	case err != nil && strings.Contains(err.Error(), "neither renamed nor given up"):
		bug.Errorf("the store has stopped: %v", err)
	case err != nil || r.store.Durable() != lastOf(r.log).End:
		t.Errorf("the frame is not saved: %v", err)
	}
}
