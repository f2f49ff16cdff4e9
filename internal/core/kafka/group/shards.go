package group

import (
	"encoding/binary"
	"slices"
	"time"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// A coordinator takes up a shard that the log deals it in three steps: it confirms the deal, claims the shard, and loads its groups.
// It does so again in each term, and whenever the leader refuses a change as not its to make.

// holdings is what a coordinator knows of who has which shard.
type holdings struct {
	leader wire.NodeID // 0 unless this replica keeps up with one.
	term   wire.Term
	deal   wire.Coordinators

	dealt, loaded wire.ShardSet
	tenures       [wire.GroupShards]tenure
	missingSince  time.Duration // When a shard last came to be dealt and not loaded.

	looking, loading bool
	followedAt       time.Duration // When it last saw the deal.

	confirming  bool
	confirmedAt time.Duration // No deal that it has not seen was committed before this.
}

// dealLife is less than the shortest session.
const dealLife = 900 * time.Millisecond

// mayHaveBeenReplaced reports whether the coordinator has been frozen or starved for so long that another may have given its members'
// partitions away. The leader fences its writes. But a heartbeat needs none, and its answer tells a member to keep what it has.
func (c *Coordinator) mayHaveBeenReplaced(name, id string) bool {
	return c.now-c.followedAt > c.dealLifeFor(name, id)
}

func (c *Coordinator) dealLifeFor(name, id string) time.Duration {
	life := dealLife
	if g := c.groups[name]; g != nil && g.logged.silences[id] > 0 && g.logged.silences[id] != departed {
		// A successor counts on from the logged silence, so it waits for only the rest of the session.
		if at := slices.IndexFunc(g.members, func(m *member) bool { return m.id == id }); at >= 0 {
			life = min(life, g.members[at].sessionTimeout-g.logged.silences[id])
		}
	}
	return life
}

// tenure is the holding of one shard.
type tenure struct {
	wire.Tenure        // Of its latest change.
	members     uint32 // How many IDs have been handed out.
}

// mostFollowed bounds Tenure.Follows. If so many changes in a row are lost, the next may end the grant needlessly.
const mostFollowed = 64

func (t *tenure) advance(change *wire.ChangeGroup) {
	if t.Follows = append(slices.Clone(t.Follows), t.Digest); len(t.Follows) > mostFollowed {
		t.Follows = slices.Delete(t.Follows, 1, 2) // The first is the last that is known to be saved.
	}
	t.Change, t.Digest = t.Change+1, wire.Checksum(wire.Marshal(binary.BigEndian.AppendUint32(nil, t.Digest), change))
}

// noteSaved forgets the changes before one.
func (t *tenure) noteSaved(digest uint32) {
	if at := slices.Index(t.Follows, digest); at >= 0 {
		t.Follows = t.Follows[at:]
	} else if digest == t.Digest {
		t.Follows = nil
	}
}

func (h *holdings) missing() wire.ShardSet { return h.dealt &^ h.loaded }

// consult gives nil in place of a refusal.
func (c *Coordinator) consult(request *wire.CatalogRequest, then func(*wire.Catalog)) {
	request.WithCoordinators = true
	askedAt := c.now
	c.ask(request, &request.ID, func(reply wire.Message) {
		catalog, _ := reply.(*wire.Catalog)
		if catalog != nil && request.Linearizable {
			c.confirmedAt = max(c.confirmedAt, askedAt)
		}
		then(catalog)
	})
}

// look asks this replica, and no other, who leads and how the shards are dealt.
func (c *Coordinator) look() {
	c.looking = true
	ping := new(wire.Ping)
	c.ask(ping, &ping.ID, func(reply wire.Message) {
		if pong, ok := reply.(*wire.Pong); !ok || pong.Leader == 0 || pong.Stalled {
			c.looking = false
			c.loseLeader()
			return
		}
		c.consult(new(wire.CatalogRequest), func(catalog *wire.Catalog) {
			if c.looking = false; catalog != nil {
				c.follow(catalog)
			}
		})
	})
}

func (c *Coordinator) loseLeader() {
	c.leader, c.dealt = 0, c.deal.ShardsOf(c.node, 0)
	c.drop(wire.AllShards)
}

// follow brings the coordinator into line with a catalog.
func (c *Coordinator) follow(catalog *wire.Catalog) {
	if catalog.Term < c.term || catalog.Coordinators.Deals < c.deal.Deals {
		return
	}
	// A deal that was never seen may have given any shard to another for a time.
	if catalog.Term != c.term || catalog.Coordinators.Deals > c.deal.Deals+1 {
		c.drop(wire.AllShards)
	}
	c.term, c.leader, c.deal = catalog.Term, catalog.Leader, catalog.Coordinators
	c.followedAt = c.now
	dealt := c.deal.ShardsOf(c.node, c.leader)
	if dealt&^c.dealt != 0 {
		c.missingSince = c.now
	}
	c.dealt = dealt
	c.drop(^dealt)
	if c.leader == c.node {
		c.dealShards(catalog)
	}
	if c.missing() != 0 && c.leader != 0 && !c.loading {
		c.loading = true
		(&takeover{Coordinator: c, inTerm: c.term, shards: c.missing()}).confirm()
	}
}

// drop forgets the groups of some shards. Their clients look for a coordinator again.
func (c *Coordinator) drop(shards wire.ShardSet) {
	if shards &= c.loaded; shards == 0 {
		return
	}
	c.loaded &^= shards
	c.missingSince = c.now
	for _, g := range c.sorted() {
		if shards.Has(g.shard) {
			delete(c.groups, g.name)
			g.turnAway(protocol.NotCoordinator)
		}
	}
}

// takeover is the taking up of some shards. If a step fails it gives up, and the next look begins another.
type takeover struct {
	*Coordinator
	inTerm wire.Term
	shards wire.ShardSet
	deals  uint64 // As of the confirmation.
	grant  uint64
	saved  []wire.GroupView
}

// stands takes in a linearizable catalog, and reports whether to go on.
func (t *takeover) stands(catalog *wire.Catalog) bool {
	if catalog != nil {
		t.follow(catalog)
	}
	t.shards &= t.dealt
	t.loading = catalog != nil && catalog.Term == t.inTerm && t.term == t.inTerm && t.shards != 0
	return t.loading
}

// confirm keeps a replica that is behind from taking a shard away from its rightful coordinator.
func (t *takeover) confirm() {
	t.consult(&wire.CatalogRequest{Linearizable: true}, func(catalog *wire.Catalog) {
		if t.stands(catalog) {
			t.deals = t.deal.Deals
			t.claim()
		}
	})
}

func (t *takeover) claim() {
	request := &wire.ShardsRequest{Term: t.inTerm, Claim: t.shards}
	t.ask(request, &request.ID, func(reply wire.Message) {
		result := reply.(*wire.Result)
		if t.loading = result.Code == wire.OK; t.loading {
			t.grant = uint64(result.Index)
			t.load(0)
		}
	})
}

// load reads the saved groups, a page at a time. Nobody else can change these shards while the grant lasts, so the pages agree.
func (t *takeover) load(from uint64) {
	t.consult(&wire.CatalogRequest{Linearizable: true, ListGroups: true, From: from}, func(catalog *wire.Catalog) {
		if t.loading = t.stands(catalog) && t.deal.Deals <= t.deals+1; !t.loading {
			return
		}
		for _, saved := range catalog.Groups {
			if t.shards.Has(wire.ShardOfGroup(saved.Name)) {
				t.saved = append(t.saved, saved)
			}
		}
		if catalog.Next != 0 {
			t.load(catalog.Next)
		} else {
			t.finish()
		}
	})
}

func (t *takeover) finish() {
	t.loading, t.loaded = false, t.loaded|t.shards
	for shard := range wire.Shard(wire.GroupShards) {
		if t.shards.Has(shard) {
			t.tenures[shard] = tenure{Tenure: wire.Tenure{Grant: t.grant}}
		}
	}
	for _, saved := range t.saved {
		if t.shards.Has(wire.ShardOfGroup(saved.Name)) {
			g := t.create(saved.Name)
			g.restore(saved.Group)
			g.hasCommittedOffsets = g.hasCommittedOffsets || len(saved.Pending) > 0
		}
	}
	t.serveEarlyCalls()
}

// save writes a change to the log. A shard's changes enter it in the order of these calls, or not at all.
func (g *group) save(change wire.ChangeGroup, then func(protocol.Code)) {
	g.saveFor(wire.CallOrigin{}, change, then)
}

// saveFor is save for a change that the leader refuses if it is late.
func (g *group) saveFor(origin wire.CallOrigin, change wire.ChangeGroup, then func(protocol.Code)) {
	c := g.coordinator
	if c.groups[g.name] != g {
		then(protocol.NotCoordinator) // What it knows is too old to be written under a later grant.
		return
	}
	held := &c.tenures[g.shard]
	held.advance(&change)
	request := &wire.GroupRequest{Term: c.term, Tenure: held.Tenure, Origin: origin, ChangeGroup: change}
	term, grant, digest := c.term, held.Grant, held.Digest
	c.ask(request, &request.ID, func(reply wire.Message) {
		code := reply.(*wire.Result).Code
		if code == wire.NotLeader && c.term == term && held.Grant == grant {
			c.drop(g.shard.Alone())
		} else if code == wire.OK {
			held.noteSaved(digest)
		}
		then(protocol.GroupCode(code))
	})
}
