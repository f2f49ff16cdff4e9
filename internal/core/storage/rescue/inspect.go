package rescue

import (
	"errors"
	"fmt"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Report is what a stopped replica's directory holds.
type Report struct {
	// Manifest is nil if the directory has none that can be read. Then only Damage is filled in.
	Manifest *store.Manifest
	Copied   bool
	Members  []wire.Member
	History  wire.History
	GivenUp  wire.Spans

	Last      wire.LogID
	Commit    wire.Position
	Entries   wire.Index // Up to Last.
	Committed wire.Index // Up to Commit.
	Archived  wire.Segment
	// Torn says that unsynced bytes lie after Last. The replica cuts them off, and no promise rests on them.
	Torn bool

	Segments []SegmentReport
	// SetAside names the files of frames that an unconfirmed election replaced.
	SetAside []string
	// Damage lists what was synced and cannot be read. The gaps that the manifest itself lists are not damage.
	Damage []string
}

// SegmentReport counts the frames of one segment that passed their checks.
type SegmentReport struct {
	Segment    wire.Segment `json:"segment"`
	Frames     int          `json:"frames"`
	Bytes      int          `json:"bytes"`
	FirstIndex wire.Index   `json:"first_index"`
	Entries    int          `json:"entries"`
	Damaged    bool         `json:"damaged"`
}

// Inspect reads all of a directory and changes nothing. It calls visit, in order, for each frame of the log that is
// whole, and stops at visit's first error. Damage is no error: the report lists it, and the frames after it are read.
// But damage to the checkpoint, or after it, ends the reading: nothing then tells the log's frames from leftovers.
func Inspect(disk store.Disk, visit func(frame wire.Frame, committed bool) error) (*Report, error) {
	survey, err := store.TakeSurvey(disk)
	if err != nil {
		return nil, err
	}
	r := new(Report)
	if survey == nil {
		present, err := store.ListSegments(disk)
		if len(present) > 0 {
			r.Damage = []string{fmt.Sprintf("there are %d segments, but no manifest that can be read", len(present))}
		}
		return r, err
	}
	if err := r.summarise(survey); err != nil {
		return nil, err
	}
	r.Copied = survey.Copied
	if r.SetAside, err = store.ListSetAside(disk); err != nil {
		return nil, err
	}
	for segment := r.Manifest.First; segment.Start() < r.Last.End; segment++ {
		if err := r.checkSegment(store.OnDisk(disk), segment, visit); err != nil {
			return nil, err
		}
	}
	if survey.Damage != nil {
		r.Damage = append(r.Damage, fmt.Sprintf("%v; nothing from %v on was read, though it may be whole",
			survey.Damage, r.Last.End))
	}
	return r, nil
}

func (r *Report) summarise(survey *store.Survey) error {
	log, err := checkpointed(survey)
	if err != nil {
		return err
	}
	r.Manifest, r.Last, r.Commit, r.Torn = &survey.Manifest, survey.Last, survey.Commit, survey.Torn
	r.Committed = log.Entries()
	for _, frame := range survey.Frames {
		if log.Apply(frame, func(string) {}); frame.End() <= r.Commit {
			r.Committed = log.Entries()
		}
	}
	r.GivenUp = log.GivenUp
	r.Members, r.History, r.Entries, r.Archived = log.Membership.Members, log.History, log.Entries(), log.Archived
	return nil
}

// checkSegment reads the listed gaps too, since a copied directory calls everything missing and may lack nothing.
func (r *Report) checkSegment(read store.Medium, segment wire.Segment, visit func(wire.Frame, bool) error) error {
	found, rest := SegmentReport{Segment: segment}, store.WholeSegment(segment)
	for rest.To = min(rest.To, r.Last.End); rest.From < rest.To; {
		frames, trouble := read.Frames(r.History, rest, chunkBytes)
		for _, frame := range frames {
			committed := frame.End() <= r.Commit && !r.Manifest.Doubted.Overlaps(placeOf(frame))
			if err := visit(frame, committed); err != nil {
				return err
			}
			if found.Frames++; found.Frames == 1 {
				found.FirstIndex = frame.FirstIndex()
			}
			found.Bytes, found.Entries = found.Bytes+frame.SlotBytes(), found.Entries+frame.Entries()
			rest.From = frame.End()
		}
		if trouble == nil {
			continue
		}
		unread := store.Range{From: rest.From, To: r.nextFrame(read, rest)}
		for _, part := range r.unlisted(unread) {
			found.Damaged = true
			problem := fmt.Sprintf("the log from %v to %v is damaged or absent", part.From, part.To)
			if !errors.Is(trouble, store.ErrDamaged) {
				problem += ": " + trouble.Error()
			}
			r.Damage = append(r.Damage, problem)
		}
		rest.From = unread.To
	}
	r.Segments = append(r.Segments, found)
	return nil
}

func (r *Report) unlisted(unread store.Range) store.Ranges {
	rest := store.Ranges{unread}
	for _, gap := range r.Manifest.Missing {
		rest = rest.Without(gap)
	}
	for _, span := range r.GivenUp {
		rest = rest.Without(store.Range(span))
	}
	return rest
}

// nextFrame finds where the log goes on after a slot that is no good.
func (r *Report) nextFrame(read store.Medium, rest store.Range) wire.Position {
	for {
		if rest.From, _ = read.NextSlot(rest); rest.From == rest.To { // What cannot be read is reported as damaged.
			return rest.To
		}
		if frames, _ := read.Frames(r.History, rest, 1); len(frames) > 0 {
			return rest.From
		}
	}
}
