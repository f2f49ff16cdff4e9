package rescue

import (
	"errors"
	"slices"
	"strings"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// traceLineage is for a cluster of which no state can be read, and so says where the start of its log is filed. Its first segment
// gives the mark of the frame before, and the folder whose segment ends in that frame is its forebear's. The lineage stays as it
// is unless exactly one does.
func (s *shelf) traceLineage(cluster wire.ClusterID) error {
	first, hasAny := s.firstSegmentOf(cluster)
	if s.lineageFrom.name != "" || !hasAny {
		return nil
	}
	frames, err := s.framesFiledUnder(cluster, first)
	if frames == nil {
		return err
	}
	var lineage wire.History
	if first > 0 {
		forebear, err := s.folderEndingBefore(frames[0])
		if forebear == 0 {
			return err
		}
		theirs := shelf{archive: s.archive, listing: s.listing, lineage: wire.History{{Cluster: forebear}}}
		if err := theirs.learnLineage(forebear); err != nil {
			return err
		}
		if err := theirs.traceLineage(forebear); err != nil {
			return err
		}
		lineage = theirs.lineage.Before(first.Start())
	}
	for _, frame := range frames {
		lineage = lineage.Extend(frame)
	}
	if end := (first + 1).Start(); lineage.TermStartBefore(end).Cluster == cluster {
		s.lineage, s.tracedFrom = lineage, end
	}
	return nil
}

func (s *shelf) firstSegmentOf(cluster wire.ClusterID) (wire.Segment, bool) {
	for _, name := range s.names {
		if file, isOwn := strings.CutPrefix(name, cluster.String()+"/"); isOwn {
			if segment, valid := store.ParseSegmentName(file); valid {
				return segment, true
			}
		}
	}
	return 0, false
}

// folderEndingBefore is the one cluster that has archived the segment which a frame follows, or else 0.
func (s *shelf) folderEndingBefore(next wire.Frame) (found wire.ClusterID, err error) {
	for _, folder := range s.clusters() {
		var cluster wire.ClusterID
		if cluster.UnmarshalText([]byte(folder)) != nil {
			continue
		}
		frames, err := s.framesFiledUnder(cluster, next.Start().Segment()-1)
		if err != nil {
			return 0, err
		}
		if frames == nil {
			continue
		}
		if last := frames[len(frames)-1]; last.LogID() != next.After() || last.EndIndex() != next.FirstIndex() {
			continue
		}
		if found != 0 {
			return 0, nil
		}
		found = cluster
	}
	return found, nil
}

// framesFiledUnder returns no frames if the segment is absent or damaged. Unlike readSegment, it needs no lineage.
func (s *shelf) framesFiledUnder(cluster wire.ClusterID, segment wire.Segment) (frames []wire.Frame, err error) {
	folder := wire.History{{Cluster: cluster}}
	if !s.has(store.ArchiveName(folder, segment)) {
		return nil, nil
	}
	read := store.UnverifiedArchive(s.archive, folder)
	for rest, failures := store.WholeSegment(segment), 0; rest.From < rest.To; {
		rest.From, err = read.Scan(rest, chunkBytes, func(frame wire.Frame, _ []byte) bool {
			frames = append(frames, frame)
			return true
		})
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
		if err != nil {
			if failures++; failures == tries {
				return nil, nil
			}
		}
	}
	return frames, nil
}

// hasStateOf goes by the listing alone.
func (s *shelf) hasStateOf(cluster wire.ClusterID) bool {
	return slices.ContainsFunc(s.names, func(name string) bool { return isStateOf(name, cluster) })
}

func isStateOf(name string, cluster wire.ClusterID) bool {
	return strings.HasPrefix(name, cluster.String()) && strings.HasSuffix(name, store.StateSuffix)
}
