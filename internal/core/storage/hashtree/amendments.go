package hashtree

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
)

// MostAmendments bounds them at under 2 MiB of the state.
const MostAmendments = 1 << 14

func (f *Forest) findAmendment(segment wire.Segment) (at int, found bool) {
	return slices.BinarySearchFunc(f.Amendments, segment, func(a wire.Amendment, segment wire.Segment) int { return cmp.Compare(a.Segment, segment) })
}

// AmendmentOf finds a segment's, if it has one.
func (f *Forest) AmendmentOf(segment wire.Segment) (wire.Amendment, bool) {
	if at, found := f.findAmendment(segment); found {
		return f.Amendments[at], true
	}
	return wire.Amendment{}, false
}

// Amend adds some, in place of any for the same segments. It forgets those of the deleted segments that no page needs.
func (f *Forest) Amend(amendments []wire.Amendment, deleted wire.Segment) {
	f.Amendments = slices.DeleteFunc(slices.Clone(f.Amendments), func(a wire.Amendment) bool { return a.Segment+Fanout < deleted })
	for _, next := range amendments {
		if at, found := f.findAmendment(next.Segment); found {
			f.Amendments[at] = next
		} else {
			f.Amendments = slices.Insert(f.Amendments, at, next)
		}
	}
}

// Settle notes that every amended object has been replaced.
func (f *Forest) Settle() {
	f.Amendments = slices.Clone(f.Amendments)
	for i := range f.Amendments {
		f.Amendments[i].Former = wire.Hash{}
	}
}
