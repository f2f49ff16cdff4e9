package rescue

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"tideline/internal/state"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// tries is how often wrong bytes are asked for again before the object itself is taken to be damaged.
const tries = 5

// ErrNothingArchived reports an archive that has no start of the cluster's log.
var ErrNothingArchived = errors.New("the archive holds no log of this cluster")

// shelf is one cluster's log as the archive has it. That may begin with segments filed under the clusters before it.
type shelf struct {
	archive store.Archive
	names   []string
	// lineage is a history that says which cluster each segment is filed under.
	lineage wire.History
}

// FromArchive salvages every whole segment that the archive has of a cluster. It starts from the newest state that
// those bear out, or failing that from the empty log. An archive that does not answer is an error, and never the end.
func FromArchive(archive store.Archive, cluster wire.ClusterID) (*Salvage, error) {
	return fromArchive(archive, cluster, wire.History{{Cluster: cluster}})
}

// fromArchive goes by the given lineage if the archive has no state to take one from.
func fromArchive(archive store.Archive, cluster wire.ClusterID, lineage wire.History) (*Salvage, error) {
	names, err := archive.List("")
	if err != nil {
		return nil, err
	}
	s := &shelf{archive: archive, names: names, lineage: lineage}
	salvage := &Salvage{Cluster: cluster, State: state.New(wire.Membership{}), Source: "the archive, replayed in full"}
	if err := s.learnLineage(cluster); err != nil {
		return nil, err
	}
	if err := s.findStart(salvage); err != nil {
		return nil, err
	}
	if err := s.replay(salvage); err != nil {
		return nil, err
	}
	if salvage.State.Mark.End == 0 && len(salvage.Damage) == 0 {
		return nil, fmt.Errorf("%w, %v; it has objects of %v", ErrNothingArchived, cluster, s.clusters())
	}
	salvage.State.Archived = salvage.State.Mark.End.Segment()
	s.findHoles(salvage)
	return salvage, nil
}

func (s *shelf) has(name string) bool {
	_, found := slices.BinarySearch(s.names, name)
	return found
}

func (s *shelf) hasSegment(segment wire.Segment) bool {
	return s.has(store.ArchiveName(s.lineage, segment))
}

func (s *shelf) clusters() (folders []string) {
	for _, name := range s.names {
		folder, _, _ := strings.Cut(name, "/")
		folders = append(folders, folder)
	}
	return slices.Compact(folders)
}

// readState returns nil for a state that is damaged.
func (s *shelf) readState(name string) (*state.State, error) {
	for range tries {
		data, err := s.archive.Get(name, 0, math.MaxInt)
		if err != nil {
			return nil, err
		}
		found, err := state.Decode(data)
		if err == nil {
			end := found.Mark.End // A whole state under another's name is wrong bytes too.
			if name == store.StateName(found.History.ReignEnding(end).Cluster, (end-1).Segment()) {
				return found, nil
			}
		} else if !errors.Is(err, wire.ErrMalformed) {
			return nil, err
		}
	}
	return nil, nil
}

func (s *shelf) learnLineage(cluster wire.ClusterID) error {
	for _, name := range s.names {
		if !strings.HasPrefix(name, cluster.String()) || !strings.HasSuffix(name, store.StateSuffix) {
			continue
		}
		if found, err := s.readState(name); err != nil {
			return err
		} else if found != nil {
			s.lineage = found.History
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

// findStart looks for the newest state whose log is all in the archive. A state is put there ahead of its last
// segments, so the newest of all is often of no use.
func (s *shelf) findStart(salvage *Salvage) error {
	for after := s.end(); after > 0; after-- {
		sealer := s.lineage.ReignEnding(after.Start()).Cluster
		name := store.StateName(sealer, after-1)
		if !s.has(name) {
			continue
		}
		start, err := s.readState(name)
		if err != nil {
			return err
		}
		if start == nil {
			continue
		}
		if err := s.bearsOut(start); err == nil {
			salvage.State, salvage.Source = start, "the archive, replayed from its "+name
			return nil
		} else if !errors.Is(err, store.ErrDamaged) {
			return err
		}
	}
	return nil
}

// bearsOut reads the segments that a state rests on and does not itself record as archived.
func (s *shelf) bearsOut(start *state.State) error {
	last := (start.Mark.End - 1).Segment()
	for segment := max(start.Archived, start.Deleted); segment <= last; segment++ {
		frames, err := s.readSegment(segment, func(frame wire.Frame) bool {
			return frame.Start() >= start.Mark.End || start.History.Holds(frame)
		})
		if err != nil {
			return err
		}
		if segment == last && !slices.ContainsFunc(frames, func(f wire.Frame) bool { return f.Mark() == start.Mark }) {
			return store.ErrDamaged
		}
	}
	return nil
}

// replay applies whole segments only. The new cluster's log must be all in the archive, where a part cannot be.
func (s *shelf) replay(salvage *Salvage) error {
	for log := salvage.State; s.hasSegment(log.Mark.End.Segment()); {
		segment := log.Mark.End.Segment()
		frames, err := s.readSegment(segment, func(frame wire.Frame) bool {
			return frame.Start() != log.Mark.End || frame.After() == log.Mark
		})
		if errors.Is(err, store.ErrDamaged) && log.Mark.End == segment.Start() {
			salvage.damaged("%s is damaged, so the log ends before it: %v", store.ArchiveName(s.lineage, segment), err)
			break
		} else if err != nil {
			return err
		}
		for _, frame := range frames {
			if frame.Start() == log.Mark.End {
				log.Apply(frame, func(string) {})
			}
		}
	}
	return nil
}

// readSegment returns all of a segment's frames, which must form a chain and each pass the check.
func (s *shelf) readSegment(segment wire.Segment, check func(wire.Frame) bool) (frames []wire.Frame, err error) {
	read, rest := store.InArchive(s.archive, s.lineage), store.WholeSegment(segment)
	sealer := s.lineage.ReignEnding(rest.To).Cluster
	for failures := 0; rest.From < rest.To; {
		before := rest.From
		rest.From, err = read.Scan(rest, chunkBytes, func(frame wire.Frame, _ []byte) bool {
			good := check(frame) && (len(frames) == 0 || frame.After() == frames[len(frames)-1].Mark()) &&
				(frame.Cluster() == sealer || s.lineage.Holds(frame))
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

// findHoles goes by the listing alone. To read everything is the work of the new cluster's scrub.
func (s *shelf) findHoles(salvage *Salvage) {
	log := salvage.State
	for segment := log.Deleted; segment < log.Archived; segment++ {
		if from := segment; !s.hasSegment(from) {
			for segment+1 < log.Archived && !s.hasSegment(segment+1) {
				segment++
			}
			salvage.damaged("segments %d to %d are not in the archive; their entries cannot be read until the objects "+
				"are put back", from, segment)
		}
	}
	// Segments are uploaded a few at a time, so a crash can leave a few beyond the first that is absent.
	if end := s.end(); end > log.Archived+store.UploadsAhead {
		salvage.damaged("the archive has segments up to %d, which are of no use without segment %d", end-1, log.Archived)
	}
}
