package replica

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/raft/health"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Now is what the driver's clocks say.
type Now struct {
	// Steady measures time since any fixed moment. It may drift or leap forward, but never goes back.
	Steady time.Duration
	// Wall is milliseconds since 1970. It may be wrong in any way: it dates frames, and retention goes by a majority's.
	Wall int64
	// VMGeneration must be read again after Flush. If it has changed meanwhile, the driver drops that round's messages, and flushes again.
	VMGeneration VMGeneration
}

// Connection names a client's connection. The driver numbers them from 1 and never reuses a number.
type Connection uint64

// Event is something that happened to the replica. Time passing is not an event: every call carries it.
type Event interface{ isEvent() }

// FromPeer is an envelope from another replica.
type FromPeer struct{ Envelope *wire.Envelope }

// FromClient is a client's message. The first on each connection must be a wire.Hello. The replica takes the message
// over, and may change it.
type FromClient struct {
	Connection Connection
	Message    wire.Message
}

// FromDoor is some of one user's writes, from connections that have said Hello. The replica takes the bundle over, and answers it
// with ToClient.Answer. The bundle's Door must not be nil.
type FromDoor struct{ Bundle *wire.UserBundle }

// ClientGone says that a connection has closed.
type ClientGone struct{ Connection Connection }

// ClientClogged says that a connection has begun, or ceased, to have more waiting to be sent than it should. Its reads
// wait meanwhile, whatever their credit. A driver need never say so.
type ClientClogged struct {
	Connection Connection
	Clogged    bool
}

// FromFanout is a report of the fan-out stage. It must not overtake a ClientClogged that the stage's messages caused.
type FromFanout struct{ Report *fanout.Report }

// PeerGone is a hint that a replica's process has died: its machine refused a connection. It only saves time.
type PeerGone struct{ Node wire.NodeID }

// SegmentsSent reports what TCP has sent to a replica since the last report, and how much of that was lost. Like PeerGone it
// only affects who leads.
type SegmentsSent struct {
	To      wire.NodeID
	Packets health.Packets
}

// PartArrived says that more of a long message has just come from a replica. A driver says so about every ArrivalPause
// while one is arriving. It only affects who leads, and which source a relay follows.
type PartArrived struct {
	From wire.NodeID
	health.Arrival
}

// ArrivalPause is the time between reports of PartArrived.
const ArrivalPause = 50 * time.Millisecond

// Superseded says that a member's address now belongs to a cluster that carries on from this one, which has been
// given up for dead.
type Superseded struct {
	Detail    string
	HasLeader bool       // The other cluster has one.
	Parting   wire.Index // It may lack this cluster's entries from here on.
}

// JobDone hands back a job that has run.
type JobDone struct{ Job *store.Job }

// Shutdown asks the replica to hand over if it leads, finish its writes, and halt with ErrShutDown.
type Shutdown struct{}

func (FromPeer) isEvent()      {}
func (FromClient) isEvent()    {}
func (FromDoor) isEvent()      {}
func (ClientGone) isEvent()    {}
func (ClientClogged) isEvent() {}
func (FromFanout) isEvent()    {}
func (PeerGone) isEvent()      {}
func (SegmentsSent) isEvent()  {}
func (PartArrived) isEvent()   {}
func (Superseded) isEvent()    {}
func (JobDone) isEvent()       {}
func (Shutdown) isEvent()      {}

// Effects is what the replica wants done. Everything in it may be done at once, in any order, except that messages
// for one connection or lane keep theirs. The slices are valid until the next Step or Flush; what they point to
// never changes.
type Effects struct {
	ToPeers   []*wire.Envelope
	ToClients []ToClient
	ToFanout  *fanout.Orders // See NewFanout.
	Jobs      []*store.Job
	Notices   []notice.Notice
	// Spent are doors' bundles that the replica has done with. Their memory may be used again once their answers are replies.
	// Not every one is listed.
	Spent []*wire.UserBundle
	// Members, with the relays, is not nil when either have changed, and in the first Effects of a replica that knows any.
	Members []wire.Member
	// Users is not nil when they have changed. Sessions must be judged by them before any of these replies leaves.
	Users *KnownUsers
	// Removals must reach the doors that read ahead before any of these replies leaves.
	Removals wire.RemovalStamp
	// LatestFrame is the last that this node knows to exist, committed or not. Its doors date requests by it: see wire.CallOrigin.
	LatestFrame wire.LogID
	// Relays, if it is not nil, should be kept for the next run's Config. Nothing need wait for that.
	Relays []wire.RelaySeen
	// Anchor should be saved soon if it has changed, though nothing need wait for that. With Halt it is the last.
	Anchor store.Anchor
	// MemoryMark is the exception to "any order": it must be recorded before anything is sent.
	MemoryMark MemoryMark
	// ArchiveIsLate says that jobs of the archive should no longer yield to the log.
	ArchiveIsLate bool
	// WakeAt is when to call Flush again if nothing else happens first.
	WakeAt time.Duration
	// Halt, if set, is why the replica has stopped. It will do nothing more, and the process should exit.
	Halt error
	// Withheld are the envelopes that were not handled when they came, and Released those of any round that now have been.
	// Only a driver that checks the replica needs them. See vetting.go.
	Withheld, Released []*wire.Envelope
}

// ToClient is a message for a connection. It is dropped if the connection has gone. A wire.Entries is only lent: the
// driver must encode it or settle it soon.
type ToClient struct {
	Connection Connection
	Message    wire.Message
	Close      bool // Close the connection after sending the message.
	// Answer, if it is not nil, stands in place of the rest. Its replies must not overtake earlier messages, but may be overtaken.
	Answer *Answer
}
