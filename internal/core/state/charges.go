package state

import (
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// A row is charged for its name and for about what the rest of it takes in a snapshot once it is in steady use. So a row
// is paid for when it is made, and using it is never refused.
const (
	streamRowBytes          = 48
	clientRowBytes          = 64
	producerRowBytes        = 96
	topicRowBytes           = 16
	expiredStreamBytes      = 32
	partitionBytes          = 8
	groupRowBytes           = 16
	committedOffsetRowBytes = 32
)

func streamCharge(name string) quota.Usage {
	return quota.Usage{quota.StreamCount: 1, quota.StreamBytes: streamRowBytes + int64(len(name))}
}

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

// topicCharge covers a start for each partition, so that to trim or delete a topic costs nothing more.
func topicCharge(name string, topic wire.Topic) quota.Usage {
	starts := max(len(topic.Starts), int(topic.Partitions))
	return quota.Usage{quota.PartitionCount: int64(topic.Partitions), quota.StateBytes: int64(topicRowBytes + len(name) + partitionBytes*starts + topic.Settings.Size())}
}

func groupDataCharge(bytes int) quota.Usage {
	return quota.Usage{quota.GroupBytes: int64(bytes), quota.StateBytes: int64(bytes)}
}

func emptyGroupCharge(name string) quota.Usage {
	charge := groupDataCharge(groupRowBytes + len(name))
	charge[quota.GroupCount] = 1
	return charge
}

// committedOffsetCharge is nothing for a committed offset that only removes another.
func committedOffsetCharge(committedOffset wire.CommittedOffset) quota.Usage {
	if committedOffset.IsEmpty() {
		return quota.Usage{}
	}
	charge := groupDataCharge(committedOffsetRowBytes + len(committedOffset.Topic) + len(committedOffset.Note))
	charge[quota.OffsetCount] = 1
	return charge
}

// SnapshotBytes is about what the rows take in a snapshot, going by their charges.
func (s *State) SnapshotBytes() int {
	const resultBytes = 16
	return s.streams.Bytes() + s.older.Bytes() + int(s.accounts.Total[quota.StateBytes]+resultBytes*s.accounts.Total[quota.ExtraResults])
}

// HasSeveralUsers reports whether more than one named user has had a row.
func (s *State) HasSeveralUsers() bool { return len(s.accounts.List[quota.Anonymous+1:]) > 1 }
