package rescue

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// maxSignatureBytes is more than any signature takes, with its certificates.
const maxSignatureBytes = 64 << 10

// Verify says why a signature is not that of a replica of one of these clusters or their successors, if it is not.
type Verify func(statement, signature []byte, clusters []wire.ClusterID) error

// hashed is an object of the archive, as it was read.
type hashed struct {
	name string
	hash wire.Hash
}

// roots is the objects that a salvage took on the archive's word. All else that it has from there matches a hash in one of
// them, directly or not. So if these are the cluster's own, all of it is.
type roots struct {
	shelf    *shelf
	state    hashed // The state that the replay started from, unless the log records its hash.
	deletion hashed // The note of one, if it was followed.
	segments map[wire.Segment]wire.Hash
}

func (r *roots) add(from *shelf, segment wire.Segment, hash wire.Hash) {
	if r.segments == nil {
		r.segments = map[wire.Segment]wire.Hash{}
	}
	r.shelf, r.segments[segment] = from, hash
}

func (r roots) objects() (objects []hashed) {
	objects = slices.DeleteFunc([]hashed{r.state, r.deletion}, func(object hashed) bool { return object.name == "" })
	for _, segment := range slices.Sorted(maps.Keys(r.segments)) {
		objects = append(objects, hashed{store.ArchiveName(r.shelf.lineage, segment), r.segments[segment]})
	}
	return objects
}

// TakesArchivesWord reports whether anything is kept that only a signature could show to be the cluster's.
func (s *Salvage) TakesArchivesWord() bool { return len(s.roots.objects())+len(s.usersNotes) > 0 }

// CheckSignatures lists in Unsigned each object that was taken on the archive's word, and that no replica has signed.
// Nothing in the archive can excuse one, since a forger could write that too.
func (s *Salvage) CheckSignatures(verify Verify) error {
	s.Unsigned = nil
	if s.checkUsersNotes(verify); len(s.roots.objects()) == 0 {
		return nil
	}
	shelf := s.roots.shelf
	signers, err := shelf.signers(s.Cluster, verify)
	if err != nil {
		return err
	}
	// A lineage that was traced is the cluster's own word only if the log goes on to the segment that it was traced from.
	if s.State.LogID.End < shelf.tracedFrom {
		signers = []wire.ClusterID{s.Cluster}
	}
	for _, object := range s.roots.objects() {
		flaw, err := shelf.checkSigned(object, signersOf(object.name, signers), verify)
		if err != nil {
			return err
		}
		if flaw != nil {
			s.Unsigned = append(s.Unsigned, fmt.Sprintf("%s: %v", object.name, flaw))
		}
	}
	return nil
}

// signers is the cluster, after its forebears if the cluster itself has named them. Otherwise a forger could pass off any other
// cluster's true archive as a forebear's.
func (s *shelf) signers(cluster wire.ClusterID, verify Verify) ([]wire.ClusterID, error) {
	own := []wire.ClusterID{cluster}
	if s.lineageFrom.name != "" {
		if flaw, err := s.checkSigned(s.lineageFrom, own, verify); flaw != nil || err != nil {
			return own, err
		}
	}
	return append(s.lineage.Forebears(cluster), cluster), nil
}

// signersOf leaves out the clusters that had died before the one that an object is filed under. Their keys may be anywhere.
func signersOf(name string, oldestFirst []wire.ClusterID) []wire.ClusterID {
	owner := slices.IndexFunc(oldestFirst, func(cluster wire.ClusterID) bool { return strings.HasPrefix(name, cluster.String()) })
	return oldestFirst[max(owner, 0):]
}

// checkSigned returns a flaw unless one of an object's signatures is good, and an error if the archive does not answer.
func (s *shelf) checkSigned(object hashed, signers []wire.ClusterID, verify Verify) (flaw, err error) {
	flaw = errors.New("there is no signature for these contents")
	prefix := store.SignaturePrefix(object.name, object.hash)
	first, _ := slices.BinarySearch(s.names, prefix)
	for _, name := range s.names[first:] {
		if !strings.HasPrefix(name, prefix) {
			break
		}
		for range tries {
			signature, err := s.archive.Get(name, 0, maxSignatureBytes)
			if err != nil && !errors.Is(err, store.ErrUnreadable) {
				return nil, err
			}
			if flaw = verify(store.Statement(object.name, object.hash), signature, signers); flaw == nil {
				return nil, nil
			}
		}
	}
	return flaw, nil
}

// confirm needs no signature for a segment of which the survivors have the same.
func (r roots) confirm(survivors []survivor, history wire.History) error {
	for _, segment := range slices.Sorted(maps.Keys(r.segments)) {
		frames, err := wholeSegment(survivors, segment, func(found copyOf) bool { return history.Holds(found.frame) })
		if err != nil {
			return err
		}
		if frames != nil && store.HashOfSegment(frames) == r.segments[segment] {
			delete(r.segments, segment)
		}
	}
	return nil
}
