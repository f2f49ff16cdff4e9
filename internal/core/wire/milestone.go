package wire

const tagMilestoneV1, tagMilestone = 106, 144

const tagClockQuery, tagClockReading = 104, 105

// Moment is a time by two measures, in milliseconds. Nothing is old unless both say so, so no wrong clock alone removes anything.
type Moment struct {
	Time int64 // Since 1970, by the voters' wall clocks.
	// Uptime is what the log's leaders have counted on their steady clocks, from any origin. It stands still while none runs.
	Uptime int64
}

// Milestone is the command that dates the log for retention. It says that so many entries had been saved, and the segments before
// this one sealed, by a moment that a majority's clocks had not yet passed. A frame's own date is only its leader's estimate.
type Milestone struct {
	Moment
	Entries Index
	Segment Segment
	v1      bool
}

// IsV1 reports whether it was logged without an uptime. Its time then stands for that.
func (m *Milestone) IsV1() bool { return m.v1 }

// ClockQuery asks a voter for a ClockReading.
type ClockQuery struct{ ID uint64 }

// ClockReading is the sender's wall clock, in milliseconds since 1970, as it got the query with this ID.
type ClockReading struct {
	ID   uint64
	Time int64
}

func (m *Milestone) commandTag() uint8 {
	if m.v1 {
		return tagMilestoneV1
	}
	return tagMilestone
}

func (*ClockQuery) bodyTag() uint8   { return tagClockQuery }
func (*ClockReading) bodyTag() uint8 { return tagClockReading }

func (m *Milestone) Fields(c *Codec) { m.CodeAs(c, m.v1) }

// CodeAs is Fields for a state, whose own version says whether it has uptimes.
func (m *Milestone) CodeAs(c *Codec, lacksUptime bool) {
	Int(c, &m.Time)
	Uint(c, &m.Entries)
	Uint(c, &m.Segment)
	if !lacksUptime {
		Int(c, &m.Uptime)
	} else if c.Decoding() {
		m.Uptime = m.Time
	}
}

func (q *ClockQuery) Fields(c *Codec) { Uint(c, &q.ID) }

func (r *ClockReading) Fields(c *Codec) {
	Uint(c, &r.ID)
	Int(c, &r.Time)
}
