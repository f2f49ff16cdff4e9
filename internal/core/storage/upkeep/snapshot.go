package upkeep

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const (
	// chunksInFlight is each receiver's window.
	chunksInFlight = 8
	// installBytesPerSecond is the least speed at which a snapshot is expected to be sent and installed.
	installBytesPerSecond = 40 << 20
	// relaysTurn is how long, in retries, a snapshot is kept for relays though a replica wants a newer one.
	relaysTurn = 100
)

// sending is this node's snapshot, shared by all the nodes that want one from it.
type sending struct {
	mark      wire.Mark
	data      []byte // Nil while it is being encoded.
	receivers []*receiver
	takenAt   time.Duration
	usedAt    time.Duration
}

type receiver struct {
	id       wire.NodeID
	sent     uint64
	received uint64
	retryAt  time.Duration
}

func (u *Upkeep) sendSnapshots() {
	wanted, s := u.Node.SnapshotsWanted(), u.sending
	if s != nil && s.data == nil {
		return
	}
	if len(wanted) == 0 {
		u.expireSnapshot()
		return
	}
	servedBy := func(mark wire.Mark) []raft.SnapshotWanted {
		return slices.DeleteFunc(slices.Clone(wanted), func(w raft.SnapshotWanted) bool { return w.After > mark.End })
	}
	// A snapshot that is of use to anyone is kept, since a new one would make that receiver start again. But a relay can ask for
	// ever, so relays alone keep a replica from a newer one only for a while.
	servesReplica := func(mark wire.Mark) bool {
		return slices.ContainsFunc(servedBy(mark), func(w raft.SnapshotWanted) bool { return !w.Node.IsRelay() })
	}
	givesWay := s != nil && u.now-s.takenAt > relaysTurn*u.config.Retry && !servesReplica(s.mark) && servesReplica(u.State.Mark)
	if s == nil || len(servedBy(s.mark)) == 0 || givesWay {
		if len(servedBy(u.State.Mark)) > 0 {
			u.takeSnapshot()
		}
		return
	}
	s.usedAt = u.now
	var receivers []*receiver
	for _, w := range servedBy(s.mark) {
		r := s.find(w.Node)
		if r == nil {
			u.Board.Info(notice.SnapshotSent, "node %d is behind the cache; sending it the state as of %v (%d bytes)",
				w.Node, s.mark, len(s.data))
			r = &receiver{id: w.Node}
		}
		receivers = append(receivers, r)
		u.sendChunks(r)
	}
	s.receivers = receivers
}

// expireSnapshot keeps a snapshot that nobody wants for a while, since taking it in may keep a receiver quiet.
func (u *Upkeep) expireSnapshot() {
	s := u.sending
	if s == nil {
		return
	}
	installTime := time.Duration(len(s.data)) * time.Second / installBytesPerSecond
	if u.now-s.usedAt > u.config.Retry+installTime {
		u.sending = nil
	}
}

func (u *Upkeep) takeSnapshot() {
	snapshot := u.State.Freeze()
	s := &sending{mark: snapshot.Mark, takenAt: u.now}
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
		u.Node.Send(r.id, &wire.SnapshotChunk{Mark: s.mark, Total: total, At: from, Data: s.data[from:to], Proof: u.Node.CommitProof()})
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
