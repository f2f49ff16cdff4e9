package state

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

// authorship says who wrote each part of the log, the more coarsely the older it is. Snapshots keep it, so that a replica which
// has not applied those frames can begin its Spending from it. It begins with the first change of users that is of state version 6.
// So replicas agree on it whichever checkpoints they were upgraded from.
type authorship struct {
	begun bool
	eras  []era    // Oldest first, up to the open segment. Never changed in place.
	open  Spending // In that segment.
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

// LacksAuthors reports whether the record is known not to have begun. It is away while the state is lent.
func LacksAuthors(s *State) bool { return !s.isLent && !s.authorship.begun }

// RecallSpending starts the counts again from the open segment and up to so many before it. It returns how many it knew of.
func RecallSpending(s *State, segments int64) (recalled int64) {
	s.Spending.Forgive()
	s.Spending.HasGap = false
	s.Spending.addAll(s.authorship.open.authors())
	for _, era := range slices.Backward(s.authorship.eras) {
		taken := min(era.segments, segments-recalled)
		for _, author := range era.authors {
			*s.Spending.countOf(author.Spender) += author.bytes / era.segments * taken
		}
		recalled += taken
	}
	return recalled
}

func (a *authorship) settle(b *bill, frame wire.Frame) {
	if a.open.settle(b, frame); frame.End().Segment() == frame.Start().Segment() {
		return
	}
	eras := append(slices.Clone(a.eras), newEra(1, a.open.authors()))
	for at := len(eras) - 1; at >= erasOfALength && eras[at].segments == eras[at-erasOfALength].segments; {
		at -= erasOfALength
		eras = slices.Replace(eras, at, at+2, newEra(2*eras[at].segments, slices.Concat(eras[at].authors, eras[at+1].authors)))
	}
	a.eras, a.open = eras, Spending{}
}

func newEra(segments int64, parts []author) era {
	var sums Spending
	sums.addAll(parts)
	authors := sums.authors()
	slices.SortStableFunc(authors, func(a, b author) int { return cmp.Compare(b.bytes, a.bytes) })
	return era{segments, slices.Clone(authors[:min(len(authors), mostAuthors)])}
}

func (a *authorship) freeze() authorship {
	frozen := authorship{begun: a.begun, eras: a.eras}
	frozen.open.addAll(a.open.authors())
	return frozen
}

func (a *authorship) Fields(c *wire.Codec) {
	c.Bool(&a.begun)
	wire.List(c, &a.eras)
	open := a.open.authors()
	if wire.List(c, &open); c.Decoding() {
		a.open.addAll(open)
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
