package wire

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// Census says how many nodes of each kind there are in each zone, and names a bounded sample of them. So it does not grow
// with the cluster. A Census is never changed in place.
type Census []Cohort

// Cohort is the nodes of one tier in one zone.
type Cohort struct {
	Zone   string
	Tier   Tier
	Count  uint32
	Sample []Member // In order of ID.
}

// Tier is how far from the replicas a node stands.
type Tier uint8

// The tiers.
const (
	ReplicaTier    Tier = iota // Its sample has only IDs.
	TopRelayTier               // A replica feeds these.
	TopGatewayTier             // And these take their news from one.
	LowerTier                  // All other relays and gateways.
	EdgeTier                   // Only a replica samples it: whole in a small cluster, and otherwise those that take writes.
)

// Population counts the nodes that are not replicas.
func (s Census) Population() (count int) {
	for _, cohort := range s {
		if cohort.Tier != ReplicaTier {
			count += int(cohort.Count)
		}
	}
	return count
}

// Count is the size of a tier, in all zones.
func (s Census) Count(tier Tier) (count int) {
	for _, cohort := range s {
		if cohort.Tier == tier {
			count += int(cohort.Count)
		}
	}
	return count
}

// IsPartial reports whether some relays or gateways are counted and not named.
func (s Census) IsPartial() bool {
	return slices.ContainsFunc(s, func(cohort Cohort) bool { return cohort.Tier != EdgeTier && int(cohort.Count) > len(cohort.Sample) })
}

// Named returns a new list of the named nodes of some tiers, in order of ID.
func (s Census) Named(tiers ...Tier) (nodes []Member) {
	for _, cohort := range s {
		if slices.Contains(tiers, cohort.Tier) {
			nodes = append(nodes, cohort.Sample...)
		}
	}
	return DistinctMembers(nodes)
}

// ZoneOf is the zone of a node, or "" if it has none or is not named.
func (s Census) ZoneOf(id NodeID) string {
	for i := range s {
		if _, found := slices.BinarySearchFunc(s[i].Sample, id, func(m Member, id NodeID) int { return cmp.Compare(m.ID, id) }); found {
			return s[i].Zone
		}
	}
	return ""
}

// Digest stands for a census, which is long and in a small cluster seldom changes.
func (s Census) Digest() uint64 { return xxh3.Hash(Marshal(nil, &s)) }

// DistinctMembers sorts a list by ID, in place, and keeps the first of any that share one.
func DistinctMembers(nodes []Member) []Member {
	slices.SortStableFunc(nodes, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(nodes, func(a, b Member) bool { return a.ID == b.ID })
}

func (s *Census) Fields(c *Codec) { List(c, (*[]Cohort)(s)) }

func (h *Cohort) Fields(c *Codec) {
	c.Text(&h.Zone)
	Uint(c, &h.Tier)
	Uint(c, &h.Count)
	List(c, &h.Sample)
}

// Layout is what a client needs to know of the nodes in a Welcome, beyond their addresses.
type Layout struct {
	Zones Zones
	// Lower are relays that are not in touch with the replicas until they are given a write.
	Lower []NodeID
	// Partial says that the Welcome names only a sample of the relays, and another one would name others.
	Partial  bool
	Edges    []Member // Those for this node's readers, with only their IDs and native addresses.
	AllEdges uint64   // How many the cluster has.
}

// Zones says where some nodes are. A zone may come more than once.
type Zones []ZoneNodes

// Of is a node's zone, or "".
func (z Zones) Of(id NodeID) string {
	for _, zone := range z {
		if slices.Contains(zone.Nodes, id) {
			return zone.Zone
		}
	}
	return ""
}

// HasReplica reports whether some replica is in a zone.
func (z Zones) HasReplica(name string) bool {
	return slices.ContainsFunc(z, func(zone ZoneNodes) bool {
		return zone.Zone == name && slices.ContainsFunc(zone.Nodes, func(id NodeID) bool { return !id.IsRelay() })
	})
}

func (z *Zones) Fields(c *Codec) { List(c, (*[]ZoneNodes)(z)) }

// ZoneNodes is some of the nodes in a zone.
type ZoneNodes struct {
	Zone  string
	Nodes []NodeID
}

func (l *Layout) Fields(c *Codec) {
	l.Zones.Fields(c)
	Each(c, &l.Lower, Uint)
	c.Bool(&l.Partial)
	List(c, &l.Edges)
	Uint(c, &l.AllEdges)
}

func (z *ZoneNodes) Fields(c *Codec) {
	c.Text(&z.Zone)
	Each(c, &z.Nodes, Uint)
}
