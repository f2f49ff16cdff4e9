package wire

import "encoding/binary"

// Command is one decision of the leader, recorded in a frame as a tag byte and its fields. Only an Append gives out
// indexes; the rest are housekeeping. A command in the log has already been checked, so applying it cannot fail.
type Command interface {
	Value
	commandTag() uint8
}

const (
	tagAppend = iota + 1
	tagMembership
	tagOpenClient
	tagRetireClient
	tagIndexBlock
	tagUnconfirmed
	tagArchived
	tagDeleted
	tagSetTopic
	tagChangeGroup
	tagForgetProducer
)

func codeCommand(c *Codec, command *Command) {
	tagged(c, command, Command.commandTag, func(tag uint8) Command {
		switch tag {
		case tagAppend:
			return new(Append)
		case tagMembership:
			return new(Membership)
		case tagOpenClient:
			return new(OpenClient)
		case tagRetireClient:
			return new(RetireClient)
		case tagIndexBlock:
			return new(IndexBlock)
		case tagUnconfirmed:
			return new(Unconfirmed)
		case tagArchived:
			return new(Archived)
		case tagDeleted:
			return new(Deleted)
		case tagSetTopic:
			return new(SetTopic)
		case tagChangeGroup:
			return new(ChangeGroup)
		case tagForgetProducer:
			return new(ForgetProducer)
		}
		return nil
	})
}

// EstimateSize is about how many bytes the command takes in a frame. For the large kinds it is never too low.
func EstimateSize(command Command) int {
	const framing = 24
	switch command := command.(type) {
	case *Append:
		size := framing + len(command.Client) + len(command.Owner)
		for _, part := range command.Batches {
			size += framing/2 + len(part.Stream) + len(part.Batch)
		}
		return size
	case *IndexBlock:
		return framing + len(command.Stream) + len(command.Data)
	case *ChangeGroup:
		return framing + len(command.Name) + command.size()
	}
	return framing
}

// Append saves some batches together.
type Append struct {
	Client   string // Empty if the caller wants no deduplication.
	Sequence Sequence
	Keep     uint16 // How many of this client's latest results to remember, this one included.
	Batches  []StreamBatch
	Owner    string // The user whose Kafka producer marked the batch, if there is security.
}

// Digest tells one append's records from another's, wherever they are placed. It is never zero.
func (a *Append) Digest() (digest uint32) {
	for _, part := range a.Batches {
		digest = 31*digest + binary.BigEndian.Uint32(part.Batch[batchChecksumAt:])
	}
	return max(digest, 1)
}

// StreamBatch is a batch and the stream that it belongs to.
type StreamBatch struct {
	Stream string
	Batch  Batch
	At     int // Set by decoding: where the batch lies in the frame.
}

// OpenClient hands out the next client ID, to a user if there is security.
type OpenClient struct{ Owner string }

// RetireClient ends a client ID for ever, at its owner's wish or because it expired.
type RetireClient struct{ Client string }

// IndexBlock moves part of a stream's index from memory into the log. Package index defines Data.
type IndexBlock struct {
	Stream string
	Data   []byte
	At     int // Set by decoding: where Data lies in the frame.
}

// Unconfirmed records that the frame's leader was elected by replicas that could not prove their disks current.
type Unconfirmed struct{ Voters []NodeID }

// Archived records that the archive holds a verified copy of every segment before this one.
type Archived struct{ Before Segment }

// Deleted records that the operator's retention rule gave up every segment before this one.
type Deleted struct{ Before Segment }

func (*Append) commandTag() uint8         { return tagAppend }
func (*Membership) commandTag() uint8     { return tagMembership }
func (*OpenClient) commandTag() uint8     { return tagOpenClient }
func (*RetireClient) commandTag() uint8   { return tagRetireClient }
func (*IndexBlock) commandTag() uint8     { return tagIndexBlock }
func (*Unconfirmed) commandTag() uint8    { return tagUnconfirmed }
func (*Archived) commandTag() uint8       { return tagArchived }
func (*Deleted) commandTag() uint8        { return tagDeleted }
func (*SetTopic) commandTag() uint8       { return tagSetTopic }
func (*ChangeGroup) commandTag() uint8    { return tagChangeGroup }
func (*ForgetProducer) commandTag() uint8 { return tagForgetProducer }

func (a *Append) Fields(c *Codec) {
	c.Text(&a.Client)
	Uint(c, &a.Sequence)
	Uint(c, &a.Keep)
	List(c, &a.Batches)
	c.Text(&a.Owner)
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

func (o *OpenClient) Fields(c *Codec)   { c.Text(&o.Owner) }
func (r *RetireClient) Fields(c *Codec) { c.Text(&r.Client) }
func (u *Unconfirmed) Fields(c *Codec)  { Each(c, &u.Voters, Uint) }
func (a *Archived) Fields(c *Codec)     { Uint(c, &a.Before) }
func (d *Deleted) Fields(c *Codec)      { Uint(c, &d.Before) }
