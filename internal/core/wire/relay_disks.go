package wire

// RelayDisks sums up what some relays have on their disks. It goes up the tree, so that the replicas can answer for relays at which
// an operator will not log in. It is zero for no relay.
type RelayDisks struct {
	Any   bool
	Wiped uint64 // How many erasures have left all of them.
	// Held runs from the oldest to the newest log that any has without a gap. Between two that lie far apart, none may have it.
	Held Span
}

// With sums up both. A relay may be in each.
func (d RelayDisks) With(other RelayDisks) RelayDisks {
	switch {
	case !other.Any:
		return d
	case !d.Any:
		return other
	case d.Held == Span{}:
		d.Held = other.Held
	case other.Held != Span{}:
		d.Held = Span{From: min(d.Held.From, other.Held.From), To: max(d.Held.To, other.Held.To)}
	}
	d.Wiped = min(d.Wiped, other.Wiped)
	return d
}

func (d *RelayDisks) Fields(c *Codec) {
	c.Bool(&d.Any)
	Uint(c, &d.Wiped)
	Uint(c, &d.Held.From)
	Uint(c, &d.Held.To)
}
