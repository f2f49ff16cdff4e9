package wire

import "cmp"

// Format numbers all that nodes store and say to each other. The log records the cluster's, and only SetFormat raises it. So a
// release can join the cluster of the one before, and be taken back, until an operator finalizes. CONTRIBUTING.md says how to
// change a format, and journal/decisions/operating/rolling-upgrades.md why it is done so.
type Format uint32

const (
	// BaseFormat is that of a log which records none. It is also, for good, that of any bytes which state no format: clients'
	// messages, commands, rows, anchors and the archive's small objects. So no gated field can reach those by mistake.
	BaseFormat Format = 7
	// OldestFormat is the oldest that this release writes, which is the newest of the release before. Older data is converted.
	OldestFormat Format = 8
	// NewestFormat is the newest that this release knows. It is at most OldestFormat+1.
	NewestFormat Format = 9
)

// Release is the program that a node runs.
type Release struct {
	Name   string // Such as "0.2.0".
	Newest Format
}

const maxReleaseNameBytes = 64

func (r *Release) Fields(c *Codec) {
	c.Text(&r.Name)
	c.Require(len(r.Name) <= maxReleaseNameBytes)
	Uint(c, &r.Newest)
}

// Gated is a command, a peer's body or a write that the release before does not know. A node refuses such a write, and must
// not log or send the others, until the cluster has that format.
type Gated interface{ FirstFormat() Format }

// FormatOf is the oldest format that has a command, a body or a write.
func FormatOf(value Value) Format {
	if gated, is := value.(Gated); is {
		return gated.FirstFormat()
	}
	return BaseFormat
}

// Since reports whether the data has the fields that a format added.
func (c *Codec) Since(format Format) bool { return cmp.Or(c.format, BaseFormat) >= format }

// SetFormat is the command that raises the cluster's format. It never lowers it.
type SetFormat struct{ Format Format }

// FinalizeRequest asks for a SetFormat, which is refused as Unsafe unless every node runs a release that knows the format.
// Asking for what is already so succeeds.
type FinalizeRequest struct {
	Route
	Ticket Ticket
	Format Format
}

const tagSetFormat, tagFinalizeRequest = 128, 128

func (*SetFormat) commandTag() uint8       { return tagSetFormat }
func (*FinalizeRequest) messageTag() uint8 { return tagFinalizeRequest }

func (s *SetFormat) Fields(c *Codec) { Uint(c, &s.Format) }

func (r *FinalizeRequest) Fields(c *Codec) {
	r.code(c)
	r.Ticket.Fields(c)
	Uint(c, &r.Format)
}

// Laggard is the node with the oldest release among some relays and gateways. It is zero for none.
type Laggard struct {
	Node   NodeID
	Newest Format // Of its release.
}

// With is the older of two.
func (l Laggard) With(other Laggard) Laggard {
	if l.Node == 0 || other.Node != 0 && other.Newest < l.Newest {
		return other
	}
	return l
}

func (l *Laggard) Fields(c *Codec) {
	Uint(c, &l.Node)
	Uint(c, &l.Newest)
}
