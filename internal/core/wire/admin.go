package wire

import "time"

// StatusRequest asks a replica about itself.
type StatusRequest struct {
	ID RequestID
	// CheckDisk has it first begin a DiskCheck, in place of any earlier one.
	CheckDisk bool
}

// DiskCheck is how far a replica has come in reading, at full speed, its copy of the log that is not archived.
type DiskCheck uint8

// The stages of a DiskCheck.
const (
	DiskUnchecked DiskCheck = iota // Nobody has asked this run.
	DiskChecking                   // It is reading, or repairing what it found.
	DiskSound
)

// Status is one replica's view of itself and of the cluster.
type Status struct {
	ID         RequestID
	Cluster    ClusterID
	Founding   Founding
	Node       NodeID
	Run        uint32 // Changes when the process restarts. It is only half of the Incarnation, which peers use as a nonce.
	Release    Release
	Releases   Releases // As the log records them.
	Format     Format   // The cluster's, as far as it knows.
	Role       Role
	Standing   Standing
	Term       Term
	Leader     NodeID
	Members    []Member
	Relays     []Member // Those that have lately been heard of. In a large cluster, only those at the top and next to this node.
	Population uint64   // How many relays and gateways there are in all.
	Zone       string
	Source     NodeID        // What a relay copies from, or 0.
	Depth      uint64        // How many hops that puts between it and a replica.
	Lag        time.Duration // A relay has all that was committed until this long ago.
	// LagIsUnknown says that it may lack more: it has not caught up since it started, or has a gap that the archive cannot fill.
	LagIsUnknown bool
	Absent       []NodeID // The voters that it is not in touch with.
	Wait         Wait

	Entries Index    // How many committed entries this replica knows of.
	Commit  Position // Where they end.
	Durable Position // How far its own disk has come.
	// SavedCommit is how far it would know the log to be committed if it restarted now.
	SavedCommit Position
	Streams     uint64
	Clients     uint64

	MissingBytes uint64  // About how much older log it has yet to fill in or repair.
	Unfound      Spans   // The parts of that which it has looked for everywhere, in vain.
	FirstLocal   Segment // It has dropped the segments before this.
	Archived     Segment // The archive holds the segments before this.
	Archive      ArchiveStatus
	Erasures     ErasureStatus
	Room         DiskRoom
	DiskFull     bool
	DiskRationed bool   // In the last minute it has refused a user's write, for that user's share of the disks.
	Formatting   bool   // It will write out more empty segments while the log is idle, to make appends faster.
	Unconfirmed  uint64 // How many times the cluster has resumed without proof that no disk was rolled back.
	UsersDigest  uint32 // Of the users that the node goes by. Its session fills this in.

	AnchorSharesDevice bool // With its data, so a snapshot of that device would roll back both.
	NoMemoryMark       bool // It has nowhere to keep one, so each of its restarts counts as a reboot.

	ErasureNumbers ErasureNumbers
	RelayDisks     RelayDisks // Of all that a replica has lately heard of, or of a relay and those below it.
	RelayRoll      RelaySet   // The relays that the log records.
	DiskCheck      DiskCheck
	Removal        RemovalStatus
	Held           Held // By a relay's own disk.
}

// HandoverRequest moves leadership. It is answered once another replica leads, or the attempt has failed.
type HandoverRequest struct {
	Route
	Ticket Ticket
	To     NodeID // 0 lets the leader choose.
	// Term, if it is set, makes a retry safe when To is 0: a leader of a later term has nothing left to do.
	Term Term
}

// MemberRequest changes the membership. Asking for what is already so succeeds, which makes it safe to retry.
//
// With Add, the replica joins as a learner and the request is answered. The leader gives it a vote once it has caught
// up, and then removes Add.Replaces, if that is set. With Remove, the replica leaves at once, or the relay is retired.
type MemberRequest struct {
	Route
	Add    Member
	Remove NodeID
	// MayFork is the operator's word that no removed replica will start again, and no disk be rolled back to before now.
	MayFork bool
	// Witness, if it is set, has a copy that the caller found sound. Remove is refused, as ConditionFailed, unless that replica
	// still votes. Else each of two removals could rest on the copy that the other takes away.
	Witness NodeID
	// Call is drawn at random, and is the same in every try of one call.
	Call uint64
}

func (r *StatusRequest) Fields(c *Codec) {
	Uint(c, &r.ID)
	c.Bool(&r.CheckDisk)
}

func (s *Status) Fields(c *Codec) {
	Uint(c, &s.ID)
	Uint(c, &s.Cluster)
	Uint(c, &s.Founding)
	Uint(c, &s.Node)
	Uint(c, &s.Run)
	s.Release.Fields(c)
	Uint(c, &s.Format)
	Uint(c, &s.Role)
	Uint(c, &s.Standing)
	Uint(c, &s.Term)
	Uint(c, &s.Leader)
	List(c, &s.Members)
	List(c, &s.Relays)
	Uint(c, &s.Population)
	c.Text(&s.Zone)
	Uint(c, &s.Source)
	Uint(c, &s.Depth)
	Int(c, &s.Lag)
	Each(c, &s.Absent, Uint)
	s.Wait.Fields(c)
	Uint(c, &s.Entries)
	Uint(c, &s.Commit)
	Uint(c, &s.Durable)
	Uint(c, &s.SavedCommit)
	Uint(c, &s.Streams)
	Uint(c, &s.Clients)
	Uint(c, &s.MissingBytes)
	List(c, (*[]Span)(&s.Unfound))
	Uint(c, &s.FirstLocal)
	Uint(c, &s.Archived)
	s.Archive.Fields(c)
	s.Erasures.Fields(c)
	s.Room.Fields(c)
	c.Bool(&s.DiskFull)
	c.Bool(&s.Formatting)
	Uint(c, &s.Unconfirmed)
	Uint(c, &s.UsersDigest)
	c.Bool(&s.AnchorSharesDevice)
	c.Bool(&s.NoMemoryMark)
	List(c, (*[]ErasureLeap)(&s.ErasureNumbers))
	c.Bool(&s.LagIsUnknown)
	c.Bool(&s.DiskRationed)
	s.RelayDisks.Fields(c)
	s.RelayRoll.Fields(c)
	Uint(c, &s.DiskCheck)
	s.Held.Fields(c)
	s.Removal.Fields(c)
	if c.More() {
		s.Releases.Fields(c)
	}
	if c.More() {
		c.Bool(&s.Removal.IsBlanking)
	}
}

func (r *HandoverRequest) Fields(c *Codec) {
	r.code(c)
	r.Ticket.Fields(c)
	Uint(c, &r.To)
	Uint(c, &r.Term)
}

func (r *MemberRequest) Fields(c *Codec) {
	r.code(c)
	r.Add.Fields(c)
	Uint(c, &r.Remove)
	Uint(c, &r.Call)
	terms := uint64(r.Witness) << 1 // With no witness, this number is the flag's one byte.
	if r.MayFork {
		terms |= 1
	}
	if Uint(c, &terms); c.decoding {
		r.Witness, r.MayFork = NodeID(terms>>1), terms&1 != 0
		c.Require(uint64(r.Witness) == terms>>1)
	}
}
