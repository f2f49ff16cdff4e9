package state

import "tideline/internal/core/state/quota"

// SnapshotBytes is about what the rows take in a snapshot, going by their charges.
func (s *State) SnapshotBytes() int {
	const resultBytes = 16
	return s.streams.Bytes() + s.older.Bytes() + int(s.accounts.Total[quota.StateBytes]+resultBytes*s.accounts.Total[quota.ExtraResults])
}

// HasSeveralUsers reports whether more than one named user has had a row.
func (s *State) HasSeveralUsers() bool { return len(s.accounts.List[quota.Anonymous+1:]) > 1 }
