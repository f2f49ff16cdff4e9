package wire

import "tideline/internal/core/base/prefetch"

// UserBundle is an AppendBundle with the sender of each write. It is the unit in which writes pass from a listener or a proxy to the
// leader's turn, and in which they are answered.
type UserBundle struct {
	AppendBundle
	Admission Admission // By which the door judged them all.
	Senders   []Sender  // One for each write.
	Weight    int       // Of all the writes.
	Heaviest  int
	// Refusals, if it is not nil, has one for each write that a relay had no right to pass on. The receiver's connection sets it.
	Refusals []*Result
	Found    FoundRows

	// Door is the maker's own. If it is not nil, the replica leaves the making of replies to the door, and gives the bundle back.
	Door any
	// Unspent is the replica's count of the writes that it still needs.
	Unspent int
}

// Sender is where a write's result must go.
type Sender struct {
	Connection uint64 // The client's, to the node that took the write. The leader shares its time fairly among connections.
	ID         RequestID
	Weight     int // It is not encoded.
}

// BundleOf makes a bundle of one write. An append must have passed its Check.
func BundleOf(connection uint64, write Write) *UserBundle {
	b := new(UserBundle)
	b.Reset(UserOf(write))
	b.Add(connection, write)
	return b
}

// Reset is AppendBundle's.
func (b *UserBundle) Reset(user string) {
	b.AppendBundle.Reset(user)
	b.Admission, b.Senders, b.Weight, b.Heaviest, b.Found = Admission{}, b.Senders[:0], 0, 0, FoundRows{}
}

// Add is AppendBundle's.
func (b *UserBundle) Add(connection uint64, write Write) (kept bool) {
	b.Senders = append(b.Senders, Sender{Connection: connection, ID: write.Routing().ID})
	b.weigh(len(b.Senders)-1, write)
	return b.AppendBundle.Add(write)
}

func (b *UserBundle) weigh(i int, write Write) {
	weight := Weight(write)
	b.Senders[i].Weight = weight
	b.Weight += weight
	b.Heaviest = max(b.Heaviest, weight)
}

// Prefetch asks for the start of each array that the leader decides by. Another processor has just written them.
func (b *UserBundle) Prefetch() {
	const writes = 16
	prefetch.Slice(b.Senders, writes)
	prefetch.Slice(b.starts, writes)
	prefetch.Slice(b.rows, writes*RowBytes)
	prefetch.Text(b.names.String())
}

// Whole is the writes that have no plain row.
func (b *UserBundle) Whole() []Write { return b.whole }

// IsPlain reports whether every write is a plain append.
func (b *UserBundle) IsPlain() bool { return len(b.whole) == 0 }

// Refuse sets one of the Refusals.
func (b *UserBundle) Refuse(i int, refusal *Result) {
	if b.Refusals == nil {
		b.Refusals = make([]*Result, b.Len())
	}
	b.Refusals[i] = refusal
}

// part is some of the writes, under other senders. It shares the bundle's memory, and is only for encoding.
func (b *UserBundle) part(from int, senders []Sender) *UserBundle {
	to := from + len(senders)
	first, end := b.starts[from], b.starts[to]
	part := &UserBundle{Admission: b.Admission, Senders: senders}
	part.owner, part.rows = b.owner, b.rows[first.rows*RowBytes:end.rows*RowBytes]
	part.payload, part.whole = b.payload[first.payload:end.payload], b.whole[first.whole:end.whole]
	part.names.WriteString(b.names.String()[first.names:end.names])
	return part
}

// weighDecoded reports whether the writes are what their sender may forward. A replica has checked its clients' appends, and
// replicas do not lie. A relay is trusted less, so its are checked again.
func (b *UserBundle) weighDecoded(from NodeID) bool {
	if from.IsRelay() {
		areOwners := true
		return b.Verify(func(i int, write Write) {
			b.weigh(i, write)
			areOwners = areOwners && UserOf(write) == b.owner
		}) && areOwners
	}
	for i := range b.Len() {
		b.weigh(i, b.Write(i))
	}
	return true
}

func (b *UserBundle) Fields(c *Codec) {
	b.AppendBundle.Fields(c)
	b.Admission.Fields(c)
	if c.decoding && !c.failed {
		b.Senders = make([]Sender, b.Len())
	}
	c.Require(b.Len() > 0)
	for i := range b.Senders {
		Uint(c, &b.Senders[i].Connection)
		Uint(c, &b.Senders[i].ID)
	}
}
