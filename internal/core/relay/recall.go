package relay

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// A relay finds the cluster by calling on the replicas that it knows. If all of those are replaced while it is away, it has nobody to
// ask. So replicas remember where relays were, and pass that on in their peer statuses, and the leader calls on those that are absent.
// The driver keeps the list for the next run, in case all replicas are down at once.
//
// Every replica also calls on the absent relays of a standby region. If a new cluster has been made from one of those, it
// answers at that address that it carries on from this one, and the replica stops.

const (
	// The leader calls on so many at a time, in turn, since most of those that it does not see are only further down the tree.
	callPause, callsAtOnce = time.Second, 16
	maxRemembered          = 256
	// peerStatusesPerRelayList keeps the list out of most peer statuses, since it can be long.
	peerStatusesPerRelayList = 16
	// relaySavePause is how often the list is saved though no address has changed, so that its ages stay about right.
	relaySavePause = time.Hour
)

// recall is a replica's memory of relays.
type recall struct {
	remembered []rememberedRelay
	called     []wire.Contact // In the latest round.
	nextCalled int
	callsOwed  bool
	callAt     time.Duration
	saveAt     time.Duration
}

type rememberedRelay struct {
	id      wire.NodeID
	peer    string
	seenAt  time.Duration // By any replica. It may be before this run began.
	standby bool
}

// isStandby is for a relay that may outlive a majority of the voters. One that has just started may yet settle out of the replicas' sight.
func (t *Tree) isStandby(visit *wire.Visit) bool {
	return visit.Zone != "" && !visit.Self.ID.IsGateway() && !t.hasMajorityIn(visit.Zone) &&
		(isTop(visit) || visit.Source != 0 && t.HasFewRelays() || t.wasStandby(visit.Self.ID))
}

// hasMajorityIn reports whether most voters are known to be in a zone.
func (t *Tree) hasMajorityIn(zone string) bool {
	margin := 0
	for _, member := range t.host.Members() {
		switch {
		case member.Learner:
		case t.zones.Of(member.ID) == zone:
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

func (t *Tree) wasStandby(id wire.NodeID) bool {
	return slices.ContainsFunc(t.remembered, func(old rememberedRelay) bool { return old.id == id && old.standby })
}

// remember keeps the latest news of a relay. If there are too many, the one that has been away longest is forgotten.
func (t *Tree) remember(relay rememberedRelay) {
	if t.uplink != nil {
		return
	}
	list := t.remembered
	at := slices.IndexFunc(list, func(old rememberedRelay) bool { return old.id == relay.id })
	if at < 0 && len(list) < maxRemembered {
		t.remembered, t.saveAt = append(list, relay), t.now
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
		if relay.id != list[at].id || relay.peer != list[at].peer || relay.standby != list[at].standby {
			t.saveAt = t.now
		}
		list[at] = relay
	}
}

// ToTell is for a replica's nth peer status to another. One that is joining gets the list at once, since this one may be about to leave.
func (t *Tree) ToTell(peerStatus uint64, hasGivenKeyTo bool) []wire.RelaySeen {
	if !hasGivenKeyTo && peerStatus%peerStatusesPerRelayList != 0 {
		return nil
	}
	return t.rememberedRelays()
}

// ToSave is what the next run should find in Config.Remembered. It is nil unless that needs saving.
func (t *Tree) ToSave() []wire.RelaySeen {
	if t.now < t.saveAt || t.id().IsRelay() {
		return nil
	}
	t.saveAt = t.now + relaySavePause
	return t.rememberedRelays()
}

func (t *Tree) rememberedRelays() (list []wire.RelaySeen) {
	for _, relay := range t.remembered {
		list = append(list, wire.RelaySeen{ID: relay.id, Peer: relay.peer, Ago: t.now - relay.seenAt, Standby: relay.standby})
	}
	return list
}

func (t *Tree) hearOfRelays(list []wire.RelaySeen) {
	for _, relay := range list {
		// A second is added for the journey, or news that goes back and forth would never age.
		if ago := relay.Ago + time.Second; relay.ID.IsRelay() {
			t.remember(rememberedRelay{id: relay.ID, peer: relay.Peer, seenAt: t.now - ago, standby: relay.Standby})
		}
	}
}

// callOnAbsentRelays sends those that were chosen a beacon that is addressed to no run.
func (t *Tree) callOnAbsentRelays() {
	if !t.callsOwed {
		return
	}
	t.callsOwed = false
	for _, relay := range t.called {
		t.host.SendTo(relay.ID, 0, &wire.Beacon{Commit: t.host.Commit(), Removed: t.host.Removed()})
	}
}

// chooseAbsentRelays picks those to call on next. Until some replica has been removed, every relay knows one that is still there.
func (t *Tree) chooseAbsentRelays() {
	if t.now < t.callAt {
		return
	}
	callsOnAll := t.host.Leader() == t.id() && len(t.host.Removed()) > 0
	t.callAt, t.called = t.now+callPause, nil
	for range t.remembered {
		if len(t.called) == callsAtOnce {
			break
		}
		t.nextCalled = (t.nextCalled + 1) % len(t.remembered)
		if relay := t.remembered[t.nextCalled]; (callsOnAll || relay.standby) && t.visitor(relay.id) == nil {
			t.called = append(t.called, wire.Contact{ID: relay.id, Peer: relay.peer})
			t.callsOwed, t.contactsChanged = true, true
		}
	}
}
