package wire

import "slices"

// Member is one replica and the addresses, as host:port, at which it is found.
type Member struct {
	ID    NodeID
	Addr  string // The native door.
	Peer  string // The port for other replicas.
	Kafka string
	HTTP  string
	// Learner marks a member that is still catching up. The leader gives it a vote once it has.
	Learner bool
	// Replaces names the voter whose seat this member takes. Between its promotion and that voter's removal, they share it.
	Replaces NodeID
}

// HasAddresses reports whether the member has the two addresses that each needs, and none that is too long.
func (m Member) HasAddresses() bool {
	return CheckName(m.Addr) == nil && CheckName(m.Peer) == nil && len(m.Kafka)+len(m.HTTP) <= 2*MaxNameBytes
}

// At is the member with another's addresses.
func (m Member) At(other Member) Member {
	m.Addr, m.Peer, m.Kafka, m.HTTP = other.Addr, other.Peer, other.Kafka, other.HTTP
	return m
}

// Membership is the set of replicas. As a command it takes effect when it enters a log, not when it commits.
// A Membership is never changed in place.
type Membership struct {
	Members []Member
	Removed []NodeID // IDs that may never be used again.
}

// Find returns the member with this ID.
func (m Membership) Find(id NodeID) (Member, bool) {
	for _, member := range m.Members {
		if member.ID == id {
			return member, true
		}
	}
	return Member{}, false
}

// IsVoter reports whether the replica has a vote.
func (m Membership) IsVoter(id NodeID) bool {
	member, found := m.Find(id)
	return found && !member.Learner
}

// Voters lists the replicas that have a vote.
func (m Membership) Voters() []NodeID {
	var voters []NodeID
	for _, member := range m.Members {
		if !member.Learner {
			voters = append(voters, member.ID)
		}
	}
	return voters
}

// Seat is one vote in a quorum: its holder, twice over, or two replicas that must both agree. Sharing a seat is joint
// consensus for one replacement: a majority of seats is a majority both with the old voter and with the new.
type Seat [2]NodeID

// Seats lists the votes that quorums are counted in.
func (m Membership) Seats() []Seat {
	seats := make([]Seat, 0, len(m.Members))
	for _, member := range m.Members {
		if !member.Learner && !m.IsVoter(member.Replaces) {
			seats = append(seats, Seat{member.ID, member.ID})
		}
	}
	if heir, sharing := m.Heir(); sharing {
		seats[slices.Index(seats, Seat{heir.Replaces, heir.Replaces})][1] = heir.ID
	}
	return seats
}

// Heir is the voter, if any, that still shares a seat with the one it replaces. There is at most one.
func (m Membership) Heir() (Member, bool) {
	for _, member := range m.Members {
		if !member.Learner && m.IsVoter(member.Replaces) {
			return member, true
		}
	}
	return Member{}, false
}

// Age rises whenever a member gains a vote or is removed, so of two memberships it tells the later.
func (m Membership) Age() uint64 {
	age := 2 * len(m.Removed)
	for _, member := range m.Members {
		if !member.Learner {
			age++
		}
	}
	return uint64(age)
}

// With adds the member, or updates it if its ID is present.
func (m Membership) With(member Member) Membership {
	m.Members = slices.Clone(m.Members)
	if at := slices.IndexFunc(m.Members, func(old Member) bool { return old.ID == member.ID }); at >= 0 {
		m.Members[at] = member
	} else {
		m.Members = append(m.Members, member)
	}
	return m
}

// Without removes a member for good.
func (m Membership) Without(id NodeID) Membership {
	m.Members = slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool { return member.ID == id })
	m.Removed = append(slices.Clone(m.Removed), id)
	return m
}

func (m *Member) Fields(c *Codec) {
	Uint(c, &m.ID)
	c.Text(&m.Addr)
	c.Text(&m.Peer)
	c.Text(&m.Kafka)
	c.Text(&m.HTTP)
	c.Bool(&m.Learner)
	Uint(c, &m.Replaces)
}

func (m *Membership) Fields(c *Codec) {
	List(c, &m.Members)
	Each(c, &m.Removed, Uint)
}
