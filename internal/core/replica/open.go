package replica

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	"tideline/internal/core/raft"
	"tideline/internal/core/relay"
	"tideline/internal/core/retention"
	"tideline/internal/core/state"
	"tideline/internal/core/state/fences"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/storage/upkeep"
	"tideline/internal/core/strain"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/frameref"
	"tideline/internal/core/write/proxy"
)

// Found prepares an empty directory as one of a new cluster's first members. It refuses any other directory.
func Found(disk store.Disk, cluster wire.ClusterID, node wire.NodeID, members []wire.Member) error {
	if err := CheckFounders(node, members); err != nil {
		return err
	}
	return store.Found(disk, store.Owner{Cluster: cluster, Node: node}, state.New(wire.Membership{Members: members}).Freeze().Encode())
}

// CheckFounders says why a replica cannot found a cluster of these members, if it cannot.
func CheckFounders(node wire.NodeID, members []wire.Member) error {
	if node.IsRelay() {
		return fmt.Errorf("%d is a relay's ID, and a relay is not founded: it needs only `tideline serve`", node)
	}
	var membership wire.Membership
	for _, member := range members {
		if _, repeated := membership.Find(member.ID); repeated || member.ID == 0 || member.ID.IsRelay() {
			return fmt.Errorf("each member needs an ID of its own, from 1 to %d", wire.FirstRelay-1)
		}
		membership = membership.With(member)
	}
	if !membership.IsVoter(node) || len(members) > wire.MaxMembers {
		return fmt.Errorf("a new cluster has at most %d members, and replica %d must be one of them", wire.MaxMembers, node)
	}
	return nil
}

// Open recovers a replica from its directory, blocking on the disk as a job does. The seed must be fresh entropy:
// all of the replica's randomness, its boot number included, comes from it.
func Open(config Config, disk store.Disk, seed [2]uint64) (*Replica, error) {
	if config.Anchor != nil && config.MemoryMark.raise(*config.Anchor).Removed {
		return nil, ErrRemoved
	}
	config.Release.Newest = cmp.Or(config.Release.Newest, wire.NewestFormat)
	r := &Replica{parts: parts{config: config, state: state.New(wire.Membership{})}, sessions: make(map[Connection]*session)}
	r.exposures.bySession = make(map[Connection]*fences.Exposure)
	r.router, r.diskShare, r.users = router{parts: &r.parts, owner: r}, diskShare{parts: &r.parts}, newUserFeed(&r.parts)
	r.formats.parts, r.router.recorder.router = &r.parts, &r.router
	if config.Cluster.IsRehearsal() {
		r.jobs.ConfineTo(config.Cluster)
	}
	random := rand.New(rand.NewPCG(seed[0], seed[1]))
	accuse := func(manifest *store.Manifest) {
		config.MemoryMark.noteIfLoaded(config.VMGeneration, manifest, &r.board)
		config.MemoryMark.accuseIfAhead(manifest, &r.board)
	}
	recovered, err := r.recover(disk, accuse, random.Uint64())
	if err != nil {
		return nil, err
	}
	if config.Anchor != nil {
		r.anchor = recovered.CheckAnchor(config.MemoryMark.raise(*config.Anchor), freshAnchorID(seed), &r.board)
		recovered.CheckOtherAnchor(config.OtherAnchor, &r.board)
	}
	hard := recovered.Manifest.Hard
	hard.Standing = recovered.Standing()

	r.state.LimitCaches(config.Limits.CachedRows)
	limits, timing, manifest := config.Limits, config.Timing, &recovered.Manifest
	manifest.EnterKeyGeneration(config.ProofKeyGeneration)
	fileBytes := wire.WholeBlocks(limits.SegmentBytes + min(limits.SegmentBytes, 2*limits.FrameBytes))
	r.router.writes.queue = newQueue(max(limits.FrameBytes/64, wire.BlockBytes/8))
	// A write of a few entries is sparse however small the frames are.
	r.router.writes.queue.sparseBytes = max(r.router.writes.queue.sparseBytes, 4*wire.BlockBytes)
	r.store = store.New(recovered, store.Limits{
		SegmentBytes: fileBytes, UnsyncedBytes: 2 * max(limits.UncommittedBytes, limits.WindowBytes),
		KeptSegments: config.keptSegments(), MissingRanges: limits.MissingRanges, SealPause: config.sealPause(),
		FlushesInFlight: flushesInFlight, FlushBytes: limits.WindowBytes / flushesInFlight,
		NeverAcknowledges: config.Node.IsRelay(), HasAnchor: config.Anchor != nil,
	}, &r.jobs, &r.board)
	log := raft.NewLog(upkeep.Base(r.state), recovered.Frames, manifest.Commit)
	incarnation := wire.Incarnation(random.Uint64() | 1)
	r.run = uint32(incarnation >> 32)
	r.node = raft.New(raft.Config{
		Cluster: config.Cluster, ID: config.Node, Incarnation: incarnation, Seeds: config.Seeds, StrictRecovery: config.StrictRecovery,
		Tree:         relay.Config{Self: config.Self, Zone: config.Zone, Follow: config.Follow, Remembered: config.Relays, Shape: limits.Tree},
		SegmentBytes: limits.SegmentBytes, FileBytes: fileBytes, WindowBytes: limits.WindowBytes, MessageBytes: limits.ChunkBytes,
		AwaitedWindowBytes: limits.UncommittedBytes,
		Anchored:           r.anchor.Furthest(), MayBeOld: manifest.MayBeOld, AcknowledgedUnsealed: manifest.AcknowledgedUnsealed,
		Legacy: config.MemoryMark.legacyFor(manifest), Disk: diskIDOf(r.anchor),
		AnchorIsArchived: config.AnchorIsArchived, WasLoaded: manifest.WasLoaded,
		JoinedAt: manifest.JoinedAt, ProofKeys: r.savedProofKeys(), Proof: manifest.Proof,
		FreshProofKey: freshProofKey(config.Secret, seed), KeyGeneration: config.ProofKeyGeneration,
		LeaderZones: config.LeaderZones, Sponsor: r.state.Sponsor, Release: config.Release,
		FoundingLeap: wire.Term(random.Int64N(raft.MaxFoundingLeap)),
		Timers:       timing.ForAtLeast, LoadBytes: limits.loadBytes(),
	}, hard, manifest.Sightings, log, r.store, &r.board, random)
	r.node.Evidence.Adopt(&manifest.Evidence, manifest.Testimony)
	r.node.Evidence.RecordTip(manifest.Committed)
	r.gauge = strain.NewGauge(limits.ChunkBytes, timing.Heartbeat/4)
	r.upkeep = upkeep.New(upkeep.Config{
		Cluster: config.Cluster,
		Node:    config.Node, HasArchive: config.HasArchive, RetainBytes: config.RetainBytes, DeleteOld: config.DeleteOld,
		SegmentBytes: limits.SegmentBytes, FileBytes: fileBytes, CacheBytes: limits.CacheBytes, StrictRecovery: config.StrictRecovery,
		CheckpointBytes: limits.CheckpointBytes, ChunkBytes: limits.ChunkBytes, ServedFetches: limits.ServedFetches,
		StateQuota: int(config.Quotas.TotalBytes), UploadBytes: limits.UploadBytes, FillRate: config.FillRate,
		ArchiveBytes: config.ArchiveBytes, ArchiveAge: config.ArchiveAge, PurgeWait: timing.PurgeWait, LateUpload: timing.LateUpload,
		ForebearWait: timing.ForebearWait,
		Retry:        timing.ElectionTimeout * 2 / 3, Checkpoint: timing.Checkpoint, ScrubPause: timing.ScrubPause,
		SealAfter: config.SealAfter,
	}, upkeep.Parts{
		Node: r.node, Store: r.store, State: r.state, Jobs: &r.jobs, Board: &r.board, Random: random, Rows: openRows(r),
		Gauge: r.gauge, Leapt: func() { leapt(r) },
	}, recovered.Segments)
	openFeed(r)
	r.openRetention(random)
	r.openDataPath()
	return replay(r)
}

// leapt follows a snapshot's installation. What its state allows may be sent before any frame is applied, so its format counts at once.
func leapt(r *Replica) {
	r.feed.Leapt()
	r.halt = cmp.Or(r.halt, r.formats.follow())
}

// replay applies the frames after the checkpoint that are known to be committed.
func replay(r *Replica) (*Replica, error) {
	r.halt = r.formats.follow()
	if r.applyAll(); r.halt != nil {
		return nil, r.halt
	}
	r.reportConditions(0)
	return r, nil
}

// recover decodes the checkpoint's state on the way, since the store cannot tell without it which frame may come next.
func (r *parts) recover(disk store.Disk, accuse func(*store.Manifest), salt uint64) (*store.Recovered, error) {
	var undecoded error
	digestOf := func(encoded []byte) (digest wire.Digest128) {
		if r.state, undecoded = state.Decode(encoded); undecoded == nil {
			digest = r.state.Digest
		}
		return digest
	}
	var witnessed wire.LogID
	if r.config.Anchor != nil {
		witnessed = r.config.MemoryMark.raise(*r.config.Anchor).Furthest()
	}
	recovered, err := store.RecoverAgainst(witnessed, accuse, digestOf, disk, store.Owner{Cluster: r.config.Cluster, Node: r.config.Node}, salt, &r.board)
	if err == nil && undecoded != nil {
		return nil, fmt.Errorf("reading the checkpoint: %w", undecoded)
	}
	return recovered, err
}

// loadBytes is the least throughput at which a delay may be put down to load. It must be well within what the limits let a sound
// leader replicate, and a follower takes only one window for each flush.
func (l Limits) loadBytes() int { return min(1<<20, l.UncommittedBytes/2, 8*l.WindowBytes) }

// freshProofKey does not rest on the seed alone, because relays see numbers that a fast generator has drawn from that.
func freshProofKey(secret string, seed [2]uint64) (key wire.ProofKey) {
	digest := sha256.Sum256(fmt.Append(nil, secret, seed))
	copy(key[:], digest[:])
	return key
}

func (r *Replica) openRetention(random *rand.Rand) {
	config := retention.Config{Node: r.config.Node, Shared: r.config.KeepsYoung}
	if r.config.DeleteOld {
		config.LeastAge = r.config.Timing.LeastAge
	}
	r.keeper = retention.New(config, retention.Parts{Node: r.node, State: r.state, Readers: r.upkeep, Jobs: &r.jobs, Board: &r.board})
	r.upkeep.Ages = r.keeper
	r.cleaner = newCleaner(&r.parts, random)
}

// openDataPath makes the parts that carry writes to the leader, and frames from it.
func (r *Replica) openDataPath() {
	limits, timing := r.config.Limits, r.config.Timing
	r.copies = copies{node: r.node, self: r.config.Node, mostGathered: limits.FrameBytes}
	r.router.results.byProxy = make(map[proxy.Run]*wire.Forwarded)
	r.router.writes.offload = proxy.NewOffload(limits.DirectRate, limits.SegmentBytes)
	r.router.proxying.Proxy = proxy.New(proxy.Config{
		BundleBytes:      min(limits.FrameBytes, wire.MaxBundleBytes/2), // Sizes are estimates.
		UsualWindowBytes: limits.UsualFlightBytes,
		MaxWindowBytes:   max(limits.UsualFlightBytes, limits.WindowBytes),
		Timeout:          timing.ProxyTimeout,
		HandoverGrace:    2 * timing.Heartbeat,
	}, r.router.passOn)

	receiving := frameref.Config{
		CacheBytes:           limits.BundleCacheBytes,
		QueueBytes:           2 * limits.WindowBytes,
		RepairBytes:          limits.UsualFlightBytes,
		RepairDelay:          timing.Heartbeat / 8,
		CommittedRepairDelay: timing.Heartbeat,
		RepairTimeout:        timing.ElectionTimeout,
	}
	if r.config.Node.IsRelay() {
		receiving.RepairDelay = receiving.CommittedRepairDelay // A relay is sent only committed frames.
	}
	// A frame that is not yet committed must stay there to be repaired, and is held both whole and compact.
	r.compressor = frameref.NewSender(max(upkeep.CacheStretch*limits.CacheBytes, 2*limits.UncommittedBytes))
	r.expander = frameref.NewReceiver(receiving, r.compressor, r.node, &r.board)
}
