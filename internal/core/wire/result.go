package wire

import (
	"fmt"
	"time"
)

// Code says how one try of a request ended. For a write, OK and Duplicate mean saved, Unknown and Unchecked mean unknown,
// and every other code means refused: this try put nothing in the log and never will. A refusal says nothing about
// earlier tries.
type Code uint8

const (
	// OK is success.
	OK Code = iota
	// Duplicate is success for the retry of a Kafka producer's batch, of which the log remembers the contents and the offset
	// but not the index. Result.Stream and Result.Offset give its place.
	Duplicate
	// Unknown means that the leader was lost, or did not answer, while the write was in flight. It may yet commit.
	Unknown
	// NotLeader refuses a write that found no leader, or reached one that had just been replaced.
	NotLeader
	// Busy asks the client to try again later.
	Busy
	// Unavailable asks the client to try another replica: this one is catching up, or cannot read that data now.
	Unavailable
	// DiskFull lasts until a majority has room again.
	DiskFull
	// SequenceGap refuses a sequence number that skips ahead. Result.Sequence is the last one saved.
	SequenceGap
	// ClientRetired refuses a client ID that was retired or has expired. For an append, Result.Sequence is the highest
	// number that may have been saved under it.
	ClientRetired
	// ConditionFailed refuses a conditional append. Result.Stream and Result.Offset give the true next offset.
	// It also refuses a MemberRequest whose Witness has left.
	ConditionFailed
	// TooLarge refuses an entry, append or message over its limit.
	TooLarge
	// Invalid refuses a request that makes no sense.
	Invalid
	// BeyondEnd refuses a read that starts after the end. The replica first makes sure that it is not merely behind.
	// Result.Index is the end of the log.
	BeyondEnd
	// Gone refuses a read of entries that the operator's retention rule has deleted.
	Gone
	// WrongCluster turns away a client that has seen another history.
	WrongCluster
	// WrongVersion turns away a client that speaks another version of the protocol.
	WrongVersion
	// Unsafe refuses a handover or membership change that the cluster could not carry out now.
	Unsafe
	// NoTopic refuses a write to a topic or partition that does not exist.
	NoTopic
	// TopicExists refuses to create a topic again.
	TopicExists
	// StaleEpoch refuses a batch from a Kafka producer that has since raised its epoch.
	StaleEpoch
	// Unauthenticated turns away a client that has not proved that it is a user.
	Unauthenticated
	// Denied refuses a request that its user has no right to make.
	Denied
	// Superseded turns away a replica or a client of a dead cluster, from which the one that it dialled carries on.
	Superseded
	// SequenceConflict refuses an append whose sequence number has already been saved with other contents.
	SequenceConflict
	// OverQuota refuses a write that would give its user more lasting state than the quotas allow.
	OverQuota
	// Unchecked answers an append whose number was used, or may have been, too long ago for the log to compare the contents.
	// This try adds nothing. The log may hold this append under that number, or another one, and no retry will tell.
	Unchecked
	// NotIssued refuses a client ID of the kind that the log hands out, if the log has yet to do so.
	NotIssued
	// BadSetting refuses a setting of a topic that does not exist, or a value that would not be honoured.
	BadSetting
	// CursorChanged refuses a write that expects a cursor to be otherwise than it is. Result.Stream is the cursor's name,
	// Result.Index its position and Result.Sequence its generation, which is 0 if it does not exist.
	CursorChanged
	// NoTxn refuses a step for which a transaction is not open, or has ended the other way.
	NoTxn
	// StreamEnded refuses an append to a closed stream, or a condition on a deleted one. Result.Stream and Result.Offset give its end.
	StreamEnded
	// NeedsTicket asks for the write again, with Result.Ticket.
	NeedsTicket
	// Overtaken refuses a door's write that may be older than another which it would undo. See CallOrigin.
	Overtaken
)

func (c Code) String() string {
	return nameOf(c, "ok", "duplicate", "unknown", "not leader", "busy", "unavailable", "disk full", "sequence gap",
		"client retired", "condition failed", "too large", "invalid", "beyond the end", "gone", "wrong cluster",
		"wrong version", "unsafe", "no topic", "topic exists", "stale epoch", "unauthenticated", "denied", "superseded",
		"sequence conflict", "over quota", "unchecked", "not issued", "bad setting", "cursor changed", "no transaction",
		"stream ended", "needs a ticket", "overtaken")
}

// Saved reports whether a write with this code is in the log.
func (c Code) Saved() bool { return c == OK || c == Duplicate }

// Retriable reports whether the same request may well succeed soon, on this node or another.
func (c Code) Retriable() bool {
	return c == Unknown || c == NotLeader || c == Busy || c == Unavailable
}

// Result answers a write or an operator's request, and ends any other request that fails.
// Results need not come in the order of their requests.
type Result struct {
	ID       RequestID
	Code     Code
	Index    Index    // Of a saved append's first entry. The others follow it without a gap.
	Offset   Offset   // Of that same entry. If not 0, it asks a Kafka door for a ReadBack with Unchecked, and for RetryHints.Sighted with Busy.
	Sequence Sequence // The client's last saved sequence number, where that was asked or is the trouble. Or the log's age: see RetryHints. Or a produced batch's stamp.
	Repeat   bool     // With success: an earlier try saved the append, and this one added nothing.
	NoRow    bool     // With Unchecked or Busy: the log remembers nothing of what this Kafka producer sent to the stream.
	Unsure   bool     // With Gone: what could tell whether the read has lost an entry is itself deleted or forgotten.
	Client   string   // A newly issued client ID.
	Digest   Digest   // With Unchecked and ClientRetired, of a Kafka producer's batch. See RetryHints.Doubted.
	Stream   string   // With success, unless it is a Repeat: the partition that the leader chose for the first entry, if it did.
	Detail   string   // For people: what happened and what to do.
	// Ticket, in a refusal, is the leader's word that no try of this write so far has taken effect, or ever will.
	Ticket *Ticket

	Leader     NodeID // With NotLeader, Unknown and a handover, if known.
	LeaderAddr string

	// LeaderTime is how long a write spent at the leader. The rest of its latency is due to the path that it took.
	LeaderTime time.Duration
	// CommitTime is the part of that which a majority's disks explain, and which sending less would not shorten.
	// With Unknown it is zero, unless a proxy gave up while those disks made commits longer than it may wait.
	CommitTime time.Duration
	// QueueTime is the part that it spent waiting its turn, and ProxyQueueTime is how long it did so at the nodes that forwarded it.
	QueueTime, ProxyQueueTime time.Duration
	// Held says that the leader has lately stopped reading the connection, for its backlog. So a wait beyond LeaderTime is no fault of the path.
	Held bool
	// UseProxy says that the leader is busy, and asks the client to write through another node.
	UseProxy bool
}

func (r *Result) Fields(c *Codec) {
	Uint(c, &r.ID)
	Uint(c, &r.Code)
	Uint(c, &r.Index)
	Uint(c, &r.Offset)
	Uint(c, &r.Sequence)
	hasTicket := r.Ticket != nil
	c.Flags(&r.Repeat, &r.NoRow, &r.Held, &hasTicket, &r.Unsure)
	codeIf(c, &r.Ticket, hasTicket)
	c.Text(&r.Client)
	c.Text(&r.Stream)
	c.Text(&r.Detail)
	Uint(c, &r.Leader)
	c.Text(&r.LeaderAddr)
	Int(c, &r.LeaderTime)
	c.Bool(&r.UseProxy)
	if c.decoding {
		r.CommitTime, r.QueueTime, r.ProxyQueueTime, r.Digest = 0, 0, 0, 0
	}
	if r.ID == 0 {
		return // This may refuse an older version, which can read no more fields than these.
	}
	Int(c, &r.CommitTime)
	Int(c, &r.QueueTime)
	Int(c, &r.ProxyQueueTime)
	if !r.Code.Saved() {
		r.Digest.Fields(c)
	}
}

// Refusal is the result of a write that was not carried out, with the reason.
func Refusal(code Code, format string, arguments ...any) Result {
	return Result{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}
