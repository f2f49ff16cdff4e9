package frameref

import (
	"bytes"
	"math"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// Config bounds a Receiver.
type Config struct {
	CacheBytes  int // Bundles that are kept.
	QueueBytes  int // Frames that wait for bundles.
	RepairBytes int // Repairs that are on their way. A node whose own link is congested must not double its traffic.

	// RepairDelay is how long a frame waits for its bundles before the receiver asks for a repair. Only readers are
	// waiting for a frame that is already committed, so that one waits for CommittedRepairDelay.
	RepairDelay, CommittedRepairDelay time.Duration
	// RepairTimeout is how long it then waits without any repair coming.
	RepairTimeout time.Duration
}

// Outbox sends a body to one run of a node.
type Outbox interface {
	SendTo(wire.NodeID, wire.Incarnation, wire.Body)
}

// Receiver expands the Replicate messages that a node receives, and keeps them in order.
type Receiver struct {
	config Config
	outbox Outbox
	board  *notice.Board
	sender *Sender // This node's, which passes the same compact frames on to relays.

	bundles cache[wire.BundleID, wire.Bundle]
	scratch []wire.Bundle
	agedAt  time.Duration

	// The queue has messages from one sender only, since a node has one leader or source at a time.
	queue      []*waiting
	queueBytes int
	commit     wire.Position // The latest that the sender has announced.
	wakeAt     time.Duration

	// newest is the last compact frame that was queued, and newestFrom is the envelope that it came in, less its body.
	newest     wire.LogID
	newestFrom wire.Envelope

	// longCommitted is how much of the log was known to be committed at least CommittedRepairDelay ago. nextCommitted takes
	// its place once that is as old.
	longCommitted, nextCommitted wire.Position
	nextCommittedAt              time.Duration

	// extraDelay is added to the wait for a bundle while repairs prove needless. See adaptDelay.
	extraDelay time.Duration
	repairedAt time.Duration // When the latest repair came.
	backlogAt  time.Duration // When frames last came that were ahead of the oldest message's repair.
}

// waiting is a Replicate that Raft has not seen yet.
type waiting struct {
	envelope  *wire.Envelope
	message   *wire.Replicate
	bytes     int
	arrivedAt time.Duration

	repairBytes int           // What it has asked for and not yet received.
	repairAt    time.Duration // When it asked.
	asked       bool
	repaired    bool
	// pinned is the bundles that it had when it asked. It cannot ask again, so the cache must not take them away.
	pinned map[wire.BundleID]wire.Bundle
}

const never = time.Duration(math.MaxInt64)

// NewReceiver makes a receiver that holds no bundles.
func NewReceiver(config Config, sender *Sender, outbox Outbox, board *notice.Board) *Receiver {
	return &Receiver{
		config: config, sender: sender, outbox: outbox, board: board,
		bundles: newCache[wire.BundleID, wire.Bundle](config.CacheBytes), wakeAt: never,
	}
}

// Store keeps a bundle for the frames that will refer to it.
func (r *Receiver) Store(id wire.BundleID, bundle wire.Bundle) {
	r.bundles.add(id, bundle, len(bundle))
}

// keptFor is far longer than a frame follows its bundle by.
const keptFor = 15 * time.Second

// Age frees the bundles that are once to twice keptFor old. Where proxies take writes only during failovers,
// those would otherwise pile up over days, to the cache's limit.
func (r *Receiver) Age(now time.Duration) {
	if now-r.agedAt >= keptFor {
		r.agedAt = now
		r.bundles.age()
	}
}

// Hold takes a Replicate that is compact, or that must not overtake one. If it returns false, Raft may have it now.
func (r *Receiver) Hold(now time.Duration, envelope *wire.Envelope, message *wire.Replicate) bool {
	behindOthers := len(r.queue) > 0 && sameSender(r.queue[0].envelope, envelope)
	if !behindOthers && len(message.Compact) == 0 {
		return false
	}
	if r.isStale(envelope, message) {
		return true
	}
	if !behindOthers {
		r.dropQueue()
	}
	r.noteBacklog(now, envelope, message)
	size := wholeBytes(message)
	// A few references can claim gigabytes, but no honest message expands to more than one that is sent whole.
	tooLarge := size > wire.MaxMessageBytes+entryBytes
	if tooLarge || len(r.queue) > 0 && r.queueBytes+size > r.config.QueueBytes {
		return true // It is lost, and Raft will send it again.
	}
	r.queue = append(r.queue, &waiting{envelope: envelope, message: message, bytes: size, arrivedAt: now})
	r.queueBytes += size
	r.commit = max(r.commit, message.Commit)
	r.ageCommit(now)
	if count := len(message.Compact); count > 0 {
		r.newest = message.Compact[count-1].LogID()
		r.newestFrom = wire.Envelope{From: envelope.From, FromIncarnation: envelope.FromIncarnation, Term: envelope.Term}
	}
	return true
}

// isStale reports whether a compact message is a duplicate, or has been overtaken. A sender compresses and repairs each
// frame only once, in the log's order. So it would refuse to repair this one, which would hold up the queue until it timed out.
func (r *Receiver) isStale(envelope *wire.Envelope, message *wire.Replicate) bool {
	count := len(message.Compact)
	if count == 0 || !sameSender(&r.newestFrom, envelope) {
		return false
	}
	return message.Compact[count-1].LogID().Compare(r.newest) <= 0
}

func sameSender(a, b *wire.Envelope) bool {
	return a.From == b.From && a.FromIncarnation == b.FromIncarnation && a.Term == b.Term
}

func wholeBytes(message *wire.Replicate) int {
	size := entryBytes
	for _, frame := range message.Frames {
		size += len(frame)
	}
	for i := range message.Compact {
		size += max(wire.FrameLength(message.Compact[i].Literal), message.Compact[i].Size())
	}
	return size
}

func (r *Receiver) dropQueue() {
	r.queue = nil
	r.queueBytes = 0
	r.commit = 0
}

// Repaired puts a repair in the place of the frame that it was asked for.
func (r *Receiver) Repaired(now time.Duration, envelope *wire.Envelope, repair *wire.Repair) {
	for _, w := range r.queue {
		if !w.asked || w.envelope.From != envelope.From || w.envelope.FromIncarnation != envelope.FromIncarnation {
			continue
		}
		for i := range w.message.Compact {
			frame := &w.message.Compact[i]
			if bytes.Equal(frame.Header(), repair.Frame.Header()) {
				w.repairBytes = max(0, w.repairBytes-(len(repair.Frame.Literal)-len(frame.Literal)))
				*frame = repair.Frame
				w.repaired = true
				r.repairedAt = now
				return
			}
		}
	}
}

// Next returns the oldest message with its frames whole, or nil if there is none or it still lacks a bundle.
func (r *Receiver) Next() *wire.Envelope {
	if len(r.queue) == 0 || !r.complete(r.queue[0]) {
		return nil
	}
	head := r.queue[0]
	r.queue[0] = nil
	r.queue = r.queue[1:]
	r.queueBytes -= head.bytes
	r.adaptDelay(head)
	if len(head.message.Compact) == 0 {
		return head.envelope
	}
	message := &wire.Replicate{Attempt: head.message.Attempt, After: head.message.After, Commit: head.message.Commit}
	message.AfterDigest = head.message.AfterDigest
	message.Proof = head.message.Proof
	for _, compact := range head.message.Compact {
		frame, err := compact.Expand(r.bundlesOf(head, &compact))
		if err != nil {
			r.board.Warn(notice.CompactFrameDropped, "a frame from node %d could not be rebuilt: %v", head.envelope.From, err)
			r.dropQueue()
			return nil
		}
		message.Frames = append(message.Frames, frame)
		if len(compact.References) > 0 {
			r.board.Trace(notice.CompactFrameExpanded)
			compact.Whole = frame
			r.sender.Remember(&compact)
		}
	}
	r.dropUsedBundles(head.message)
	envelope := *head.envelope
	envelope.Body = message
	return &envelope
}

// dropUsedBundles frees the bundles that came long before a message's. So the cache is full only while frames lag far behind
// their bundles, which is when to lose those would double this node's traffic and keep it behind.
func (r *Receiver) dropUsedBundles(message *wire.Replicate) {
	last := &message.Compact[len(message.Compact)-1]
	if len(last.Bundles) > 0 {
		r.bundles.dropLongBefore(last.Bundles[0], r.config.CacheBytes/4)
	}
}

func (r *Receiver) complete(w *waiting) bool {
	for i := range w.message.Compact {
		for _, id := range w.message.Compact[i].Bundles {
			if r.find(w, id) == nil {
				return false
			}
		}
	}
	return true
}

func (r *Receiver) find(w *waiting, id wire.BundleID) wire.Bundle {
	if bundle, found := r.bundles.get(id); found {
		return bundle
	}
	return w.pinned[id]
}

// bundlesOf returns a slice that is valid until the next call. It is nil wherever a bundle is missing.
func (r *Receiver) bundlesOf(w *waiting, frame *wire.CompactFrame) []wire.Bundle {
	clear(r.scratch)
	r.scratch = r.scratch[:0]
	for _, id := range frame.Bundles {
		r.scratch = append(r.scratch, r.find(w, id))
	}
	return r.scratch
}
