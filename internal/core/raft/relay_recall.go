package raft

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// A relay finds the cluster by calling on the replicas that it knows. If all of those are replaced while it is away, it has nobody to
// ask. So replicas remember where relays were, and pass that on in their pulses, and the leader calls on those that are absent.
// The driver keeps the list for the next run, in case all replicas are down at once.

const (
	callPause = time.Second
	// pulsesPerRelayList keeps the list out of most pulses, since it can be long.
	pulsesPerRelayList = 16
	// relaySavePause is how often the list is saved though no address has changed, so that its ages stay about right.
	relaySavePause = time.Hour
)

// recall is a replica's memory of relays.
type recall struct {
	remembered []rememberedRelay
	callAt     time.Duration
	saveAt     time.Duration
}

type rememberedRelay struct {
	id     wire.NodeID
	peer   string
	seenAt time.Duration // By any replica. It may be before this run began.
}

// rememberRelay keeps the latest news of a relay. If there are too many, the one that has been away longest is forgotten.
func (n *Node) rememberRelay(relay rememberedRelay) {
	list := n.recall.remembered
	at := slices.IndexFunc(list, func(old rememberedRelay) bool { return old.id == relay.id })
	if at < 0 && len(list) < wire.MaxRelays {
		n.recall.remembered, n.recall.saveAt = append(list, relay), n.now
		return
	}
	if at < 0 {
		at = 0
		for i, old := range list {
			if old.seenAt < list[at].seenAt {
				at = i
			}
		}
	}
	if relay.seenAt > list[at].seenAt {
		if relay.id != list[at].id || relay.peer != list[at].peer {
			n.recall.saveAt = n.now
		}
		list[at] = relay
	}
}

// relaysToTell is for a pulse. A replica that is joining gets the list at once, since this one may be about to leave.
func (n *Node) relaysToTell(to *peer) []wire.RelaySeen {
	if to.standing == wire.Proven && to.pulsesSent%pulsesPerRelayList != 0 {
		return nil
	}
	return n.rememberedRelays()
}

// RelaysToSave is what the next run should find in Config.Relays. It is nil unless that needs saving.
func (n *Node) RelaysToSave() []wire.RelaySeen {
	if n.now < n.recall.saveAt || n.config.ID.IsRelay() {
		return nil
	}
	n.recall.saveAt = n.now + relaySavePause
	return n.rememberedRelays()
}

func (n *Node) rememberedRelays() (list []wire.RelaySeen) {
	for _, relay := range n.recall.remembered {
		list = append(list, wire.RelaySeen{ID: relay.id, Peer: relay.peer, Ago: n.now - relay.seenAt})
	}
	return list
}

func (n *Node) hearOfRelays(list []wire.RelaySeen) {
	for _, relay := range list {
		// A second is added for the journey, or news that goes back and forth would never age.
		if ago := relay.Ago + time.Second; relay.ID.IsRelay() {
			n.rememberRelay(rememberedRelay{id: relay.ID, peer: relay.Peer, seenAt: n.now - ago})
		}
	}
}

// AbsentRelays lists, with only their peer addresses, the relays that this replica calls on. Until some replica has been
// removed, every relay knows one that is still there.
func (n *Node) AbsentRelays() (absent []wire.Member) {
	if n.Role() != wire.Leader || len(n.Removed()) == 0 {
		return nil
	}
	for _, relay := range n.recall.remembered {
		if n.visitor(relay.id) == nil {
			absent = append(absent, wire.Member{ID: relay.id, Peer: relay.peer})
		}
	}
	return absent
}

// callOnAbsentRelays sends each a beacon that is addressed to no run.
func (n *Node) callOnAbsentRelays() {
	if n.now < n.recall.callAt {
		return
	}
	n.recall.callAt = n.now + callPause
	for _, relay := range n.AbsentRelays() {
		n.SendTo(relay.ID, 0, &wire.Beacon{Commit: n.log.commitTip(), Removed: n.Removed()})
	}
}
