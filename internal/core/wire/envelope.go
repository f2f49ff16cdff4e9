package wire

import "cmp"

// Lane is one of the connections from a replica to a peer, so that control never queues behind data. Any lane may
// lose, repeat or reorder envelopes without harm, though the data lane is only fast when it does not.
type Lane uint8

// The lanes.
const (
	ControlLane Lane = iota // Votes, heartbeats and acknowledgements.
	DataLane                // The live tail of the log.
	BulkLane                // Snapshots and old segments.
	CopyLane                // Copies of bundles, which are only a cache, and must not hold up the log. Also see Forwarded.Overtake.
	LaneCount
)

// Envelope carries a Body from one run of a replica to one run of another.
type Envelope struct {
	// Format is the cluster's, as far as the sender knows, and the rest is coded in it. Of one in a format that this release does
	// not know, only From and To are decoded.
	Format          Format
	From            NodeID
	FromIncarnation Incarnation
	To              NodeID
	ToIncarnation   Incarnation // Only a PeerStatus, a Visit, a Beacon, a BundleCopy or a team's Replicate may be addressed to a run that has ended, or to none.
	Term            Term
	Standing        Standing    // The sender's.
	HeirOf          Incarnation // The run whose memory mark an Unproven sender started with, or 0.
	Disk            DiskID      // The sender's, until it is Proven.
	Founding        Founding    // Of the sender's log.
	// Echo is the SentAt of a peer status from the run ToIncarnation, or 0. A receiver that does not remember that peer status has been reverted.
	Echo     uint64
	Reminder Reminder
	Body     Body
}

// Body is what replicas say to each other.
type Body interface {
	Value
	bodyTag() uint8
}

// IsIn reports whether the envelope's format lies in a range.
func (e *Envelope) IsIn(oldest, newest Format) bool {
	return oldest <= cmp.Or(e.Format, BaseFormat) && e.Format <= newest
}

// Lane is the connection that the envelope belongs on.
func (e *Envelope) Lane() Lane {
	switch body := e.Body.(type) {
	case *Replicate, *Repair, *Forward, *Ballast, *Tunnel:
		return DataLane
	case *Forwarded:
		if body.overtakes {
			return CopyLane // A leader sends no copies, so it is free.
		}
		return DataLane
	case *UsersReport:
		if body.Change.Size() > 16<<10 {
			return BulkLane
		}
	case *BundleCopy:
		return CopyLane
	case *SnapshotChunk, *Fetched, *Loan, *Pack, *RowsFetched:
		return BulkLane
	}
	return ControlLane
}

// MaxStrands is how many connections the data lane to a distant relay has. With Linux's default buffers, each carries about 40 MB/s at 80 ms.
const MaxStrands = 16

// Strand is which of its lane's connections the envelope belongs on.
func (e *Envelope) Strand() uint8 {
	if frames, isReplicate := e.Body.(*Replicate); isReplicate {
		return frames.Strand
	}
	return 0
}

// EstimateSize is about how much memory the envelope holds, for bounding queues.
func (e *Envelope) EstimateSize() int {
	const resultBytes = 160
	size := 128
	switch body := e.Body.(type) {
	case *Replicate:
		size += totalLength(body.Frames)
		for i := range body.Compact {
			size += body.Compact[i].Size()
		}
	case *Repair:
		size += body.Frame.Size()
	case *Fetched:
		size += totalLength(body.Frames)
	case *Loan:
		size += totalLength(body.Frames)
	case *SnapshotChunk:
		size += len(body.Data)
	case *Pack:
		size += body.Size()
	case *RowsFetched:
		size += len(body.Data)
	case *UsersReport:
		size += body.Change.Size()
	case *Tunnel:
		size += body.Size()
	case *Ballast:
		size += len(body.Padding)
	case *Forward:
		size += len(body.Bundle)
	case *BundleCopy:
		size += len(body.Bundle)
	case *Forwarded:
		size += resultBytes * len(body.Results)
	}
	return size
}

func totalLength(frames []Frame) (total int) {
	for _, frame := range frames {
		total += len(frame)
	}
	return total
}

func (e *Envelope) Fields(c *Codec) {
	Uint(c, &e.Format)
	Uint(c, &e.From)
	Uint(c, &e.To)
	if c.format = e.Format; c.decoding && !e.IsIn(BaseFormat, NewestFormat) {
		c.Skip(c.remaining())
		e.Body = new(PeerStatus)
		return
	}
	e.codeHead(c)
	tagged(c, &e.Body, Body.bodyTag, freshBody)
}

func (e *Envelope) codeHead(c *Codec) {
	Uint(c, &e.FromIncarnation)
	Uint(c, &e.ToIncarnation)
	Uint(c, &e.Term)
	Uint(c, &e.Standing)
	Uint(c, &e.HeirOf)
	Uint(c, &e.Disk)
	Uint(c, &e.Founding)
	Uint(c, &e.Echo)
	e.Reminder.Fields(c)
}

const (
	tagPeerStatus = iota + 1
	tagVoteRequest
	tagVoteResponse
	tagReplicate
	tagAck
	tagReject
	tagHeartbeat
	tagHeartbeatReply
	tagTimeoutNow
	tagReadIndexRequest
	tagReadIndexResponse
	tagExpel
	tagSnapshotChunk
	tagSnapshotAck
	tagFetch
	tagFetched
	tagForward
	tagForwarded
	tagArchiveOrder
	tagArchiveReport
	tagVisit
	tagBeacon
	tagBundleCopy
	tagRepairRequest
	tagRepair
)

func freshBody(tag uint8) Body {
	switch tag {
	case tagPeerStatus:
		return new(PeerStatus)
	case tagVoteRequest:
		return new(VoteRequest)
	case tagVoteResponse:
		return new(VoteResponse)
	case tagReplicate:
		return new(Replicate)
	case tagAck:
		return new(Ack)
	case tagReject:
		return new(Reject)
	case tagHeartbeat:
		return new(Heartbeat)
	case tagHeartbeatReply:
		return new(HeartbeatReply)
	case tagTimeoutNow:
		return new(TimeoutNow)
	case tagReadIndexRequest:
		return new(ReadIndexRequest)
	case tagReadIndexResponse:
		return new(ReadIndexResponse)
	case tagExpel:
		return new(Expel)
	case tagSnapshotChunk:
		return new(SnapshotChunk)
	case tagSnapshotAck:
		return new(SnapshotAck)
	case tagFetch:
		return new(Fetch)
	case tagFetched:
		return new(Fetched)
	case tagForward:
		return new(Forward)
	case tagForwarded:
		return new(Forwarded)
	case tagBorrow:
		return new(Borrow)
	case tagLoan:
		return new(Loan)
	case tagBallast:
		return new(Ballast)
	case tagBallastAck:
		return new(BallastAck)
	case tagUsersQuery:
		return new(UsersQuery)
	case tagUsersReport:
		return new(UsersReport)
	case tagTunnel:
		return new(Tunnel)
	case tagVisit:
		return new(Visit)
	case tagBeacon:
		return new(Beacon)
	case tagBundleCopy:
		return new(BundleCopy)
	case tagRepairRequest:
		return new(RepairRequest)
	case tagRepair:
		return new(Repair)
	}
	return freshRetentionBody(tag)
}

// freshRetentionBody makes the bodies about archiving and deleting old entries.
func freshRetentionBody(tag uint8) Body {
	switch tag {
	case tagArchiveOrder:
		return new(ArchiveOrder)
	case tagArchiveReport:
		return new(ArchiveReport)
	case tagArchiveSeen:
		return new(ArchiveSeen)
	case tagKept:
		return new(Kept)
	case tagScrubOrder:
		return new(ScrubOrder)
	case tagScrubReport:
		return new(ScrubReport)
	case tagRehashBody:
		return new(Rehash)
	case tagArchiveChecked:
		return new(ArchiveChecked)
	case tagArchiveTermsBody:
		return new(ArchiveTerms)
	case tagConsentBody:
		return new(Consent)
	case tagPackBody:
		return new(Pack)
	case tagCleanOrder:
		return new(CleanOrder)
	case tagCleanReport:
		return new(CleanReport)
	case tagRelaysSeen:
		return new(RelaysSeen)
	case tagBlanked:
		return new(Blanked)
	case tagWiped:
		return new(Wiped)
	case tagClockQuery:
		return new(ClockQuery)
	case tagClockReading:
		return new(ClockReading)
	}
	return freshRowsBody(tag)
}

func (*PeerStatus) bodyTag() uint8        { return tagPeerStatus }
func (*VoteRequest) bodyTag() uint8       { return tagVoteRequest }
func (*VoteResponse) bodyTag() uint8      { return tagVoteResponse }
func (*Replicate) bodyTag() uint8         { return tagReplicate }
func (*Ack) bodyTag() uint8               { return tagAck }
func (*Reject) bodyTag() uint8            { return tagReject }
func (*Heartbeat) bodyTag() uint8         { return tagHeartbeat }
func (*HeartbeatReply) bodyTag() uint8    { return tagHeartbeatReply }
func (*TimeoutNow) bodyTag() uint8        { return tagTimeoutNow }
func (*ReadIndexRequest) bodyTag() uint8  { return tagReadIndexRequest }
func (*ReadIndexResponse) bodyTag() uint8 { return tagReadIndexResponse }
func (*Expel) bodyTag() uint8             { return tagExpel }
func (*SnapshotChunk) bodyTag() uint8     { return tagSnapshotChunk }
func (*SnapshotAck) bodyTag() uint8       { return tagSnapshotAck }
func (*Fetch) bodyTag() uint8             { return tagFetch }
func (*Fetched) bodyTag() uint8           { return tagFetched }
func (*Forward) bodyTag() uint8           { return tagForward }
func (*Forwarded) bodyTag() uint8         { return tagForwarded }
func (*ArchiveOrder) bodyTag() uint8      { return tagArchiveOrder }
func (*ArchiveReport) bodyTag() uint8     { return tagArchiveReport }
func (*Visit) bodyTag() uint8             { return tagVisit }
func (*Beacon) bodyTag() uint8            { return tagBeacon }
func (*BundleCopy) bodyTag() uint8        { return tagBundleCopy }
func (*RepairRequest) bodyTag() uint8     { return tagRepairRequest }
func (*Repair) bodyTag() uint8            { return tagRepair }
