package wire

// The bodies in this file keep relays supplied, and belong to package raft. The frames themselves travel in a Replicate.

// Visit goes from a relay to every replica now and then, and often to its source. It is how a relay is known at all.
type Visit struct {
	Self    Member
	Reading bool   // It answers readers, and is keeping up.
	Readers uint64 // How many it has.
	Taken   Mark   // The end of its log, all of which is committed.
	// Follows asks for the frames after Taken. Attempt rises each time that they should be sent afresh, or no longer.
	Follows bool
	Attempt uint64
	Curious bool // It asks for the list of relays.
}

// Beacon answers a Visit.
type Beacon struct {
	Commit     Position
	Leader     NodeID // 0 unless the sender is in touch with one, or is a relay that keeps up with a source which is.
	LeaderBoot Boot
	Share      uint64   // How many readers a fit relay has on average.
	Relays     []Member // In order of ID, if they were asked for.
}

func (v *Visit) Fields(c *Codec) {
	v.Self.Fields(c)
	c.Bool(&v.Reading)
	Uint(c, &v.Readers)
	v.Taken.Fields(c)
	c.Bool(&v.Follows)
	Uint(c, &v.Attempt)
	c.Bool(&v.Curious)
}

func (b *Beacon) Fields(c *Codec) {
	Uint(c, &b.Commit)
	Uint(c, &b.Leader)
	Uint(c, &b.LeaderBoot)
	Uint(c, &b.Share)
	List(c, &b.Relays)
}

// SparesReplicas reports whether there are so many relays that readers should leave the followers to their appends.
func SparesReplicas(replicas, relays int) bool { return relays > 0 && relays >= replicas-1 }
