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
	// relaysTurn is how long, in retries, relays alone keep any node from a newer snapshot.
	relaysTurn = 100
	// mostSetAside bounds the memory of snapshots that are kept for slow relays.
	mostSetAside = 3
)

// snapshotSender sends the state to the nodes that are behind the cache.
type snapshotSender struct {
	*shared
	// A relay can ask for an old snapshot for ever, and a slow one needs it for long. So once the newest has had its turn and only relays
	// use it, it may be set aside for them. A relay keeps at most one there, so one stolen key cannot fill the places.
	newest   *sending // Or nil.
	setAside []*reserved
}

// reserved is a snapshot that is kept for the relays that were receiving it.
type reserved struct {
	*sending
	relays []wire.NodeID
}

// kept yields the snapshots, the oldest first.
func (n *snapshotSender) kept(yield func(*sending) bool) {
	for _, old := range n.setAside {
		if !yield(old.sending) {
			return
		}
	}
	if n.newest != nil {
		yield(n.newest)
	}
}

// serve sends the snapshot to those of its relays that still want it, and returns the wishes of all other nodes.
func (n *snapshotSender) serve(old *reserved, wanted []raft.SnapshotWanted) (others []raft.SnapshotWanted) {
	var own []raft.SnapshotWanted
	for _, w := range wanted {
		if slices.Contains(old.relays, w.Node) && old.serves(w) {
			own = append(own, w)
		} else {
			others = append(others, w)
			old.relays = slices.DeleteFunc(old.relays, func(id wire.NodeID) bool { return id == w.Node })
		}
	}
	n.sendOrExpire(&old.sending, own)
	return others
}

// sending is a snapshot of this node's, shared by all the nodes that can use it.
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

func (s *sending) serves(w raft.SnapshotWanted) bool { return s != nil && w.After <= s.mark.End }

func (s *sending) installTime() time.Duration {
	return time.Duration(len(s.data)) * time.Second / installBytesPerSecond
}

func (n *snapshotSender) sendSnapshots() {
	wanted := n.Node.Snapshots.Wanted()
	for _, old := range n.setAside {
		wanted = n.serve(old, wanted)
	}
	n.setAside = slices.DeleteFunc(n.setAside, func(old *reserved) bool { return old.sending == nil })
	var ofNewest []raft.SnapshotWanted
	needsNewer := false
	for _, w := range wanted {
		switch {
		case n.newest.serves(w):
			ofNewest = append(ofNewest, w)
		default:
			needsNewer = needsNewer || w.After <= n.State.LogID.End
		}
	}
	s := n.newest
	// A snapshot that is of use to a replica is kept, since a new one would make that start again.
	isReplica := func(w raft.SnapshotWanted) bool { return !w.Node.IsRelay() }
	switch {
	case s != nil && s.data == nil:
	case needsNewer && len(ofNewest) == 0:
		n.takeSnapshot()
	case needsNewer && n.now-s.takenAt > relaysTurn*n.config.Retry && !slices.ContainsFunc(ofNewest, isReplica):
		old := &reserved{sending: s}
		for _, w := range ofNewest {
			old.relays = append(old.relays, w.Node)
		}
		if len(n.setAside) < mostSetAside {
			n.setAside = append(n.setAside, old)
		}
		n.takeSnapshot()
	default:
		n.sendOrExpire(&n.newest, ofNewest)
	}
}

// sendOrExpire keeps a snapshot that nobody wants for a while, since taking it in may keep a receiver quiet.
func (n *snapshotSender) sendOrExpire(kept **sending, wanted []raft.SnapshotWanted) {
	s := *kept
	if len(wanted) == 0 {
		if s != nil && n.now-s.usedAt > n.config.Retry+s.installTime() {
			*kept = nil
		}
		return
	}
	s.usedAt = n.now
	var receivers []*receiver
	for _, w := range wanted {
		r := s.find(w.Node)
		if r == nil {
			n.Board.Info(notice.SnapshotSent, "node %d is behind the cache; sending it the state as of %v (%d bytes)",
				w.Node, s.mark, len(s.data))
			r = &receiver{id: w.Node}
		}
		receivers = append(receivers, r)
		n.sendChunks(s, r)
	}
	s.receivers = receivers
}

func (n *snapshotSender) takeSnapshot() {
	snapshot := n.State.Freeze()
	s := &sending{mark: snapshot.LogID, takenAt: n.now}
	n.newest = s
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

func (n *snapshotSender) sendChunks(s *sending, r *receiver) {
	chunkBytes := uint64(n.config.ChunkBytes)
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
	for s := range n.kept {
		if s.mark != ack.LogID || ack.Received > uint64(len(s.data)) || s.find(from) == nil {
			continue
		}
		r := s.find(from)
		if ack.Received > r.received {
			r.retryAt = n.now + n.config.Retry
		}
		r.received, r.sent = ack.Received, max(r.sent, ack.Received)
	}
}
