package upkeep

import (
	"slices"
	"time"

	"tideline/internal/notice"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// hintInterval is how often the manifest is brought up to date when nothing forces it.
const hintInterval = time.Second

// renewalPauses is how long a checkpoint may stand. The scrub does not read it, so in a log that has stopped growing its
// damage would wait for the next start, and by then three disks might have some.
const renewalPauses = 30

type checkpoints struct {
	writing    bool // A checkpoint or a snapshot is being written to the spare file.
	bytesSince int
	lastAt     time.Duration
	retryAt    time.Duration
	hintsAt    time.Duration
}

// spareFileFree reports whether the other checkpoint file may be overwritten: no manifest, on disk or on its way
// there, points to it.
func (u *Upkeep) spareFileFree() bool {
	return !u.checkpoints.writing && !u.Store.Provisional() && u.Store.Saved().Checkpoint == u.Store.Manifest().Checkpoint
}

func (u *Upkeep) checkpointDue() bool {
	k, current := &u.checkpoints, u.Store.Manifest().Checkpoint
	replayed := store.Range{From: current.Mark.End, To: u.State.Mark.End}
	pause := u.config.Checkpoint * time.Duration(1+current.Length>>23)
	if current.Length > 0 && u.now-k.lastAt >= renewalPauses*pause {
		return true
	}
	// A large state is saved less often, so that checkpoints cost much less than the log itself.
	spacing := u.config.CheckpointBytes
	if int(current.Length) > spacing/8 {
		spacing = max(3*spacing, 2*int(current.Length))
	}
	return replayed.From < replayed.To && (k.bytesSince >= spacing ||
		u.now-k.lastAt >= pause ||
		u.droppable() > replayed.From.Segment() || u.missing().Overlaps(replayed))
}

func (u *Upkeep) checkpoint() {
	k := &u.checkpoints
	if u.now < k.retryAt || !u.spareFileFree() || !u.checkpointDue() {
		return
	}
	snapshot, current, covered := u.State.Freeze(), u.Store.Manifest().Checkpoint, k.bytesSince
	k.writing = true
	store.Start(u.Jobs, store.JobCheckpoint, func(devices store.Devices) (store.Checkpoint, error) {
		return current.WriteNext(devices.Disk, snapshot.Mark, snapshot.Encode())
	}, func(written store.Checkpoint, err error) {
		if k.writing = false; !u.Store.Check(err) {
			k.retryAt = u.now + 4*u.config.Retry
			return
		}
		u.Board.Trace(notice.CheckpointSaved)
		k.bytesSince, k.lastAt = k.bytesSince-covered, u.now
		u.Store.SetCheckpoint(written)
	})
}

// retainedFrom is the oldest segment that the retention size still covers.
func (u *Upkeep) retainedFrom() wire.Segment {
	current, size := u.State.Mark.End.Segment(), int64(u.config.SegmentBytes)
	if kept := (u.config.RetainBytes + size - 1) / size; u.config.RetainBytes > 0 && kept < int64(current) {
		return current - wire.Segment(kept)
	}
	return 0
}

// droppable is the segment before which this replica need keep nothing. Only the committed log can allow that.
func (u *Upkeep) droppable() wire.Segment {
	return max(u.State.Deleted, min(u.State.Archived, u.retainedFrom()))
}

func (u *Upkeep) dropOld() {
	m := u.Store.Manifest()
	if before := min(u.droppable(), m.Checkpoint.Mark.End.Segment()); before > m.First {
		u.Store.Drop(before)
	}
}

func (u *Upkeep) saveHints() {
	if u.now < u.checkpoints.hintsAt {
		return
	}
	u.checkpoints.hintsAt = u.now + hintInterval
	saved := u.Store.Saved()
	if saved.Generation == u.Store.Manifest().Generation && (saved.Commit != u.State.Mark.End ||
		saved.Floor != u.Node.Log().Last() || !slices.Equal(saved.Missing, u.missing()) ||
		!slices.Equal(saved.Sightings, u.Node.Sightings())) {
		u.SaveHints()
	}
}

// SaveHints brings the manifest up to date now.
func (u *Upkeep) SaveHints() { u.Store.SaveHints(u.State.Mark.End, u.Node.Sightings()) }
