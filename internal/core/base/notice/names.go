package notice

// Elections and leadership.
const (
	ElectionStarted     Name = "election.started"
	ElectionWon         Name = "election.won"
	ElectionWonByAll    Name = "election.won-by-all"
	ElectionUnconfirmed Name = "election.unconfirmed"
	BetterLogAwaited    Name = "election.better-log-awaited"
	LeaderFound         Name = "leader.found"
	NoPlace             Name = "relay.no-place"
	LateReadShared      Name = "edge.late-read-shared"
	ReadShared          Name = "edge.read-shared"
	SourceFound         Name = "relay.source-found"
	FramesPassed        Name = "relay.frames-passed"
	FramesDealtAgain    Name = "relay.frames-dealt-again"
	LeaderLostQuorum    Name = "leader.lost-quorum"
	LeaderStuck         Name = "leader.stuck"
	LeaderChallenged    Name = "leader.challenged"
	HandoverStarted     Name = "handover.started"
	HandoverForDisk     Name = "handover.for-disk"
	HandoverAbandoned   Name = "handover.abandoned"
	MembershipChanged   Name = "membership.changed"
	FormatUnknown       Name = "upgrade.format-unknown"
	MembershipUndone    Name = "membership.undone"
	Audited             Name = "audited"
)

// Replication and writes.
const (
	SuffixTruncated       Name = "log.suffix-truncated"
	TruncatedWhileWriting Name = "log.truncated-while-writing"
	CommittedAheadOfDisk  Name = "log.committed-ahead-of-leader-disk"
	CompactFrameExpanded  Name = "log.compact-frame-expanded"
	CompactFrameDropped   Name = "log.compact-frame-dropped"
	RepairRequested       Name = "log.repair-requested"
	RetryMetUncommitted   Name = "retry.met-uncommitted"
	RetryMetCommitted     Name = "retry.met-committed"
	StateLent             Name = "state.lent"
	DecidedWithoutState   Name = "state.lent-while-deciding"
	RetryBeyondWindow     Name = "retry.beyond-window"
	WriteForwarded        Name = "write.forwarded"
	WriteAbandoned        Name = "write.abandoned"
	ClientExpired         Name = "client.expired"
)

// Disks and coming back.
const (
	TornTailCut      Name = "recovery.torn-tail"
	DiskEmpty        Name = "recovery.empty"
	DiskCopied       Name = "recovery.copied"
	DiskDamaged      Name = "recovery.damaged"
	DiskRolledBack   Name = "recovery.rolled-back"
	AnchorMissing    Name = "recovery.anchor-missing"
	DiskUnnamed      Name = "recovery.may-be-a-backup"
	MembersAwaited   Name = "recovery.awaiting-members"
	Waiting          Name = "recovery.waiting"
	ResumeOrdered    Name = "recovery.resume-ordered"
	HistoryForked    Name = "recovery.forked"
	HolderAwaited    Name = "recovery.awaiting-holder"
	FoundedTwice     Name = "recovery.founded-twice"
	FramesForgotten  Name = "recovery.forgotten-entries"
	ReplicaUnvouched Name = "recovery.replica-unconfirmed"
	FoundedTooLate   Name = "recovery.founded-too-late"
	FoundersAwaited  Name = "recovery.awaiting-founders"
	SuccessorIgnored Name = "recovery.successor-ignored"
	KeysDiffer       Name = "recovery.key-generations-differ"
	FramesSetAside   Name = "recovery.set-aside"
	Admitted         Name = "recovery.admitted"
	DiskFilled       Name = "disk.full"
	DiskRationed     Name = "disk.rationed"
	SealLags         Name = "disk.seal-lags"
	DiskFreed        Name = "disk.has-room"
	DamageFound      Name = "disk.damage-found"
	CheckpointSaved  Name = "disk.checkpoint"
	SegmentsDropped  Name = "disk.segments-dropped"
)

// Snapshots, filling in and the archive.
const (
	SnapshotSent          Name = "snapshot.sending"
	SnapshotSourceChanged Name = "snapshot.source-changed"
	SnapshotInstalled     Name = "snapshot.installed"
	SnapshotOverConflict  Name = "snapshot.over-conflicting-suffix"
	SnapshotNotNeeded     Name = "snapshot.not-needed"
	FilledFromDisk        Name = "fill.from-own-disk"
	FilledFromPeer        Name = "fill.from-peer"
	FilledFromArchive     Name = "fill.from-archive"
	FillFinished          Name = "fill.finished"
	FillStuck             Name = "fill.stuck"
	SegmentArchived       Name = "archive.verified"
	ArchiveFailed         Name = "archive.failed"
	ArchiveDamaged        Name = "archive.damaged"
	DeletionRefused       Name = "retention.deletion-refused"
	StreamCompacted       Name = "cleaner.compacted"
	LogCollected          Name = "cleaner.collected"
	ErasureFinished       Name = "cleaner.erased"
	ErasureBlanked        Name = "blanking.done"
	DiskBlanked           Name = "blanking.disk"
	BlankingFutile        Name = "blanking.futile"
	ConvoyFormed          Name = "read.convoy"
	ReadFromDisk          Name = "read.from-disk"
	ArchivePurged         Name = "archive.purged"
	ReadAhead             Name = "read.ahead"
	PrefixNarrowed        Name = "read.prefix-narrowed"
	ExpressReplay         Name = "read.express"
	ReplayRested          Name = "replay.rested"
	ReadFromArchive       Name = "read.from-archive"

	RowsTurned     Name = "rows.turned"
	RowsAdopted    Name = "rows.adopted"
	RowsMerged     Name = "rows.merged"
	RowsLoaded     Name = "rows.loaded"
	RowsFoundAhead Name = "rows.found-ahead"
	RowsBorrowed   Name = "rows.borrowed"
	RowsCopied     Name = "rows.copied"
	RowsDamaged    Name = "rows.damaged"
	RowsLackRoom   Name = "rows.lack-room"
	RowsDiffer     Name = "rows.differ"
	RowsLost       Name = "rows.lost"
	RowsShelved    Name = "rows.shelved"
	StreamsExpired Name = "streams.expired"
)

// Alarms lists the names that report lost, missing or refused entries, or a configuration that could lose some. A sweep need not reach them.
func Alarms() []Name {
	return []Name{HistoryForked, HolderAwaited, FramesForgotten, MembersAwaited, KeysDiffer, FillStuck, NoPlace, DiskUnnamed, DiskRationed, RowsDiffer, RowsLost}
}

// OfCleaner lists the names that only a log with removals reaches, as the default plans' logs do not.
func OfCleaner() []Name {
	return []Name{StreamCompacted, LogCollected, ErasureFinished, ErasureBlanked, DiskBlanked, BlankingFutile}
}

// OfUsers lists those that only a cluster with users reaches.
func OfUsers() []Name { return []Name{Audited} }

// OfReads lists those that only some kinds of reader reach.
func OfReads() []Name { return []Name{ExpressReplay, PrefixNarrowed} }

// All lists every other name.
func All() []Name {
	return []Name{
		ElectionStarted, ElectionWon, ElectionWonByAll, ElectionUnconfirmed, BetterLogAwaited, Waiting, ResumeOrdered, LeaderFound,
		LeaderLostQuorum, LeaderStuck, LeaderChallenged, HandoverStarted, HandoverForDisk, HandoverAbandoned,
		MembershipChanged, MembershipUndone, SourceFound, FramesPassed, FramesDealtAgain, ReadShared, LateReadShared,

		SuffixTruncated, TruncatedWhileWriting, CommittedAheadOfDisk, RetryMetUncommitted, RetryMetCommitted,
		RetryBeyondWindow, WriteForwarded, WriteAbandoned, ClientExpired, StateLent, DecidedWithoutState,
		CompactFrameExpanded, CompactFrameDropped, RepairRequested,

		TornTailCut, DiskEmpty, DiskCopied, DiskDamaged, DiskRolledBack, AnchorMissing, Admitted, DiskFilled, DiskFreed,
		FramesSetAside, DamageFound, CheckpointSaved, SegmentsDropped,

		SnapshotSourceChanged,
		SnapshotSent, SnapshotInstalled, SnapshotOverConflict, SnapshotNotNeeded, FilledFromDisk, FilledFromPeer,
		FilledFromArchive, FillFinished, SegmentArchived, ArchiveFailed, ArchiveDamaged, DeletionRefused, ReadFromDisk, ReadFromArchive,
		ConvoyFormed, ReadAhead, ReplayRested, ArchivePurged,

		RowsTurned, RowsAdopted, RowsMerged, RowsLoaded, RowsFoundAhead, RowsBorrowed, RowsCopied, RowsDamaged, RowsLackRoom, StreamsExpired, RowsShelved,
	}
}
