package relay

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// relaysPlaces is how many relays a relay feeds, where a replica feeds so many.
func (t *Tree) relaysPlaces(fanout int) int {
	if t.HasTeams() {
		return 5 * fanout / 2
	}
	return fanout
}

// extraPlaces is how many relays beyond the usual a source feeds while they find another. It is room for one node's orphans.
func (t *Tree) extraPlaces() int { return t.relaysPlaces(usualFanout) }

// placement is what a source has decided about a visitor. The last five fields are as in wire.Beacon.
type placement struct {
	untracked bool // It is not among the visitors, so it cannot be fed.
	seated    bool
	// promised is the weight that has lately been referred to it, and may not have arrived.
	promised   uint64
	promisedAt time.Duration
	referredAt time.Duration

	full                     bool
	referral                 wire.Contact
	lightest, lightestBranch uint32
	crowding                 uint32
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
	case t.uplink != nil:
		return t.relaysPlaces(t.config.Fanout)
	case !t.spansZones:
		return t.config.Fanout
	case t.host.Leader() == t.id():
		return 1
	}
	return max(1, t.config.Fanout/2) // Across zones its relays get no copies of bundles, so each costs it the whole log.
}

// branches is how many of those may feed others. In a team each of them sends the log once more, so the rest must pass on most of it.
// Of ten members three may, and then each sends 1.2 times the log. Of a replica's four only one may, since they also take writes.
func (t *Tree) branches(f family) int {
	usual := t.usualPlaces(f)
	if !t.HasTeams() || f.gateways {
		return usual
	}
	return max(1, usual/3)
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
	hasRoom := v.Pinned || len(children) < usual && entrance == nil || v.Urgent && len(children) < usual+t.extraPlaces()
	v.full = !v.seated && (!hasRoom || v.untracked && v.Source == t.id() || len(t.path()) >= maxDepth)
	if !v.seated && !v.full && v.Source == t.id() {
		v.seated = true
		children = t.children(v.family())
	}
	most := t.branches(v.family())
	branches := children[:min(len(children), most)]
	weightAt := func(places int) uint32 {
		if len(children) < places {
			return 0
		}
		return children[places-1].weight()
	}
	v.lightest, v.lightestBranch = weightAt(usual), weightAt(most)
	if t.HasTeams() && v.lightest == 0 && !t.offersVacancy(v, children) {
		v.lightest = 1
	}
	switch rank := slices.Index(children, v); {
	case v.Pinned || !v.seated && !(v.full && v.Seeking):
		v.referral = wire.Contact{}
	case entrance != nil:
		v.referral = entrance.contact()
	case v.full || rank >= usual || rank >= most && v.weight() > 1:
		t.referDown(v, branches)
	case t.uplink != nil && (t.mayLift(v, children) || v.Self.ID == t.config.Follow) && len(t.path()) > 0:
		v.referral = t.path()[0]
	default:
		v.referral = wire.Contact{}
	}
}

// offersVacancy reports whether to tell a visitor of a vacant place. Of the children only the heaviest may send one up, or several would come for one place.
// The team must be at rest, since a death that leaves a vacancy also leaves it work to do.
func (t *Tree) offersVacancy(v *visitor, children []*visitor) bool {
	isRestless := func(child *visitor) bool {
		return t.now-child.startedAt < t.tourPause() || slices.ContainsFunc(child.grudges, func(g grudge) bool { return t.now < g.until-g.length+2*t.tourPause() })
	}
	return (len(children) == 0 || !v.seated || v == children[0]) && !slices.ContainsFunc(children, isRestless)
}

// mayLift reports whether to send a child up to this relay's source: the heaviest for a branch's place, or the lightest for a vacant one.
func (t *Tree) mayLift(v *visitor, children []*visitor) bool {
	if len(children) == 0 || !v.Reading || !t.uplink.sourceWouldKeep(v) {
		return false
	}
	if !t.HasTeams() || v.weight() > 1 {
		return v == children[0]
	}
	if v == children[len(children)-1] && t.now-t.liftedAt > t.tourPause() {
		t.lifted, t.liftedAt = v.Self.ID, t.now
	}
	return v.Self.ID == t.lifted && t.now-t.liftedAt <= t.tourPause()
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
