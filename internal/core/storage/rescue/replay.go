package rescue

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

var errStartAgain = errors.New("the replay took in something bad, and must start again without it")

// replay is one attempt to rebuild the state from the archive.
//
// Every segment that it reads is hashed, and compared with the hash that a later segment records for it. The last few
// have no such record, and are compared with their own block lists, and with their signatures if there is security. Older
// segments are not read: the state has their hashes, and the new cluster checks them whenever it reads them.
type replay struct {
	*shelf
	salvage *Salvage

	// The state that it started from, if any.
	startName string
	startHash wire.Hash
	startEnd  wire.Position
	// asSuspect is what to remember of it, if the log turns out to record another.
	asSuspect suspect
	// startIsRecorded says that a later frame has been found to hold its hash.
	startIsRecorded bool

	// unrecorded is the hashes of the segments that have been read, and that the log has not yet recorded as archived.
	unrecorded map[wire.Segment]wire.Hash
	// blanked is those that have blanked frames, with their hashes. The log amends its record of them only later.
	blanked []wire.ArchivedSegment
}

func (s *shelf) newReplay(cluster wire.ClusterID, start *state.State, source string) *replay {
	return &replay{shelf: s, salvage: &Salvage{Cluster: cluster, State: start, Source: source}, unrecorded: map[wire.Segment]wire.Hash{}}
}

func (s *shelf) attempt(cluster wire.ClusterID) (*Salvage, error) {
	r := s.newReplay(cluster, state.New(wire.Membership{}), "the archive, replayed in full")
	if err := r.findStart(); err != nil {
		return nil, err
	}
	return r.salvage, r.run()
}

func (r *replay) run() error {
	if err := r.applySegments(); err != nil {
		return err
	}
	if err := r.checkBlanked(); err != nil {
		return err
	}
	r.salvage.roots = roots{shelf: r.shelf, segments: r.unrecorded}
	if !r.startIsRecorded {
		r.salvage.roots.state = hashed{r.startName, r.startHash}
	}
	return r.recordSegmentsBefore(r.salvage.State.LogID.End.Segment())
}

// findStart looks for the newest state whose log is all in the archive. A state is put there ahead of its last
// segments, so the newest of all is often of no use.
func (r *replay) findStart() error {
	for after := r.end(); after > 0; after-- {
		sealer := r.lineage.TermStartBefore(after.Start()).Cluster
		name := store.StateName(sealer, after-1)
		if !r.has(name) || slices.Contains(r.rejectedStates, name) {
			continue
		}
		start, hash, err := r.readState(name)
		if err != nil {
			return err
		}
		if start == nil {
			continue
		}
		err = r.bearsOut(start)
		if errors.Is(err, store.ErrDamaged) {
			continue
		}
		r.salvage.State = start
		r.salvage.Source = "the archive, replayed from its " + name
		r.startName, r.startHash, r.startEnd = name, hash, start.LogID.End
		if r.lineage.MayBeUpgraded() {
			r.asSuspect = suspect{name, start.LogID, start.Freeze().Gist()}
		}
		r.clearSuspects()
		return err
	}
	return nil
}

// clearSuspects compares the rejected states with the log itself, as the replay passes them. They are not used even so.
func (r *replay) clearSuspects() {
	log := r.salvage.State
	for _, suspect := range r.suspects {
		if suspect.mark == log.LogID && suspect.gist == log.Freeze().Gist() {
			r.salvage.OtherCopies = append(r.salvage.OtherCopies, suspect.name)
		}
	}
}

// bearsOut reads the segments that a state rests on and does not itself record as archived.
func (r *replay) bearsOut(start *state.State) error {
	last := (start.LogID.End - 1).Segment()
	// After a fork within a term, only digests tell the state's own frames from the other side's.
	digests := map[wire.Position]uint32{}
	for _, p := range start.Whole.LoosePointers() {
		digests[p.At] = p.Digest
	}
	for segment := max(start.Archived, start.Deleted); segment <= last; segment++ {
		frames, err := r.readSegment(segment, start.GivenUp, func(frame wire.Frame) bool {
			digest, isKnown := digests[frame.Address()]
			if frame.LogID() == start.LogID && frame.Digest().Contradicts(start.Digest) {
				return false
			}
			return frame.Start() >= start.LogID.End || start.History.Holds(frame) && (!isKnown || digest == frame.Checksum())
		})
		if err != nil {
			return err
		}
		if segment == last && !slices.ContainsFunc(frames, func(f wire.Frame) bool { return f.LogID() == start.LogID }) {
			return store.ErrDamaged
		}
		r.noteRead(segment, frames)
	}
	return nil
}

// applySegments applies whole segments only. The new cluster's log must be all in the archive, where a part cannot be.
func (r *replay) applySegments() error {
	for log := r.salvage.State; r.hasSegment(log.LogID.End.Segment()); {
		segment := log.LogID.End.Segment()
		frames, err := r.readSegment(segment, log.GivenUp, func(frame wire.Frame) bool {
			return frame.Start() != log.LogID.End || frame.After() == log.LogID
		})
		if errors.Is(err, store.ErrDamaged) && log.LogID.End == segment.Start() {
			r.salvage.damaged("%s is damaged, so the log ends before it: %v", store.ArchiveName(r.lineage, segment), err)
			r.salvage.haltedBy = r.salvage.Damage[len(r.salvage.Damage)-1]
			break
		} else if err != nil {
			return err
		}
		r.noteRead(segment, frames)
		for _, frame := range frames {
			if frame.Start() != log.LogID.End {
				continue
			}
			if err := r.apply(frame); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replay) apply(frame wire.Frame) error {
	if !frame.Follows(r.salvage.State.Tip()) {
		return r.rejectUnlinked(frame.Start())
	}
	if err := checkFormat(frame); err != nil {
		return fmt.Errorf("%s: %w", store.ArchiveName(r.lineage, frame.Start().Segment()), err)
	}
	var records []*wire.ArchivedSegment
	var scrubbed wire.ArchivedState
	_ = frame.Commands(func(command wire.Command) { // If it does not parse, applying it will say so.
		if record, ok := command.(*wire.ArchivedSegment); ok {
			records = append(records, record)
		} else if scrub, ok := command.(*wire.Scrub); ok {
			scrubbed = scrub.State
		}
	})
	for _, record := range records {
		if err := r.check(record); err != nil {
			return err
		}
	}
	if err := r.checkStart(scrubbed); err != nil {
		return err
	}
	if len(records) > 0 {
		// A cluster that began with a restore got the hashes of its predecessor's last segments from its seed.
		if err := r.recordSegmentsBefore(min(records[0].Segment, frame.Start().Segment())); err != nil {
			return err
		}
	}
	if err := applyUntrusted(r.salvage.State, frame); err != nil {
		return r.rejectSegment(frame.Start().Segment(), fmt.Sprintf("holds a frame that no leader could have written (%v), and may have been edited", err))
	}
	r.clearSuspects()
	return nil
}

// rejectUnlinked takes the earlier of two frames for the wrong one, unless the starting state or a survivor vouches for it.
// With no survivor to ask, the earlier segment is held to what the archive's last one is: its block list and its signature.
func (r *replay) rejectUnlinked(at wire.Position) error {
	suspect := max(at-1, r.startEnd).Segment()
	if suspect < at.Segment() {
		if isSound, err := r.isVouchedFor(suspect, r.unrecorded[suspect]); err != nil {
			return err
		} else if isSound {
			return r.rejectSegment(at.Segment(), "does not follow the survivors' log, as when an earlier rescue has overruled it")
		}
		if isSound, err := r.standsAlone(suspect); err != nil {
			return err
		} else if isSound {
			return r.rejectSegment(at.Segment(), "does not follow the segment before it, which has its block list and its signature. "+
				"An earlier rescue may have overruled it")
		}
	}
	err := r.rejectSegment(suspect, fmt.Sprintf("may have been edited, or be of another log: the frames that meet at %v are not linked", at))
	r.limitMayBeSound = suspect < at.Segment()
	return err
}

// standsAlone reports whether a restore could end with a segment that it has read. CheckSignatures then says whether the signature is good.
func (r *replay) standsAlone(segment wire.Segment) (bool, error) {
	hash, list := r.unrecorded[segment], store.HashesName(r.lineage, hashtree.Above(segment, 0))
	isSigned := len(r.under(store.SignaturePrefix(store.ArchiveName(r.lineage, segment), hash))) > 0
	if len(r.survivors) > 0 || !isSigned || !r.has(list) {
		return false, nil
	}
	return r.hashesTo(list, hash)
}

// applyUntrusted applies a frame that anyone with access to the archive may have crafted. State.Apply takes its frames
// to be valid and panics if one is not, which leaves the state unusable.
func applyUntrusted(log *state.State, frame wire.Frame) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	log.Replay(frame)
	return nil
}

func (r *replay) noteRead(segment wire.Segment, frames []wire.Frame) {
	if r.unrecorded[segment] = store.HashOfSegment(frames); slices.ContainsFunc(frames, wire.Frame.IsBlanked) {
		r.blanked = append(r.blanked, wire.ArchivedSegment{Segment: segment, Hash: r.unrecorded[segment]})
	}
}

// checkBlanked holds the blanked segments to their amendments, unless the log has yet to record them at all.
func (r *replay) checkBlanked() error {
	for _, read := range r.blanked {
		amended, _ := r.salvage.State.Hashes.AmendmentOf(read.Segment)
		if _, isUnrecorded := r.unrecorded[read.Segment]; !isUnrecorded && read.Hash != amended.Actual && read.Hash != amended.Former {
			return r.rejectSegment(read.Segment, "has blanked records, and the replay does not reach the hash that the log has for it since")
		}
	}
	return nil
}

// check compares what has been read with the hashes in a record.
func (r *replay) check(record *wire.ArchivedSegment) error {
	if err := r.checkStart(wire.ArchivedState{End: record.StateEnd, Hash: record.StateHash}); err != nil {
		return err
	}
	found, wasRead := r.unrecorded[record.Segment]
	isBlanked := slices.ContainsFunc(r.blanked, func(b wire.ArchivedSegment) bool { return b.Segment == record.Segment })
	if wasRead && found == record.Hash {
		r.blanked = slices.DeleteFunc(r.blanked, func(b wire.ArchivedSegment) bool { return b.Segment == record.Segment })
	} else if wasRead && !isBlanked {
		return r.rejectSegment(record.Segment, "does not match the hash in the log, so it was edited")
	}
	delete(r.unrecorded, record.Segment)
	return nil
}

func (r *replay) checkStart(recorded wire.ArchivedState) error {
	// One record is enough. Another segment may have gone up with another replica's state at the same frame.
	isAboutStart := !r.startIsRecorded && !recorded.Hash.IsZero() && recorded.End == r.startEnd
	if isAboutStart && recorded.Hash != r.startHash {
		return r.rejectStart(recorded.Hash)
	}
	r.startIsRecorded = r.startIsRecorded || isAboutStart
	return nil
}

// rejectStart turns to the copy that has the recorded hash, if there is one, and otherwise to an earlier state.
func (r *replay) rejectStart(recorded wire.Hash) error {
	name, wasCopy := r.recordedCopies[r.startName]
	if !wasCopy {
		name = r.startName
	}
	if copyName := store.StateCopyName(r.startName, recorded); !wasCopy && r.has(copyName) {
		r.recordedCopies[r.startName] = copyName
		if r.has(store.StateCopyName(r.startName, r.startHash)) {
			return errStartAgain // Another replica uploaded its own.
		}
	} else {
		r.rejectedStates = append(r.rejectedStates, r.startName)
	}
	if !wasCopy && r.lineage.MayBeUpgraded() {
		r.suspects = append(r.suspects, r.asSuspect)
	} else {
		r.damage = append(r.damage, fmt.Sprintf("%s does not match the hash in the log, so it was edited; it was not used", name))
	}
	return errStartAgain
}

func (r *replay) rejectSegment(segment wire.Segment, reason string) error {
	r.limit, r.limitMayBeSound = segment, false
	name := store.ArchiveName(r.lineage, segment)
	r.damage = append(r.damage, fmt.Sprintf("%s %s. The log ends before it, unless it is put back from a backup", name, reason))
	return errStartAgain
}

// recordSegmentsBefore does for a dead cluster's last segments what its log would have done next.
func (r *replay) recordSegmentsBefore(end wire.Segment) error {
	log := r.salvage.State
	for segment := max(log.Archived, log.Deleted); segment < end; segment++ {
		hash := r.unrecorded[segment]
		listName := store.HashesName(r.lineage, hashtree.Above(segment, 0))
		if r.has(listName) {
			matches, err := r.hashesTo(listName, hash)
			if err != nil {
				return err
			}
			if !matches {
				return r.rejectSegment(segment, fmt.Sprintf("does not match %s, so one of them was edited or damaged", listName))
			}
		}
		log.AddArchived(segment, hash)
	}
	return nil
}

func (s *shelf) hashesTo(name string, hash wire.Hash) (bool, error) {
	for range tries {
		data, err := s.archive.Get(name, 0, math.MaxInt)
		if err != nil {
			return false, err
		}
		if wire.HashOf(data) == hash {
			return true, nil
		}
	}
	return false, nil
}
