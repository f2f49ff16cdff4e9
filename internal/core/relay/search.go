package relay

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// This file decides whom a relay visits. In a large cluster a relay that is well fed visits its source alone, and one that is not
// must find another without all of them calling on the same few nodes.

const (
	// writersStay is how long after a write a relay keeps in touch with the replicas.
	writersStay = 30 * time.Second
	// strangersPerTour is how many relays, drawn at random, a searching one calls on.
	strangersPerTour = 3
	// toursOfAnElection is how long a relay in a large cluster waits for a source that has only lost its leader. All have then.
	toursOfAnElection = 4
)

// search is the state of that.
type search struct {
	ancestors   []wire.Contact // Above the latest source that had a path to the top, the nearest first.
	writesUntil time.Duration
	searchAt    time.Duration
}

// want has the relay visit a node for a while. It returns nil for one that must not be visited.
func (u *Uplink) want(node wire.Contact, period time.Duration) *prospect {
	t := u.tree
	if node.ID == 0 || node.ID == t.id() || len(node.Peer) > 4*wire.MaxNameBytes || slices.Contains(t.host.Removed(), node.ID) {
		return nil
	}
	p := u.find(node.ID)
	if p == nil {
		p = &prospect{Contact: wire.Contact{ID: node.ID}, visitOwed: true}
		u.prospects = append(u.prospects, p)
	}
	if node.Peer != "" && node.Peer != p.Peer && (p.Peer == "" || !u.inTouch(p)) {
		p.Peer, t.contactsChanged = node.Peer, true
	}
	p.wantedUntil = max(p.wantedUntil, t.now+period)
	return p
}

// Called notes that a replica has invited a visit. See recall.go.
func (u *Uplink) Called(by wire.NodeID) {
	if !u.fit(u.source) {
		u.want(wire.Contact{ID: by}, 8*u.tree.tourPause())
	}
}

// HasWrites gets the relay in touch with the replicas, if it is not. Writes go straight to one, which checks who made them.
func (u *Uplink) HasWrites() {
	t := u.tree
	if t.now >= u.writesUntil {
		u.wantReplicas()
	}
	u.writesUntil = t.now + writersStay
}

func (u *Uplink) wantReplicas() {
	t := u.tree
	for _, seed := range t.config.Seeds { // In case the members have all changed.
		u.want(wire.Contact{ID: seed}, 3*t.tourPause()/2)
	}
	for _, member := range t.host.Members() {
		u.want(wire.Contact{ID: member.ID}, 3*t.tourPause()/2)
	}
}

func (u *Uplink) reviseProspects() {
	t := u.tree
	needsOthers := !u.fit(u.source) || u.family().edges && !u.isHome(u.source) || u.conditions.HasGap && !t.HasFewRelays()
	if needsOthers && t.now >= u.searchAt {
		u.searchAt = t.now + t.tourPause()
		u.widenSearch()
	}
	if t.now < u.tourAt {
		return
	}
	nearTheTop := u.source != nil && (!u.source.ID.IsRelay() || !u.isHome(u.source))
	if nearTheTop || t.HasFewRelays() || t.now < u.writesUntil || t.offersToWrite(t.id(), t.census) {
		u.wantReplicas()
	}
	if preferred := t.config.Follow; preferred != 0 {
		known, _ := wire.Membership{Members: t.census.Named(wire.TopRelayTier, wire.LowerTier)}.Find(preferred)
		u.want(wire.Contact{ID: preferred, Peer: known.Peer}, 2*t.tourPause())
	}
	if u.source != nil {
		u.want(u.source.Contact, 2*t.tourPause())
	}
	before := len(u.prospects)
	u.prospects = slices.DeleteFunc(u.prospects, func(p *prospect) bool {
		return t.now >= max(p.wantedUntil, p.shunnedUntil) || slices.Contains(t.host.Removed(), p.ID)
	})
	t.contactsChanged = t.contactsChanged || len(u.prospects) < before
	if !slices.Contains(u.prospects, u.source) {
		u.follow(nil)
	}
	if !slices.Contains(u.prospects, u.lead) {
		u.lead = nil
	}
}

// widenSearch calls on a few more nodes, for a source or for older log.
func (u *Uplink) widenSearch() {
	t := u.tree
	tours := int((t.now - u.contentAt) / t.tourPause())
	orphaned := u.source == nil || t.now < u.source.shunnedUntil
	if !t.HasFewRelays() && (u.inTouch(u.lead) || !orphaned && !u.fit(u.source)) && tours < toursOfAnElection {
		return
	}
	// However many search, the replicas hear from about the same number. The rest learn from those.
	callsOnReplicas := t.random.IntN(max(1, t.census.Population())) < t.config.Few
	if orphaned && u.family().edges && !t.HasFewRelays() {
		callsOnReplicas = callsOnReplicas && tours > 0 // Any relay will do, and there may be a thousand such orphans.
	} else if orphaned && !u.conditions.NoRoom {
		// Only an orphan asks its ancestors, since they may have thousands of other descendants.
		for _, ancestor := range u.ancestors[:min(len(u.ancestors), 2+tours)] {
			u.want(ancestor, 3*t.tourPause()/2)
			callsOnReplicas = callsOnReplicas || !ancestor.ID.IsRelay()
		}
		callsOnReplicas = callsOnReplicas || len(u.ancestors) == 0
	}
	if callsOnReplicas {
		u.wantReplicas()
	}
	if tours > 0 || !callsOnReplicas || u.family().edges {
		u.wantStrangers(strangersPerTour, tours > 0)
	}
}

// wantStrangers draws relays from the census, those of this relay's family first.
func (u *Uplink) wantStrangers(wanted int, anyFamily bool) {
	t := u.tree
	var kin, others []wire.Contact
	for _, cohort := range t.census {
		for _, node := range cohort.Sample {
			switch contact := (wire.Contact{ID: node.ID, Peer: node.Peer}); {
			case !node.ID.IsRelay() || node.ID == t.id():
			case u.family().isHome(node.ID, cohort.Zone):
				kin = append(kin, contact)
			case anyFamily && !node.ID.IsGateway():
				others = append(others, contact)
			}
		}
	}
	draw := func(from []wire.Contact, count int) int {
		count = min(count, len(from))
		for _, at := range t.random.Perm(len(from))[:count] {
			u.want(from[at], 3*t.tourPause()/2)
		}
		return count
	}
	drawn := draw(kin, wanted-min(len(others), 1))
	draw(others, wanted-drawn)
}

func (u *Uplink) visitAll() {
	for _, p := range u.prospects {
		p.visitOwed = true
	}
}
