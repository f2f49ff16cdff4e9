package wire

const tagDealShards, tagShardsRequest = 176, 177

// GroupShards is how many parts Kafka's groups fall into. A part has one coordinator at a time.
const GroupShards = 64

// Shard is one of those parts.
type Shard uint8

// ShardOfGroup is a group's, on every node and in every release.
func ShardOfGroup(group string) Shard { return Shard(Checksum([]byte(group)) % GroupShards) }

// ShardSet has a bit for each.
type ShardSet uint64

// AllShards is the full set.
const AllShards = ^ShardSet(0)

// Alone is the set of this one.
func (s Shard) Alone() ShardSet { return 1 << s }

// Has reports whether the set includes a shard.
func (s ShardSet) Has(shard Shard) bool { return s&shard.Alone() != 0 }

// DealShards is the command that says which replica should coordinate each shard. It only tells clients and coordinators where to
// meet. What fences a former coordinator is the next one's claim.
type DealShards struct {
	Nodes []NodeID // By shard. A shorter list repeats.
}

// Coordinators is the latest deal. It is never changed in place. Before the first, the leader has every shard.
type Coordinators struct {
	DealShards
	Deals uint64 // How many there have been.
	// BaseGeneration is where a group without a roster counts its generations from. Each rescue moves it.
	BaseGeneration uint32
}

// AreSpread reports whether any deal has named nodes.
func (c Coordinators) AreSpread() bool { return len(c.Nodes) > 0 }

// Of is the node that should coordinate a shard.
func (c Coordinators) Of(shard Shard, leader NodeID) NodeID {
	if !c.AreSpread() {
		return leader
	}
	return c.Nodes[int(shard)%len(c.Nodes)]
}

// ShardsOf is those that a node should coordinate.
func (c Coordinators) ShardsOf(node, leader NodeID) (shards ShardSet) {
	for shard := range Shard(GroupShards) {
		if c.Of(shard, leader) == node {
			shards |= shard.Alone()
		}
	}
	return shards
}

// ShardsRequest is a coordinator's. It logs a deal, or if it has none claims some shards. Either is refused as NotLeader in another term.
//
// A claim's Result.Index is a new grant, which ends those shards' earlier ones. It comes only once all that was accepted under them
// has committed, so a linearizable read then shows all that the former coordinators will ever have changed.
type ShardsRequest struct {
	Route
	Term  Term
	Deal  DealShards
	Claim ShardSet
}

// AsksForDeals reports whether the request is empty, as a door's is. In any term, that logs an empty deal if there has been no deal,
// which tells the leader's coordinator that groups are coming.
func (r *ShardsRequest) AsksForDeals() bool {
	return r.Term == 0 && r.Claim == 0 && len(r.Deal.Nodes) == 0
}

// Tenure says under which claim a change to a group was made, and which of that claim's changes to the shard it is, from 1.
type Tenure struct {
	Grant, Change uint64
	// Digest covers this change and all before it. Follows has those of the changes that may be the last which the leader admitted.
	Digest  uint32
	Follows []uint32
}

func (*DealShards) commandTag() uint8    { return tagDealShards }
func (*ShardsRequest) messageTag() uint8 { return tagShardsRequest }

func (d *DealShards) Fields(c *Codec) { Each(c, &d.Nodes, Uint) }

func (c *Coordinators) Fields(codec *Codec) {
	c.DealShards.Fields(codec)
	if Uint(codec, &c.Deals); codec.Since(6) {
		Uint(codec, &c.BaseGeneration)
	}
}

func (r *ShardsRequest) Fields(c *Codec) {
	r.code(c)
	Uint(c, &r.Term)
	r.Deal.Fields(c)
	Uint(c, &r.Claim)
}

func (t *Tenure) Fields(c *Codec) {
	Uint(c, &t.Grant)
	Uint(c, &t.Change)
	c.Fixed32(&t.Digest)
	Each(c, &t.Follows, (*Codec).Fixed32)
}
