package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

const (
	// maxHashObjectBytes is more than any block list or page takes.
	maxHashObjectBytes = 1 << 20
	// maxSegmentBytes is more than any segment takes.
	maxSegmentBytes = 1<<31 - 1
	// maxCachedHashObjects bounds a HashCache at 64 MiB, and usually at half of that.
	maxCachedHashObjects = 256
)

// HashObject is a block list or a page of the hash tree that has passed its check.
type HashObject struct {
	Name string
	Hash wire.Hash
	Data []byte
	// Rebuilt says that the archive's copy was bad or missing, and this is another copy, or was computed from the objects beneath it.
	Rebuilt bool
}

func (o HashObject) isBlockList() bool { return strings.HasSuffix(o.Name, ".0"+HashesSuffix) }

// HashCache is the hash objects that were fetched last. It is never changed in place, so jobs can share it.
type HashCache []HashObject

func (c HashCache) find(hash wire.Hash) []byte {
	for i := range c {
		if c[i].Hash == hash {
			return c[i].Data
		}
	}
	return nil
}

// With returns a cache that also has these objects, in place of the oldest if it is full.
func (c HashCache) With(objects []HashObject) HashCache {
	for _, object := range objects {
		if c.find(object.Hash) == nil {
			c = append(slices.Clip(c), object)
		}
		if len(c) > maxCachedHashObjects {
			// A page is needed for much longer than a list, and its loss costs every job a round trip.
			oldest := max(0, slices.IndexFunc(c[:maxCachedHashObjects/4], HashObject.isBlockList))
			c = slices.Delete(c, oldest, oldest+1)
		}
	}
	return c
}

// ArchiveReader reads archived segments for one job, and checks every byte against the hashes that the log recorded.
type ArchiveReader struct {
	History wire.History
	Hashes  hashtree.Forest
	Cache   HashCache
	// Fetched is the hash objects that were not in the cache.
	Fetched HashCache
}

// Medium is the archive's segments. It returns only bytes that match their hashes, so an edited block reads as the end
// of the object. Segments that were archived without hashes are protected by their CRCs alone, until they are given one.
func (r *ArchiveReader) Medium(archive Archive) Medium {
	return r.medium(archive, hashtree.BlockList.Verified)
}

// mediumFor is Medium for a reader that uses only what some pointers lead to, which are in order. The gaps between them are
// fetched to save requests, and are not checked. Hashing them would be most of the work of a stream's replay.
func (r *ArchiveReader) mediumFor(archive Archive, pointers []index.Pointer) Medium {
	return r.medium(archive, func(list hashtree.BlockList, offset int64, data []byte) int {
		var reached int
		for _, p := range pointers {
			from, to := list.Enclose(p.At.Within(), int(p.Length))
			start, end := max(reached, int(from-offset)), max(reached, int(to-offset))
			if start > end || end > len(data) || list.Verified(offset+int64(start), data[start:end]) < end-start {
				break
			}
			reached = end
		}
		return reached
	})
}

// medium cuts off each read where verify says that its good bytes end.
func (r *ArchiveReader) medium(archive Archive, verify func(list hashtree.BlockList, offset int64, data []byte) int) Medium {
	return func(at wire.Position, length int) ([]byte, error) {
		segment := at.Segment()
		if !r.Hashes.Covers(segment) {
			return UnverifiedArchive(archive, r.History)(at, length)
		}
		byHash := func(hash wire.Hash) ([]byte, error) {
			list, err := r.blockListWith(archive, segment, hash)
			if err != nil {
				return nil, err
			}
			from, to := list.Enclose(at.Within(), length)
			if to <= at.Within() {
				return nil, nil
			}
			data, err := readObject(archive, ArchiveName(r.History, segment), from, int(to-from))
			if err != nil {
				return nil, err
			}
			verified := data[:verify(list, from, data)]
			wanted := verified[min(len(verified), int(at.Within()-from)):]
			return wanted[:min(len(wanted), length)], nil
		}
		hash, err := r.SegmentHash(archive, segment)
		if err != nil {
			return nil, err
		}
		if amended, _ := r.Hashes.AmendmentOf(segment); amended.Actual == hash && !amended.Former.IsZero() {
			return amendedMedium(byHash, amended, length)
		}
		return byHash(hash)
	}
}

// SegmentHash is the hash that the log recorded for a segment, which must have a place in a tree.
func (r *ArchiveReader) SegmentHash(archive Archive, segment wire.Segment) (wire.Hash, error) {
	if exception, found := r.Hashes.ExceptionFor(segment); found {
		return exception.Actual, nil
	}
	return r.HashInTree(archive, segment)
}

// HashInTree is the hash that was first recorded for a segment.
func (r *ArchiveReader) HashInTree(archive Archive, segment wire.Segment) (wire.Hash, error) {
	if exception, found := r.Hashes.ExceptionFor(segment); found {
		return exception.InTree, nil
	}
	node, hash := r.Hashes.TreeOf(segment).Root(segment)
	for node.Level > 0 {
		page, err := r.load(archive, node, hash)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return wire.Hash{}, err
		}
		if len(page) != hashtree.Fanout*len(hash) {
			return wire.Hash{}, &LostPage{node, HashesName(r.History, node)}
		}
		node = hashtree.Above(segment, node.Level-1)
		hash = node.HashIn(page)
	}
	return hash, nil
}

// lacksBlockList reports whether a read of a segment would have to fetch its hashes.
func (r *ArchiveReader) lacksBlockList(segment wire.Segment) bool {
	if !r.Hashes.Covers(segment) {
		return false
	}
	name := HashesName(r.History, hashtree.Above(segment, 0))
	isList := func(object HashObject) bool { return object.Name == name }
	return !slices.ContainsFunc(r.Fetched, isList) && !slices.ContainsFunc(r.Cache, isList)
}

func (r *ArchiveReader) blockList(archive Archive, segment wire.Segment) (hashtree.BlockList, error) {
	hash, err := r.SegmentHash(archive, segment)
	if err != nil {
		return nil, err
	}
	return r.blockListWith(archive, segment, hash)
}

func (r *ArchiveReader) blockListWith(archive Archive, segment wire.Segment, hash wire.Hash) (hashtree.BlockList, error) {
	list, err := r.load(archive, hashtree.Above(segment, 0), hash)
	if err == nil && !hashtree.BlockList(list).IsWellFormed() {
		return nil, fmt.Errorf("%w: the block list of segment %d is malformed", ErrDamaged, segment)
	}
	return list, err
}

// load finds the object with a hash: in the cache, in the archive, or by computing it from the objects beneath it.
func (r *ArchiveReader) load(archive Archive, node hashtree.Node, hash wire.Hash) ([]byte, error) {
	for _, cache := range []HashCache{r.Fetched, r.Cache} {
		if data := cache.find(hash); data != nil {
			return data, nil
		}
	}
	object := HashObject{Name: listName(r.History, &r.Hashes, node, hash), Hash: hash}
	data, err := readHashObject(archive, object.Name)
	if err == nil && wire.HashOf(data) != hash {
		object.Rebuilt = true
		if data = r.Hashes.RecentPage(hash); data == nil {
			data, err = r.readTwin(archive, node)
		}
	}
	if err == nil && wire.HashOf(data) != hash {
		data, err = r.rebuild(archive, node)
	}
	if err == nil && node.Level == 1 && wire.HashOf(data) != hash {
		data, err = r.correctPage(archive, node, data, hash)
	}
	if err != nil {
		return nil, err
	}
	if wire.HashOf(data) != hash {
		return nil, fmt.Errorf("%w: neither %s nor the objects that it covers match the hash in the log", ErrDamaged, object.Name)
	}
	object.Data = slices.Clone(data)
	r.Fetched = r.Fetched.With([]HashObject{object})
	return object.Data, nil
}

func (r *ArchiveReader) rebuild(archive Archive, node hashtree.Node) ([]byte, error) {
	if node.Level == 0 {
		segment, err := readObject(archive, ArchiveName(r.History, node.LastSegment()), 0, maxSegmentBytes)
		return blockListOf(Parts{segment}), err
	}
	var page []byte
	tree := r.Hashes.TreeOf(node.LastSegment()) // A finished page ends within its tree.
	for i := range hashtree.Fanout {
		var hash wire.Hash
		child := node.Child(i)
		if exception, found := r.Hashes.ExceptionFor(child.LastSegment()); found && child.Level == 0 {
			hash = exception.InTree
		} else if child.LastSegment() >= tree.From {
			data, err := readHashObject(archive, HashesName(r.History, child))
			if err == nil && len(data) == 0 {
				data, err = r.readTwin(archive, child)
			}
			if err == nil && len(data) == 0 {
				data, err = r.rebuild(archive, child)
			}
			if err != nil && !errors.Is(err, ErrDamaged) { // A segment that is unreadable counts as absent.
				return nil, err
			}
			hash = wire.HashOf(data)
		}
		page = append(page, hash[:]...)
	}
	if segment, found := firstAbsent(node, page); found {
		return page, r.recallHashes(archive, page, segment)
	}
	return page, nil
}

// correctPage is for a page that was rebuilt from block lists, and came out wrong. One rotten list would otherwise make every segment
// beneath the page unreadable. Where a list and its segment disagree either may be the damaged one, and the page's hash says which.
func (r *ArchiveReader) correctPage(archive Archive, node hashtree.Node, page []byte, hash wire.Hash) ([]byte, error) {
	const mostGuesses = 256
	guesses := [][]byte{page}
	if _, found := firstAbsent(node, page); found {
		return page, nil // The record of its hash is gone too, so reading the others would not help.
	}
	for i := 0; i < hashtree.Fanout && len(guesses) < mostGuesses; i++ {
		segment, err := readObject(archive, ArchiveName(r.History, node.Child(i).LastSegment()), 0, maxSegmentBytes)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		actual := wire.HashOf(blockListOf(Parts{segment}))
		if len(segment) == 0 || actual == node.Child(i).HashIn(page) {
			continue
		}
		for _, guess := range guesses {
			guess = slices.Clone(guess)
			if copy(guess[i*len(actual):], actual[:]); wire.HashOf(guess) == hash {
				return guess, nil
			}
			guesses = append(guesses, guess)
		}
	}
	// A list and its segment are both damaged.
	return page, r.recallHashes(archive, page, max(node.FirstSegment(), r.Hashes.TreeOf(node.LastSegment()).From))
}

// readHashObject gives nothing for an object that is unreadable, so that it is rebuilt like one that is absent.
func readHashObject(archive Archive, name string) ([]byte, error) {
	data, err := readObject(archive, name, 0, maxHashObjectBytes)
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return data, err
}

func blockListOf(object Parts) hashtree.BlockList {
	length := int64(object.Bytes())
	list := hashtree.NewBlockList(length)
	for block := range object.Steps(func() int { return hashtree.BlockBytes(length) }) {
		list = list.With(block...)
	}
	return list
}

// HashOfSegment is the hash that the log records for a segment with these frames.
func HashOfSegment(frames []wire.Frame) wire.Hash {
	return wire.HashOf(blockListOf(objectOf(frames)))
}

// UnverifiedArchive is the archive's segments as they are. A caller that has hashes for them must check those itself.
func UnverifiedArchive(archive Archive, history wire.History) Medium {
	return func(at wire.Position, length int) ([]byte, error) {
		return readObject(archive, ArchiveName(history, at.Segment()), at.Within(), length)
	}
}
