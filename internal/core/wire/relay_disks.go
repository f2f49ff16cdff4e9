package wire

import (
	"math"
	"slices"
)

// RelayDisks sums up what some relays have on their disks. It goes up the tree, so that the replicas can answer for relays at which
// an operator will not log in. It is zero for no relay.
type RelayDisks struct {
	Any    bool
	Wiped  uint64   // How many erasures are known to have left all of them.
	Held   Held     // By any of them.
	Relays RelaySet // Which they are.
}

// With sums up both. A relay may be in each.
func (d RelayDisks) With(other RelayDisks) RelayDisks {
	switch {
	case !other.Any:
		return d
	case !d.Any:
		return other
	}
	d.Wiped, d.Held = min(d.Wiped, other.Wiped), d.Held.With(other.Held)
	d.Relays = d.Relays.With(other.Relays)
	return d
}

// Held is the parts of the log that some disks have: a span, less its gaps. It is never changed in place.
type Held struct {
	Span Span
	Gaps Spans
}

// maxHeldGaps bounds a Held, which counts any further gaps as held.
const maxHeldGaps = 64

// NewHeld is a span, less some gaps.
func NewHeld(span Span, gaps Spans) Held { return Held{span, gaps[:min(len(gaps), maxHeldGaps)]} }

// HasAnyOf reports whether some part of a span is held.
func (h Held) HasAnyOf(span Span) bool {
	return h.Gaps.Skip(max(span.From, h.Span.From)) < min(span.To, h.Span.To)
}

// With is what either has.
func (h Held) With(other Held) Held {
	switch a, b := h.Span, other.Span; {
	case b.From >= b.To:
		return h
	case a.From >= a.To:
		return other
	case len(h.Gaps)+len(other.Gaps) == 0 && a.From <= b.To && b.From <= a.To:
		return Held{Span: Span{min(a.From, b.From), max(a.To, b.To)}}
	default:
		hull := Span{min(a.From, b.From), max(a.To, b.To)}
		return NewHeld(hull, h.lacks().Shared(other.lacks()).Shared(Spans{hull}))
	}
}

func (h Held) lacks() Spans {
	return slices.Concat(Spans{{To: h.Span.From}}, h.Gaps, Spans{{From: h.Span.To, To: math.MaxUint64}})
}

func (d *RelayDisks) Fields(c *Codec) {
	c.Bool(&d.Any)
	Uint(c, &d.Wiped)
	d.Held.Fields(c)
	d.Relays.Fields(c)
}

func (h *Held) Fields(c *Codec) {
	h.Span.Fields(c)
	List(c, (*[]Span)(&h.Gaps))
}
