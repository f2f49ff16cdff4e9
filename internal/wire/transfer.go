package wire

// The bodies in this file move state, old log and requests between replicas. They belong to packages upkeep
// and replica.

// SnapshotChunk is part of the encoded state as of a committed mark.
type SnapshotChunk struct {
	Mark  Mark
	Total uint64
	At    uint64
	Data  []byte
}

// SnapshotAck says how much of a snapshot has arrived without a gap.
type SnapshotAck struct {
	Mark     Mark
	Received uint64
}

// Fetch asks any replica for committed frames in [From, To), as many as make about MaxBytes.
type Fetch struct {
	From, To Position
	MaxBytes uint32
}

// Fetched answers a Fetch. It has no frames if the sender could not read the first.
type Fetched struct {
	From   Position
	Frames []Frame
}

// Forward passes a client's request from a follower to the leader.
type Forward struct {
	Number     uint64 // Rises with each Forward, so that a repeated envelope cannot turn one try into two.
	Connection uint64
	Request    Write
}

// Forwarded carries the result back.
type Forwarded struct {
	Connection uint64
	Result     Result
}

// ArchiveOrder asks a replica to copy a sealed segment to the archive and verify the copy.
type ArchiveOrder struct{ Segment Segment }

// ArchiveReport answers an ArchiveOrder. It is repeated, with neither flag set, while the work goes on.
type ArchiveReport struct {
	Segment  Segment
	Verified bool
	Failed   bool
}

func (s *SnapshotChunk) Fields(c *Codec) {
	s.Mark.Fields(c)
	Uint(c, &s.Total)
	Uint(c, &s.At)
	c.Bytes(&s.Data)
}

func (a *SnapshotAck) Fields(c *Codec) {
	a.Mark.Fields(c)
	Uint(c, &a.Received)
}

func (f *Fetch) Fields(c *Codec) {
	Uint(c, &f.From)
	Uint(c, &f.To)
	Uint(c, &f.MaxBytes)
}

func (f *Fetched) Fields(c *Codec) {
	Uint(c, &f.From)
	Each(c, &f.Frames, codeFrame)
}

func (f *Forward) Fields(c *Codec) {
	Uint(c, &f.Number)
	Uint(c, &f.Connection)
	tagged(c, &f.Request, Write.messageTag, func(tag uint8) Write {
		request, _ := freshMessage(tag).(Write)
		return request
	})
}

func (f *Forwarded) Fields(c *Codec) {
	Uint(c, &f.Connection)
	f.Result.Fields(c)
}

func (o *ArchiveOrder) Fields(c *Codec) { Uint(c, &o.Segment) }

func (r *ArchiveReport) Fields(c *Codec) {
	Uint(c, &r.Segment)
	c.Bool(&r.Verified)
	c.Bool(&r.Failed)
}
