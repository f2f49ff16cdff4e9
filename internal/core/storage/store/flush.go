package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// A flush is one synced write of frames. Several are in flight, and they may land in any order.
// The log is written up to the first that has not.

// queuedFrame is a frame that no flush has taken yet.
type queuedFrame struct {
	wire.Frame
	after int64 // The store's count of appended bytes, without this frame.
}

// flush is a write of consecutive frames of one segment.
type flush struct {
	frames []wire.Frame
	reach  progress
	began  time.Duration // Its first try.
	state  flushState
}

type flushState uint8

const (
	inFlight flushState = iota
	landed
	refused // It found no room, and will be tried again.
)

// startFlushes takes up the queued frames that no barrier holds back.
func (s *Store) startFlushes(now time.Duration) {
	for _, f := range s.flushes {
		if f.state == refused {
			s.launch(f)
		}
	}
	barrier := s.firstBarrier()
	for len(s.frames) > 0 && s.frames[0].after < barrier && mayFlush(s) {
		first, f := s.frames[0], &flush{began: now}
		for _, next := range s.frames {
			end := next.after + int64(next.SlotBytes())
			isTooMuch := len(f.frames) > 0 && s.limits.FlushBytes > 0 && end-first.after > int64(s.limits.FlushBytes)
			if isTooMuch || next.after >= barrier || next.Start().Segment() != first.Start().Segment() {
				break
			}
			f.frames, f.reach = append(f.frames, next.Frame), progress{end, next.LogID()}
		}
		s.frames = slices.Delete(s.frames, 0, len(f.frames))
		s.flushes = append(s.flushes, f)
		s.launch(f)
	}
}

// mayFlush does not keep a full flush waiting for slow ones to end. UnsyncedBytes bounds those.
func mayFlush(s *Store) bool {
	isFull := s.limits.FlushBytes > 0 && s.end.bytes-s.frames[0].after > int64(s.limits.FlushBytes)
	return len(s.flushes) < max(s.limits.FlushesInFlight, 1) || s.SyncsAreSlow && isFull
}

func (s *Store) launch(f *flush) {
	f.state = inFlight
	w := frameWrite{
		frames: f.frames, salt: s.manifest.Salt, key: s.manifest.Key,
		// Not this write's own start. An earlier one may yet be torn, and recovery would then take that for damage.
		stamp: stamp{s.saved.Generation, min(s.written.mark.End, s.ceiling)},
	}
	if !s.prepared.holds(f.frames[0].Start().Segment()) {
		w.allocateBytes = s.fileBytes()
	}
	Start(s.jobs, JobFlush, w.run, func(_ struct{}, err error) {
		switch {
		case err == nil:
			f.state = landed
			s.advanceWritten()
		case errors.Is(err, ErrNoSpace):
			f.state = refused
			s.awaitRoom()
		default:
			s.failure = fmt.Errorf("the log could not be written, so this replica can acknowledge nothing more: %w", err)
		}
	})
}

func (s *Store) advanceWritten() {
	for len(s.flushes) > 0 && s.flushes[0].state == landed && s.failure == nil {
		s.written = s.flushes[0].reach
		s.pace.flush.end(s.flushes[0].began)
		s.flushes = slices.Delete(s.flushes, 0, 1)
	}
	s.advanceDurable()
}

// frameWrite is a flush's job.
type frameWrite struct {
	frames        []wire.Frame
	stamp         stamp
	salt          uint64
	key           Key
	allocateBytes int // Not 0 if the segment may have no file yet.
}

func (w frameWrite) run(devices Devices) (struct{}, error) {
	start := w.frames[0].Start()
	if w.allocateBytes > 0 {
		if err := prepare(devices.Disk, start.Segment(), w.allocateBytes); err != nil {
			return struct{}{}, err
		}
	}
	parts := slotParts(w.frames, func(slot []byte, frame wire.Frame) {
		w.stamp.put(slot, w.salt, frame.Start())
		w.key.seal(slot, frame)
	})
	return struct{}{}, devices.Disk.WriteSynced(SegmentName(start.Segment()), start.Within(), parts...)
}
