package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/prefetch"
)

// Frame is one entry of the Raft log: a run of commands, sealed by the leader and changed again only by blanking (blank.go). The same
// bytes go to every peer and every disk. Its numbers are little-endian.
//
//	0     4        8         9       10         12        16        24     32
//	+-----+--------+---------+-------+----------+---------+---------+------+
//	| CRC | length | version | flags | sections | entries | cluster | term |
//	+-----+--------+---------+-------+----------+---------+---------+------+
//	32              40      48       56            64     72
//	+---------------+-------+--------+-------------+------+
//	| previous term | start | commit | first index | time |
//	+---------------+-------+--------+-------------+------+
//	72     88                 104           108     112      128
//	+------+------------------+-------------+-------+--------+----------
//	| link | commands' digest | payload len | floor | digest | commands
//	+------+------------------+-------------+-------+--------+----------
//
// The digest and the CRC cover only the header, which vouches for the rest. The link is the previous frame's digest. So a digest
// stands for the whole log up to its frame, and headers alone show that frames form one log. The sections and the payload's
// length are zero, unless the frame is blanked. So is the floor, in LeapUnits, except in the first frame of a rescued cluster.
//
// In a segment a frame takes a slot of whole blocks, beginning at its start position: StampBytes for the local disk's own use,
// the frame, and zeros. No write ever touches an earlier slot.
type Frame []byte

const (
	// FrameVersion is the version of the frame format. A changed command needs only a new tag.
	FrameVersion = 2
	// FrameHeaderBytes is the size of a frame with no commands.
	FrameHeaderBytes = 128
	// BlockBytes is the unit of disk writes.
	BlockBytes = 4096
	// StampBytes is the room before a frame in its slot.
	StampBytes = 24
)

const (
	frameLengthAt         = 4
	frameVersionAt        = 8
	frameFlagsAt          = 9
	frameSectionsAt       = 10
	frameEntriesAt        = 12
	frameClusterAt        = 16
	frameTermAt           = 24
	framePreviousTermAt   = 32
	frameStartAt          = 40
	frameCommitAt         = 48
	frameFirstIndexAt     = 56
	frameTimeAt           = 64
	frameLinkAt           = 72
	frameCommandsDigestAt = 88
	framePayloadLengthAt  = 104
	frameFloorAt          = 108
	frameDigestAt         = 112

	flagEndsSegment = 1 << 0
	flagMembership  = 1 << 1
	flagRuns        = 1 << 2
)

// FrameHeader is what the leader decides about a frame besides its commands.
type FrameHeader struct {
	Cluster     ClusterID
	Term        Term
	After       LogID     // The log that the frame extends.
	AfterDigest Digest128 // Of the frame that ends there, or 0 if that is not known.
	Commit      Position  // The leader's commit position when it sealed the frame.
	FirstIndex  Index
	Entries     int
	Floor       Floor // If not 0, the log's indexes leap after the frame.
	Time        int64 // Milliseconds since 1970, by the leader's clock.
	EndsSegment bool  // The next frame starts a new segment.
}

// SealFrame makes a frame from a header and commands.
func SealFrame(header FrameHeader, commands []Command) Frame {
	return new(Sealer).Draft(commands, header.Term, header.AfterDigest).Seal(header)
}

// Sealer keeps the memory in which frames are put together, so that each allocates only itself.
type Sealer struct {
	codec     Codec
	gathering gathering
}

// Draft is a frame's commands, encoded and hashed. That is nearly all of the work of sealing.
type Draft struct {
	frame Frame
	term  Term
}

// Draft is for a frame of this term that is likely to follow the one with this digest. It only reads the commands.
func (s *Sealer) Draft(commands []Command, term Term, after Digest128) Draft {
	f := s.encodeCommands(commands, term.Epoch())
	if len(commands) > 0 && commands[0].commandTag() == tagMembership {
		f[frameFlagsAt] |= flagMembership
	}
	f.linkTo(after)
	return Draft{f, term}
}

// SlotBytes is the frame's.
func (d Draft) SlotBytes() int { return d.frame.SlotBytes() }

func (f Frame) linkTo(after Digest128) {
	*f.digestAt(frameLinkAt) = after
	*f.digestAt(frameCommandsDigestAt) = f.hashCommands()
}

// Seal makes the draft a frame, in the same memory.
func (d Draft) Seal(header FrameHeader) Frame {
	f := d.frame
	assert.That(header.Term == d.term, "a frame's batches have the epoch of its term")
	assert.That(len(f) <= MaxFrameBytes, "a frame is small enough for every follower to take it")
	binary.LittleEndian.PutUint32(f[frameLengthAt:], uint32(len(f)))
	f[frameVersionAt] = FrameVersion
	if header.EndsSegment {
		f[frameFlagsAt] |= flagEndsSegment
	}
	binary.LittleEndian.PutUint32(f[frameEntriesAt:], uint32(header.Entries))
	binary.LittleEndian.PutUint64(f[frameClusterAt:], uint64(header.Cluster))
	binary.LittleEndian.PutUint64(f[frameTermAt:], uint64(header.Term))
	binary.LittleEndian.PutUint64(f[framePreviousTermAt:], uint64(header.After.Term))
	binary.LittleEndian.PutUint64(f[frameStartAt:], uint64(header.After.End))
	binary.LittleEndian.PutUint64(f[frameCommitAt:], uint64(header.Commit))
	binary.LittleEndian.PutUint64(f[frameFirstIndexAt:], uint64(header.FirstIndex))
	binary.LittleEndian.PutUint64(f[frameTimeAt:], uint64(header.Time))
	binary.LittleEndian.PutUint32(f[frameFloorAt:], uint32(header.Floor/LeapUnit))
	if *f.digestAt(frameLinkAt) != header.AfterDigest {
		f.linkTo(header.AfterDigest)
	}
	f.rehashHeader()
	return f
}

// encodeCommands leaves room for a header, with only flagRuns filled in.
func (s *Sealer) encodeCommands(commands []Command, epoch LeaderEpoch) Frame {
	size := FrameHeaderBytes
	for _, command := range commands {
		if order, isOrder := command.(*Order); isOrder {
			size += order.size() - len(order.payload) + min(len(order.payload), leastSpliceBytes)
		} else {
			size += min(EstimateSize(command), leastSpliceBytes)
		}
	}
	c := &s.codec
	*c = Codec{data: append(slices.Grow(c.data[:0], size), make([]byte, FrameHeaderBytes)...), gathering: &s.gathering}
	type unplaced struct{ rowsAt, rowBytes, payloadAt int }
	sealed := make([]unplaced, 0, 8)
	for len(commands) > 0 {
		orders := leadingOrders(commands)
		if len(orders) == 0 {
			if codeCommand(c, &commands[0]); commands[0].commandTag() == tagRuns {
				c.data[frameFlagsAt] |= flagRuns
			}
			commands = commands[1:]
			continue
		}
		c.data = append(c.data, tagOrder)
		rowBytes, nameBytes, payloadBytes := encodeOrders(c, orders)
		payloadAt := len(c.data) + c.gathering.bytes - payloadBytes
		sealed = append(sealed, unplaced{payloadAt - nameBytes - rowBytes, rowBytes, payloadAt})
		commands = commands[len(orders):]
	}
	f := c.gathered()
	const mostKept = 1 << 20
	if len(f) > mostKept {
		*s = Sealer{}
	}
	for _, order := range sealed {
		place(f[order.rowsAt:][:order.rowBytes], f[order.payloadAt:], epoch)
	}
	return f
}

// Rehash makes the digests and the CRC fit the frame's other bytes.
func (f Frame) Rehash() {
	*f.digestAt(frameCommandsDigestAt) = f.hashCommands()
	f.rehashHeader()
}

func (f Frame) rehashHeader() {
	*f.digestAt(frameDigestAt) = f.hashHeader()
	binary.LittleEndian.PutUint32(f, Checksum(f[frameLengthAt:FrameHeaderBytes]))
}

// hashCommands is seeded by the link, so that no pair of colliding values can be made before the previous frame is sealed.
func (f Frame) hashCommands() Digest128 {
	return quickDigest(f[FrameHeaderBytes:], f.number(frameLinkAt))
}

func (f Frame) hashHeader() Digest128 {
	hash := sha256.Sum256(f[frameLengthAt:frameDigestAt])
	return Digest128(hash[:])
}

// FrameLength reads the length that a frame claims, before anything is verified. It is 0 if the claim is absurd.
func FrameLength(data []byte) int {
	if len(data) < version1HeaderBytes {
		return 0
	}
	length := binary.LittleEndian.Uint32(data[frameLengthAt:])
	if length < version1HeaderBytes || length > MaxMessageBytes {
		return 0
	}
	return int(length)
}

// ParseFrame verifies the frame at the start of data. Bytes after it are ignored.
func ParseFrame(data []byte) (Frame, error) {
	length := FrameLength(data)
	if length == 0 || length > len(data) {
		return nil, fmt.Errorf("%w: no whole frame", ErrMalformed)
	}
	f := Frame(data[:length:length])
	if err := f.verify(); err != nil {
		return nil, err
	}
	return f, nil
}

var errFrameChecksum = fmt.Errorf("%w: the frame's checksum does not match", ErrMalformed)

func (f Frame) verify() error {
	switch {
	case !f.IsLinked():
		return f.verifyVersion1()
	case len(f) >= FrameHeaderBytes && f.IsBlanked() && f.verifyBlanked() == nil:
		return nil
	case len(f) < FrameHeaderBytes || f.Checksum() != Checksum(f[frameLengthAt:FrameHeaderBytes]):
		return errFrameChecksum
	case f[frameVersionAt] != FrameVersion:
		return &VersionError{Format: "frame", Found: uint32(f[frameVersionAt]), Known: FrameVersion}
	case binary.LittleEndian.Uint16(f[frameSectionsAt:]) != 0 || binary.LittleEndian.Uint32(f[framePayloadLengthAt:]) != 0:
		return fmt.Errorf("%w: the frame has sections", ErrMalformed)
	case f.Digest() != f.hashHeader() || *f.digestAt(frameCommandsDigestAt) != f.hashCommands():
		return errFrameChecksum
	}
	return nil
}

func (f Frame) number(at int) uint64 { return binary.LittleEndian.Uint64(f[at:]) }

func (f Frame) digestAt(at int) *Digest128 { return (*Digest128)(f[at:]) }

// Checksum is the frame's CRC. It is for where there is no room for the digest: in an index's pointer, and in a slot's seal.
func (f Frame) Checksum() uint32 { return binary.LittleEndian.Uint32(f) }

// Digest identifies the frame and, if it IsLinked, the log before it. It needs only the header.
func (f Frame) Digest() Digest128 {
	if !f.IsLinked() {
		return DigestOfVersion1(f.Checksum())
	}
	return *f.digestAt(frameDigestAt)
}

// Previous is the log that the frame extends, with its digest unless that is not known.
func (f Frame) Previous() Tip {
	if !f.IsLinked() {
		return Tip{LogID: f.After()}
	}
	return Tip{LogID: f.After(), Digest: *f.digestAt(frameLinkAt)}
}

// Follows reports whether the frame extends a log, as far as their digests are known.
func (f Frame) Follows(log Tip) bool {
	previous := f.Previous()
	return previous.LogID == log.LogID && !previous.Digest.Contradicts(log.Digest)
}

// Cluster is the history that the frame was sealed in.
func (f Frame) Cluster() ClusterID { return ClusterID(f.number(frameClusterAt)) }

// Term is the term of the leader that sealed the frame.
func (f Frame) Term() Term { return Term(f.number(frameTermAt)) }

// Start is where the frame's slot begins.
func (f Frame) Start() Position { return Position(f.number(frameStartAt)) }

// Address is where the frame's own first byte lies.
func (f Frame) Address() Position { return f.Start() + StampBytes }

// SlotBytes is the room that the frame takes in its segment.
func (f Frame) SlotBytes() int { return WholeBlocks(StampBytes + len(f)) }

// End is where the next frame's slot begins.
func (f Frame) End() Position { return f.endWithLength(len(f)) }

// endWithLength needs only the frame's header.
func (f Frame) endWithLength(length int) Position {
	if f[frameFlagsAt]&flagEndsSegment != 0 {
		return (f.Start().Segment() + 1).Start()
	}
	return f.Start() + Position(WholeBlocks(StampBytes+length))
}

// After is the log that the frame extends.
func (f Frame) After() LogID { return LogID{Term: Term(f.number(framePreviousTermAt)), End: f.Start()} }

// LogID is the log that ends with the frame.
func (f Frame) LogID() LogID { return LogID{Term: f.Term(), End: f.End()} }

// Tip is the frame's mark and its digest.
func (f Frame) Tip() Tip { return Tip{LogID: f.LogID(), Digest: f.Digest()} }

// Commit is a position at or before Start that was committed when the frame was sealed.
func (f Frame) Commit() Position { return Position(f.number(frameCommitAt)) }

// FirstIndex is the index of the frame's first entry, or of the next one if it has none.
func (f Frame) FirstIndex() Index { return Index(f.number(frameFirstIndexAt)) }

// Entries is the number of entries in the frame.
func (f Frame) Entries() int { return int(binary.LittleEndian.Uint32(f[frameEntriesAt:])) }

// EndIndex is the next frame's FirstIndex: the index after this one's last entry, or after its leap.
func (f Frame) EndIndex() Index { return Lift(f.Floor(), f.FirstIndex()+Index(f.Entries())) }

// Floor is 0 unless the log's numbers leap at the frame, which then has no entries.
func (f Frame) Floor() Floor {
	if !f.IsLinked() {
		return 0
	}
	return Floor(binary.LittleEndian.Uint32(f[frameFloorAt:])) * LeapUnit
}

// Time is when the frame was sealed, in milliseconds since 1970.
func (f Frame) Time() int64 { return int64(f.number(frameTimeAt)) }

// Membership is the new membership that the frame announces as its first command, or nil.
func (f Frame) Membership() *Membership {
	if f[frameFlagsAt]&flagMembership == 0 {
		return nil
	}
	var command Command
	codeCommand(&Codec{data: f, at: f.commandsAt(), decoding: true}, &command)
	membership, _ := command.(*Membership)
	return membership
}

// Commands calls visit for each command in order, and shows an Order as its appends. An *Append is only valid during its call.
func (f Frame) Commands(visit func(Command)) error {
	return f.Stored(func(command Command) {
		if order, isOrder := command.(*Order); isOrder {
			order.appends(visit)
		} else {
			visit(command)
		}
	})
}

// Stored is Commands, but shows each Order as it is. That too is only valid during its call.
func (f Frame) Stored(visit func(Command)) error {
	c := Codec{data: f, at: f.commandsAt(), decoding: true}
	var reused Append // Appends are nearly all of the log, so they do not each get an allocation.
	var order Order
	for c.remaining() > 0 {
		var command Command = &reused
		if tag := f[c.at]; tag == tagAppend || tag == tagAppendV1 {
			from := c.at
			reused.v1 = tag == tagAppendV1
			reused.Digest = 0
			c.at++
			reused.Fields(&c)
			f.foresee(c.at, c.at-from)
		} else if tag == tagOrder {
			c.at++
			order.Fields(&c)
			prefetch.Bytes(c.Rest(), 8*RowBytes)
			command = &order
		} else {
			codeCommand(&c, &command)
		}
		if c.failed {
			return fmt.Errorf("%w: a command in the frame at %v", ErrMalformed, f.Start())
		}
		visit(command)
	}
	return nil
}

// foresee prefetches the start of the next command, and of a later one on the guess that their sizes are alike.
func (f Frame) foresee(next, size int) {
	const guessAhead, headBytes = 4, 96
	prefetch.Bytes(f[next:], headBytes)
	prefetch.Bytes(f[min(len(f), next+guessAhead*size-headBytes/3):], headBytes+headBytes/3)
}

// Batches calls visit for each batch of entries in the frame, in the log's order.
func (f Frame) Batches(visit func(Delivery)) error { return f.Walk(visit, func(Command) {}) }

// Walk is Batches, and also calls other for each command that is no append.
func (f Frame) Walk(visit func(Delivery), other func(Command)) error {
	return f.WalkWithPieces(visit, other, func(*Append) {})
}

// WalkWithPieces is Walk, and also calls piece ahead of the batches of each piece of a large transaction.
func (f Frame) WalkWithPieces(visit func(Delivery), other func(Command), piece func(*Append)) error {
	index := f.FirstIndex()
	return f.Stored(func(command Command) {
		switch saved := command.(type) {
		case *Order:
			index = saved.deliveries(index, visit)
		case *Append:
			if saved.IsPiece() {
				piece(saved)
			}
			for _, part := range saved.Batches {
				visit(Delivery{Stream: part.Stream, Index: index, Batch: part.Batch})
				index += Index(part.Batch.Count())
			}
		default:
			other(command)
		}
	})
}

// WholeBlocks rounds a size up to a multiple of BlockBytes.
func WholeBlocks(size int) int { return (size + BlockBytes - 1) / BlockBytes * BlockBytes }

// VersionError reports well-formed bytes in a version of a format that this program does not know.
type VersionError struct {
	Format       string
	Found, Known uint32
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("found version %d of the %s format, but this program knows only version %d: "+
		"use the release of tideline that wrote it", e.Found, e.Format, e.Known)
}
