package relay

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// extraPlaces is how many relays beyond the usual a source feeds while they find another. It is room for one node's orphans.
const extraPlaces = usualFanout

// placement is what a source has decided about a visitor. The last four fields are as in wire.Beacon.
type placement struct {
	untracked bool // It is not among the visitors, so it cannot be fed.
	seated    bool
	// promised is the weight that has lately been referred to it, and may not have arrived.
	promised   uint64
	promisedAt time.Duration
	referredAt time.Duration

	full     bool
	referral wire.Contact
	lightest uint32
	crowding uint32
}

// family is the nodes that compete for the same places: the relays of one zone, its edges, or all gateways, which take no frames.
type family struct {
	gateways, edges bool
	zone            string
}

func familyOf(id wire.NodeID, zone string) family {
	if id.IsEdge() {
		return family{edges: true, zone: zone}
	}
	if id.IsGateway() {
		return family{gateways: true}
	}
	return family{zone: zone}
}

// isHome reports whether a family belongs below a node.
func (f family) isHome(id wire.NodeID, zone string) bool {
	if f.edges {
		return id.IsRelay() && !id.IsGateway() && zone == f.zone
	}
	return f == familyOf(id, zone) || f.gateways && !id.IsRelay()
}

func (v *visitor) family() family        { return familyOf(v.Self.ID, v.Zone) }
func (v *visitor) contact() wire.Contact { return wire.Contact{ID: v.Self.ID, Peer: v.Self.Peer} }
func (v *visitor) weight() uint32        { return min(max(v.Subtree.Nodes, 1), maxCount) }

// usualPlaces is how many of a family this node feeds for good.
func (t *Tree) usualPlaces(f family) int {
	switch {
	case !f.isHome(t.id(), t.config.Zone):
		return 1
	case f.gateways:
		return 2 * t.config.Fanout
	case t.uplink != nil || !t.spansZones:
		return t.config.Fanout
	case t.host.Leader() == t.id():
		return 1
	}
	return max(1, t.config.Fanout/2) // Across zones its relays get no copies of bundles, so each costs it the whole log.
}

// children lists those of a family that the tree may move, the heaviest first.
func (t *Tree) children(f family) (children []*visitor) {
	for _, v := range t.visitors {
		if t.isChild(v) && !v.Pinned && v.family() == f {
			children = append(children, v)
		}
	}
	slices.SortFunc(children, func(a, b *visitor) int {
		return cmp.Or(cmp.Compare(b.weight(), a.weight()), cmp.Compare(a.Self.ID, b.Self.ID))
	})
	return children
}

// place decides whether a visitor is fed here, or would be, and where it had better go.
func (t *Tree) place(v *visitor) {
	if v.Self.ID.IsEdge() {
		t.placeEdge(v)
		return
	}
	usual, children := t.usualPlaces(v.family()), t.children(v.family())
	entrance := t.entranceFor(v)
	hasRoom := v.Pinned || len(children) < usual && entrance == nil || v.Urgent && len(children) < usual+extraPlaces
	v.full = !v.seated && (!hasRoom || v.untracked && v.Source == t.id() || len(t.path()) >= maxDepth)
	if !v.seated && !v.full && v.Source == t.id() {
		v.seated = true
		children = t.children(v.family())
	}
	keepers := children[:min(len(children), usual)]
	if v.lightest = 0; len(keepers) == usual {
		v.lightest = keepers[usual-1].weight()
	}
	switch rank := slices.Index(children, v); {
	case v.Pinned || !v.seated && !(v.full && v.Seeking):
		v.referral = wire.Contact{}
	case entrance != nil:
		v.referral = entrance.contact()
	case v.full || rank >= usual:
		t.referDown(v, keepers)
	case t.uplink != nil && (rank == 0 && v.Reading && t.uplink.sourceWouldKeep(v) || v.Self.ID == t.config.Follow) && len(t.path()) > 0:
		v.referral = t.path()[0]
	default:
		v.referral = wire.Contact{}
	}
}

// referDown names the child with the smallest subtree. It keeps to its word for a while, since the visitor needs time to get there.
func (t *Tree) referDown(v *visitor, children []*visitor) {
	isNamed := func(child *visitor) bool { return child.Self.ID == v.referral.ID }
	if t.now-v.referredAt < 2*t.tourPause() && slices.ContainsFunc(children, isNamed) {
		return
	}
	if len(children) > 1 && t.now-v.referredAt < 4*t.tourPause() { // It is still here, so it may be unable to reach that one.
		children = slices.DeleteFunc(slices.Clone(children), isNamed)
	}
	if v.referral = (wire.Contact{}); len(children) == 0 {
		return
	}
	for _, child := range children {
		if t.now-child.promisedAt > t.tourPause() {
			child.promised, child.promisedAt = 0, t.now
		}
	}
	load := func(child *visitor) uint64 { return uint64(child.weight()) + child.promised }
	lightest := slices.MinFunc(children, func(a, b *visitor) int { return cmp.Compare(load(a), load(b)) })
	lightest.promised += uint64(v.weight())
	v.referral, v.referredAt = lightest.contact(), t.now
}

// entranceFor is the relay by which the log already enters the zone of a visitor from afar, or nil. Every relay at the top
// visits every replica, so they all agree on which that is.
func (t *Tree) entranceFor(v *visitor) (entrance *visitor) {
	if t.uplink != nil || v.family().isHome(t.id(), t.config.Zone) {
		return nil
	}
	for _, other := range t.visitors {
		if other == v || other.family() != v.family() || !isTop(&other.Visit) || !t.takesReaders(other) {
			continue
		}
		precedes := other.Self.ID < v.Self.ID || !isTop(&v.Visit) || other.Pinned || t.census.ZoneOf(other.Source) == other.Zone
		if precedes && (entrance == nil || other.Self.ID < entrance.Self.ID) {
			entrance = other
		}
	}
	return entrance
}
