package state

import "tideline/internal/core/state/quota"

// SnapshotBytes is about what the rows take in a snapshot, going by their charges.
func (s *State) SnapshotBytes() int {
	const resultBytes = 16
	return s.Streams.Young.Bytes() + s.Streams.Older.Bytes() + int(s.accounts.Total[quota.StateBytes]+resultBytes*s.accounts.Total[quota.ExtraResults])
}

// HasSeveralUsers reports whether more than one named user has had a row.
func (s *State) HasSeveralUsers() bool { return len(s.accounts.List[quota.Anonymous+1:]) > 1 }

// RecallSpending starts the counts again from the open segment and up to so many before it. It returns how many it knew of.
func RecallSpending(s *State, segments int64) (recalled int64) {
	return s.authorship.Recall(&s.Spending, segments)
}

// LacksAuthors reports whether the record is known not to have begun. It is away while the state is lent.
func LacksAuthors(s *State) bool { return !s.isLent && !s.authorship.Begun }
