package rescue

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// editKeepingCRCs changes the first entry's value in an archived segment. Adding the CRC-32C polynomial to any bytes
// leaves every CRC that covers them as it was. The segment's digests and links are then made anew. It returns the original object.
func (s *site) editKeepingCRCs(segment wire.Segment) []byte {
	s.Helper()
	original := s.archive.Stored(s.objectOf(segment), 0, math.MaxInt)
	edited := bytes.Clone(original)
	at := bytes.Index(edited, []byte("of cluster"))
	if at < 0 {
		s.Fatalf("segment %d has no entry", segment)
	}
	for i, bits := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} {
		edited[at+i] ^= bits
	}
	relink(edited, wire.Digest128{})
	must(s.T, s.archive.Put(s.objectOf(segment), edited))
	return original
}

// relink makes an object's digests and links anew. Its first frame keeps its own link if this one is zero.
func relink(object []byte, link wire.Digest128) {
	const linkAt = 72
	for rest := object; len(rest) > 0; {
		frame := wire.Frame(rest[wire.StampBytes:][:wire.FrameLength(rest[wire.StampBytes:])])
		if !link.IsZero() {
			copy(frame[linkAt:], link[:])
		}
		frame.Rehash()
		link, rest = frame.Digest(), rest[min(len(rest), frame.SlotBytes()):]
	}
}

func (s *site) removeObjects(remove func(name string) bool) {
	s.archive = s.copyArchive(1, func(name string) bool { return !remove(name) })
}

func isHashes(name string) bool { return strings.HasSuffix(name, store.HashesSuffix) }

// restartAll also empties the caches of hashes.
func (s *site) restartAll() {
	s.die()
	s.start(0, 1, 2, 3, 4)
}

// Segment 3 lies beneath a finished page of the hash tree, and the state itself has the hash of segment 66.
func TestAnEditedSegmentIsNeverServed(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 300)
	for _, segment := range []wire.Segment{3, 66} {
		for _, keepHashes := range []bool{true, false} {
			intact := s.copyArchive(1, everything)
			s.editKeepingCRCs(segment)
			s.removeObjects(func(name string) bool { return !keepHashes && isHashes(name) })
			s.restartAll()
			for _, streams := range [][]string{nil, {"s"}} {
				batches, err := s.Read(s.Members[0], streams...)
				got := valuesOf(batches)
				if err == nil || !slices.EqualFunc(got, s.values[:len(got)], bytes.Equal) {
					t.Fatalf("with segment %d edited, a read gave %d entries and %v", segment, len(got), err)
				}
			}
			s.archive = intact
		}
	}
}

func TestLostHashObjectsAreRebuiltAndPutBack(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 300)
	s.removeObjects(isHashes)
	s.die()
	s.works()
	if page := s.id.String() + "/0000000063.1.hashes"; !slices.Contains(s.archive.Names(), page) {
		t.Errorf("%s was not put back", page)
	}
}

// After a restore every segment is missing from every disk, so the retained ones can come only from the archive.
func TestAnEditedSegmentIsNotFilledIn(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 60)
	s.die(0, 1, 2, 3, 4)
	salvage := s.fromArchive()
	segment := salvage.State.Archived - 2
	seed := s.seed(salvage)
	for i := range s.disks {
		must(t, s.plant(seed, i))
	}
	s.id = seed.Dead
	original := s.editKeepingCRCs(segment)
	name := s.objectOf(segment)
	s.id = seed.Cluster
	s.start(0, 1, 2, 3, 4)
	must(t, s.Wait(10*time.Second))
	for _, m := range s.Members {
		if m.Status().MissingBytes == 0 {
			t.Fatalf("replica %d filled in the edited segment", m.Status().Node)
		}
	}
	must(t, s.archive.Put(name, original))
	s.die()
	s.works()
}

// With retention off the replicas still have the segment, so the scrub's finding lets them mend the archive.
func TestTheScrubFindsAnEdit(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 8)
	original := s.editKeepingCRCs(0)
	must(t, s.Until(func() bool { return bytes.Equal(s.archive.Stored(s.objectOf(0), 0, math.MaxInt), original) }))
}

func TestRestoreKeepsNoEditedSegment(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 40)
	s.die(0, 1, 2, 3, 4)
	s.removeObjects(isState)
	intact, end := s.archive, s.fromArchive().State.Archived
	for segment := range end {
		s.archive = intact
		s.archive = s.copyArchive(1, everything)
		if !bytes.Contains(s.archive.Stored(s.objectOf(segment), 0, math.MaxInt), []byte("of cluster")) {
			continue
		}
		s.editKeepingCRCs(segment)
		if segment < end/2 { // The log has its hash, so removing the block list does not help the editor.
			s.removeObjects(isHashes)
		}
		got := s.fromArchive()
		if got.State.LogID.End != segment.Start() || len(got.Damage) != 1 || !strings.Contains(got.Damage[0], "edited") {
			t.Errorf("with segment %d edited, the log ends at %v: %q", segment, got.State.LogID, got.Damage)
		}
	}
}

func TestRestoreDoesNotStartFromAnEditedState(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 40)
	want := s.fromArchive()
	_, name, _ := strings.Cut(want.Source, "from its ")
	edited, err := state.Decode(s.archive.Stored(name, 0, math.MaxInt))
	must(t, err)
	edited.Issued++
	must(t, s.archive.Put(name, edited.Freeze().Encode()))
	got := s.fromArchive()
	if got.State.Issued != want.State.Issued || got.State.LogID != want.State.LogID || len(got.Damage) != 1 {
		t.Errorf("%s gave %d issued IDs: %q", got.Source, got.State.Issued, got.Damage)
	}
}

func TestACraftedFrameEndsARestoreWithAnExplanation(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 40)
	segment := s.fromArchive().State.Archived - 1
	object := bytes.Clone(s.archive.Stored(s.objectOf(segment), 0, math.MaxInt))
	frame := object[wire.StampBytes:][:wire.FrameLength(object[wire.StampBytes:])]
	const entriesAt = 12
	frame[entriesAt]++
	wire.Frame(frame).Rehash()
	must(t, s.archive.Put(s.objectOf(segment), object))
	got := s.fromArchive()
	if got.State.LogID.End != segment.Start() || len(got.Damage) != 1 || !strings.Contains(got.Damage[0], "no leader could") {
		t.Errorf("the log ends at %v: %q", got.State.LogID, got.Damage)
	}
}

// The editor rewrites the whole archive consistently, which only a survivor can contradict.
func TestAForcedRestartKeepsTheSurvivorsHashes(t *testing.T) {
	s := staggered(t, disk.NewArchive(1), 0)
	forged := newSite(t, disk.NewArchive(1), 0)
	forged.write(&wire.ClientRequest{Action: wire.OpenID})
	forged.append(60)
	s.archive = forged.archive
	got := s.fromSurvivor(0)
	if countOf(got) != len(s.values) || len(got.Damage) != 1 || !strings.Contains(got.Damage[0], "edited") {
		t.Errorf("%d of %d entries are kept: %q", got.State.Entries(), len(s.values), got.Damage)
	}
}

// `tideline found` makes the first check. The second covers a cluster that got its archive only after it was founded.
func TestFoundingAgainDoesNotOverwriteTheArchive(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 25)
	s.die(0, 1, 2, 3, 4)
	if err := store.CheckArchiveUnused(s.archive, s.id); !errors.Is(err, store.ErrArchiveTaken) {
		t.Errorf("the check before founding gave %v", err)
	}
	must(t, store.CheckArchiveUnused(s.archive, s.id+1))

	s.forbidPuts()
	for i, member := range members {
		must(t, replica.Found(s.disks[i], s.id, member.ID, members))
	}
	s.values = nil
	s.start(0, 1, 2, 3, 4)
	s.append(40)
}

func TestPlantingASeedAgainDoesNotOverwriteTheArchive(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 25)
	s.die(0, 1, 2, 3, 4)
	seed := s.seed(s.fromArchive())
	kept := len(s.values)
	for range 2 {
		for i := range s.disks {
			must(t, s.plant(seed, i))
		}
		s.values = s.values[:kept]
		s.start(0, 1, 2, 3, 4)
		s.append(20)
		s.die(0, 1, 2, 3, 4)
		s.removeObjects(func(name string) bool { return strings.Contains(name, "/replica-") }) // Or it would not be planted.
		s.forbidPuts()
	}
}

// forbidPuts allows only the claims by which a planting ties the seed to its disks.
func (s *site) forbidPuts() {
	s.archive.Before = func(operation disk.Operation) error {
		if operation.Verb == disk.Put && !strings.Contains(operation.Name, "/replica-") {
			s.Fatalf("the second log wrote %s", operation.Name)
		}
		return nil
	}
}
