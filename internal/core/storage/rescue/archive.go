package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// tries is how often wrong bytes are asked for again before the object itself is taken to be damaged.
const tries = 5

// ErrNothingArchived reports an archive that has no start of the cluster's log.
var ErrNothingArchived = errors.New("the archive holds no log of this cluster")

// shelf is one cluster's log as the archive has it. That may begin with segments filed under the clusters before it.
type shelf struct {
	archive store.Archive
	listing
	survivors []survivor // None in a restore.
	// lineage is a history that says which cluster each segment is filed under.
	lineage wire.History
	// lineageFrom is the state that it was taken from, if any.
	lineageFrom hashed
	// tracedFrom is the end of the segment that it was traced back from, if no state could give it.
	tracedFrom wire.Position

	// rejectedStates and limit are what earlier attempts at a replay have found to be edited or invalid: the states
	// that must not be started from, and the segment before which the log must end.
	rejectedStates []string
	limit          wire.Segment
	damage         []string
	// limitMayBeSound says that the only fault of that segment is that the next is not linked to it, so the next may be the wrong one.
	limitMayBeSound bool
	// recordedCopies has, by a state's name, the copy to read in its place, since the log records the hash of that one.
	recordedCopies map[string]string
	suspects       []suspect
	// damagedStates is those that were asked for, and could not be decoded.
	damagedStates []string
}

// suspect is a state that is not the one which the log records, in a log whose replicas could upload different true ones.
type suspect struct {
	name string
	mark wire.LogID
	gist wire.Hash
}

// FromArchive salvages every whole segment that the archive has of a cluster. It starts from the newest state that
// those bear out, or failing that from the empty log. An archive that does not answer is an error, and never the end.
func FromArchive(archive store.Archive, cluster wire.ClusterID) (*Salvage, error) {
	return fromArchive(archive, cluster, usualWindow)
}

func fromArchive(archive store.Archive, cluster wire.ClusterID, window wire.Segment) (*Salvage, error) {
	s, err := openShelf(archive, cluster, wire.History{{Cluster: cluster}}, window)
	if err != nil {
		return nil, err
	}
	if err := s.traceLineage(cluster); err != nil {
		return nil, err
	}
	salvage, err := s.salvageAll(cluster)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.findHoles(salvage), salvage.findRows(nil, s)); err != nil {
		return nil, err
	}
	s.nameDamagedStates(salvage)
	s.findUnplaced(salvage)
	s.findSuccessors(salvage)
	if salvage.findPredecessors(archive); salvage.unrecordable != nil {
		return nil, salvage.unrecordable
	}
	salvage.anchored = s.anchoredReplicas(cluster)
	return salvage, salvage.findUsersNotes(s)
}

// salvageAll turns to a state that is ahead of the archive, if a replay leaves segments out.
func (s *shelf) salvageAll(cluster wire.ClusterID) (*Salvage, error) {
	replayed, replayErr := s.salvage(cluster)
	var reached wire.LogID
	if replayErr == nil {
		reached = replayed.State.LogID
	} else if !errors.Is(replayErr, ErrNothingArchived) {
		return nil, replayErr
	}
	if s.end().Start() > reached.End {
		if ahead, err := s.salvageAhead(cluster, reached); ahead != nil || err != nil {
			return ahead, err
		}
	}
	first, hasSegments := s.firstSegmentOf(cluster)
	if replayErr != nil && hasSegments && len(s.damagedStates) > 0 {
		return nil, fmt.Errorf("%w. The ID is right, but %s", replayErr, s.describeDamagedStates(first))
	}
	if replayErr != nil && hasSegments && s.lineageFrom.name == "" {
		return nil, fmt.Errorf("%w. The ID is right, but no replay reaches its segments %d to %d, and its folder has no %s "+
			"object: put one back from a backup", replayErr, first, s.end()-1, store.StateSuffix)
	}
	return replayed, replayErr
}

// openShelf goes by the given lineage if the archive has no state to take one from.
func openShelf(archive store.Archive, cluster wire.ClusterID, lineage wire.History, window wire.Segment) (*shelf, error) {
	listed, err := listArchive(archive, window)
	if err != nil {
		return nil, err
	}
	listed.names = withStatesOfCopies(listed.names)
	s := &shelf{archive: archive, listing: listed, lineage: lineage, limit: math.MaxUint32, recordedCopies: map[string]string{}}
	if err := s.learnLineage(cluster); err != nil {
		return nil, err
	}
	return s, nil
}

// withStatesOfCopies also lists each state that is lost under its own name, and has a second copy.
func withStatesOfCopies(names []string) []string {
	for _, name := range names {
		if stem, _, isCopy := strings.Cut(name, store.StateSuffix+"-"); isCopy {
			names = append(names, stem+store.StateSuffix)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *shelf) salvage(cluster wire.ClusterID) (*Salvage, error) {
	// A replay cannot be undone, and a hash is recorded only after what it covers. So a replay that finds it has taken
	// in something bad rules that out and starts again. Each time there is less to choose from, so this ends.
	salvage, err := s.attempt(cluster)
	for errors.Is(err, errStartAgain) {
		salvage, err = s.attempt(cluster)
	}
	if err != nil {
		return nil, err
	}
	salvage.Damage = append(s.damage, salvage.Damage...)
	for _, suspect := range s.suspects {
		if !slices.Contains(salvage.OtherCopies, suspect.name) {
			salvage.damaged("%s does not match the hash in the log, and a replay does not confirm it. Either it was edited, or two "+
				"replicas of an earlier release uploaded different bytes for it; it was not used", suspect.name)
		}
	}
	if salvage.State.LogID.End == 0 && len(salvage.Damage) == 0 {
		return nil, fmt.Errorf("%w, %v; it has objects of %v", ErrNothingArchived, cluster, s.clusters())
	}
	return salvage, nil
}

func (s *shelf) hasCopy(stateName string) bool { return len(s.under(stateName+"-")) > 0 }

func (s *shelf) hasSegment(segment wire.Segment) bool {
	return segment < s.limit && s.has(store.ArchiveName(s.lineage, segment))
}

func (s *shelf) clusters() (folders []string) {
	for _, name := range s.names {
		if folder, _, isFolder := strings.Cut(name, "/"); isFolder && !strings.HasPrefix(folder, ".") && folder != store.MarkerFolder {
			folders = append(folders, folder)
		}
	}
	return slices.Compact(folders)
}

// readState returns a state and the hash of its object, or nil if it and its copies are damaged.
func (s *shelf) readState(name string) (*state.State, wire.Hash, error) {
	if found, hash, err := s.readStateFrom(cmp.Or(s.recordedCopies[name], name), name); found != nil || err != nil {
		return found, hash, err
	}
	for _, object := range s.names {
		if !strings.HasPrefix(object, name+"-") || s.recordedCopies[name] != "" {
			continue
		}
		found, hash, err := s.readStateFrom(object, name)
		if err != nil || found != nil && object == store.StateCopyName(name, hash) {
			return found, hash, err
		}
	}
	if !slices.Contains(s.damagedStates, name) {
		s.damagedStates = append(s.damagedStates, name)
	}
	return nil, wire.Hash{}, nil
}

// readStateFrom reads one object that should hold the state of this name.
func (s *shelf) readStateFrom(object, name string) (*state.State, wire.Hash, error) {
	for range tries {
		data, err := s.archive.Get(object, 0, math.MaxInt)
		if errors.Is(err, store.ErrUnreadable) || errors.Is(err, store.ErrNotFound) && s.hasCopy(object) {
			continue // A bad sector is damage, and so is a flipped bit on a file system with checksums.
		} else if err != nil {
			return nil, wire.Hash{}, err
		}
		found, err := state.Decode(data)
		if err == nil {
			end := found.LogID.End // A whole state under another's name is wrong bytes too.
			if name == store.StateName(found.History.TermStartBefore(end).Cluster, (end-1).Segment()) {
				return found, wire.HashOf(data), nil
			}
		} else if !errors.Is(err, wire.ErrMalformed) {
			return nil, wire.Hash{}, err
		}
	}
	return nil, wire.Hash{}, nil
}

func (s *shelf) learnLineage(cluster wire.ClusterID) error {
	for _, name := range s.names {
		if !isStateOf(name, cluster) {
			continue
		}
		if found, hash, err := s.readState(name); err != nil {
			return err
		} else if found != nil {
			s.lineage, s.lineageFrom = found.History, hashed{name, hash}
			break
		}
	}
	return nil
}

// end is the segment after the last that the archive has.
func (s *shelf) end() (end wire.Segment) {
	for _, name := range s.names {
		_, file, _ := strings.Cut(name, "/")
		if segment, valid := store.ParseSegmentName(file); valid && s.hasSegment(segment) {
			end = max(end, segment+1)
		}
	}
	return end
}

// readSegment returns all of a segment's frames, which must each pass the check, and form a chain but for what was given up.
func (s *shelf) readSegment(segment wire.Segment, givenUp wire.Spans, check func(wire.Frame) bool) (frames []wire.Frame, err error) {
	read, rest := store.UnverifiedArchive(s.archive, s.lineage), store.WholeSegment(segment)
	sealer := s.lineage.TermStartBefore(rest.To).Cluster
	for failures := 0; givenUp.Skip(rest.From) < rest.To; {
		rest.From = givenUp.Skip(rest.From)
		before := rest.From
		rest.From, err = read.Scan(rest, chunkBytes, func(frame wire.Frame, _ []byte) bool {
			follows := len(frames) == 0 || frame.After() == frames[len(frames)-1].LogID() ||
				givenUp.Overlaps(frame.Start()-1, frame.Start())
			good := check(frame) && follows && (frame.Cluster() == sealer || s.lineage.Holds(frame))
			if good {
				frames = append(frames, frame)
			}
			return good
		})
		if failures++; rest.From > before {
			failures = 0
		}
		if err != nil && (failures == tries || !errors.Is(err, store.ErrDamaged)) {
			return nil, err
		}
	}
	return frames, nil
}
