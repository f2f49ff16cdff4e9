package wire

// The bodies in this file move state and old log between replicas. They belong to package upkeep.

// SnapshotChunk is part of the encoded state as of a committed mark.
type SnapshotChunk struct {
	LogID LogID
	Total uint64
	At    uint64
	Data  []byte
	Proof CommitProof // The sender's latest, for a relay to keep.
}

// SnapshotAck says how much of a snapshot has arrived without a gap.
type SnapshotAck struct {
	LogID    LogID
	Received uint64
}

// RequestSnapshot is how a relay asks for a snapshot that reaches a position. No snapshot's mark has term 0, so a release
// that does not know this request ignores it.
func RequestSnapshot(after Position) *SnapshotAck { return &SnapshotAck{LogID: LogID{End: after}} }

// IsRequest reports whether this came from RequestSnapshot.
func (a *SnapshotAck) IsRequest() bool { return a.LogID.Term == 0 }

// Fetch asks any replica for committed frames in [From, To), as many as make about MaxBytes.
type Fetch struct {
	ID       uint64 // Comes back in the answer.
	From, To Position
	MaxBytes uint32
}

// Fetched answers a Fetch. It has no frames if the sender could not read the first.
type Fetched struct {
	ID     uint64
	From   Position
	Frames []Frame
	// Searched says, in an answer with no frames, that the sender has looked, and was not just too busy.
	Searched bool
	// Doubted is then the frame that it has there and does not know to be committed, if any.
	Doubted Tip
}

// ArchiveOrder asks a replica to copy a sealed segment to the archive and verify the copy.
type ArchiveOrder struct{ Segment Segment }

// ArchiveReport answers an ArchiveOrder. It is repeated, with neither flag set, while the work goes on.
type ArchiveReport struct {
	ArchivedSegment // What the leader should record. Only its Segment is set unless Verified is.
	Verified        bool
	Failed          bool
}

func (s *SnapshotChunk) Fields(c *Codec) {
	s.LogID.Fields(c)
	Uint(c, &s.Total)
	Uint(c, &s.At)
	c.Bytes(&s.Data)
	s.Proof.Fields(c)
}

func (a *SnapshotAck) Fields(c *Codec) {
	a.LogID.Fields(c)
	Uint(c, &a.Received)
}

func (f *Fetch) Fields(c *Codec) {
	Uint(c, &f.ID)
	Uint(c, &f.From)
	Uint(c, &f.To)
	Uint(c, &f.MaxBytes)
}

func (f *Fetched) Fields(c *Codec) {
	Uint(c, &f.ID)
	Uint(c, &f.From)
	Each(c, &f.Frames, codeFrame)
	c.Bool(&f.Searched)
	f.Doubted.Fields(c)
}

func (o *ArchiveOrder) Fields(c *Codec) { Uint(c, &o.Segment) }

func (r *ArchiveReport) Fields(c *Codec) {
	r.ArchivedSegment.Fields(c)
	c.Bool(&r.Verified)
	c.Bool(&r.Failed)
}
