package wire

import (
	"cmp"
	"fmt"
	"strconv"
)

// Index is an entry's place in the whole log: dense, from 0.
type Index uint64

// Offset is an entry's place in its stream: dense, from 0.
type Offset uint64

// Sequence numbers one client's appends: dense, from 1.
type Sequence uint64

// Term numbers elections. Each term has at most one leader.
type Term uint64

// NodeID names a replica, from 1. Zero means nobody.
type NodeID uint32

// FirstRelay is the lowest ID of a relay. A certificate names an ID, so a relay's can never pass for a replica's.
const FirstRelay NodeID = 1001

// IsRelay tells a relay, which only copies the committed log, from a replica.
func (id NodeID) IsRelay() bool { return id >= FirstRelay }

// FirstGateway is the lowest ID of a gateway.
const FirstGateway NodeID = 9001

// IsGateway reports whether a relay keeps no log, so that nobody sends it copies. Unless it is an edge, it only takes writes.
func (id NodeID) IsGateway() bool { return id >= FirstGateway }

// FirstEdge is the lowest ID of an edge.
const FirstEdge NodeID = 100_001

// IsEdge reports whether a gateway also serves readers, with only their streams, which it takes from a relay.
func (id NodeID) IsEdge() bool { return id >= FirstEdge }

// Incarnation is a random number that a replica draws each time it starts. It is never zero.
type Incarnation uint64

// ClusterID names one history. Restoring or forcing a cluster gives it a new one.
type ClusterID uint64

// RehearsalPrefix is the first eight digits of the ID of a cluster that only rehearses a rescue. It is in the ID because a
// certificate names that, so the key of a rehearsal cannot claim to be anything else.
const RehearsalPrefix ClusterID = 0x5eed7e57 << 32

// IsRehearsal reports whether the ID begins with RehearsalPrefix.
func (id ClusterID) IsRehearsal() bool { return id>>32 == RehearsalPrefix>>32 }

// Serves is false for a rehearsal, unless the client has named it. Its log is thrown away, and it may stand at an address that
// the live cluster's clients know, with the same users.
func (id ClusterID) Serves(named ClusterID) bool { return !id.IsRehearsal() || named == id }

func (id ClusterID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText writes the ID as 16 hexadecimal digits.
func (id ClusterID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *ClusterID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("a cluster ID is up to 16 hexadecimal digits, not %q", text)
	}
	*id = ClusterID(value)
	return nil
}

// Segment numbers the log's files: dense, from 0.
type Segment uint32

// Start is the position of the segment's first byte.
func (s Segment) Start() Position { return Position(s) << 32 }

// Position is a byte address in the log: a segment, and a place within it. The leader chooses where each frame
// lies, so a position means the same on every replica and in the archive. It also serves as Raft's log index.
type Position uint64

// Segment is the file that holds the position.
func (p Position) Segment() Segment { return Segment(p >> 32) }

// Within is the distance from the start of that file.
func (p Position) Within() int64 { return int64(uint32(p)) }

func (p Position) String() string { return fmt.Sprintf("%d+%d", p.Segment(), p.Within()) }

// LogID names a prefix of the log by where it ends and by the term of its last frame. Two logs that pass through
// one mark are identical up to it. The zero LogID is the empty log.
type LogID struct {
	Term Term
	End  Position
}

// Compare orders marks as Raft orders logs: by term, then by length.
func (m LogID) Compare(other LogID) int {
	return cmp.Or(cmp.Compare(m.Term, other.Term), cmp.Compare(m.End, other.End))
}

func (m LogID) String() string { return fmt.Sprintf("%v@%d", m.End, m.Term) }

// Fields lists the mark's fields for a codec.
func (m *LogID) Fields(c *Codec) {
	Uint(c, &m.Term)
	Uint(c, &m.End)
}

// Standing is how far a replica's disk can be trusted. Package raft explains how it changes.
type Standing uint8

const (
	// Lost is a disk known to have forgotten something. It counts toward nothing.
	Lost Standing = iota
	// Unproven is a disk that looks whole but could be an old copy. Every ordinary restart begins here.
	Unproven
	// Proven is a disk that has caught up with a working majority since the replica started.
	Proven
)

func (s Standing) String() string { return nameOf(s, "lost", "unproven", "proven") }

// Role is what a replica is doing in the protocol.
type Role uint8

// The roles. A learner is a follower that has no vote yet, and a relay is no member at all.
const (
	Follower Role = iota
	Candidate
	Leader
	Learner
	Relay
)

func (r Role) String() string {
	return nameOf(r, "follower", "candidate", "leader", "learner", "relay")
}

func nameOf[T ~uint8](value T, names ...string) string {
	if int(value) < len(names) {
		return names[value]
	}
	return "unknown-" + strconv.Itoa(int(value))
}
