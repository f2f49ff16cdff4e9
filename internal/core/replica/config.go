package replica

import (
	"time"

	"tideline/internal/core/base/timing"
	"tideline/internal/core/relay"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Config is what an operator decides about one replica.
type Config struct {
	Cluster wire.ClusterID
	Node    wire.NodeID
	// Release is the program. Only the simulator, which also plays the release before, gives it a Newest other than 0.
	Release wire.Release
	// Seeds are replicas to call on while the directory holds no membership. They confer no votes.
	Seeds []wire.NodeID
	// Self is how the node is found. Follow is the source that a relay prefers: a replica, an earlier relay, or 0.
	Self   wire.Member
	Follow wire.NodeID
	// Zone is where the node stands. Bytes cost more between zones than within one, and a whole zone may fail.
	Zone string
	// LeaderZones are where the leader should be, the best first.
	LeaderZones []string
	// Relays is the last Effects.Relays of an earlier run, if the driver has kept that.
	Relays []wire.RelaySeen
	// StrictRecovery waits, instead of resuming, when the replicas in touch cannot rule out a rolled-back disk.
	// It is the default. config.Config says what turning it off gains, and where the journal has it. So it does for
	// RetainBytes, DeleteOld and Format, which are RetainMB, DeleteOld and Prewarm there.
	StrictRecovery bool
	// Anchor is the latest that the driver has kept of earlier runs, and is zero if that is missing. It is nil only for
	// a relay, on which nothing rests, and for a driver whose disks are never rolled back.
	Anchor *store.Anchor
	// OtherAnchor is what the archive says of a different anchor of this replica, if anything.
	OtherAnchor store.Anchor
	// AnchorIsArchived says that the driver copies the Anchor to the archive, and gives jobs store.Devices.ArchivedAnchor.
	AnchorIsArchived bool
	// MemoryMark is the last that an earlier run left under this kernel, and is zero if there is none. It is nil if the driver
	// keeps none. A driver that keeps one must keep the Anchor too.
	MemoryMark *MemoryMark
	// VMGeneration was read before the disk, the anchor and the mark were.
	VMGeneration VMGeneration
	// AnchorSharesDevice is only passed on to the operator.
	AnchorSharesDevice bool
	// OneDevice is that, outside a trial. The word that no machine was restored then does not cover this replica's disk.
	OneDevice bool
	// Secret is random text from the driver, fresh for each run, from which the key of the proofs of commits may be made.
	Secret string
	// ProofKeyGeneration is raised to replace that key. See raft/recovery_witness.go.
	ProofKeyGeneration uint32
	// FirstUsers are those of the node's file, in the order of their names, or nil without security. A leader puts them in a log
	// that has none, and again whenever UsersGeneration has been raised.
	FirstUsers      []*wire.User
	UsersGeneration uint32
	// DrivesFanout says that the driver runs the fan-out stage (NewFanout), as the host and the simulator do, so that readers
	// delay no acknowledgement. Otherwise Flush runs it, which suits a driver with one thread. See journal/decisions/reads/fanout-stage.md.
	DrivesFanout bool
	// HasArchive says that jobs will be given an archive.
	HasArchive bool
	// SealAfter is how long an entry may wait in the open segment before that is sealed for the archive, or 0 for any time.
	SealAfter time.Duration
	// RetainBytes is about how much of the newest log to keep on this disk; 0 keeps everything. Older segments are
	// dropped once they are archived, or with DeleteOld, given up for good.
	RetainBytes int64
	DeleteOld   bool
	// FillRate is the bytes a second at which older log is filled in, or 0 for a pace that follows the load.
	FillRate int64
	// ArchiveBytes and ArchiveAge are how much of the newest log the archive keeps at least. With neither it keeps everything.
	ArchiveBytes int64
	ArchiveAge   time.Duration
	// KeepsYoung applies Timing.LeastAge even to a log that shows no more than one user.
	KeepsYoung bool
	// Format has a new replica write out the room for what it will retain, while it is idle.
	Format bool

	Quotas quota.Quotas
	Limits Limits
	Timing Timing
}

// keptSegments is about how many segment files the replica will settle at, or 0 if it is to format none.
func (c Config) keptSegments() int {
	if !c.Format || !c.retains() {
		return 0
	}
	return c.retainedSegments() - 1 // While the archive keeps up, only one waits for it.
}

// retains reports whether old segments are dropped.
func (c Config) retains() bool { return c.RetainBytes != 0 && (c.HasArchive || c.DeleteOld) }

func (c Config) retainedSegments() int {
	const beyondRetention = 6 // The one being written, the spare ones, and those that wait for the archive.
	return int(c.RetainBytes/int64(c.Limits.SegmentBytes)) + beyondRetention
}

// sealPause is short on a relay, whose frames wait behind the seals that save its proofs. A replica's frames wait for none, and
// each seal's syncs would slow theirs.
func (c *Config) sealPause() time.Duration {
	if c.Node.IsRelay() {
		return 8 * time.Millisecond
	}
	return 50 * time.Millisecond
}

// flushesInFlight keeps a disk busy while the last flush's acknowledgement is on its way. Together they carry a follower's window.
const flushesInFlight = 4

// Limits are the sizes of things. The simulator shrinks them so that every boundary is met often.
type Limits struct {
	SegmentBytes      int // A segment ends with the frame that reaches this size.
	FrameBytes        int // A frame ends with the command that reaches this size. It also bounds a bundle.
	FramesInFlight    int // With this many uncommitted frames, only a full one is sealed.
	UncommittedBytes  int // The leader seals nothing beyond this, nor beyond this much unsynced.
	WindowBytes       int // Unacknowledged bytes sent to one follower.
	UsualFlightBytes  int // What large writes may always have in flight, at a proxy or the leader. See package flow.
	CopiedBundleBytes int // A proxy copies a bundle of this size to every node. The leader sends the bytes of smaller ones.
	DirectRate        int // Bytes a second that a leader never sends to proxies, or 0 to send them all. See proxy.Offload.
	BundleCacheBytes  int // Copies of bundles that are kept for the frames that will refer to them.
	CacheBytes        int // Log kept in memory, or up to upkeep.CacheStretch times this. A follower further behind joins by snapshot.
	QueueBytes        int // Requests waiting for the leader. Beyond this the heaviest senders' are refused as busy.
	SliceBytes        int // Log that is applied at a stretch while writes may be waiting.
	DraftedBytes      int // A leader has another thread draft a round of this weight. With 0 it never does.
	LentAppends       int // A leader has its helper apply so many or more. With 0 it never does.
	WholeTxnBytes     int // A larger transaction is published in pieces. It is at most wire.MaxAppendBytes.
	WideBatches       int // An append with more batches is decided and applied in slices of this many.
	CheckpointBytes   int // Log between checkpoints, which bounds the work of a restart.
	ChunkBytes        int // One message of a snapshot, of old log, or of entries for a reader.
	DeliveryTurns     int // How many messages the reads that are keeping up may get in one DeliveryPause, before they are held.
	ConvoyReads       int // The fewest reads, waiting for the same part of the disk, that it is read whole for.
	ServedFetches     int // Requests for old log that are read at once. Relays may take half of them.
	UploadBytes       int // Segments that one replica uploads at once, which it holds in memory. It may always have two.
	MissingRanges     int // Stretches of missing log that are told apart, up to store.MaxRanges. The rest are joined.
	PackBytes         int // Entries that the cleaner copies in one frame.
	CleanerKeys       int // Keys that one pass of compaction holds, in about 50 bytes each.
	// BlankedSegments is the least log whose erasures are blanked, or 0 for none. A shorter one is as quickly collected, which frees its room too.
	BlankedSegments int
	IndexFanout     int // Postings in one block of a stream's index.
	LoosePostings   int // Postings held in memory, beyond three for each stream, before they are written out early.
	CachedRows      int // Rows of each of the state's tables that are kept decoded. 0 leaves that to the state.
	GenerationBytes int // Streams' rows in memory are a generation of this size, and a third of the next. With 0 none ever leaves.
	RowFileBytes    int // A file of the rows that have left, as merges make it.
	RowCacheBytes   int // For those files' filters and links, which take about 2.3 bytes a row.
	FetchedRows     int // Rows from the files that are remembered, at least.
	IssuedClients   int // Issued client IDs kept before those that have been idle for minutes leave memory.
	ShelfBytes      int // Such IDs and idle Kafka producers that the files keep. With 0 they expire instead.

	// WidensForSlowDisks doubles UncommittedBytes while a majority's syncs are slow, and lets each follower have all of that in flight.
	WidensForSlowDisks bool

	Tree relay.Shape
}

// Timing is how long things take. Promise 5 holds with the defaults.
type Timing struct {
	// Timers are those for the configured round trip. Elections use longer ones if they measure a longer round trip.
	timing.Timers

	DeliveryPause time.Duration // How long entries may be held for a crowd of readers that are keeping up.
	Checkpoint    time.Duration // A quiet log is checkpointed this long after it last was.
	ScrubPause    time.Duration // Between chunks that the scrub checks.
	PurgeWait     time.Duration // A quiet log keeps the objects of deleted segments this long, and is then sealed to be rid of them.
	ForebearWait  time.Duration // After a rescue, retention and compaction remove none of the old cluster's objects for this long.
	LateUpload    time.Duration // The archive may finish an upload this long after its sender has died.
	CleanPause    time.Duration // The cleaner leaves a record alone this long, and looks for dead segments this often.
	ClientIdle    time.Duration // An issued client ID expires after at least this long unused.
	LeastAge      time.Duration // DeleteOld gives up nothing younger, so that one user cannot push out another's entries.
}

// DefaultLimits suit a production machine.
func DefaultLimits() Limits {
	return Limits{
		SegmentBytes:      64 << 20,
		FramesInFlight:    128,
		FrameBytes:        256 << 10,
		UncommittedBytes:  32 << 20,
		WindowBytes:       16 << 20,
		UsualFlightBytes:  2 << 20,
		CopiedBundleBytes: 4 << 10,
		DirectRate:        1 << 20,
		BundleCacheBytes:  160 << 20,
		CacheBytes:        64 << 20,
		QueueBytes:        128 << 20,
		SliceBytes:        32 << 10,
		DraftedBytes:      224 << 10,
		LentAppends:       256,
		WholeTxnBytes:     wire.MaxAppendBytes,
		WideBatches:       2048,
		CheckpointBytes:   128 << 20,
		ChunkBytes:        1 << 20,
		DeliveryTurns:     384,
		ConvoyReads:       4,
		ServedFetches:     8,
		UploadBytes:       512 << 20,
		MissingRanges:     store.MaxRanges,
		PackBytes:         256 << 10,
		CleanerKeys:       1 << 20,
		BlankedSegments:   8,
		IndexFanout:       128,
		LoosePostings:     256 << 10,
		GenerationBytes:   96 << 20,
		RowFileBytes:      32 << 20,
		RowCacheBytes:     320 << 20,
		FetchedRows:       4 << 10,
		IssuedClients:     1 << 20,
		ShelfBytes:        4 << 30,

		WidensForSlowDisks: true,
	}
}

// DefaultTiming suits machines within a few milliseconds of each other.
func DefaultTiming() Timing {
	return Timing{
		Timers:        timing.For(0),
		DeliveryPause: 16 * time.Millisecond,
		Checkpoint:    10 * time.Second,
		ScrubPause:    100 * time.Millisecond,
		LeastAge:      24 * time.Hour,
		PurgeWait:     10 * time.Minute,
		ForebearWait:  7 * 24 * time.Hour,
		CleanPause:    time.Minute,
		ClientIdle:    24 * time.Hour,
	}
}
