package wire

import "time"

// The bodies in this file keep relays supplied, and belong to package relay. The frames themselves travel in a Replicate.

// Tip identifies the end of a committed log, so that another node can tell whether its own log passes through it.
// The mark is enough as long as no term is used twice. The digest also covers disks that forgot a term altogether.
type Tip struct {
	LogID
	Digest Digest128 // Of the frame that ends at the mark, or 0 if that is not known.
}

func (t *Tip) Fields(c *Codec) {
	t.LogID.Fields(c)
	t.Digest.Fields(c)
}

// Contact is a node and the address at which its peers find it.
type Contact struct {
	ID   NodeID
	Peer string
}

func (k *Contact) Fields(c *Codec) {
	Uint(c, &k.ID)
	c.Text(&k.Peer)
}

// Visit goes from a relay often to its source, and now and then to any node that it might follow or send writes to.
type Visit struct {
	Self   Member
	Zone   string
	SentAt time.Duration // By the relay's clock.
	Taken  Tip           // The end of its log, all of which is committed.
	Proof  CommitProof   // The latest that it has been given.

	// Source, if it is the receiver, asks for the frames after Taken. Attempt rises each time that they should be sent afresh.
	Source  NodeID
	Attempt uint64
	Pinned  bool // Its operator has told it to follow the receiver.
	Seeking bool // It would follow the receiver, or whoever that refers it to.
	Urgent  bool // It has readers, or has long had no source, so it may have a place beyond the usual number.
	Distant bool // It is so far from its source that it needs a wide window, and several connections.

	Reading bool    // It answers readers, and is keeping up.
	Subtree Subtree // The relay itself and those below it.
	// Below lists some of those, if Lists is set.
	Lists bool
	Below Census

	Curious     bool // It asks for the census of the cluster, unless that has the digest KnownCensus.
	KnownCensus uint64

	Disks   RelayDisks // Of the relay and those below it.
	Laggard Laggard    // The same.

	// Team, from format 9, repeats the source's. Beyond is the end of the furthest frame that waits for an earlier one, or 0.
	Team   uint64
	Beyond Position
}

// Subtree sums up a part of the tree of relays.
type Subtree struct {
	Nodes   uint32
	Reading uint32 // Those that answer readers, and keep up.
	Readers uint32 // At those.
}

// RelaySeen says where a relay was when it last visited any replica.
type RelaySeen struct {
	ID   NodeID
	Peer string
	Ago  time.Duration
	// Standby says that its zone has no majority of the voters. After a disaster, a cluster that carries on from this one may be found there.
	Standby bool
}

func (r *RelaySeen) Fields(c *Codec) {
	Uint(c, &r.ID)
	c.Text(&r.Peer)
	Int(c, &r.Ago)
	c.Bool(&r.Standby)
}

// Beacon answers a Visit, or announces that the leader or the path has changed. One that is addressed to no run invites a Visit.
type Beacon struct {
	Commit     Tip
	Proof      CommitProof // The sender's latest, if the relay follows it.
	FalseProof bool        // The proof in the visit does not verify.
	Leader     NodeID      // 0 unless the sender is in touch with one, or is a relay that keeps up with a source which is.
	LeaderRun  Incarnation
	Behind     bool   // The sender lags, or has a gap to fill.
	Share      uint64 // How many readers a fit relay in the receiver's zone should have.
	// WriteTime is the least that a write takes by way of the sender. A relay has no way to measure that for itself.
	WriteTime time.Duration
	// Echo is the SentAt of the relay's latest visit. Commit covers all that the cluster had committed until Lag before that.
	Echo, Lag time.Duration

	Zone string
	Path []Contact // The sender's source, the source of that, and so on. It ends with a replica unless the tree is broken.
	// Full says that the sender does not, or would not, feed this relay. Referral is where it should go, in that case or to balance the tree.
	Full     bool
	Referral Contact
	// Lightest is the size of the smallest subtree that holds one of the sender's usual places, or 0 if a place is vacant.
	Lightest uint32
	// LightestBranch, from format 9, is the same for the places whose holders may feed others.
	LightestBranch uint32
	// Team, from format 9, is a key that the sender's children show when they pass its frames to each other, or 0.
	Team uint64
	// Crowding is what an edge compares relays by: how many edges the sender has, and more if its readers need none.
	Crowding uint32

	Census Census // If it was asked for and has changed.
	// Members is for a curious gateway, which has no log to find them in.
	Members []Member
	Removed []NodeID // By the sender's committed log.
}

func (v *Visit) Fields(c *Codec) {
	v.Self.Fields(c)
	c.Text(&v.Zone)
	Int(c, &v.SentAt)
	v.Taken.Fields(c)
	v.Proof.Fields(c)
	Uint(c, &v.Source)
	Uint(c, &v.Attempt)
	c.Flags(&v.Pinned, &v.Seeking, &v.Urgent, &v.Distant, &v.Reading, &v.Lists, &v.Curious)
	Uint(c, &v.Subtree.Nodes)
	Uint(c, &v.Subtree.Reading)
	Uint(c, &v.Subtree.Readers)
	v.Below.Fields(c)
	Uint(c, &v.KnownCensus)
	v.Disks.Fields(c)
	v.Laggard.Fields(c)
	if c.Since(9) {
		Uint(c, &v.Team)
		Uint(c, &v.Beyond)
	}
}

func (b *Beacon) Fields(c *Codec) {
	b.Commit.Fields(c)
	b.Proof.Fields(c)
	c.Flags(&b.FalseProof, &b.Behind, &b.Full)
	Uint(c, &b.Leader)
	Uint(c, &b.LeaderRun)
	Uint(c, &b.Share)
	Int(c, &b.WriteTime)
	Int(c, &b.Echo)
	Int(c, &b.Lag)
	c.Text(&b.Zone)
	List(c, &b.Path)
	b.Referral.Fields(c)
	Uint(c, &b.Lightest)
	Uint(c, &b.Crowding)
	b.Census.Fields(c)
	List(c, &b.Members)
	Each(c, &b.Removed, Uint)
	if c.Since(9) {
		Uint(c, &b.LightestBranch)
		Uint(c, &b.Team)
	}
}

// SparesReplicas reports whether there are so many relays that writers should use only those.
func SparesReplicas(replicas, relays int) bool { return relays > 0 && relays >= replicas-1 }

// FollowerWeight is how many relays a follower counts as, when readers are spread over them. A relay that takes writes sends
// a copy of each to every voter, while a follower's outgoing link is nearly idle.
const FollowerWeight = 4

// RelaysTakeAllReaders reports whether the relays outweigh the followers. So many are there for more readers than the
// followers could serve a share of without slowing appends.
func RelaysTakeAllReaders(replicas, relays int) bool {
	return relays > 0 && relays >= FollowerWeight*(replicas-1)
}
