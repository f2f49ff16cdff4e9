package upkeep

import (
	"cmp"
	"fmt"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// search is the leader's read of every frame before the cut. An index leads only to where an entry is served from, and not to its
// other copies. It ends with wire.ErrUnblankable if the erased topics may have bytes to destroy that have no offsets in the erasures.
type search struct {
	blanks  packs.Blanks
	topics  []string
	expired wire.Position
	// hasDeleted says that it may miss a transaction's staging, though a state in the archive has its batches.
	hasDeleted bool
}

func newSearch(u *Upkeep, count uint64) *search {
	cleaning := &u.State.Cleaning
	return &search{
		blanks: cleaning.Erasures.BlanksUpTo(count), topics: u.State.TopicsToBlank(count),
		expired: cleaning.Expired.Start(), hasDeleted: u.State.Deleted > 0,
	}
}

// visited is one segment's part of a job of the leader's.
type visited struct {
	upload       store.Upload
	reader       *store.Reader
	segmentBytes int

	isTouched bool
	amendment wire.Amendment
	err       error
	isUnread  bool // No frame could be read at unreadAt.
	unreadAt  wire.Position
}

func (v *visited) eachFrame(visit func(wire.Frame) error) error {
	rest, log := store.WholeSegment(v.upload.Segment), store.Scanner{Reader: v.reader, ChunkBytes: v.upload.ChunkBytes / 4}
	if v.upload.Segment < v.reader.First { // A request to the archive takes as long as a great many bytes.
		log.ChunkBytes = max(log.ChunkBytes, v.segmentBytes/4)
	}
	for rest.From < rest.To {
		frames, err := log.Frames(rest.From)
		v.isUnread, v.unreadAt = err != nil, rest.From
		for i := 0; err == nil && i < len(frames); i++ {
			rest.From, err = frames[i].End(), visit(frames[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *visited) blankedFrames(blanks packs.Blanks) (frames []wire.Frame, err error) {
	err = v.eachFrame(func(frame wire.Frame) error {
		frame, err := blanks.Apply(frame)
		frames = append(frames, frame)
		return err
	})
	return frames, err
}

func (s *search) run(devices store.Devices, v *visited) error {
	err := v.eachFrame(func(frame wire.Frame) error {
		blanked, err := s.blanks.Apply(frame)
		v.isTouched = v.isTouched || blanked.IsBlanked()
		return cmp.Or(err, s.inspect(frame))
	})
	if err != nil || !v.isTouched || v.upload.Segment >= v.reader.Archived {
		return err
	}
	frames, err := v.blankedFrames(s.blanks)
	if err == nil {
		v.amendment, err = v.upload.Amend(devices, &v.reader.Archive, frames)
	}
	return err
}

func (s *search) inspect(frame wire.Frame) (obstacle error) {
	suspect := func(stream, event string) {
		if _, isErased := slices.BinarySearch(s.topics, state.TopicOf(stream)); isErased {
			obstacle = fmt.Errorf("%w: %q has %s", wire.ErrUnblankable, stream, event)
		}
	}
	transacts := func(streams ...string) {
		for _, stream := range streams {
			suspect(stream, "been in a transaction")
		}
		if s.hasDeleted {
			obstacle = fmt.Errorf("%w: the log has transactions, and its start has been deleted", wire.ErrUnblankable)
		}
	}
	err := frame.Stored(func(command wire.Command) {
		switch command := command.(type) {
		case *wire.ChangeTxn:
			transacts(command.Streams...)
		case *wire.Append:
			for i := 0; command.Rider != nil && command.Rider.Txn != nil && i < len(command.Batches); i++ {
				transacts(command.Batches[i].Stream)
			}
		case *wire.Trim:
			if command.Before > 0 {
				suspect(command.Stream, "been trimmed")
			}
		case *wire.SetTopic:
			if command.Trimmed > 0 {
				suspect(command.Name, "been deleted")
			}
		case *wire.Pack:
			suspect(command.Stream, "been compacted or carried")
			items, _ := packs.Items(command) // Apply has reported any error.
			for _, item := range items {
				if !item.IsGap() && item.Was < s.expired {
					suspect(item.Stream, "a copy of entries that have expired")
				}
			}
		}
	})
	return cmp.Or(err, obstacle)
}
