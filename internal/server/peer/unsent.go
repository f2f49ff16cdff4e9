package peer

import (
	"sync/atomic"

	"tideline/internal/core/wire"
)

// A frame that waits for a slow peer stays in memory after the log's cache has dropped it. The mesh counts such frames, so that
// the replica can keep that much less in its cache.

// unsent is the frames in one link's envelopes, oldest first. Apart from finished, only the caller of Enqueue uses it.
type unsent struct {
	queued   uint64        // Envelopes that the link has been given.
	finished atomic.Uint64 // Those of them that it has written or dropped.
	frames   []unsentFrame
	evicted  int // How many of the first frames have been counted as evicted.
}

type unsentFrame struct {
	envelope uint64 // Which of the link's it is in, from 1.
	frameID
}

type frameID struct {
	end   wire.Position
	bytes int
}

// offerCounted queues an envelope and notes its frames, unless the link is full.
func (l *link) offerCounted(envelope *wire.Envelope) {
	if l.waiting.Offer(envelope.EstimateSize(), envelope) {
		l.unsent.add(envelope)
	}
}

func (u *unsent) add(envelope *wire.Envelope) {
	u.queued++
	message, isReplicate := envelope.Body.(*wire.Replicate)
	if !isReplicate {
		return
	}
	for _, frame := range message.Frames {
		u.addFrame(frame)
	}
	for i := range message.Compact {
		u.addFrame(message.Compact[i].Whole)
	}
}

func (u *unsent) addFrame(frame wire.Frame) {
	if wire.FrameLength(frame) > 0 {
		u.frames = append(u.frames, unsentFrame{u.queued, frameID{frame.End(), frame.SlotBytes()}})
	}
}

// evictedFrames counts each frame once, however many links hold it.
type evictedFrames struct {
	holders map[frameID]int
	bytes   int
}

func (e *evictedFrames) hold(frame frameID) {
	if e.holders[frame]++; e.holders[frame] == 1 {
		e.bytes += frame.bytes
	}
}

func (e *evictedFrames) release(frame frameID) {
	if e.holders[frame]--; e.holders[frame] == 0 {
		delete(e.holders, frame)
		e.bytes -= frame.bytes
	}
}

// EvictedBytes is the size of the frames that wait to be sent, and that end by the start of the log's cache. The goroutine that
// calls Enqueue must call this as often, since it also forgets the frames that have gone.
func (m *Mesh) EvictedBytes(cacheStart wire.Position) int {
	for _, u := range m.unsent {
		for finished := u.finished.Load(); len(u.frames) > 0 && u.frames[0].envelope <= finished; u.frames = u.frames[1:] {
			if u.evicted > 0 {
				m.evicted.release(u.frames[0].frameID)
				u.evicted--
			}
		}
		for ; u.evicted < len(u.frames) && u.frames[u.evicted].end <= cacheStart; u.evicted++ {
			m.evicted.hold(u.frames[u.evicted].frameID)
		}
	}
	return m.evicted.bytes
}
