package upkeep

import (
	"errors"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// maxReservedBytes bounds the memory that is set aside on the word of one chunk.
const maxReservedBytes = 1 << 30

// receiving is a snapshot that a follower is gathering or installing.
type receiving struct {
	from       wire.NodeID
	fromBoot   wire.Incarnation
	term       wire.Term // The sender's, when it began.
	mark       wire.LogID
	total      uint64
	data       []byte
	installing bool
	isNews     bool // It is only to be read. See news.go.
}

func (u *Upkeep) receiveChunk(envelope *wire.Envelope, chunk *wire.SnapshotChunk) {
	if envelope.From != u.Node.Snapshots.Sender() || chunk.LogID.End <= u.Node.Log().Commit().End {
		return
	}
	if u.config.Node.IsRelay() && envelope.Term != u.Node.Term() {
		return
	}
	r := u.receiving
	sameSender := r != nil && r.fromBoot == envelope.FromIncarnation
	if r == nil || !r.installing && (!sameSender || r.mark.End < chunk.LogID.End) {
		r = &receiving{from: envelope.From, fromBoot: envelope.FromIncarnation, term: envelope.Term, mark: chunk.LogID, total: chunk.Total}
		r.data = make([]byte, 0, min(r.total, maxReservedBytes)) // Growing it would copy on the replica's own thread.
		r.isNews = u.Node.Snapshots.WantsOnlyNews()
		u.receiving = r
	}
	if r.mark != chunk.LogID || r.fromBoot != envelope.FromIncarnation || r.total != chunk.Total {
		return
	}
	if chunk.At == uint64(len(r.data)) && chunk.At+uint64(len(chunk.Data)) <= r.total {
		r.data = append(r.data, chunk.Data...)
		u.Node.Snapshots.Arriving(len(chunk.Data))
	}
	u.Node.Send(envelope.From, &wire.SnapshotAck{LogID: r.mark, Received: uint64(len(r.data))})
}

// installed is a snapshot that is safely in the spare checkpoint file.
type installed struct {
	state      *state.State
	checkpoint store.Checkpoint
}

// install writes a whole snapshot to the spare file. Nothing refers to that file until join, so a crash before then
// changes nothing.
func (u *Upkeep) install() {
	r, k := u.receiving, &u.checkpoints
	if r != nil && uint64(len(r.data)) == r.total {
		u.Node.Snapshots.Installing()
	}
	if r == nil || r.installing {
		return
	}
	if r.mark.End <= u.Node.Log().Commit().End {
		u.receiving = nil
		return
	}
	if r.isNews && uint64(len(r.data)) == r.total {
		u.readNews(r)
		return
	}
	// The manifest that would free the spare file may itself wait for room, which only the snapshot's news can make.
	isStuck := !u.spareFileFree() && !k.writing && u.Store.WaitsForRoom()
	if uint64(len(r.data)) < r.total || !u.spareFileFree() && !isStuck || u.now < k.retryAt {
		return
	}
	r.installing, k.writing = true, true
	current, data, mark := u.Store.Manifest().Checkpoint, r.data, r.mark
	store.Start(u.Jobs, store.JobSnapshot, func(devices store.Devices) (result installed, err error) {
		if result.state, err = state.Decode(data); err != nil || result.state.LogID != mark {
			return result, wire.ErrMalformed
		}
		if isStuck {
			return result, store.ErrNoSpace
		}
		result.checkpoint, err = current.WriteNext(devices.Disk, mark, data)
		return result, err
	}, func(result installed, err error) {
		u.receiving, k.writing = nil, false
		if errors.Is(err, store.ErrNoSpace) {
			u.dropper.unsaved = result.state.Summary
		}
		if errors.Is(err, wire.ErrMalformed) || !u.Store.Check(err) {
			k.retryAt = u.now + u.config.Retry
			return
		}
		u.join(result, r)
	})
}

// join switches the log, the state and the disk's queue in one step, so no truncation or append can come between.
func (u *Upkeep) join(snapshot installed, r *receiving) {
	committed := u.Node.Log().Commit().End
	base := Base(snapshot.state)
	shared := u.Node.Log().SharedWith(base.History, base.LogID.End)
	base.NewlyUnconfirmed = snapshot.state.Unconfirmed > u.State.Unconfirmed
	if !u.Node.Join(base, r.term) {
		return
	}
	u.State.Replace(snapshot.state)
	u.Store.NoteFormat(u.State.Format())
	u.Store.Join(snapshot.checkpoint, committed, shared)
	u.checkpoints.lastAt, u.checkpoints.wholeAt, u.checkpoints.removals = u.now, u.now, len(u.State.Membership.Removed)
	u.dropper.dropOld()
	u.Node.Conditions.HasGap, u.Node.Conditions.LacksUnarchived = u.HasGap(), u.LacksUnarchived()
	u.Board.Info(notice.SnapshotInstalled, "joined the live log at %v, entry %d; about %d MB of older log to fill in",
		u.State.LogID, u.State.Entries(), u.MissingBytes()>>20)
	if u.config.HasArchive {
		u.changes.noteUnseen(u.State.LogID.End, u.now)
	}
	u.Leapt()
}

// Base is the state as the start of a Raft log.
func Base(s *state.State) raft.Base {
	return raft.Base{
		LogID: s.LogID, Digest: s.Digest, Entries: s.Entries(), History: s.History, Membership: s.Membership, Runs: s.Runs, Disks: s.Disks,
		SeededFloor: s.SeededFloor, SeededCommands: s.SeededCommands(),
	}
}
