package parts

import "tideline/internal/core/state/quota"

// Limits say what a planner refuses, and when it does its housekeeping.
type Limits struct {
	IndexFanout      int
	LoosePointers    int
	IssuedClients    int
	ClientIdleMillis int64
	Quotas           quota.Quotas
	WideBatches      int // An append with more needs a Placement, unless this is 0.
	WholeTxnBytes    int // A larger transaction is published in pieces.
	// GenerationBytes is the memory at which the young rows of streams become the older, or 0 for never. Files have about RowFileBytes.
	GenerationBytes, RowFileBytes int
	ShelfBytes                    int // For all the issued IDs and producers that have left memory.
	// DeleteOld says that this replica is set to delete old segments, once they have reached LeastAgeMillis.
	DeleteOld      bool
	LeastAgeMillis int64
	KeepsTrail     bool // The cluster has users, and so an audit trail.
}

// PressedIdleDivisor gives how long a row must be idle to expire early. At the default it is over five minutes, and a
// Kafka producer gives up its retries after two.
const PressedIdleDivisor = 256

// SweepRows is how many rows one step of a sweep looks at, so that none is slow however large the tables are.
const SweepRows = 64
