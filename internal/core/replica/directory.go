package replica

import (
	"maps"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// directory is who there is, as last told to the driver and to clients.
type directory struct {
	members, relays []wire.Member
	briefRelays     []wire.Member // As a Welcome has them.
	absentRelays    []wire.Member // Only the driver is told of these, so that it can call on them.
	relaysAt        time.Duration // When next to look at the relays. Many start at once.
}

// reviseDirectory returns everyone if anyone has changed. New members are news for clients too: one that stays on this
// replica while all the others are replaced would otherwise know no address that still works when this one goes too.
func (r *Replica) reviseDirectory() (everyone []wire.Member) {
	members, relays, absent := r.node.Members(), r.relays, r.absentRelays
	if r.now >= r.relaysAt {
		relays, r.relaysAt = r.node.Relays(), r.now+r.config.Timing.ElectionTimeout
		absent = r.node.AbsentRelays()
	}
	if slices.Equal(members, r.members) && slices.Equal(relays, r.relays) && slices.Equal(absent, r.absentRelays) {
		return nil
	}
	r.absentRelays = absent
	r.members, r.relays, r.briefRelays = members, relays, nil
	for _, relay := range relays {
		r.briefRelays = append(r.briefRelays, wire.Member{ID: relay.ID, Addr: relay.Addr})
	}
	for _, connection := range slices.Sorted(maps.Keys(r.sessions)) {
		if s := r.sessions[connection]; !s.rejected && !slices.Equal(s.told.Members, members) {
			r.welcome(connection)
		}
	}
	return slices.Concat(members, relays, absent)
}

func (r *Replica) welcome(connection Connection) {
	welcome := &wire.Welcome{
		Cluster: r.config.Cluster, Node: r.config.Node, Leader: r.node.Leader(),
		Members: r.node.Members(), Relays: r.briefRelays, Forebears: r.Forebears(), LogAge: r.sessions[connection].logAge,
	}
	r.sessions[connection].told = welcome
	r.send(connection, welcome)
}

// Leader is the replica that is known to lead, or 0.
func (r *Replica) Leader() wire.NodeID { return r.node.Leader() }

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

// crowded reports whether to ask a reader to try another relay. Left to chance, the busiest of 32 has a quarter more
// than its share, and that one sets the limit for all.
func (r *Replica) crowded(s *session) bool {
	if !r.config.Node.IsRelay() {
		return false
	}
	share := int(r.node.Share())
	return r.feed.Dismiss(s.reader, share+2+share/64)
}
