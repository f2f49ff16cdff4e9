package wire

const tagMilestone = 106

const tagClockQuery, tagClockReading = 104, 105

// Milestone is the command that dates the log for retention. It says that so many entries had been saved, and the segments before
// this one sealed, by a time that a majority's clocks had not yet passed. A frame's own date is only its leader's estimate.
type Milestone struct {
	Time    int64 // Milliseconds since 1970.
	Entries Index
	Segment Segment
}

// ClockQuery asks a voter for a ClockReading.
type ClockQuery struct{ ID uint64 }

// ClockReading is the sender's wall clock, in milliseconds since 1970, as it got the query with this ID.
type ClockReading struct {
	ID   uint64
	Time int64
}

func (*Milestone) commandTag() uint8 { return tagMilestone }
func (*ClockQuery) bodyTag() uint8   { return tagClockQuery }
func (*ClockReading) bodyTag() uint8 { return tagClockReading }

func (m *Milestone) Fields(c *Codec) {
	Int(c, &m.Time)
	Uint(c, &m.Entries)
	Uint(c, &m.Segment)
}

func (q *ClockQuery) Fields(c *Codec) { Uint(c, &q.ID) }

func (r *ClockReading) Fields(c *Codec) {
	Uint(c, &r.ID)
	Int(c, &r.Time)
}
