package state

import (
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

const (
	clientRowBytes     = 64
	producerRowBytes   = 96
	expiredStreamBytes = 32
)

func clientCharge(id string) quota.Usage {
	charge := quota.Usage{quota.ClientCount: 1, quota.StateBytes: clientRowBytes + int64(len(id))}
	if wire.IsIssued(id) {
		charge[quota.IssuedCount] = 1
		charge[quota.ExpirableBytes] = charge[quota.StateBytes]
	}
	return charge
}

func producerCharge(key string) quota.Usage {
	size := producerRowBytes + int64(len(key))
	return quota.Usage{quota.ProducerCount: 1, quota.StateBytes: size, quota.ExpirableBytes: size}
}

// SnapshotBytes is about what the rows take in a snapshot, going by their charges.
func (s *State) SnapshotBytes() int {
	const resultBytes = 16
	return s.streams.Bytes() + s.older.Bytes() + int(s.accounts.Total[quota.StateBytes]+resultBytes*s.accounts.Total[quota.ExtraResults])
}

// HasSeveralUsers reports whether more than one named user has had a row.
func (s *State) HasSeveralUsers() bool { return len(s.accounts.List[quota.Anonymous+1:]) > 1 }
