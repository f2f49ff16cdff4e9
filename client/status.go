package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// statusPatience is how long Status waits for each replica.
const statusPatience = time.Second

// ReplicaStatus is one replica's view of itself and of the cluster.
type ReplicaStatus struct {
	Cluster    string
	Log        string // See Status.
	ID         int
	Run        uint32 // A random number that changes when its process restarts.
	Role       string // "leader", "follower", "candidate", "learner" or "relay".
	Standing   string // How far its disk is trusted: "proven", "unproven" or "lost".
	Term       uint64
	Leader     int // Zero if it is not in touch with one.
	Members    []Member
	Relays     []Member // Those heard of in the last few seconds. In a large cluster, only those at the top and next to this node.
	Population int      // How many relays and gateways there are in all.
	Zone       string
	Source     int           // What a relay copies from, or zero.
	Depth      int           // How many hops that puts between it and a replica.
	Lag        time.Duration // A relay has all that was committed until this long ago.
	// LagIsUnknown says that it may lack more: it has not caught up since it started, or has a gap that the archive cannot fill.
	LagIsUnknown bool
	Absent       []int // The voters that it is not in touch with.
	Wait         *Wait // Why it has no leader, if it knows.

	Release      string // Of its program, such as "0.2.0".
	NewestFormat int    // The newest that this release knows.
	Format       int    // The cluster's, as far as it knows. See Status.Formats.

	Entries uint64 // How many committed entries it knows of.
	Streams uint64
	Clients uint64

	MissingBytes uint64 // About how much older log it has yet to fill in or repair.
	Unfound      []Loss // The parts of that which it has looked for everywhere, in vain.
	FirstLocal   uint64 // It has dropped the segments before this one.
	OpenSegment  uint64 // Its committed log ends in this one.
	Archived     uint64 // The archive holds the segments before this one.
	Room         DiskRoom
	DiskFull     bool
	DiskRationed bool   // In the last minute it has refused a user's write, for that user's share of the disks.
	Formatting   bool   // It will write out more empty segments while the log is idle, to make appends faster.
	Unconfirmed  uint64 // How often the cluster has resumed without proof that no disk was rolled back.
	UsersDigest  uint32 // The same on nodes that have the same users. Zero without security.

	commit, savedCommit wire.Position
	erasureNumbers      wire.ErasureNumbers
	relayDisks          wire.RelayDisks
	relayRoll           wire.RelaySet
	held                wire.Held
	releases            wire.Releases

	AnchorSharesDevice bool // With its data, so a snapshot of that device would roll back both unnoticed.
	NoMemoryMark       bool // It has nowhere to keep one, so each of its restarts counts as a reboot.

	Archive  ArchiveStatus
	Erasures ErasureStatus
	Removal  RemovalStatus // Only a leader knows most of it.
}

// DiskRoom is what a node's disk has left.
type DiskRoom struct {
	IsMeasured bool // It is false just after a start, and at a node that keeps no log.
	FreeBytes  uint64
	// LastsSeconds is how long that lasts at the pace at which it has lately fallen, or 0 if it is not falling.
	LastsSeconds uint64
	// IsLow says that it lasts under an hour, or would hold under four segments.
	IsLow bool
}

// ReplicaStatus asks one replica about itself, or with 0, the first to answer that knows the members.
func (c *Client) ReplicaStatus(ctx context.Context, id int) (*ReplicaStatus, error) {
	c.locate(ctx, id)
	call := &caller.Call{Request: &wire.StatusRequest{}, Node: wire.NodeID(id)}
	if err := c.do(ctx, call); err != nil {
		return nil, err
	}
	status := call.Outcome.Reply.(*wire.Status)
	if !c.avoidRelays {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, relay := range status.Relays {
			c.caller.Introduce(relay.ID, relay.Addr)
		}
	}
	return replicaStatusOf(status), nil
}

func replicaStatusOf(s *wire.Status) *ReplicaStatus {
	status := &ReplicaStatus{
		Log: s.Log().String(), Run: s.Run, commit: s.Commit, savedCommit: s.SavedCommit, erasureNumbers: s.ErasureNumbers,
		Cluster: s.Cluster.String(), ID: int(s.Node), Role: s.Role.String(), Standing: s.Standing.String(),
		Term: uint64(s.Term), Leader: int(s.Leader), Entries: uint64(s.Entries), Streams: s.Streams, Clients: s.Clients,
		MissingBytes: s.MissingBytes, FirstLocal: uint64(s.FirstLocal), OpenSegment: uint64(s.Commit.Segment()), Archived: uint64(s.Archived),
		DiskFull: s.DiskFull, DiskRationed: s.DiskRationed, Formatting: s.Formatting, Unconfirmed: s.Unconfirmed, UsersDigest: s.UsersDigest,
		AnchorSharesDevice: s.AnchorSharesDevice, NoMemoryMark: s.NoMemoryMark, relayDisks: s.RelayDisks, held: s.Held,
		relayRoll: s.RelayRoll, Release: s.Release.Name, NewestFormat: int(s.Release.Newest), Format: int(s.Format),
	}
	status.Members, status.Relays, status.Source = membersOf(s.Members), membersOf(s.Relays), int(s.Source)
	status.Population, status.Zone, status.Depth, status.Lag = int(s.Population), s.Zone, int(s.Depth), s.Lag
	status.LagIsUnknown, status.Room = s.LagIsUnknown, DiskRoom(s.Room)
	status.releases = s.Releases
	status.Absent, status.Wait = idsOf(s.Absent), waitOf(s.Wait)
	status.Archive, status.Erasures, status.Removal = archiveStatusOf(s), ErasureStatus(s.Erasures), removalStatusOf(s)
	for _, span := range s.Unfound {
		status.Unfound = append(status.Unfound, Loss{span})
	}
	return status
}

func membersOf(described []wire.Member) (members []Member) {
	for _, m := range described {
		members = append(members, Member{
			ID: int(m.ID), Addr: m.Addr, Peer: m.Peer, Kafka: m.Kafka, HTTP: m.HTTP,
			Learner: m.Learner, Replaces: int(m.Replaces),
		})
	}
	return members
}

// Status is the whole cluster, as far as it could be reached.
type Status struct {
	Cluster string
	Log     string // The cluster's ID, and the identity that its founders drew, once they have.
	Leader  int    // Zero if no replica that answered knows of one.
	Nodes   []Node // The members in order of ID, and then the relays.
	Wait    *Wait  // Why the cluster saves nothing, or nil.

	Archive ArchiveStatus // As the best informed replica sees it.
	Removal RemovalStatus
}

// ErrRelayAvoided is the Err of a relay that was not asked, because of Config.TrustRelays or Config.AvoidRelays.
var ErrRelayAvoided = errors.New("the relay was not asked, since it would see the password")

// Node is a member or a relay, and what it said.
type Node struct {
	Member
	Status *ReplicaStatus // Nil if it did not answer.
	Err    error          // Why not.
	// Release is that of its Status. Of a member that did not answer, it is the last that the log records, if any.
	Release string
}

// Status asks every replica and relay about itself, and gives each a second to answer. It fails only if none does that
// knows the members.
// With no leader, relays may not know of each other, so put every standby in Config.Addrs.
func (c *Client) Status(ctx context.Context) (Status, error) {
	first, err := c.ReplicaStatus(ctx, 0)
	if err != nil {
		return Status{}, err
	}
	// The best informed replica says who the members are. Asking those may turn up one that is better informed still.
	best, answers := first, map[int]Node{first.ID: {Status: first}}
	for asked := (*ReplicaStatus)(nil); asked != best; {
		asked = best
		for _, node := range c.askMembers(ctx, slices.Concat(asked.Members, asked.Relays), answers) {
			if answers[node.ID] = node; node.Status != nil && node.Status.knowsMoreThan(best) {
				best = node.Status
			}
		}
	}
	status := Status{Cluster: best.Cluster, Log: best.Log, Leader: best.Leader}
	status.Archive = best.Archive
	for _, member := range slices.Concat(best.Members, c.walkTree(ctx, best.Relays, answers)) {
		node := answers[member.ID]
		node.Member = member
		status.Nodes = append(status.Nodes, node)
	}
	if status.Leader == 0 {
		c.addNamedRelays(ctx, &status)
	}
	for i, node := range status.Nodes {
		if node.Status != nil {
			status.Nodes[i].Release = node.Status.Release
		} else {
			status.Nodes[i].Release = best.releases.Of(wire.NodeID(node.ID)).Name
		}
	}
	slices.SortFunc(status.Nodes, func(a, b Node) int { return a.ID - b.ID })
	status.Wait = status.clusterWait()
	status.noteRemoval()
	return status, nil
}

// addNamedRelays asks at each of Config.Addrs that no node has listed. Relays learn of each other through the replicas, so after a
// disaster one standby may know of no other. A caller can address only a node whose ID it knows, so each has a client of its own.
func (c *Client) addNamedRelays(ctx context.Context, status *Status) {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	defer context.AfterFunc(c.open, cancel)()
	answers := make([]*ReplicaStatus, len(c.addrs))
	var asking sync.WaitGroup
	for i, addr := range c.addrs {
		if slices.ContainsFunc(status.Nodes, func(node Node) bool { return node.Addr == addr }) {
			continue
		}
		config := c.access
		config.Addrs, config.Cluster = []string{addr}, cmp.Or(config.Cluster, status.Cluster)
		asking.Go(func() {
			if alone, err := New(config); err == nil {
				defer alone.Close()
				answers[i], _ = alone.ReplicaStatus(ctx, 0) // A silent address has no ID to be listed under.
			}
		})
	}
	asking.Wait()
	for i, answer := range answers {
		if answer != nil && wire.NodeID(answer.ID).IsRelay() &&
			!slices.ContainsFunc(status.Nodes, func(node Node) bool { return node.ID == answer.ID }) {
			status.Nodes = append(status.Nodes, Node{Member: Member{ID: answer.ID, Addr: c.addrs[i]}, Status: answer})
		}
	}
}

// unaskedRelays lists the relays that were avoided. Their disks are among those that it sums up, by the replicas' word.
func (s Status) unaskedRelays() (ids []int, disks wire.RelayDisks) {
	for _, node := range s.Nodes {
		if node.Status != nil {
			disks = disks.With(node.Status.relayDisks)
		} else if errors.Is(node.Err, ErrRelayAvoided) && !wire.NodeID(node.ID).IsGateway() {
			ids = append(ids, node.ID)
		}
	}
	return ids, disks
}

// locate finds the address of a relay that a call names. A client is told of no edge, and in a large cluster of few relays. If
// this fails, so does the call, and says why.
func (c *Client) locate(ctx context.Context, id int) {
	if !c.needsLocating(id) {
		return
	}
	brief, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	if first, err := c.ReplicaStatus(brief, 0); err == nil && first.Population > 0 && c.needsLocating(id) {
		c.Status(ctx)
	}
}

func (c *Client) needsLocating(id int) bool {
	if !wire.NodeID(id).IsRelay() || c.avoidRelays {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.caller.Knows(wire.NodeID(id))
}

// keepLocating is for a read whose relay, or the whole cluster, was away at the first look. Each look may ask every node, so they are few.
func (c *Client) keepLocating(ctx context.Context, id int) {
	for rest := statusPatience; c.needsLocating(id); rest = min(2*rest, 4*statusPatience) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
			c.locate(ctx, id)
		}
	}
}

// walkTree adds to some relays, which have been asked, all that they lead to, and asks those too.
func (c *Client) walkTree(ctx context.Context, top []Member, answers map[int]Node) []Member {
	const atOnce = 64
	relays, listed := slices.Clone(top), map[int]bool{}
	for _, relay := range relays {
		listed[relay.ID] = true
	}
	for i := 0; i < len(relays) && ctx.Err() == nil; i++ {
		if _, asked := answers[relays[i].ID]; !asked {
			for _, node := range c.askMembers(ctx, relays[i:min(i+atOnce, len(relays))], answers) {
				answers[node.ID] = node
			}
		}
		if status := answers[relays[i].ID].Status; status != nil {
			for _, relay := range status.Relays {
				if !listed[relay.ID] {
					relays, listed[relay.ID] = append(relays, relay), true
				}
			}
		}
	}
	for _, relay := range relays {
		if _, asked := answers[relay.ID]; !asked {
			answers[relay.ID] = Node{Err: ctx.Err()}
		}
	}
	return relays
}

// askMembers asks, all at once, the members that have not been asked.
func (c *Client) askMembers(ctx context.Context, members []Member, asked map[int]Node) []Node {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	var nodes []Node
	for _, member := range members {
		if _, done := asked[member.ID]; !done {
			nodes = append(nodes, Node{Member: member})
		}
	}
	var asking sync.WaitGroup
	for i := range nodes {
		if c.avoidRelays && wire.NodeID(nodes[i].ID).IsRelay() {
			nodes[i].Err = ErrRelayAvoided
			continue
		}
		asking.Go(func() { nodes[i].Status, nodes[i].Err = c.ReplicaStatus(ctx, nodes[i].ID) })
	}
	asking.Wait()
	return nodes
}

func (s *ReplicaStatus) knowsMoreThan(other *ReplicaStatus) bool {
	switch {
	case len(s.Members) == 0:
		return false
	case (s.Leader == 0) != (other.Leader == 0):
		return s.Leader != 0
	case s.Term != other.Term:
		return s.Term > other.Term
	}
	return s.Leader == s.ID && other.Leader != other.ID
}
