package wire

// The bodies in this file belong to package raft, which explains how they are used.

// Pulse goes from every replica to every other a few times a second, whoever leads.
type Pulse struct {
	Outline            // Of the sender's log.
	Whole     Position // It has synced the committed log up to here, with no gap. 0 while it has any.
	Seats     uint64   // How many votes there are, by that log.
	SentAt    uint64   // By the sender's clock.
	Echo      uint64   // The SentAt of the latest pulse from the receiver.
	HearsYou  bool
	Leads     bool
	DiskFull  bool
	SeesRoom  bool // The sender is in touch with a majority whose disks have room, its own among them.
	Sightings []Sighting
}

// Outline is enough of a log to rank it against another.
type Outline struct {
	Last   Mark
	Commit Mark    // How much of it its holder knows to be committed.
	Reigns History // The last few.
}

// Lacks reports whether the outline shows that the log does not pass through a mark.
func (o *Outline) Lacks(mark Mark) bool {
	return len(o.Reigns) > 0 && mark.End > o.Reigns[0].Start && !o.Reigns.Passes(mark, o.Last.End)
}

// Outranks reports whether this is the better log to go on from. What is known to be committed comes before terms.
func (o *Outline) Outranks(other *Outline) bool {
	if overrules := other.Lacks(o.Commit); overrules != o.Lacks(other.Commit) {
		return overrules
	}
	return o.Last.Compare(other.Last) > 0
}

// Sighting is evidence of how far a replica's disk once came: in Reached.Term it acknowledged Reached.End.
type Sighting struct {
	Node    NodeID
	Reached Mark
}

// VoteRequest asks for a vote in a term.
type VoteRequest struct {
	Term     Term
	Outline       // Of the candidate's log.
	Trial    bool // A pre-vote: would you? It changes nothing.
	Transfer bool // The leader asked for this election or is being challenged, so loyalty is no reason to refuse.
	Again    bool // The candidate stood in the term before, and has not won.
}

// Ballot answers a VoteRequest. A granted ballot from a Lost replica is an abstention.
type Ballot struct {
	Term    Term
	Trial   bool
	Granted bool
	Waited  bool // The voter has given any replica with a better log its grace period to come forward.
}

// Replicate extends a follower's log. With no frames it only asks whether the log passes through After.
type Replicate struct {
	Attempt uint64
	After   Mark
	Commit  Position
	Frames  []Frame
	Early   bool // The frames before these may still be coming through other followers, so their lack calls for no Reject.
	PassTo  []Recipient
}

// Recipient is a run of a follower that gets some frames through another.
type Recipient struct {
	Node NodeID
	Boot Boot
}

// Passed is a Replicate that one follower passes on to another. It is answered to the leader.
type Passed struct {
	Leader NodeID
	After  Mark
	Commit Position
	Frames []Frame
}

// Receipt tells the leader that a Passed has arrived, so that it can favour the followers that are quick. It vouches
// for nothing.
type Receipt struct {
	Via NodeID
	End Position
}

// Ack says that the follower's log matches the leader's, on disk, up to a position.
type Ack struct{ Match Position }

// Reject says that the follower's log does not pass through a Replicate's After.
type Reject struct {
	Attempt uint64
	Last    Mark
	Commit  Mark
}

// Heartbeat keeps followers loyal and tells them what is committed.
type Heartbeat struct {
	Commit    Position
	Last      Position // The end of the leader's log.
	Round     uint64   // If not 0, the follower replies. Replies confirm leadership for reads.
	Confirmed uint64   // The latest round that a majority has replied to.
	Open      bool     // The leader is taking writes.
	Backlog   bool     // Writes have long been waiting for room in the log.
	Yielding  bool     // The leader is handing over.
	Admit     bool     // The receiver has caught up enough to become Proven.
	Reached   Mark     // The leader's sighting of the receiver.
}

// HeartbeatReply echoes a heartbeat's round.
type HeartbeatReply struct{ Round uint64 }

// TakeOver tells a follower that has the whole log to start an election at once.
type TakeOver struct{}

// ReadQuery asks the leader how far the log must be read to be current.
type ReadQuery struct{ Number uint64 }

// ReadAnswer answers a ReadQuery after a majority has confirmed the leader.
type ReadAnswer struct {
	Number uint64
	Commit Position
}

// Expel tells a replica to stop: it was removed, or else it holds committed entries that the cluster has lost.
type Expel struct{ Removed bool }

func (o *Outline) Fields(c *Codec) {
	o.Last.Fields(c)
	o.Commit.Fields(c)
	List(c, (*[]Reign)(&o.Reigns))
}

func (p *Pulse) Fields(c *Codec) {
	p.Outline.Fields(c)
	Uint(c, &p.Whole)
	Uint(c, &p.Seats)
	Uint(c, &p.SentAt)
	Uint(c, &p.Echo)
	c.Bool(&p.HearsYou)
	c.Bool(&p.Leads)
	c.Bool(&p.DiskFull)
	c.Bool(&p.SeesRoom)
	List(c, &p.Sightings)
}

func (s *Sighting) Fields(c *Codec) {
	Uint(c, &s.Node)
	s.Reached.Fields(c)
}

func (r *VoteRequest) Fields(c *Codec) {
	Uint(c, &r.Term)
	r.Outline.Fields(c)
	c.Bool(&r.Trial)
	c.Bool(&r.Transfer)
	c.Bool(&r.Again)
}

func (b *Ballot) Fields(c *Codec) {
	Uint(c, &b.Term)
	c.Bool(&b.Trial)
	c.Bool(&b.Granted)
	c.Bool(&b.Waited)
}

func (r *Replicate) Fields(c *Codec) {
	Uint(c, &r.Attempt)
	r.After.Fields(c)
	Uint(c, &r.Commit)
	c.Bool(&r.Early)
	List(c, &r.PassTo)
	Each(c, &r.Frames, codeFrame)
}

func (r *Recipient) Fields(c *Codec) {
	Uint(c, &r.Node)
	Uint(c, &r.Boot)
}

func (p *Passed) Fields(c *Codec) {
	Uint(c, &p.Leader)
	p.After.Fields(c)
	Uint(c, &p.Commit)
	Each(c, &p.Frames, codeFrame)
}

func (r *Receipt) Fields(c *Codec) {
	Uint(c, &r.Via)
	Uint(c, &r.End)
}

// codeFrame verifies a frame as it is decoded, so that every Frame in memory has passed its checksum.
func codeFrame(c *Codec, frame *Frame) {
	if c.Bytes((*[]byte)(frame)); c.decoding {
		parsed, err := ParseFrame(*frame)
		c.Require(err == nil && len(parsed) == len(*frame))
	}
}

func (r *Reject) Fields(c *Codec) {
	Uint(c, &r.Attempt)
	r.Last.Fields(c)
	r.Commit.Fields(c)
}

func (h *Heartbeat) Fields(c *Codec) {
	Uint(c, &h.Commit)
	Uint(c, &h.Round)
	Uint(c, &h.Confirmed)
	Uint(c, &h.Last)
	c.Bool(&h.Open)
	c.Bool(&h.Backlog)
	c.Bool(&h.Yielding)
	c.Bool(&h.Admit)
	h.Reached.Fields(c)
}

func (a *ReadAnswer) Fields(c *Codec) {
	Uint(c, &a.Number)
	Uint(c, &a.Commit)
}

func (a *Ack) Fields(c *Codec)            { Uint(c, &a.Match) }
func (r *HeartbeatReply) Fields(c *Codec) { Uint(c, &r.Round) }
func (*TakeOver) Fields(*Codec)           {}
func (q *ReadQuery) Fields(c *Codec)      { Uint(c, &q.Number) }
func (e *Expel) Fields(c *Codec)          { c.Bool(&e.Removed) }
