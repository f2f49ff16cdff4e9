package wire

import "encoding/binary"

// Command is one decision of the leader, recorded in a frame as a tag byte and its fields. Only appends give out
// indexes; the rest are housekeeping. A command in the log has already been checked, so applying it cannot fail.
type Command interface {
	Value
	commandTag() uint8
}

const (
	tagAppendV1 = iota + 1
	tagMembership
	tagOpenClient
	tagRetireClientV1
	tagIndexBlock
	tagUnconfirmed
	tagArchived
	tagDeleted
	tagSetTopicV1
	tagChangeGroupV1
	tagForgetProducer
	tagDoubtProducer
	tagBoundForgotten
)

// These replace the V1 commands, which lack the user and the digest. Those are still read, but no longer written.
const (
	tagAppend = iota + 20
	tagSetTopicV2
	tagChangeGroupV2
	tagRetireClient
)

const tagArchivedSegment = 32

const tagRuns = 40

// tagChangeGroup replaces tagChangeGroupV2, in which every negative offset removes its committed offset.
const tagChangeGroup = 112

func codeCommand(c *Codec, command *Command) {
	tagged(c, command, Command.commandTag, func(tag uint8) Command {
		switch tag {
		case tagAppend:
			return new(Append)
		case tagAppendWithRider:
			return &Append{Rider: new(Rider)}
		case tagChangeTxn:
			return new(ChangeTxn)
		case tagChangeGroupWithTxn, tagChangeGroupWithTxnV1:
			return &ChangeGroup{Txn: &GroupTxn{v1: tag == tagChangeGroupWithTxnV1}}
		case tagDealShards:
			return new(DealShards)
		case tagChangeUsers, tagChangeUsersV1, tagChangeUsersV2:
			return newChangeUsers(tag)
		case tagReceipt:
			return new(Receipt)
		case tagChangeCursors, tagChangeCursorsV1:
			return &ChangeCursors{v1: tag == tagChangeCursorsV1}
		case tagAppendV1:
			return &Append{v1: true}
		case tagOrder:
			return new(Order)
		case tagMembership:
			return new(Membership)
		case tagRuns:
			return new(Runs)
		case tagDisks:
			return new(Disks)
		case tagOpenClient:
			return new(OpenClient)
		case tagRetireClient:
			return new(RetireClient)
		case tagRetireClientV1:
			return &RetireClient{v1: true}
		case tagIndexBlock:
			return new(IndexBlock)
		case tagUnconfirmed:
			return new(Unconfirmed)
		case tagArchived:
			return new(Archived)
		case tagArchivedSegment:
			return new(ArchivedSegment)
		case tagScrub:
			return new(Scrub)
		case tagRehash:
			return new(Rehash)
		case tagAdoptArchive:
			return new(AdoptArchive)
		case tagArchiveTermsCommand:
			return new(ArchiveTerms)
		case tagConsentCommand:
			return new(Consent)
		case tagGiveUp:
			return new(GiveUp)
		case tagDeleted:
			return new(Deleted)
		case tagSetTopic:
			return new(SetTopic)
		case tagSetTopicV1, tagSetTopicV2, tagSetTopicV3:
			return &SetTopic{oldTag: tag}
		case tagChangeGroup:
			return new(ChangeGroup)
		case tagChangeGroupV1:
			return &ChangeGroup{v1: true, negativesRemove: true}
		case tagChangeGroupV2:
			return &ChangeGroup{negativesRemove: true}
		case tagForgetProducer:
			return new(ForgetProducer)
		case tagDoubtProducer:
			return new(DoubtProducer)
		case tagBoundForgotten:
			return new(BoundForgotten)
		}
		return newRemovalCommand(tag)
	})
}

func newRemovalCommand(tag uint8) Command {
	switch tag {
	case tagMilestone:
		return new(Milestone)
	case tagMilestoneV1:
		return &Milestone{v1: true}
	case tagPrecedent:
		return new(Precedent)
	case tagSilence:
		return new(Silence)
	case tagDoubtDates:
		return new(DoubtDates)
	case tagTrim:
		return new(Trim)
	case tagTrimWithBirth:
		return &Trim{Birth: 1} // So that Fields reads the true one.
	case tagPackCommand:
		return new(Pack)
	case tagErase:
		return new(Erase)
	case tagRelayRoll:
		return new(RelayRoll)
	case tagBlanking:
		return new(Blanking)
	case tagErased:
		return new(Erased)
	case tagReleases:
		return new(Releases)
	case tagSetFormat:
		return new(SetFormat)
	case tagRescued:
		return new(Rescued)
	}
	return freshRowsCommand(tag)
}

// EstimateSize is about how many bytes the command takes in a frame. It is never too low.
func EstimateSize(command Command) int {
	const framing = 24
	switch command := command.(type) {
	case *Append:
		size := framing + binary.MaxVarintLen64 + len(command.Client) + len(command.Owner) + command.Rider.Size()
		for _, part := range command.Batches {
			size += framing/2 + len(part.Stream) + len(part.Batch)
		}
		return size
	case *Order:
		return command.size()
	case *LoadRows:
		return command.size()
	case *IndexBlock:
		return framing + len(command.Stream) + len(command.Data)
	case *Pack:
		return command.Size()
	case *ArchivedSegment:
		return framing + len(command.Hash) + len(command.StateHash)
	case *ChangeGroup:
		return framing + len(command.Name) + len(command.Owner) + command.size() + command.Txn.Size()
	case *SetTopic:
		return command.size()
	case *Precedent:
		return command.size()
	case *ChangeUsers:
		return command.Size()
	case *ChangeTxn:
		return command.size()
	}
	return uintBytes(uint64(command.commandTag())) + len(Marshal(nil, command))
}

// Append saves some batches together.
type Append struct {
	Client   string // Empty if the caller wants no deduplication.
	Sequence Sequence
	Keep     uint16 // How many of this client's latest results to remember, this one included.
	Batches  []StreamBatch
	Owner    string // The user who made the append, if there is security. The session sets it.
	// Digest is set by AppendRequest.Check. It is 0 if the append has no number, or IsV1.
	Digest Digest
	Rider  *Rider // Nil in most.
	// Copy is not encoded. If it is set, other nodes hold the batches in that bundle, each at its At.
	Copy *BundleID
	// v1 marks an append that was read from the log under the older tag.
	v1 bool
}

// IsV1 reports whether the append was written under the older tag, before appends had digests.
func (a *Append) IsV1() bool { return a.v1 }

// StreamBatch is a batch and the stream that it belongs to.
type StreamBatch struct {
	Stream string
	Batch  Batch
	At     int // Set by decoding: where the batch lies in the frame.
}

// OpenClient hands out the next client ID, to a user if there is security.
type OpenClient struct{ Owner string }

// RetireClient ends a client ID for ever, at its owner's wish or because it expired.
type RetireClient struct {
	Client string
	Owner  string // The user who asked, if there is security. Empty if it expired.

	v1 bool // It was read from the log under the older tag, which has no owner.
}

// IsV1 reports whether the retirement was written under the older tag.
func (r *RetireClient) IsV1() bool { return r.v1 }

// IndexBlock moves part of a stream's index from memory into the log. Package index defines Data.
type IndexBlock struct {
	Stream string
	Data   []byte
	At     int // Set by decoding: where Data lies in the frame.
}

// Unconfirmed records that the frame's leader was elected by replicas that could not prove their disks current.
type Unconfirmed struct{ Voters []NodeID }

// Archived records that the archive holds a verified copy of every segment before this one. It is found only in logs
// from before ArchivedSegment replaced it.
type Archived struct{ Before Segment }

// Deleted records that the operator's retention rule gave up every segment before this one.
type Deleted struct{ Before Segment }

func (a *Append) commandTag() uint8 {
	if a.v1 {
		return tagAppendV1
	}
	if a.Rider != nil {
		return tagAppendWithRider
	}
	return tagAppend
}

func (*Membership) commandTag() uint8     { return tagMembership }
func (*OpenClient) commandTag() uint8     { return tagOpenClient }
func (*RetireClient) commandTag() uint8   { return tagRetireClient }
func (*IndexBlock) commandTag() uint8     { return tagIndexBlock }
func (*Unconfirmed) commandTag() uint8    { return tagUnconfirmed }
func (*Archived) commandTag() uint8       { return tagArchived }
func (*Deleted) commandTag() uint8        { return tagDeleted }
func (*SetTopic) commandTag() uint8       { return tagSetTopic }
func (*ForgetProducer) commandTag() uint8 { return tagForgetProducer }
func (*DoubtProducer) commandTag() uint8  { return tagDoubtProducer }
func (*BoundForgotten) commandTag() uint8 { return tagBoundForgotten }

func (a *Append) Fields(c *Codec) {
	if a.fieldsButRider(c); a.Rider != nil {
		a.Rider.Fields(c)
	}
}

func (a *Append) fieldsButRider(c *Codec) {
	c.Text(&a.Client)
	Uint(c, &a.Sequence)
	Uint(c, &a.Keep)
	List(c, &a.Batches)
	c.Text(&a.Owner)
	if !a.v1 {
		a.Digest.Fields(c)
	}
}

func (b *StreamBatch) Fields(c *Codec) {
	c.Text(&b.Stream)
	if c.Bytes((*[]byte)(&b.Batch)); c.decoding {
		b.At = c.at - len(b.Batch)
		c.Require(len(b.Batch) >= BatchHeaderBytes)
	}
}

func (b *IndexBlock) Fields(c *Codec) {
	c.Text(&b.Stream)
	if c.Bytes(&b.Data); c.decoding {
		b.At = c.at - len(b.Data)
	}
}

func (r *RetireClient) Fields(c *Codec) {
	c.Text(&r.Client)
	if !r.v1 {
		c.Text(&r.Owner)
	}
}

func (o *OpenClient) Fields(c *Codec)  { c.Text(&o.Owner) }
func (u *Unconfirmed) Fields(c *Codec) { Each(c, &u.Voters, Uint) }
func (a *Archived) Fields(c *Codec)    { Uint(c, &a.Before) }
func (d *Deleted) Fields(c *Codec)     { Uint(c, &d.Before) }
