package wire

// A rescue loses the end of the log, and clients may still hold indexes and offsets from there. So the new cluster's numbers leap
// over all of those: index 3 is followed by 2,000,000,000,003. Each stream's offsets do the same at its next append, even if it has
// had none. The numbers in between name nothing, and a read that starts at one gets every entry after it.
//
// A leap is always a multiple of LeapUnit, so anyone can count entries across it without knowing where it is.
// See journal/decisions/archive/numbers-leap-at-a-rescue.md.

// LeapUnit is more entries than the lost part of a log can have had: 77 days of 150,000 a second.
const LeapUnit = 1_000_000_000_000

// Floor is a multiple of LeapUnit, below which a rescued cluster gives out no index or offset. It is 0 before the first rescue.
type Floor uint64

// HighestFloor leaves room below 2^52, so that every index is exact in JSON and none is taken for a time.
const HighestFloor Floor = 4000 * LeapUnit

// FloorAbove is the lowest floor that lies more than a LeapUnit above a number.
func FloorAbove[N ~uint64](number N) Floor { return Floor(number/LeapUnit+2) * LeapUnit }

// Lift is the number that the next entry gets, in a log or a stream that ends here.
func Lift[N ~uint64](floor Floor, end N) N {
	if end >= N(floor) {
		return end
	}
	return N(floor) + end%LeapUnit
}

// Adjoins reports whether nothing but leaps lies between the end of one entry and the start of another.
func Adjoins[N ~uint64](end, start N) bool { return start >= end && (start-end)%LeapUnit == 0 }

// Between is how many entries lie between two offsets of a stream. It is exact where no leap can lie between them, and so always
// in a log that has not been rescued. Otherwise it is Distance.
func (f Floor) Between(from, until Offset) Offset {
	if from >= Offset(f) {
		return until - min(from, until)
	}
	return Distance(from, until)
}

// Distance is how many entries lie between two indexes, or two offsets of a stream, as long as that is under half a LeapUnit.
// From a number that names nothing it is too low. So a span that may be a long part of the log's life needs a Between instead.
func Distance[N ~uint64](from, until N) N {
	if distance := (until - from) % LeapUnit; from < until && (distance < LeapUnit/2 || until-from < LeapUnit) {
		return distance
	}
	return 0
}

// Rescue is where a log passed to another cluster: that one's first term, where the kept entries end, and its floor.
type Rescue struct {
	Term  Term
	Index Index
	Floor Floor // It is 0 if a release before the leaps made the rescue.
}

func (r *Rescue) Fields(c *Codec) {
	Uint(c, &r.Term)
	Uint(c, &r.Index)
	if c.Since(7) {
		Uint(c, &r.Floor)
	}
}

// Rescues is those of a log, in order. It is never changed in place.
type Rescues []Rescue

// Floor is that of the last.
func (rs Rescues) Floor() Floor {
	if len(rs) == 0 {
		return 0
	}
	return rs[len(rs)-1].Floor
}

// Skip is the first index from this one on that no rescue has leapt over.
func (rs Rescues) Skip(index Index) Index {
	for _, r := range rs {
		if index >= r.Index {
			index = max(index, Lift(r.Floor, r.Index))
		}
	}
	return index
}

// Rewind is where the last entry before an index ends.
func (rs Rescues) Rewind(index Index) Index {
	for i := len(rs) - 1; i >= 0; i-- {
		if r := rs[i]; index <= Lift(r.Floor, r.Index) {
			index = min(index, r.Index)
		}
	}
	return index
}

// Count is how many entries have been appended before an index.
func (rs Rescues) Count(index Index) uint64 {
	count := index
	for _, r := range rs {
		count -= min(index, Lift(r.Floor, r.Index)) - min(index, r.Index)
	}
	return uint64(count)
}

// Between is Distance for two indexes, and is exact whatever they are.
func (rs Rescues) Between(from, until Index) uint64 {
	return rs.Count(until) - rs.Count(min(from, until))
}
