package store

import (
	"bytes"
	"errors"
	"fmt"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/wire"
)

// LostPage is the ErrDamaged of a page of hashes that cannot be computed again. No segment beneath it can be checked, so none is
// served. They may be whole all the same, and must not be given up for that.
type LostPage struct {
	Node hashtree.Node
	Name string
}

func (l *LostPage) Error() string {
	return fmt.Sprintf("%v: the page of hashes %s is lost, and cannot be computed from what is left", ErrDamaged, l.Name)
}

func (*LostPage) Unwrap() error { return ErrDamaged }

// twinName names the second copy of a page of level 1, which is filed with its first segment. A run of lost objects that takes both
// copies leaves no segment to check. A page that begins in a forebear's folder has none, since not every cluster may write there.
func twinName(history wire.History, node hashtree.Node) (name string, exists bool) {
	folderOf := func(segment wire.Segment) wire.ClusterID {
		return history.TermStartBefore((segment + 1).Start()).Cluster
	}
	first := node.FirstSegment()
	return NumberedPrefix(folderOf(first), first) + "1" + HashesSuffix, node.Level == 1 && folderOf(first) == folderOf(node.LastSegment())
}

func objectsOf(history wire.History, pages []hashtree.Page) (objects []object) {
	for _, page := range pages {
		objects = append(objects, object{HashesName(history, page.Node), Parts{page.Data}})
		if name, exists := twinName(history, page.Node); exists {
			objects = append(objects, object{name, Parts{page.Data}})
		}
	}
	return objects
}

// readTwin gives nothing if there is none.
func (r *ArchiveReader) readTwin(archive Archive, node hashtree.Node) ([]byte, error) {
	if name, exists := twinName(r.History, node); exists {
		return readHashObject(archive, name)
	}
	return nil, nil
}

// lostPageAbove returns nil if the segment's hash can be found, or it has none.
func (r *ArchiveReader) lostPageAbove(archive Archive, segment wire.Segment) (lost *LostPage, err error) {
	if !r.Hashes.Covers(segment) {
		return nil, nil
	}
	if _, err = r.SegmentHash(archive, segment); errors.As(err, &lost) {
		return lost, nil
	}
	return nil, err
}

// ForSearch is the reader that says which of a segment's frames are lost. Beneath a lost page it goes by their CRCs alone,
// so what it reads must not be served.
func (r *ArchiveReader) ForSearch(archive Archive, segment wire.Segment) (*ArchiveReader, *LostPage, error) {
	lost, err := r.lostPageAbove(archive, segment)
	if lost != nil {
		return &ArchiveReader{History: r.History}, lost, nil
	}
	return r, nil, err
}

// firstAbsent finds, in a page that was computed from block lists, a segment that is gone with its list.
func firstAbsent(node hashtree.Node, page []byte) (segment wire.Segment, found bool) {
	absent := wire.HashOf(blockListOf(Parts{nil}))
	at := bytes.Index(page, absent[:])
	return node.Child(max(at, 0) / len(absent)).LastSegment(), at >= 0
}

// recallHashes overwrites a page of segments' hashes, from one segment on, with what the log recorded for them. Those records lie
// in order in later segments. It reads them unchecked, since the page counts only if it matches its own hash.
func (r *ArchiveReader) recallHashes(archive Archive, page []byte, next wire.Segment) error {
	if !r.Hashes.Tree.Covers(next) {
		return nil // It was archived without a hash.
	}
	last, read := hashtree.Above(next, 1).LastSegment(), UnverifiedArchive(archive, r.History)
	take := func(command wire.Command) {
		if record, isRecord := command.(*wire.ArchivedSegment); isRecord && record.Segment >= next {
			if next = record.Segment + 1; record.Segment <= last {
				hashtree.Above(record.Segment, 0).SetIn(page, record.Hash)
			}
		}
	}
	accept := func(frame wire.Frame, _ []byte) bool { return r.History.Holds(frame) && frame.Commands(take) == nil }
	for at := (next + 1).Start(); next <= last && at.Segment() < r.Hashes.End; {
		var err error
		end := (at.Segment() + 1).Start()
		if at, err = read.Scan(Range{at, end}, surveyBytes, accept); errors.Is(err, ErrDamaged) {
			at, err = read.NextSlot(Range{at, end})
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}
