package upkeep

import (
	"slices"
	"time"

	"tideline/internal/notice"
	"tideline/internal/store"
	"tideline/internal/wire"
)

const (
	// chunksInFlight is each receiver's window.
	chunksInFlight = 8
	// installBytesPerSecond is the least speed at which a snapshot is expected to be sent and installed.
	installBytesPerSecond = 40 << 20
)

// sending is a leader's snapshot, shared by all the followers that need one.
type sending struct {
	term      wire.Term
	mark      wire.Mark
	data      []byte // Nil while it is being encoded.
	receivers []*receiver
	usedAt    time.Duration
}

type receiver struct {
	id       wire.NodeID
	sent     uint64
	received uint64
	retryAt  time.Duration
}

// CatchUpTime is how long a follower may fairly take to join by snapshot.
func (u *Upkeep) CatchUpTime() time.Duration {
	return time.Duration(u.Store.Manifest().Checkpoint.Length) * time.Second / installBytesPerSecond
}

func (u *Upkeep) sendSnapshots() {
	stragglers, s := u.Node.Stragglers(), u.sending
	switch {
	case s != nil && s.data == nil:
	case len(stragglers) == 0:
		if s != nil && u.now-s.usedAt > u.config.Retry+u.CatchUpTime() { // Taking it in may keep a receiver quiet.
			u.sending = nil
		}
	case s == nil || s.term != u.Node.Term() || s.mark.End < u.Node.Log().CacheStart():
		u.takeSnapshot()
	default:
		s.usedAt = u.now
		s.receivers = slices.DeleteFunc(s.receivers, func(r *receiver) bool { return !slices.Contains(stragglers, r.id) })
		for _, id := range stragglers {
			if s.find(id) == nil {
				u.Board.Info(notice.SnapshotSent, "replica %d is behind the cache; sending it the state as of %v (%d bytes)",
					id, s.mark, len(s.data))
				s.receivers = append(s.receivers, &receiver{id: id})
			}
			u.sendChunks(s.find(id))
		}
	}
}

func (u *Upkeep) takeSnapshot() {
	snapshot := u.State.Freeze()
	s := &sending{term: u.Node.Term(), mark: snapshot.Mark}
	u.sending = s
	store.Start(u.Jobs, store.JobSnapshot,
		func(store.Devices) ([]byte, error) { return snapshot.Encode(), nil },
		func(data []byte, _ error) { s.data = data })
}

func (s *sending) find(id wire.NodeID) *receiver {
	for _, r := range s.receivers {
		if r.id == id {
			return r
		}
	}
	return nil
}

func (u *Upkeep) sendChunks(r *receiver) {
	s, chunkBytes := u.sending, uint64(u.config.ChunkBytes)
	total := uint64(len(s.data))
	send := func(from, to uint64) {
		u.Node.Send(r.id, &wire.SnapshotChunk{Mark: s.mark, Total: total, At: from, Data: s.data[from:to]})
	}
	if u.now >= r.retryAt {
		if r.sent, r.retryAt = r.received, u.now+u.config.Retry; r.received == total {
			send(total, total) // It may have failed to install what it had, and then answers with less.
		}
	}
	for r.sent < total && r.sent < r.received+chunksInFlight*chunkBytes {
		from := r.sent
		r.sent = min(total, from+chunkBytes)
		send(from, r.sent)
	}
}

func (u *Upkeep) receiveChunkAck(from wire.NodeID, ack *wire.SnapshotAck) {
	if s := u.sending; s != nil && s.mark == ack.Mark && ack.Received <= uint64(len(s.data)) && s.find(from) != nil {
		r := s.find(from)
		if ack.Received > r.received {
			r.retryAt = u.now + u.config.Retry
		}
		r.received, r.sent = ack.Received, max(r.sent, ack.Received)
	}
}
