package spending

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
)

const (
	// mostAuthors is how many an era names. Any other wrote too little of it to be near its share.
	mostAuthors = 64
	// erasOfALength is how many are kept before two are merged, so their number grows with the logarithm of the log.
	erasOfALength = 3
)

// Authorship says who wrote each part of the log, the more coarsely the older it is. Snapshots keep it, so that a replica which
// has not applied those frames can begin its Spending from it. It begins with the first change of users that is of state version 6.
// So replicas agree on it whichever checkpoints they were upgraded from.
type Authorship struct {
	Begun bool
	eras  []era  // Oldest first, up to the open segment. Never changed in place.
	Open  Counts // In that segment.
}

// era is a run of sealed segments.
type era struct {
	segments int64
	authors  []author
}

type author struct {
	Spender
	bytes int64
}

// Recall starts some counts again from the open segment and up to so many before it. It returns how many it knew of.
func (a *Authorship) Recall(into *Counts, segments int64) (recalled int64) {
	into.Forgive()
	into.HasGap = false
	into.addAll(a.Open.authors())
	for _, era := range slices.Backward(a.eras) {
		taken := min(era.segments, segments-recalled)
		for _, author := range era.authors {
			*into.countOf(author.Spender) += author.bytes / era.segments * taken
		}
		recalled += taken
	}
	return recalled
}

func (a *Authorship) Settle(b *bill, frame wire.Frame) {
	if a.Open.Settle(b, frame); frame.End().Segment() == frame.Start().Segment() {
		return
	}
	eras := append(slices.Clone(a.eras), newEra(1, a.Open.authors()))
	for at := len(eras) - 1; at >= erasOfALength && eras[at].segments == eras[at-erasOfALength].segments; {
		at -= erasOfALength
		eras = slices.Replace(eras, at, at+2, newEra(2*eras[at].segments, slices.Concat(eras[at].authors, eras[at+1].authors)))
	}
	a.eras, a.Open = eras, Counts{}
}

func newEra(segments int64, parts []author) era {
	var sums Counts
	sums.addAll(parts)
	authors := sums.authors()
	slices.SortStableFunc(authors, func(a, b author) int { return cmp.Compare(b.bytes, a.bytes) })
	return era{segments, slices.Clone(authors[:min(len(authors), mostAuthors)])}
}

func (a *Authorship) Freeze() Authorship {
	frozen := Authorship{Begun: a.Begun, eras: a.eras}
	frozen.Open.addAll(a.Open.authors())
	return frozen
}

func (a *Authorship) Fields(c *wire.Codec) {
	c.Bool(&a.Begun)
	wire.List(c, &a.eras)
	open := a.Open.authors()
	if wire.List(c, &open); c.Decoding() {
		a.Open.addAll(open)
	}
}

func (e *era) Fields(c *wire.Codec) {
	wire.Int(c, &e.segments)
	c.Require(e.segments > 0)
	wire.List(c, &e.authors)
}

func (a *author) Fields(c *wire.Codec) {
	c.Text(&a.User)
	c.Bool(&a.Groups)
	wire.Int(c, &a.bytes)
	c.Require(a.bytes >= 0)
}
