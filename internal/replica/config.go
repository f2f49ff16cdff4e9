package replica

import (
	"time"

	"tideline/internal/store"
	"tideline/internal/wire"
)

// Config is what an operator decides about one replica.
type Config struct {
	Cluster wire.ClusterID
	Node    wire.NodeID
	// Seeds are replicas to call on while the directory holds no membership. They confer no votes.
	Seeds []wire.NodeID
	// Self is how a relay is found. Follow is the source that it prefers: a replica, an earlier relay, or 0.
	Self   wire.Member
	Follow wire.NodeID
	// StrictRecovery waits, instead of resuming, when the replicas in touch cannot rule out a rolled-back disk.
	StrictRecovery bool
	// HasArchive says that jobs will be given an archive.
	HasArchive bool
	// RetainBytes is about how much of the newest log to keep on this disk; 0 keeps everything. Older segments are
	// dropped once they are archived, or with DeleteOld, given up for good.
	RetainBytes int64
	DeleteOld   bool
	// Format has a new replica write out the room for what it will retain, while it is idle.
	Format bool

	Limits Limits
	Timing Timing
}

// keptSegments is about how many segment files the replica will settle at, or 0 if it is to format none.
func (c Config) keptSegments() int {
	const beyondRetention = 6 // The one being written, the spare ones, and those that wait for the archive.
	if !c.Format || c.RetainBytes == 0 || !c.HasArchive && !c.DeleteOld {
		return 0
	}
	return int(c.RetainBytes/int64(c.Limits.SegmentBytes)) + beyondRetention
}

// Limits are the sizes of things. The simulator shrinks them so that every boundary is met often.
type Limits struct {
	SegmentBytes     int // A segment ends with the frame that reaches this size.
	FrameBytes       int // A frame ends with the command that reaches this size.
	FramesInFlight   int // With this many uncommitted frames, only a full one is sealed.
	UncommittedBytes int // The leader seals nothing beyond this, nor beyond this much unsynced.
	SendingBytes     int // It sends no new frame while this much is on its way to a majority.
	WindowBytes      int // Unacknowledged bytes sent to one follower.
	TwoCopiesBytes   int // With this much uncommitted, the leader feeds two followers, which feed the rest.
	OneCopyBytes     int // With this much, it feeds one.
	CacheBytes       int // Recent log kept in memory. A follower further behind joins by snapshot.
	QueueBytes       int // Requests waiting for the leader. Beyond this they are refused as busy.
	CrowdedBursts    int // With more packets of writes a second than this, clients are advised to go through followers.
	SliceBytes       int // Log that is applied at a stretch while writes may be waiting.
	CheckpointBytes  int // Log between checkpoints, which bounds the work of a restart.
	ChunkBytes       int // One message of a snapshot, of old log, or of entries for a reader.
	ConvoyReads      int // With this many reads waiting for the disk, those that stand together share what is read.
	ServedFetches    int // Requests for old log that are read at once. Relays may take half of them.
	MissingRanges    int // Stretches of missing log that are told apart, up to store.MaxRanges. The rest are joined.
	IndexFanout      int // Postings in one block of a stream's index.
	LoosePostings    int // Postings of all streams held in memory before they are written out early.
	IssuedClients    int // Issued client IDs kept before the least recently used expire.
}

// Timing is how long things take. Promise 5 holds with the defaults.
type Timing struct {
	Heartbeat       time.Duration // Between a leader's heartbeats.
	ElectionTimeout time.Duration // Silence before a replica is out of touch, and about how long an election may take.
	Patience        time.Duration // How long a leader may fail to serve before its followers replace it.
	Grace           time.Duration // How long a better log is waited for before resuming unconfirmed.
	DeliveryPause   time.Duration // Longest rest between messages to a reader that is keeping up.
	Checkpoint      time.Duration // A quiet log is checkpointed this long after it last was.
	ScrubPause      time.Duration // Between chunks that the scrub checks.
	ClientIdle      time.Duration // An issued client ID expires after at least this long unused.
}

// DefaultLimits suit a production machine.
func DefaultLimits() Limits {
	return Limits{
		SegmentBytes:     64 << 20,
		FramesInFlight:   12,
		FrameBytes:       256 << 10,
		UncommittedBytes: 32 << 20,
		SendingBytes:     6 << 20,
		WindowBytes:      16 << 20,
		TwoCopiesBytes:   128 << 10,
		OneCopyBytes:     2 << 20,
		CacheBytes:       64 << 20,
		QueueBytes:       128 << 20,
		CrowdedBursts:    20_000,
		SliceBytes:       32 << 10,
		CheckpointBytes:  128 << 20,
		ChunkBytes:       1 << 20,
		ConvoyReads:      16,
		ServedFetches:    8,
		MissingRanges:    store.MaxRanges,
		IndexFanout:      128,
		LoosePostings:    256 << 10,
		IssuedClients:    1 << 20,
	}
}

// WithNetworkToSpare is for a leader whose network is not what limits it. A way round the leader then only adds a hop.
// It still sends fewer copies of a large backlog, to spare its processors.
func (l Limits) WithNetworkToSpare() Limits {
	const never = 1 << 30
	l.SendingBytes, l.TwoCopiesBytes, l.OneCopyBytes, l.CrowdedBursts = l.WindowBytes, 2*l.OneCopyBytes, never, never
	l.FramesInFlight *= 3
	return l
}

// DefaultTiming suits machines within a few milliseconds of each other.
func DefaultTiming() Timing {
	return Timing{
		Heartbeat:       40 * time.Millisecond,
		ElectionTimeout: 300 * time.Millisecond,
		Patience:        650 * time.Millisecond,
		Grace:           1200 * time.Millisecond,
		DeliveryPause:   30 * time.Millisecond,
		Checkpoint:      10 * time.Second,
		ScrubPause:      100 * time.Millisecond,
		ClientIdle:      24 * time.Hour,
	}
}
