package raft

import "tideline/internal/core/wire"

// EntriesOf is how many of this log's entries a replica had at its last peer status. That is known only within the cache.
func (r *Roster) EntriesOf(id wire.NodeID) (entries wire.Index, known bool) {
	p := r.find(id)
	if p == nil || !p.hasStatus {
		return 0, false
	}
	last := p.peerStatus.Last
	if last.Compare(r.log.Last()) >= 0 {
		return r.log.Entries(), true
	}
	if next := r.log.FrameAt(last.End); next != nil && next.After() == last {
		return next.FirstIndex(), true
	}
	return 0, false
}
