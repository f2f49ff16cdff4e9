package scrub

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const (
	// maxJobs is how many tasks one replica works on at once. Each holds readChunks in memory.
	maxJobs, readChunks = 8, 4
	// tries is how often wrong bytes are asked for again before the object itself is taken to be damaged.
	tries = 3
	// failureLife is how long a failure is shown if no later task says otherwise, in retries.
	failureLife = 100
)

// worker carries out orders.
type worker struct {
	*replica
	running []uint64
	done    []wire.ScrubReport // The latest, in case one is lost.

	failure  string
	failedAt time.Duration
}

// receive starts a task, or says how it is going. A replica that is not ready stays silent, and is either ready at the next
// reminder or passed over.
func (w *worker) receive(from wire.NodeID, order wire.ScrubOrder) {
	done := slices.IndexFunc(w.done, func(report wire.ScrubReport) bool { return report.ID == order.ID })
	switch {
	case done >= 0:
		report := w.done[done]
		w.Tell(from, &report)
	case slices.Contains(w.running, order.ID):
		w.Tell(from, &wire.ScrubReport{ID: order.ID})
	case !w.HasArchive:
		w.Tell(from, &wire.ScrubReport{ID: order.ID, Outcome: wire.ScrubFailed})
	case len(w.running) >= maxJobs || w.State.ArchiveID == 0 || w.State.LogID.End <= order.State.End:
	case order.Action == wire.ReadSegment && order.From.Segment() < w.State.Archived:
		w.readSegment(from, order)
	case order.Action == wire.ReadState:
		w.readState(from, order)
	case order.Action == wire.ReplaceState && w.State.LogID.End.Segment() >= w.Node.LeaderCommit().Segment():
		w.replaceState(from, order)
	}
}

// start believes a job only if the cluster's archive was there before and after it. What some other place has or lacks says nothing.
func (w *worker) start(from wire.NodeID, id uint64, reader *store.ArchiveReader, run func(store.Devices) (wire.ScrubReport, error)) {
	w.running = append(w.running, id)
	archiveID := w.State.ArchiveID
	store.Start(w.Jobs, store.JobScrub, func(devices store.Devices) (report wire.ScrubReport, err error) {
		if err := store.CheckIdentity(devices.Archive, archiveID); err != nil {
			return report, err
		}
		for range tries {
			if report, err = run(devices); err != nil {
				return report, err
			} else if report.Outcome == wire.ScrubSound {
				break
			}
		}
		return report, store.CheckIdentity(devices.Archive, archiveID)
	}, func(report wire.ScrubReport, err error) {
		w.running = slices.DeleteFunc(w.running, func(other uint64) bool { return other == id })
		if reader != nil {
			w.Fetched(reader.Fetched)
		}
		if report.ID, w.failure = id, ""; err != nil {
			report.Outcome = wire.ScrubFailed
			w.failure, w.failedAt = fmt.Sprintf("could not scrub the archive: %v", err), w.now
			w.Board.Warn(notice.ArchiveFailed, "%s", w.failure)
		} else {
			w.done = append(w.done[max(0, len(w.done)-2*maxJobs):], report)
		}
		w.Tell(from, &report)
	})
}

func (w *worker) stall() string {
	if w.now-w.failedAt > failureLife*w.Retry {
		return ""
	}
	return w.failure
}

func (w *worker) readSegment(from wire.NodeID, order wire.ScrubOrder) {
	reader, givenUp, chunkBytes := w.NewReader(), w.State.GivenUp, readChunks*w.ChunkBytes
	w.start(from, order.ID, &reader, func(devices store.Devices) (wire.ScrubReport, error) {
		damage, err := reader.FindDamage(devices.Archive, order.From, givenUp, chunkBytes)
		if damage == (wire.Span{}) {
			return wire.ScrubReport{Outcome: wire.ScrubSound}, err
		}
		return wire.ScrubReport{Outcome: wire.ScrubDamaged, Damage: damage}, err
	})
}

func (w *worker) readState(from wire.NodeID, order wire.ScrubOrder) {
	name := store.StateNameAt(w.State.History, order.State.End)
	w.start(from, order.ID, nil, func(devices store.Devices) (wire.ScrubReport, error) {
		other, err := store.CheckState(devices.Archive, name, order.State.Hash)
		if !errors.Is(err, store.ErrDamaged) {
			return wire.ScrubReport{Outcome: wire.ScrubSound}, err
		}
		// States are named by segment, so uploads that work off a backlog replace each other's.
		found, err := state.Decode(other)
		if err == nil && found.LogID.End != order.State.End && store.StateNameAt(found.History, found.LogID.End) == name {
			return wire.ScrubReport{Outcome: wire.ScrubSuperseded}, nil
		}
		return wire.ScrubReport{Outcome: wire.ScrubDamaged}, nil
	})
}

func (w *worker) replaceState(from wire.NodeID, order wire.ScrubOrder) {
	snapshot, chunkBytes := w.State.Freeze(), readChunks*w.ChunkBytes
	uploadRows := w.UploadRows()
	w.start(from, order.ID, nil, func(devices store.Devices) (wire.ScrubReport, error) {
		if err := uploadRows(devices); err != nil {
			return wire.ScrubReport{}, err
		}
		uploaded, err := store.Upload{
			History: snapshot.History, State: snapshot.EncodeCanonical(), StateEnd: snapshot.LogID.End, StateIsNeeded: true,
			ChunkBytes: chunkBytes,
		}.PutState(devices)
		return wire.ScrubReport{Outcome: wire.ScrubSound, State: uploaded}, err
	})
}
