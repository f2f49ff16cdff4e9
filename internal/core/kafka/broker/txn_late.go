package broker

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// Before KIP-890 a batch or offsets say nothing of which transaction they are for, so those of an aborted one could join the next.
// After an abort the log takes them only from a connection whose client has been heard from since. Adding to a transaction shows that.
// So does repeating a request that was just refused, which a client that has given it up never does.
//
// A commit can leave requests on their way too: a first try of offsets that a retry overtook, and a batch whose failure the program
// ignored. So the same holds after a commit for offsets, and for the batches of a library that lets that happen.

// maxRefusals bounds what is kept of those. Half are the earliest, for a client that repeats them all in turn. Half are the latest,
// for one that has taken the others to another node.
const maxRefusals = 256

// txnPart is what a request has in common with its retry. It is zero if that is nothing.
type txnPart struct {
	name     slotindex.Hash // Of a batch's stream, or of the offsets' group.
	sequence uint32
}

type refusedPart struct {
	txnPart
	at time.Duration
}

// presence is what a connection has shown of one transactional producer.
type presence struct {
	heardIn   uint64 // The latest transaction that had begun before the client sent something.
	refusedIn uint64 // The one that was open at these refusals.
	refused   []refusedPart
	// offsetsAfter is the latest step that had staged offsets when this connection last passed some on.
	offsetsAfter uint64
}

// presences has one for each transactional ID.
type presences map[string]*presence

func (p *presences) of(name string) *presence {
	if (*p)[name] == nil {
		if *p == nil || len(*p) >= maxKnownTxns {
			*p = presences{}
		}
		(*p)[name] = new(presence)
	}
	return (*p)[name]
}

// arrive returns the number that goes to the log with a part. See wire.TxnRef.Number.
func (p presences) arrive(name string, part txnPart, at time.Duration) uint64 {
	known := p[name]
	if known == nil {
		return 0
	}
	if slices.ContainsFunc(known.refused, func(earlier refusedPart) bool { return earlier.txnPart == part && earlier.at < at }) {
		known.hear(known.refusedIn)
	}
	return known.heardIn
}

func (p *presence) hear(number uint64) {
	p.heardIn, p.refusedIn, p.refused = max(p.heardIn, number), 0, nil
}

func (p *presence) refuse(part txnPart, number uint64, now time.Duration) {
	if number != p.refusedIn || now-p.refused[0].at > patience {
		p.refusedIn, p.refused = number, nil
	}
	if len(p.refused) == maxRefusals {
		p.refused = slices.Delete(p.refused, maxRefusals/2, maxRefusals/2+1)
	}
	p.refused = append(p.refused, refusedPart{part, now})
}

// screenLateOffsets refuses what the leader would, since the coordinator's answer has no place for the open transaction's number.
func (c *txnDesk) screenLateOffsets(x *exchange, request *kmsg.TxnOffsetCommitRequest, view *wire.TxnView) protocol.Code {
	sent := txnPart{name: slotindex.Of(request.Group)}
	asked := &wire.TxnRef{Producer: protocol.TxnProducer(request.ProducerID, request.ProducerEpoch)}
	asked.Number = c.presences.arrive(request.TransactionalID, sent, x.arrivedAt)
	known := c.presences.of(request.TransactionalID)
	// If only this connection's offsets have been staged since its last, no retry on another can have overtaken these.
	if known.offsetsAfter != 0 && known.offsetsAfter == view.OffsetsSteps.Previous && !view.MayBeAbandoned(asked) {
		asked.Number = view.Number
	}
	if x.TxnNumber = asked.Number; !view.MayBeEarlier(asked) {
		known.offsetsAfter = view.OffsetsSteps.Latest
		return protocol.None
	}
	if known.refuse(sent, view.Number, c.now); c.client.RetriesOnlyUnknownTopics(request) {
		return protocol.UnknownTopicOrPartition
	}
	return protocol.CoordinatorLoadInProgress
}
