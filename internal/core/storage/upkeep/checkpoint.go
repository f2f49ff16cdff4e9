package upkeep

import (
	"errors"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// hintInterval is how often the manifest is brought up to date when nothing forces it.
const hintInterval = time.Second

// renewalPauses is how long a checkpoint may stand. The scrub does not read it, so in a log that has stopped growing its
// damage would wait for the next start, and by then three disks might have some.
const renewalPauses = 30

// The pieces in which checkpoints are compared have 4 KiB by default, and shrink with the simulator's sizes.
const logPerPiece, leastPieceBytes = 32 << 10, 64

type checkpoints struct {
	writing       bool // A checkpoint or a snapshot is being written to the spare file, or room reserved there.
	lastAt        time.Duration
	wholeAt       time.Duration // When all of the state was last written.
	writer        store.CheckpointWriter
	retryAt       time.Duration
	hintsAt       time.Duration
	savedRemovals int // How many removed replicas the manifest's commit position covers.
	removals      int // How many the latest checkpoint lists.
	// reserved is how large both checkpoint files have been made ahead of need, in this run.
	reserved  int
	reserveAt time.Duration
	largest   [2]int // The largest state that each file is known to have held.
	growth    int
	growthAt  time.Duration
}

// CheckpointGrowth is how much more of the disk the two files would take if each held the present state.
func (u *Upkeep) CheckpointGrowth() int64 { return int64(u.checkpoints.growth) }

// noteGrowth lowers the figure only once the disk has been measured again, or what a file has just taken would still seem free.
func (k *checkpoints) noteGrowth(now time.Duration, stateBytes int, current store.Checkpoint) {
	const measuredWithin = 2 * time.Second
	k.largest[current.File] = max(k.largest[current.File], int(current.Length))
	growth := 0
	for _, largest := range k.largest {
		growth += max(stateBytes-max(largest, k.reserved), 0)
	}
	if growth >= k.growth || now-k.growthAt > measuredWithin {
		k.growth, k.growthAt = growth, now
	}
}

// spareFileFree reports whether the other checkpoint file may be overwritten: no manifest, on disk or on its way
// there, points to it.
func (u *Upkeep) spareFileFree() bool {
	return !u.checkpoints.writing && !u.Store.Provisional() && u.Store.Saved().Checkpoint == u.Store.Manifest().Checkpoint
}

func (u *Upkeep) checkpointPause() time.Duration {
	return u.config.Checkpoint * time.Duration(1+u.Store.Manifest().Checkpoint.Length>>23)
}

// needsWholeCheckpoint is true for an erasure too, since a file that has been added to still has the states before.
func (u *Upkeep) needsWholeCheckpoint() bool {
	return u.now-u.checkpoints.wholeAt >= renewalPauses*u.checkpointPause() || u.erasing.isDue() && !u.Store.Manifest().Checkpoint.IsWhole() ||
		u.blanking.wantsCheckpoint(u)
}

func (u *Upkeep) checkpointDue() bool {
	k, current := &u.checkpoints, u.Store.Manifest().Checkpoint
	replayed := store.Range{From: current.LogID.End, To: u.State.LogID.End}
	if current.Length > 0 && u.needsWholeCheckpoint() {
		return true
	}
	return replayed.From < replayed.To && (u.logOutgrew(current) || u.hasJustShrunkToTwo() ||
		u.now-k.lastAt >= u.checkpointPause() ||
		u.dropper.droppable() > replayed.From.Segment() || u.missing().Overlaps(replayed))
}

// hasJustShrunkToTwo reports whether a removal that leaves two voters is in no checkpoint. If damage to the log hid it, this
// replica would wait for the removed one to confirm that its only peer is a member. See replica/vetting.go.
func (u *Upkeep) hasJustShrunkToTwo() bool {
	membership := u.State.Membership
	return len(membership.Removed) > u.checkpoints.removals && len(membership.Voters()) == 2
}

// logOutgrew reports whether the log has passed this replica's next point for a checkpoint. Each replica has a different
// point in the cycle. A checkpoint slows its disk, and appends do not notice that while a majority is free.
func (u *Upkeep) logOutgrew(current store.Checkpoint) bool {
	const phases = 5
	cycle := int64(u.config.CheckpointBytes)
	if int64(current.Length) > cycle/8 {
		cycle *= 3 // A large state is saved less often, so that checkpoints cost much less than the log itself.
	}
	for cycle < 2*int64(current.Length) {
		cycle *= 2
	}
	phase := cycle * int64(u.config.Node%phases) / phases
	cycleOf := func(position wire.Position) int64 {
		return (store.Range{To: position}.Bytes(u.config.SegmentBytes) + phase) / cycle
	}
	return cycleOf(u.State.LogID.End) > cycleOf(current.LogID.End)
}

func (u *Upkeep) checkpoint() {
	k := &u.checkpoints
	if u.now < k.retryAt || !u.spareFileFree() || !u.checkpointDue() {
		return
	}
	snapshot, current := u.State.Freeze(), u.Store.Manifest().Checkpoint
	mayAdd := !u.needsWholeCheckpoint() && !u.erasing.isDue() && u.Store.HasSpareRoom()
	k.writing, k.writer.PieceBytes = true, max(u.config.CheckpointBytes/logPerPiece, leastPieceBytes)
	store.Start(u.Jobs, store.JobCheckpoint, func(devices store.Devices) (store.Checkpoint, error) {
		return k.writer.Write(devices.Disk, current, mayAdd, snapshot.LogID, snapshot.Encode())
	}, func(written store.Checkpoint, err error) {
		if k.writing = false; !u.Store.Check(err) {
			k.retryAt = u.now + 4*u.config.Retry
			return
		}
		u.Board.Trace(notice.CheckpointSaved)
		k.lastAt, k.removals = u.now, len(snapshot.Membership.Removed)
		if written.IsWhole() {
			k.wholeAt = u.now
		}
		u.Store.SetCheckpoint(written)
	})
}

// reserveCheckpoint keeps both files larger than the state. Retention and collections free only what lies before the checkpoint, so
// a disk that cannot is full. If it went on, the state would outgrow them, and then nothing could free it.
func (u *Upkeep) reserveCheckpoint() {
	k, current := &u.checkpoints, u.Store.Manifest().Checkpoint
	stateBytes := max(u.State.SnapshotBytes(), int(current.Length))
	k.noteGrowth(u.now, stateBytes, current)
	needed, wanted := stateBytes+reserveFor(stateBytes)/2, stateBytes+reserveFor(stateBytes)
	if u.config.Node.IsGateway() || needed <= k.reserved {
		u.Store.LacksRoom(false)
		return
	}
	if u.now < k.reserveAt || !u.spareFileFree() || !u.Store.SparesAreReady() {
		return
	}
	k.writing = true // A failed allocation cuts the file back, so nothing else may write to it meanwhile.
	store.Start(u.Jobs, store.JobPrepare, func(devices store.Devices) (int, error) {
		if err := current.ReserveFiles(devices.Disk, wanted); !errors.Is(err, store.ErrNoSpace) {
			return wanted, err
		}
		return needed, current.ReserveFiles(devices.Disk, needed) // An earlier run may have reserved that much.
	}, func(size int, err error) {
		if k.writing = false; u.Store.Check(err) {
			k.reserved = size
		}
		if k.reserved < wanted {
			k.reserveAt = u.now + u.config.Retry
		}
		u.Store.LacksRoom(err != nil)
	})
}

// reserveFor is how much a state may grow by before its file must.
func reserveFor(stateBytes int) int { return store.CheckpointReserveBytes + stateBytes/8 }

// shrink gives back the room of a state that was far larger, as one is while a large transaction is open. The files keep their reserve.
func (k *checkpoints) shrink(u *Upkeep) {
	current := u.Store.Manifest().Checkpoint
	size := max(u.State.SnapshotBytes(), int(current.Length))
	size += reserveFor(size)
	if max(k.largest[0], k.largest[1], k.reserved) <= 2*size || !u.spareFileFree() {
		return
	}
	k.writing = true
	store.Start(u.Jobs, store.JobCheckpoint, func(devices store.Devices) (struct{}, error) {
		return struct{}{}, current.ShrinkFiles(devices.Disk, size)
	}, func(_ struct{}, err error) {
		k.writing = false
		u.Store.Check(err)
		k.largest, k.reserved = [2]int{min(k.largest[0], size), min(k.largest[1], size)}, min(k.reserved, size)
	})
}

func (u *Upkeep) saveHints() {
	saved := u.Store.Latest()
	testimony := u.Node.Evidence.Testimony()
	evidenceChanged := saved.Testimony != testimony || testimony == "" && saved.Evidence.Commit != u.Node.Evidence.Furthest().Commit
	if saved.Commit == u.State.LogID.End {
		u.checkpoints.savedRemovals = len(u.State.Membership.Removed)
	}
	// A replica that restarted without knowing that a removal is committed would trust the removed key again.
	hasNewRemoval := len(u.State.Membership.Removed) > u.checkpoints.savedRemovals
	urgent := hasNewRemoval || evidenceChanged && u.Node.Evidence.IsUrgent()
	if u.now < u.checkpoints.hintsAt && !urgent {
		return
	}
	u.checkpoints.hintsAt = u.now + hintInterval
	if !u.Store.ManifestWaits() && (saved.Commit != u.State.LogID.End ||
		saved.Floor != u.Node.Log().Last() || !slices.Equal(saved.Missing, u.missing()) ||
		!slices.Equal(saved.Sightings, u.Node.Sightings()) || evidenceChanged) {
		u.SaveHints()
	}
}

// SaveHints brings the manifest up to date now.
func (u *Upkeep) SaveHints() {
	u.checkpoints.savedRemovals = len(u.State.Membership.Removed)
	u.Store.NoteCommitted(u.Node.Evidence.FurthestTip())
	u.Store.SaveHints(u.State.LogID.End, u.Node.Sightings(), u.Node.Evidence.Furthest(), u.Node.Evidence.Testimony())
}
