package replica

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"tideline/internal/core/relay"
	"tideline/internal/core/wire"
)

// directory is who there is, as last told to the driver and to clients.
type directory struct {
	members, contacts []wire.Member
	removals          int
	population        uint64
	relays            []wire.Member // As a Welcome has them, with layout.
	layout            wire.Layout
	edition           uint64 // Rises when those two change.
	censusDigest      uint64
	relaysAt          time.Duration // When next to look at the relays. Many start at once.
}

// sampleLife is how long a client goes by one sample of a large cluster's relays.
const sampleLife = 30 * time.Second

// reviseDirectory returns all that this node may send to, if any has changed. New members are news for clients too: one that stays on this
// replica while all the others are replaced would otherwise know no address that still works when this one goes too.
func (r *Replica) reviseDirectory() (everyone []wire.Member) {
	tree := r.node.Tree()
	if census, digest := tree.Census(); r.now >= r.relaysAt && (digest != r.censusDigest || !slices.Equal(tree.Edges(), r.layout.Edges)) {
		r.censusDigest, r.relaysAt = digest, r.now+r.config.Timing.ElectionTimeout
		r.list(census, tree)
	}
	members, contacts := r.node.Members(), tree.Contacts()
	removals := len(r.node.Removed()) // A replica leaves the members before its removal is committed.
	hasChanged := !slices.Equal(members, r.members) || removals != r.removals
	if contacts != nil {
		r.contacts = contacts
	} else if !hasChanged {
		return nil
	}
	if hasChanged {
		r.node.Roster.NoteDepartures(r.members)
		r.members, r.removals = members, removals
		for _, connection := range slices.Sorted(maps.Keys(r.sessions)) {
			if s := r.sessions[connection]; !s.rejected && (!slices.Equal(s.told.Members, members) || len(s.told.Removed) != removals) {
				r.welcome(connection)
			}
		}
	}
	return slices.Concat(members, r.contacts)
}

// list works out what clients are told of a census.
func (d *directory) list(census wire.Census, tree *relay.Tree) {
	var relays []wire.Member
	for _, relay := range append(census.Named(wire.TopRelayTier, wire.TopGatewayTier, wire.LowerTier), tree.WritersEdges()...) {
		relays = append(relays, wire.Member{ID: relay.ID, Addr: relay.Addr})
	}
	layout := wire.Layout{Zones: tree.Zones(), Partial: census.IsPartial(), Edges: tree.Edges(), AllEdges: uint64(census.Count(wire.EdgeTier))}
	if !tree.HasFewRelays() {
		for _, lower := range census.Named(wire.LowerTier) {
			layout.Lower = append(layout.Lower, lower.ID)
		}
	}
	if !slices.Equal(relays, d.relays) || !bytes.Equal(wire.Marshal(nil, &layout), wire.Marshal(nil, &d.layout)) {
		d.edition++
	}
	d.population, d.relays, d.layout = uint64(census.Population()), relays, layout
}

// hasNewsFor reports whether a session should be told of the relays again.
func (d *directory) hasNewsFor(s *session, now time.Duration) bool {
	return s.toldEdition != d.edition && (!s.told.Layout.Partial || now-s.toldAt >= sampleLife || !slices.Equal(s.told.Layout.Edges, d.layout.Edges))
}

func (r *Replica) welcome(connection Connection) {
	s := r.sessions[connection]
	s.told = &wire.Welcome{
		Cluster: r.config.Cluster, Node: r.config.Node, Leader: r.node.Leader(),
		Members: r.node.Members(), Relays: r.relays, Layout: r.layout, Forebears: r.Forebears(), LogAge: s.logAge,
		Removed: r.node.Removed(),
	}
	s.toldEdition, s.toldAt = r.edition, r.now
	r.send(connection, s.told)
}

// Leader is the replica that is known to lead, or 0.
func (r *Replica) Leader() wire.NodeID { return r.node.Leader() }

// Leads reports whether this replica is the one.
func (r *Replica) Leads() bool { return r.node.Role() == wire.Leader }

// FaultsLeader is raft.Node's.
func (r *Replica) FaultsLeader() bool { return r.node.FaultsLeader() }

// Founding is that of this replica's log, or 0 if it does not know yet.
func (r *Replica) Founding() wire.Founding { return r.node.Founding() }

// Removed lists the replicas whose removal is known to be committed. The list never changes.
func (r *Replica) Removed() []wire.NodeID { return r.node.Removed() }

// Forebears lists the dead clusters that this replica's carries on from.
// A rehearsal carries on from none: the cluster that it copied is alive, and must keep its replicas and its clients.
func (r *Replica) Forebears() []wire.ClusterID {
	if r.config.Cluster.IsRehearsal() {
		return nil
	}
	if len(r.state.Predecessors) > 0 {
		return r.state.Predecessors
	}
	return r.state.History.Forebears(r.config.Cluster) // A state before version 5 lists none.
}

// Partings says where this log left those of the Forebears.
func (r *Replica) Partings() wire.Partings { return r.state.Partings }

// crowded reports whether to ask a reader to try another relay. Left to chance, the busiest of 32 has a quarter more
// than its share, and that one sets the limit for all.
func (r *Replica) crowded(s *session) bool {
	if !r.config.Node.IsRelay() {
		return false
	}
	share := int(r.node.Tree().Share())
	return r.feed.Dismiss(s.reader, share+2+share/64)
}
