package plan

import (
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/replica"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/storage/store"
	"tideline/internal/sim/machine"
	"tideline/internal/sim/traffic"
)

// Settings are what stays the same throughout a run.
type Settings struct {
	// Seed decides everything that the plan leaves to chance: latencies, traffic, what a power loss tears.
	Seed     uint64
	Replicas int
	// Relays start with the cluster. The second and the third each prefer the one before as their source.
	Relays int
	// Team, if not 0, is the node that all other relays prefer instead, so that they pass frames to each other.
	Team int
	// Zones is how many the replicas are dealt out over. The relays are dealt over one more, which has no replica.
	Zones int
	// Unpinned leaves every relay to choose its source. It is off so that a plan knows the tree. See journal/decisions/reads/relay-tree.md.
	Unpinned bool
	// Gateway tests writes through a node that keeps no log. It is off, as in a new cluster. Turn it on in a plan about the
	// way that writes take. See journal/decisions/writes/gateways.md.
	Gateway bool // There is also one, numbered 9001.
	// Edge adds one, numbered 100001. It is off, as in a new cluster. Turn it on in a plan about reads. See journal/decisions/reads/edges.md.
	Edge bool
	// OldRelease has every machine begin with the release before. It is off, as in a new cluster. Turn it on in a plan about
	// upgrades. See journal/decisions/operating/rolling-upgrades.md.
	OldRelease bool
	// Replica is every replica's configuration, but for its identity.
	Replica replica.Config
	// Keeper, unless it is 0, is a replica that is set to keep everything, whatever the others are.
	Keeper int
	// LongKeeper, unless it is 0, is one that is set to keep twice as much in the archive.
	LongKeeper int
	Latency    time.Duration // Of the network.
	// Distance is added to every message's time, one way. Unlike a delay it is no fault, and no rescue ends it.
	Distance time.Duration
	Speeds   machine.Speeds
	Traffic  traffic.Mix
	// KafkaClients is how many Kafka producers there are, and how many members of a consumer group.
	KafkaClients int
	// TopicUser adds native clients that append to a growing topic by key, and follow it.
	TopicUser bool
	// Trims adds a user who changes a topic's settings and retention, trims it and deletes it.
	Trims bool
	// Tunes, with that, adds one who changes the cluster's defaults and topics' rules for dates, and sends large records.
	Tunes bool
	// ErasesFirst has that user do nothing but erase for so many turns. Only then can erasures be blanked.
	ErasesFirst int
	// Workers adds clients that read from cursors and move them, as rivals and as a group.
	Workers bool
	// Admins gives the nodes a file of users, and adds clients that change the users.
	Admins bool
	// Transactions, with KafkaClients, adds a group of transactional producers, with zombies and late requests.
	Transactions bool

	// ByReference spares the network from encoding frames and entries.
	// With it, and with one replica read back in place of five, a plan took 12 s of processor time for 32. Its gain was not
	// measured apart. It is off because it leaves the codecs untested. Turn it on at production's sizes. See
	// journal/decisions/testing/true-scale.md.
	ByReference bool
	// Rehearse has replicas recovered, now and then, from copies of their disks as a power loss might leave them.
	// That finds a missing sync without a crash. It is off in a written plan since it takes time, and most drawn plans have
	// it. Its gain was not measured apart. See journal/decisions/testing/planted-bugs.md.
	Rehearse bool
	// MayLose lets the run pass although it loses entries in the one way that is excused. It is off so that any loss fails a
	// written plan. Turn it on beside whole rollbacks, as drawn plans do. See journal/bugs/testing/12-excused-loss-shown-as-green.md.
	MayLose bool
	// MayHalt lets faults impair a majority of disks. It is off since the log may then rightly stop. Turn it on to test that
	// stop.
	MayHalt bool
	// WholeCopies keeps a file-level copy from lacking a file, as it otherwise does half of the time. It is off since real
	// copies can. Turn it on where a plan needs the copy complete.
	WholeCopies bool
	// ByOutcome judges what replicas commit and hold and what clients are told, and not how replicas conduct themselves. The
	// rules of conduct assume one machine for each replica, with a memory that only a restart clears.
	// It is off since it checks less. Turn it on for twins and reverts. No journal entry is about the setting;
	// journal/reviews/fifth-recovery-review.md has the sweeps that use it.
	ByOutcome bool
	// Uneven gives each machine sizes of its own for segments, frames and retention.
	// It is off so that a plan's sizes are the ones that it names. Turn it on to test mixed settings. See
	// journal/reviews/fifth-recovery-review.md.
	Uneven bool
	// StrictReplicas gives strict recovery to the replicas up to this one, in a cluster that otherwise lacks it.
	// It is off since that is an operator's mistake. Set it to test one. See journal/reviews/sixth-recovery-review.md.
	StrictReplicas int
	// MirrorsAnchors has replicas keep copies of their anchors in the archive, if there is one.
	// It is off so that a plan tests recovery without that help. Turn it on to test the copies. See
	// journal/bugs/recovery/L13-unwitnessed-rollback.md.
	MirrorsAnchors bool
	// MemoryMarks gives machines a place for the memory mark, so that a majority of restarted processes resumes at once. It is off
	// so that a written plan tests recovery without that help. Most seeds turn it on. See journal/decisions/recovery/memory-mark.md.
	MemoryMarks bool
	// LongLog checks each segment as it is archived, and the whole archive only now and then, which would otherwise take hours.
	// It is off since it checks less. Turn it on for thousands of segments. See journal/decisions/archive/early-admission.md.
	LongLog bool
}

// Defaults are the settings that a plan's text leaves out: five replicas, light traffic, and limits small enough for a
// few seconds of it to fill segments and outrun the cache.
func Defaults() Settings {
	timing := replica.DefaultTiming()
	timing.ScrubPause = 10 * time.Millisecond
	return Settings{
		Replicas: 5,
		Replica: replica.Config{StrictRecovery: true, Timing: timing, Limits: replica.Limits{
			SegmentBytes: 256 << 10, FrameBytes: 8 << 10, FramesInFlight: 3, UncommittedBytes: 128 << 10,
			WindowBytes: 64 << 10, CacheBytes: 512 << 10, QueueBytes: 256 << 10, CheckpointBytes: 512 << 10,
			ChunkBytes: 32 << 10, IndexFanout: 8, LoosePostings: 256, IssuedClients: 64,
			UsualFlightBytes: 64 << 10, CopiedBundleBytes: 64, BundleCacheBytes: 512 << 10, UploadBytes: 1 << 20,
			DeliveryTurns: 256,
			ConvoyReads:   16, ServedFetches: 8, MissingRanges: store.MaxRanges, SliceBytes: 16 << 10, WideBatches: 2048,
			LentAppends: 4, PackBytes: 8 << 10, CleanerKeys: 64, BlankedSegments: 8,
			WholeTxnBytes: wholeTxnBytes,
		}},
		Latency: 300 * time.Microsecond,
		Speeds: machine.Speeds{
			Step: 20 * time.Microsecond, Disk: 100 * time.Microsecond, Sync: time.Millisecond, Archive: 5 * time.Millisecond,
		},
		Traffic: traffic.Mix{
			Writers: 3, Readers: 2, Streams: 4, Pause: 30 * time.Millisecond, Burst: 2, ValueBytes: 100,
			ConditionalPercent: 10, ReadWindowBytes: 16 << 10,
		},
	}
}

// Production is five replicas as they are shipped, on machines with 10 Gbit/s and syncs of 2 ms, and with 500 streams.
func Production() Settings {
	s := Defaults()
	s.Replica.Limits, s.Replica.Timing = replica.DefaultLimits(), replica.DefaultTiming()
	s.Speeds.Sync, s.Speeds.NetworkBytes, s.Speeds.DiskBytes = 2*time.Millisecond, 1_250_000_000, 1_500_000_000
	s.Traffic.Streams, s.Traffic.ReadWindowBytes, s.Traffic.LongestReadBytes = 500, caller.DefaultWindowBytes, 256<<10
	return s
}

// Quotas are the ones that the traffic calls for.
func (s *Settings) Quotas() quota.Quotas {
	quotas := quota.Defaults()
	quotas.Users = map[string]quota.Quota{traffic.Hoarder: {Streams: s.Traffic.HoarderStreams, ClientIDs: s.Traffic.HoarderIDs}}
	return quotas
}

// setting is a field and its name in the text. The field is a pointer to a bool, a number or a duration.
type setting struct {
	name  string
	field any
}

func (s *Settings) list() []setting {
	config, limits, timing, mix := &s.Replica, &s.Replica.Limits, &s.Replica.Timing, &s.Traffic
	return []setting{
		{"seed", &s.Seed}, {"replicas", &s.Replicas}, {"relays", &s.Relays}, {"gateway", &s.Gateway},
		{"team", &s.Team}, {"edge", &s.Edge}, {"zones", &s.Zones}, {"unpinned", &s.Unpinned}, {"relay-fanout", &limits.Tree.Fanout}, {"few-relays", &limits.Tree.Few},
		{"old-release", &s.OldRelease}, {"may-lose", &s.MayLose}, {"may-halt", &s.MayHalt},
		{"rehearse", &s.Rehearse}, {"by-reference", &s.ByReference}, {"whole-copies", &s.WholeCopies},
		{"strict-recovery", &config.StrictRecovery}, {"archive", &config.HasArchive},
		{"retain-bytes", &config.RetainBytes}, {"delete-old", &config.DeleteOld}, {"format", &config.Format},
		{"keeper", &s.Keeper}, {"by-outcome", &s.ByOutcome}, {"uneven", &s.Uneven}, {"mirror-anchors", &s.MirrorsAnchors},
		{"strict-replicas", &s.StrictReplicas}, {"memory-marks", &s.MemoryMarks}, {"long-log", &s.LongLog},

		{"segment-bytes", &limits.SegmentBytes}, {"frame-bytes", &limits.FrameBytes},
		{"frames-in-flight", &limits.FramesInFlight}, {"uncommitted-bytes", &limits.UncommittedBytes},
		{"window-bytes", &limits.WindowBytes}, {"cache-bytes", &limits.CacheBytes}, {"queue-bytes", &limits.QueueBytes},
		{"direct-rate", &limits.DirectRate}, {"widens-for-slow-disks", &limits.WidensForSlowDisks},
		{"usual-flight-bytes", &limits.UsualFlightBytes}, {"copied-bundle-bytes", &limits.CopiedBundleBytes},
		{"bundle-cache-bytes", &limits.BundleCacheBytes},
		{"checkpoint-bytes", &limits.CheckpointBytes}, {"chunk-bytes", &limits.ChunkBytes},
		{"convoy-reads", &limits.ConvoyReads}, {"delivery-turns", &limits.DeliveryTurns}, {"upload-bytes", &limits.UploadBytes},
		{"served-fetches", &limits.ServedFetches}, {"missing-ranges", &limits.MissingRanges}, {"slice-bytes", &limits.SliceBytes},
		{"lent-appends", &limits.LentAppends}, {"drafted-bytes", &limits.DraftedBytes},
		{"index-fanout", &limits.IndexFanout}, {"loose-postings", &limits.LoosePostings}, {"cached-rows", &limits.CachedRows},
		{"generation-bytes", &limits.GenerationBytes}, {"row-file-bytes", &limits.RowFileBytes},
		{"row-cache-bytes", &limits.RowCacheBytes}, {"fetched-rows", &limits.FetchedRows}, {"shelf-bytes", &limits.ShelfBytes},
		{"issued-clients", &limits.IssuedClients}, {"wide-batches", &limits.WideBatches},

		{"round-trip", &timing.RoundTrip}, {"distance", &s.Distance},
		{"delivery-pause", &timing.DeliveryPause}, {"checkpoint-pause", &timing.Checkpoint},
		{"scrub-pause", &timing.ScrubPause}, {"client-idle", &timing.ClientIdle}, {"seal-after", &config.SealAfter},
		{"fill-rate", &config.FillRate}, {"archive-bytes", &config.ArchiveBytes}, {"archive-age", &config.ArchiveAge},
		{"long-keeper", &s.LongKeeper}, {"purge-wait", &timing.PurgeWait}, {"clean-pause", &timing.CleanPause},
		{"pack-bytes", &limits.PackBytes}, {"cleaner-keys", &limits.CleanerKeys},

		{"network-time", &s.Latency}, {"step-time", &s.Speeds.Step}, {"disk-time", &s.Speeds.Disk},
		{"sync-time", &s.Speeds.Sync}, {"archive-time", &s.Speeds.Archive}, {"backlog-time", &s.Speeds.Backlog},
		{"steady-syncs", &s.Speeds.SteadySyncs},
		{"network-bytes-a-second", &s.Speeds.NetworkBytes}, {"disk-bytes-a-second", &s.Speeds.DiskBytes},

		{"writers", &mix.Writers}, {"readers", &mix.Readers}, {"followers", &mix.Followers},
		{"streams", &mix.Streams}, {"append-pause", &mix.Pause},
		{"burst", &mix.Burst}, {"value-bytes", &mix.ValueBytes}, {"conditional-percent", &mix.ConditionalPercent},
		{"read-window-bytes", &mix.ReadWindowBytes}, {"longest-read-bytes", &mix.LongestReadBytes},
		{"hoarder-streams", &mix.HoarderStreams}, {"hoarder-ids", &mix.HoarderIDs},
		{"alike", &mix.Alike}, {"miser", &mix.Miser}, {"witnesses", &mix.Witnesses}, {"kafka-clients", &s.KafkaClients},
		{"topic-user", &s.TopicUser}, {"workers", &s.Workers}, {"admins", &s.Admins}, {"transactions", &s.Transactions},
		{"striped-reads", &mix.StripedReads}, {"trims", &s.Trims}, {"tunes", &s.Tunes}, {"shipments", &mix.Shipments},
		{"erases-first", &s.ErasesFirst},

		{"producers", &mix.Load.Producers}, {"entries-a-second", &mix.Load.EntriesPerSecond},
		{"entries-per-append", &mix.Load.EntriesPerAppend}, {"entry-bytes", &mix.Load.EntryBytes},
		{"blank-entries", &mix.Load.Blank}, {"flight-bytes", &mix.Load.FlightBytes},
	}
}

// wholeTxnBytes makes the Kafka clients' longest transactions need pieces, and no others.
const wholeTxnBytes = 800
