package wire

import "slices"

// GiveUp records the operator's word that no copy of a part of the log is left. Replicas then stop waiting for it.
type GiveUp struct{ Span }

// GiveUpRequest asks for a GiveUp. Asking for what is already so succeeds, which makes it safe to retry.
type GiveUpRequest struct {
	Route
	Span Span
}

const tagGiveUp, tagGiveUpRequest = 48, 48

func (*GiveUp) commandTag() uint8        { return tagGiveUp }
func (*GiveUpRequest) messageTag() uint8 { return tagGiveUpRequest }

func (r *GiveUpRequest) Fields(c *Codec) {
	r.code(c)
	r.Span.Fields(c)
}

// Spans is some parts of the log, in any order. They may overlap.
type Spans []Span

// Skip is the first position from this one on that is in none of the spans.
func (ss Spans) Skip(at Position) Position {
	for {
		found := slices.IndexFunc(ss, func(s Span) bool { return s.From <= at && at < s.To })
		if found < 0 {
			return at
		}
		at = ss[found].To
	}
}

// Overlaps reports whether any position from one up to another is in a span.
func (ss Spans) Overlaps(from, to Position) bool {
	return slices.ContainsFunc(ss, func(s Span) bool { return s.From < to && from < s.To })
}

// BytesIn is how many of a segment's positions are in a span.
func (ss Spans) BytesIn(segment Segment) (total uint64) {
	end := (segment + 1).Start()
	for at := segment.Start(); at < end; {
		after := min(ss.Skip(at), end)
		total += uint64(after - at)
		at = end
		for _, s := range ss {
			if s.From > after {
				at = min(at, s.From)
			}
		}
	}
	return total
}

// Shared is the parts that both have.
func (ss Spans) Shared(others Spans) (shared Spans) {
	for _, s := range ss {
		for _, other := range others {
			if both := (Span{max(s.From, other.From), min(s.To, other.To)}); both.From < both.To {
				shared = append(shared, both)
			}
		}
	}
	return shared
}
