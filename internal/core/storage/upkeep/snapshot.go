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

// snapshotSender sends the state to the nodes that are behind the cache.
type snapshotSender struct {
	*shared
	sending *sending
}

// sending is this node's snapshot, shared by all the nodes that want one from it.
type sending struct {
	mark      wire.LogID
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

func (n *snapshotSender) sendSnapshots() {
	wanted, s := n.Node.Snapshots.Wanted(), n.sending
	if s != nil && s.data == nil {
		return
	}
	if len(wanted) == 0 {
		n.expireSnapshot()
		return
	}
	servedBy := func(mark wire.LogID) []raft.SnapshotWanted {
		return slices.DeleteFunc(slices.Clone(wanted), func(w raft.SnapshotWanted) bool { return w.After > mark.End })
	}
	// A snapshot that is of use to anyone is kept, since a new one would make that receiver start again. But a relay can ask for
	// ever, so relays alone keep a replica from a newer one only for a while.
	servesReplica := func(mark wire.LogID) bool {
		return slices.ContainsFunc(servedBy(mark), func(w raft.SnapshotWanted) bool { return !w.Node.IsRelay() })
	}
	givesWay := s != nil && n.now-s.takenAt > relaysTurn*n.config.Retry && !servesReplica(s.mark) && servesReplica(n.State.LogID)
	if s == nil || len(servedBy(s.mark)) == 0 || givesWay {
		if len(servedBy(n.State.LogID)) > 0 {
			n.takeSnapshot()
		}
		return
	}
	s.usedAt = n.now
	var receivers []*receiver
	for _, w := range servedBy(s.mark) {
		r := s.find(w.Node)
		if r == nil {
			n.Board.Info(notice.SnapshotSent, "node %d is behind the cache; sending it the state as of %v (%d bytes)",
				w.Node, s.mark, len(s.data))
			r = &receiver{id: w.Node}
		}
		receivers = append(receivers, r)
		n.sendChunks(r)
	}
	s.receivers = receivers
}

// expireSnapshot keeps a snapshot that nobody wants for a while, since taking it in may keep a receiver quiet.
func (n *snapshotSender) expireSnapshot() {
	s := n.sending
	if s == nil {
		return
	}
	installTime := time.Duration(len(s.data)) * time.Second / installBytesPerSecond
	if n.now-s.usedAt > n.config.Retry+installTime {
		n.sending = nil
	}
}

func (n *snapshotSender) takeSnapshot() {
	snapshot := n.State.Freeze()
	s := &sending{mark: snapshot.LogID, takenAt: n.now}
	n.sending = s
	store.Start(n.Jobs, store.JobSnapshot,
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

func (n *snapshotSender) sendChunks(r *receiver) {
	s, chunkBytes := n.sending, uint64(n.config.ChunkBytes)
	total := uint64(len(s.data))
	send := func(from, to uint64) {
		n.Node.Send(r.id, &wire.SnapshotChunk{LogID: s.mark, Total: total, At: from, Data: s.data[from:to], Proof: n.Node.Proofs.Latest()})
	}
	if n.now >= r.retryAt {
		if r.sent, r.retryAt = r.received, n.now+n.config.Retry; r.received == total {
			send(total, total) // It may have failed to install what it had, and then answers with less.
		}
	}
	for r.sent < total && r.sent < r.received+chunksInFlight*chunkBytes {
		from := r.sent
		r.sent = min(total, from+chunkBytes)
		send(from, r.sent)
	}
}

func (n *snapshotSender) receiveChunkAck(from wire.NodeID, ack *wire.SnapshotAck) {
	if s := n.sending; s != nil && s.mark == ack.LogID && ack.Received <= uint64(len(s.data)) && s.find(from) != nil {
		r := s.find(from)
		if ack.Received > r.received {
			r.retryAt = n.now + n.config.Retry
		}
		r.received, r.sent = ack.Received, max(r.sent, ack.Received)
	}
}
