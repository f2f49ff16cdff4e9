package wire

import (
	"time"

	"github.com/zeebo/xxh3"
)

// The bodies in this file keep relays supplied, and belong to package raft. The frames themselves travel in a Replicate.

// Tip identifies the end of a committed log, so that another node can tell whether its own log passes through it.
// The mark is enough as long as no term is used twice. The digest also covers disks that forgot a term altogether.
type Tip struct {
	Mark
	Digest Digest128 // Of the frame that ends at the mark, or 0 if that is not known.
}

func (t *Tip) Fields(c *Codec) {
	t.Mark.Fields(c)
	t.Digest.Fields(c)
}

// Visit goes from a relay to every replica now and then, and often to its source. It is how a relay is known at all.
type Visit struct {
	Self    Member
	Reading bool        // It answers readers, and is keeping up.
	Readers uint64      // How many it has.
	Taken   Tip         // The end of its log, all of which is committed.
	Proof   CommitProof // The latest that it has been given.
	// Follows asks for the frames after Taken. Attempt rises each time that they should be sent afresh, or no longer.
	Follows     bool
	Attempt     uint64
	Curious     bool // It asks for the list of relays, unless that is the one whose RelaysDigest it gives.
	KnownRelays uint64
}

// RelaysDigest stands for a list of relays, which is long and seldom changes.
func RelaysDigest(relays []Member) uint64 {
	var c Codec
	List(&c, &relays)
	return xxh3.Hash(c.data)
}

// RelaySeen says where a relay was when it last visited any replica.
type RelaySeen struct {
	ID   NodeID
	Peer string
	Ago  time.Duration
}

func (r *RelaySeen) Fields(c *Codec) {
	Uint(c, &r.ID)
	c.Text(&r.Peer)
	Int(c, &r.Ago)
}

// Beacon answers a Visit, or announces that the leader has changed. One that is addressed to no run invites a Visit.
type Beacon struct {
	Commit     Tip
	Proof      CommitProof // The sender's latest, if the relay follows it.
	FalseProof bool        // The proof in the visit does not verify.
	Leader     NodeID      // 0 unless the sender is in touch with one, or is a relay that keeps up with a source which is.
	LeaderBoot Boot
	Behind     bool   // The sender lags, or has a gap to fill.
	Share      uint64 // How many readers a fit relay has on average.
	// WriteTime is the least that a write takes by way of the sender. A relay has no way to measure that for itself.
	WriteTime time.Duration
	Relays    []Member // In order of ID, if they were asked for and have changed.
	// Members is for a curious gateway, which has no log to find them in.
	Members []Member
	Removed []NodeID // By the sender's committed log.
	// Full turns the relay away, because the sender has MaxRelays others. Nothing else is then set.
	Full bool
}

func (v *Visit) Fields(c *Codec) {
	v.Self.Fields(c)
	c.Bool(&v.Reading)
	Uint(c, &v.Readers)
	v.Taken.Fields(c)
	v.Proof.Fields(c)
	c.Bool(&v.Follows)
	Uint(c, &v.Attempt)
	c.Bool(&v.Curious)
	Uint(c, &v.KnownRelays)
}

func (b *Beacon) Fields(c *Codec) {
	b.Commit.Fields(c)
	b.Proof.Fields(c)
	c.Bool(&b.FalseProof)
	Uint(c, &b.Leader)
	Uint(c, &b.LeaderBoot)
	c.Bool(&b.Behind)
	Uint(c, &b.Share)
	Int(c, &b.WriteTime)
	List(c, &b.Relays)
	List(c, &b.Members)
	Each(c, &b.Removed, Uint)
	c.Bool(&b.Full)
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
