package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	tagChangeTxn  = 173
	tagTxnRequest = 174
)

const (
	// MaxTxnBytes bounds a transaction's records, uncompressed and with their framing, and MaxTxnBatches its batches. Every replica
	// holds them in memory until the end.
	MaxTxnBytes, MaxTxnBatches = 256 << 20, 1 << 17
	// MaxTxnStreams bounds a transaction's partitions, and MaxTxnOffsets its offsets.
	MaxTxnStreams, MaxTxnOffsets = 1 << 13, 1 << 12
	// LongestTxn is the longest timeout that a producer may ask for.
	LongestTxn = 24 * time.Hour

	txnFraming = 128
)

// TxnProducer is the ID and epoch under which a transactional producer acts. The zero value is none.
type TxnProducer struct {
	ID    uint64
	Epoch uint16
}

// Next is the one that replaces it. Kafka's clients expect a new ID before the epoch reaches the top of its range.
func (p TxnProducer) Next() TxnProducer {
	if p.Epoch >= math.MaxInt16-1 {
		return TxnProducer{ID: p.ID + 1}
	}
	return TxnProducer{p.ID, p.Epoch + 1}
}

// TxnRef is how a request names the transaction that it is for.
type TxnRef struct {
	Name     string // The transactional ID. Each user has its own.
	Producer TxnProducer
	// OwnEpoch says that the producer takes a new epoch for each transaction (KIP-890). It then adds no partitions beforehand.
	OwnEpoch bool
	// Number takes the place of that epoch for any other producer. It is that of a transaction which had begun before the client sent
	// the request. See TxnHead.Number.
	Number uint64
	// NeverRenumbers says that within an epoch the producer gives no sequence number twice, even after a batch has failed.
	NeverRenumbers bool
}

// TxnDoorLife is how long a TxnDoor counts. It outlasts a batch's first try and the pause before its second.
const TxnDoorLife = 2 * time.Second

// TxnDoor is where a producer added to its transaction. It can reach that node, and its connection there is refused nothing.
type TxnDoor struct {
	Node NodeID
	Host uint32 // A checksum of the client's address.
}

// TxnOutcome is how a transaction ended.
type TxnOutcome uint8

const (
	// NoOutcome is that of a producer which has ended none, or has begun another since.
	NoOutcome TxnOutcome = iota
	// TxnCommitted has published its records and its offsets.
	TxnCommitted
	// TxnAborted was given up by its producer.
	TxnAborted
	// TxnFailed was aborted by the log: it timed out, could not be published, or lost its input to another consumer.
	TxnFailed
)

// TxnHead is what the log knows of a transactional ID, apart from what that has staged.
type TxnHead struct {
	Producer TxnProducer
	// Previous is the one that Producer replaced, for as long as the same client has both.
	Previous TxnProducer
	Timeout  time.Duration
	// Version is the count of all changes to transactions, as of this one's latest. Number is that as of the beginning of its
	// open transaction, or 0 if there is none.
	Version, Number uint64
	BegunAt         int64 // In milliseconds since 1970.
	// Publishing says that the open transaction has been decided by a DecideTxn, and has batches that are not yet in their streams.
	Publishing bool

	Outcome TxnOutcome  // Of the last transaction,
	EndedBy TxnProducer // which had this producer.
	// Abandoned is the number of the last transaction that was aborted in this epoch, or 0. Its requests may still be on their way.
	Abandoned uint64
}

// IsOpen reports whether a transaction has begun and not ended.
func (h *TxnHead) IsOpen() bool { return h.Number != 0 }

// MayBeAbandoned reports whether a request to add to the open transaction may have been sent for an aborted one.
func (h *TxnHead) MayBeAbandoned(asked *TxnRef) bool {
	return h.IsOpen() && !asked.OwnEpoch && asked.Producer == h.Producer && h.Abandoned != 0 && asked.Number <= h.Abandoned
}

// MayBeEarlier reports whether it may have been sent for any earlier one.
func (h *TxnHead) MayBeEarlier(asked *TxnRef) bool {
	return h.IsOpen() && !asked.OwnEpoch && asked.Producer == h.Producer && h.EndedBy == h.Producer && asked.Number < h.Number
}

// OffsetsSteps are the versions of a transactional ID at which it last had offsets staged, and before that. 0 is unknown.
type OffsetsSteps struct{ Latest, Previous uint64 }

// TxnView describes a transactional ID.
type TxnView struct {
	Name string
	TxnHead
	OffsetsSteps OffsetsSteps
	Streams      []string // Those in its open transaction.
	Groups       []string // Those whose offsets it would commit, if its batches were asked for.
	// Staged is its batches, if they were asked for and one append could hold them. They share the state's memory, and must not be changed.
	Staged []StreamBatch
}

// Size is about how much memory the view takes.
func (v *TxnView) Size() int {
	size := txnFraming + len(v.Name) + textBytes(v.Streams) + textBytes(v.Groups)
	for _, part := range v.Staged {
		size += viewBytes + len(part.Stream) + len(part.Batch)
	}
	return size
}

func textBytes(texts []string) (size int) {
	const framing = 16
	for _, text := range texts {
		size += framing + len(text)
	}
	return size
}

// TxnAction is a step in a transaction's life.
type TxnAction uint8

const (
	// InitTxn aborts whatever is open, and gives the ID's producer a new epoch.
	InitTxn TxnAction = iota
	// ExtendTxn opens a transaction if need be, and adds Streams to it.
	ExtendTxn
	// CommitTxn is refused as Busy if there are batches: an append with a TxnRider commits those. If they are too
	// many for one append, it is logged as a DecideTxn instead, and answered with AwaitsPieces.
	CommitTxn
	// AbortTxn drops all that is staged.
	AbortTxn
	// FailTxn is AbortTxn with the outcome TxnFailed, and a new epoch.
	FailTxn
	// StageTxn is only a command. It comes of an append to a topic that has a TxnRider.
	StageTxn
	// ForgetTxn is only a command. It removes an idle ID.
	ForgetTxn
	// DecideTxn is only a command. It commits a transaction whose batches are then published by pieces.
	DecideTxn
	// PublishTxn is the step that a piece takes. It is never a command.
	PublishTxn
	// AbandonTxn is only a command. It is an AbortTxn that keeps the epoch, and so sets TxnHead.Abandoned.
	AbandonTxn
	// StageKeylessTxn is StageTxn for a batch in which some record has no key.
	StageKeylessTxn
	// ExtendTxnAt is only a command. It is an ExtendTxn that says where to send the batches, since other doors would refuse them.
	ExtendTxnAt
	// InitTxnKeepingOutcomes is only a command, and is how an InitTxn is logged since version 7. From then on the ID remembers
	// which of its former producers committed.
	InitTxnKeepingOutcomes
	// BeginTxnAt is only a command. It is an ExtendTxnAt that opens a transaction, and guards it against the last one's batches as if that had been aborted.
	BeginTxnAt
)

// Stages reports whether the step has a batch.
func (a TxnAction) Stages() bool { return a == StageTxn || a == StageKeylessTxn }

// AwaitsPieces is the Offset of a Busy that lasts until a transaction's last piece is saved. Its Index is the producer's ID if that
// transaction is the one that the request asks to commit.
const AwaitsPieces Offset = 1

// MayHaveCommitted is the Offset of a StaleEpoch that answers a commit from before a rescue, unless that is known to be lost.
const MayHaveCommitted Offset = 1

// TxnRequest takes one step. A success gives the producer to go on with as Result.Index and Result.Offset, and the number of the
// open transaction as Result.Sequence. A request to end another number than that is refused as Busy, and is also told it.
// If its Door is logged, Result.Stream is a partition that needs it.
type TxnRequest struct {
	Route
	Ticket Ticket
	Action TxnAction
	TxnRef
	Timeout time.Duration // With InitTxn.
	Streams []string      // With CommitTxn, those that the user must still have the right to write.
	Door    TxnDoor       // With ExtendTxn, for a client that asks who leads before it retries.
	Owner   string        // The user who asks, if there is security. The session sets it.
	// MayIgnoreFailures, with ExtendTxn, says that the producer can commit though a batch has failed, and so leave that on its way.
	MayIgnoreFailures bool
}

// Size is no less than the request's command takes.
func (r *TxnRequest) Size() int {
	return txnFraming + len(r.Name) + len(r.Owner) + textBytes(r.Streams)
}

// Check says what is wrong with the request's form, if anything.
func (r *TxnRequest) Check() error {
	switch {
	case r.Action > FailTxn:
		return errors.New("unknown action on a transaction")
	case r.Owner != "" && CheckOwner(r.Owner) != nil:
		return errors.New("the transaction's owner is not a user")
	case r.Action == InitTxn && (r.Timeout <= 0 || r.Timeout > LongestTxn):
		return fmt.Errorf("a transaction's timeout is at most %v, and not %v", LongestTxn, r.Timeout)
	case len(r.Streams) > MaxTxnStreams:
		return fmt.Errorf("a transaction has at most %d partitions", MaxTxnStreams)
	case slices.ContainsFunc(r.Streams, func(stream string) bool { return CheckName(stream) != nil }):
		return errors.New("a partition of the transaction has no valid name")
	}
	return r.checkName()
}

func (r *TxnRef) checkName() error {
	if err := CheckName(r.Name); err != nil {
		return fmt.Errorf("transactional ID: %w", err)
	}
	return nil
}

// TxnRider makes an append to a topic stage its batch. On any other append it commits the transaction, whose staged batches
// must be the append's.
type TxnRider struct {
	TxnRef
	// Version is the ID's when those batches were read. If it has changed since, the commit is refused as Busy.
	Version uint64
	// Weight is what the append counts toward MaxTxnBytes. Check sets it, whatever the sender put there.
	Weight uint32
	// IsPiece says that the batches are the next of a transaction that has been decided. Only a leader makes such an append.
	IsPiece bool
	// Withholds says that readers wait for the last piece. Those that were logged before version 7 do not have it.
	Withholds bool
	// PromisesOffset goes with a batch that is to be staged. See StagedBatch.IsPromised.
	PromisesOffset bool
}

// NewPiece makes the append that publishes copies of some staged batches. They passed their Check when they were staged.
func NewPiece(name, owner string, version uint64, staged []StreamBatch) *AppendRequest {
	piece := &AppendRequest{checked: true}
	piece.Owner, piece.Rider = owner, &Rider{Txn: &TxnRider{TxnRef: TxnRef{Name: name}, Version: version, IsPiece: true, Withholds: true}}
	for _, part := range staged {
		piece.Batches = append(piece.Batches, StreamBatch{Stream: part.Stream, Batch: part.Batch.Unmarked()})
	}
	return piece
}

// IsPiece reports whether NewPiece made the append. No setting or quota may then refuse it.
func (a *Append) IsPiece() bool { return a.Rider != nil && a.Rider.Txn != nil && a.Rider.Txn.IsPiece }

// ChangeTxn is the command that takes one step.
type ChangeTxn struct {
	Action TxnAction
	Name   string
	Owner  string
	// NewEpoch, at an end, replaces the producer. With InitTxn it always is, and NewEpoch says that the client stays the same.
	NewEpoch  bool
	Timeout   time.Duration
	Streams   []string // With StageTxn, the batch's.
	Staged    StagedBatch
	Door      TxnDoor // With ExtendTxnAt and BeginTxnAt.
	Published int     // With PublishTxn, how many batches.
}

// StagedBatch is a batch that waits for its transaction's end. It has no index and no offset.
type StagedBatch struct {
	Batch    Batch // With its producer's mark.
	Digest   Digest
	Weight   uint32
	Forecast Offset // Its offset, unless another writer's entries come first.
	// IsPromised says that its producer was told the forecast, so the transaction commits only if that holds.
	IsPromised bool
}

func (t *ChangeTxn) size() int {
	return txnFraming + len(t.Name) + len(t.Owner) + textBytes(t.Streams) + len(t.Staged.Batch)
}

const batchTransactional = 0x10

// ClearTransactional takes that attribute off a batch, if it is intact and has it, and reports whether it did.
// Readers never see a transaction, only its records.
func (b Batch) ClearTransactional() bool {
	if !b.Intact() || b[batchAttributesAt+1]&batchTransactional == 0 {
		return false
	}
	b[batchAttributesAt+1] &^= batchTransactional
	binary.BigEndian.PutUint32(b[batchChecksumAt:], Checksum(b[batchAttributesAt:]))
	return true
}

// Unmarked is a copy of the batch without its producer's mark.
func (b Batch) Unmarked() Batch {
	copied := slices.Clone(b)
	copied.Mark(Producer{math.MaxUint64, math.MaxUint16, math.MaxUint32})
	return copied
}

func (*ChangeTxn) commandTag() uint8  { return tagChangeTxn }
func (*TxnRequest) messageTag() uint8 { return tagTxnRequest }

func (p *TxnProducer) Fields(c *Codec) {
	Uint(c, &p.ID)
	Uint(c, &p.Epoch)
}

func (r *TxnRef) Fields(c *Codec) {
	c.Text(&r.Name)
	r.Producer.Fields(c)
	c.Flags(&r.OwnEpoch, &r.NeverRenumbers)
	Uint(c, &r.Number)
}

func (h *TxnHead) Fields(c *Codec) {
	h.Producer.Fields(c)
	h.Previous.Fields(c)
	Int(c, &h.Timeout)
	Uint(c, &h.Version)
	Uint(c, &h.Number)
	Int(c, &h.BegunAt)
	Uint(c, &h.Outcome)
	h.EndedBy.Fields(c)
	if c.Bool(&h.Publishing); c.Since(6) {
		Uint(c, &h.Abandoned)
	}
}

func (v *TxnView) Fields(c *Codec) {
	c.Text(&v.Name)
	v.TxnHead.Fields(c)
	Each(c, &v.Streams, (*Codec).Text)
	List(c, &v.Staged)
	Each(c, &v.Groups, (*Codec).Text)
	Uint(c, &v.OffsetsSteps.Latest)
	Uint(c, &v.OffsetsSteps.Previous)
}

func (r *TxnRequest) Fields(c *Codec) {
	r.code(c)
	r.Ticket.Fields(c)
	Uint(c, &r.Action)
	r.TxnRef.Fields(c)
	Int(c, &r.Timeout)
	Each(c, &r.Streams, (*Codec).Text)
	c.Text(&r.Owner)
	r.Door.Fields(c)
	c.Bool(&r.MayIgnoreFailures)
}

func (d *TxnDoor) Fields(c *Codec) {
	Uint(c, &d.Node)
	Uint(c, &d.Host)
}

func (r *TxnRider) Fields(c *Codec) {
	r.TxnRef.Fields(c)
	Uint(c, &r.Version)
	Uint(c, &r.Weight)
	c.Flags(&r.IsPiece, &r.Withholds, &r.PromisesOffset)
}

func (t *ChangeTxn) Fields(c *Codec) {
	Uint(c, &t.Action)
	c.Text(&t.Name)
	c.Text(&t.Owner)
	c.Bool(&t.NewEpoch)
	Int(c, &t.Timeout)
	Each(c, &t.Streams, (*Codec).Text)
	if t.Action == ExtendTxnAt || t.Action == BeginTxnAt {
		t.Door.Fields(c)
	}
	if t.Action.Stages() {
		t.Staged.Fields(c)
		c.Require(len(t.Streams) == 1)
	}
}

func (b *StagedBatch) Fields(c *Codec) {
	c.Bytes((*[]byte)(&b.Batch))
	c.Require(len(b.Batch) >= BatchHeaderBytes)
	b.Digest.Fields(c)
	Uint(c, &b.Weight)
	const promisedBit = 1 << 63 // No offset has it, so what was stored before version 7 has no promise.
	forecast := b.Forecast
	if b.IsPromised {
		forecast |= promisedBit
	}
	if Uint(c, &forecast); c.Decoding() {
		b.Forecast, b.IsPromised = forecast&^promisedBit, forecast&promisedBit != 0
	}
}
