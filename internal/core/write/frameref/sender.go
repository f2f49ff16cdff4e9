package frameref

import (
	"time"

	"tideline/internal/core/wire"
)

// Sender compresses the frames that a node sends to its followers or relays.
type Sender struct {
	frames cache[wire.LogID, *wire.CompactFrame]
	newest wire.LogID
	sent   map[wire.NodeID]sentTo

	agedAt  time.Duration
	evicted wire.Position // Where the log's cache began then.
}

// sentTo is how far frames have been sent to one run of a node.
type sentTo struct {
	incarnation wire.Incarnation
	until       wire.LogID
	repaired    wire.LogID // The latest frame that it has been sent a repair of.

	// A node that cannot get its repairs loses a timeout on each compact frame. So if frames must be sent again time after
	// time, ever more of the next ones go whole.
	resending  bool
	wholeLeft  int
	nextWholes int
	// lostRepairs counts those times at which a repair had been sent in vain, until compact frames work again.
	lostRepairs int

	// A node that missed the proxies' copies would wait for them, and then for a repair, with each window of its backlog.
	repairsInARow int        // Of frames that follow one another.
	backlogEnd    wire.LogID // Frames up to here go whole.

	// strain rises by two for each small frame that is repaired, and falls by one for each frame that may go compact.
	strain int
}

// A small frame saves little by going compact, and a wait for its repair costs as much as any other's. Once most have long needed
// one, as when the node cannot hear a busy proxy, the next frames go whole. A log with a small window would otherwise crawl.
const smallFrameBytes, mostStrain = wire.BlockBytes, 24

// repairsOfABacklog is how many frames in a row must be repaired before the rest of a backlog is taken to need that too.
const repairsOfABacklog = 3

// After the first time that frames are sent again, this many go whole the next time, and then twice as many, up to a limit.
const leastWholeFrames, mostWholeFrames = 16, 256

// Once so many repairs have been lost it is no accident. Each further doubling would stop a log that needs this node for a timeout.
const mostLostRepairs = 3

// mayCompress takes note of a frame that is being sent, and reports whether it may go compact.
func (s *sentTo) mayCompress(frame wire.LogID) bool {
	if frame.Compare(s.until) <= 0 {
		// Raft is sending it again, perhaps because its compact form could not be expanded.
		if !s.resending {
			if s.nextWholes == 0 {
				s.lostRepairs = 0
			}
			if frame.Compare(s.repaired) <= 0 {
				if s.lostRepairs++; s.lostRepairs >= mostLostRepairs {
					s.nextWholes = mostWholeFrames
				}
			}
			s.wholeLeft = s.nextWholes
			s.nextWholes = min(max(2*s.nextWholes, leastWholeFrames), mostWholeFrames)
		}
		s.resending = true
		return false
	}
	s.resending = false
	s.until = frame
	if frame.Compare(s.backlogEnd) <= 0 {
		return false
	}
	if s.wholeLeft > 0 {
		s.wholeLeft--
		return false
	}
	s.nextWholes = max(s.nextWholes-1, 0)
	s.strain = max(s.strain-1, 0)
	return true
}

// NewSender makes a sender that can compress the latest frames, up to this many bytes of them.
func NewSender(cacheBytes int) *Sender {
	return &Sender{frames: newCache[wire.LogID, *wire.CompactFrame](cacheBytes), sent: make(map[wire.NodeID]sentTo)}
}

// Remember keeps the compact form of a frame that this node has sealed or expanded.
func (s *Sender) Remember(frame *wire.CompactFrame) {
	s.newest = frame.Whole.LogID()
	s.frames.add(s.newest, frame, len(frame.Whole)+frame.Size())
}

// Age frees the frames that left the log's cache a few seconds ago. They cannot be sent again, and it is too late for a repair.
func (s *Sender) Age(now time.Duration, cacheStart wire.Position) {
	const repairedWithin = 2 * time.Second
	if now-s.agedAt < repairedWithin {
		return
	}
	for len(s.frames.order) > 0 && s.frames.order[0].key.End <= s.evicted {
		s.frames.dropOldest()
	}
	s.agedAt, s.evicted = now, cacheStart
}

// Compress replaces the frames in a Replicate with their compact forms, where that is likely to work.
func (s *Sender) Compress(envelope *wire.Envelope) {
	if _, isBeacon := envelope.Body.(*wire.Beacon); isBeacon {
		s.sent[envelope.To] = s.sentSoFar(envelope) // A relay gets bundles long before it takes this node as its source.
	}
	message, isReplicate := envelope.Body.(*wire.Replicate)
	if !isReplicate || len(message.Frames) == 0 {
		return
	}
	sent := s.sentSoFar(envelope)
	compacted, smaller := make([]wire.CompactFrame, len(message.Frames)), false
	for i, frame := range message.Frames {
		compacted[i] = wire.CompactFrame{Literal: frame, Whole: frame}
		if !sent.mayCompress(frame.LogID()) {
			continue
		}
		if known := s.find(frame); known != nil {
			compacted[i] = *known
			smaller = true
		}
	}
	s.sent[envelope.To] = sent
	if smaller {
		message.Frames = nil
		message.Compact = compacted
	}
}

// sentSoFar takes it that a run which is met for the first time has none of the bundles of the frames so far.
func (s *Sender) sentSoFar(envelope *wire.Envelope) sentTo {
	if sent := s.sent[envelope.To]; sent.incarnation == envelope.ToIncarnation {
		return sent
	}
	return sentTo{incarnation: envelope.ToIncarnation, until: s.newest, repaired: s.newest, resending: true}
}

// find compares addresses, so that it cannot confuse two frames that a fork has given the same mark.
func (s *Sender) find(frame wire.Frame) *wire.CompactFrame {
	known, found := s.frames.get(frame.LogID())
	if !found || &known.Whole[0] != &frame[0] {
		return nil
	}
	return known
}

// Repair answers a request from one run of a node, or returns nil.
//
// A request is tiny and its answer may be megabytes. So a node gets a repair only of a frame that it was sent, and only
// once. A receiver asks in the log's order, so one mark is enough to remember that.
func (s *Sender) Repair(node wire.NodeID, incarnation wire.Incarnation, request *wire.RepairRequest) *wire.Repair {
	sent := s.sent[node]
	wasSent := sent.incarnation == incarnation && request.Frame.Compare(sent.until) <= 0
	if !wasSent || request.Frame.Compare(sent.repaired) <= 0 {
		return nil
	}
	known, found := s.frames.get(request.Frame)
	if !found || len(request.Missing) > len(known.Bundles) {
		return nil
	}
	if known.Whole.Start() != sent.repaired.End {
		sent.repairsInARow = 0
	}
	sent.repairsInARow++
	if sent.repairsInARow >= repairsOfABacklog {
		sent.backlogEnd = s.newest
	}
	if isLevel := sent.until == s.newest; isLevel && len(known.Whole) <= smallFrameBytes {
		if sent.strain += 2; sent.strain >= mostStrain {
			sent.strain, sent.wholeLeft = 0, mostWholeFrames
		}
	}
	sent.repaired = request.Frame
	s.sent[node] = sent
	return &wire.Repair{Frame: *inline(known, request.Missing)}
}
