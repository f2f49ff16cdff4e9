package rescue

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// plantWithoutHashes founds a cluster whose log and archive are as a release without hashes left them. Until it is started,
// objectOf still names the old segments.
func (s *site) plantWithoutHashes(salvage *Salvage) (start func()) {
	salvage.State.Hashes = hashtree.Forest{}
	s.removeObjects(isHashes)
	seed := s.seed(salvage)
	for i := range s.disks {
		must(s.T, s.plant(seed, i))
	}
	s.id = seed.Dead
	return func() {
		s.id = seed.Cluster
		s.start(0, 1, 2, 3, 4)
		s.append(2 * entriesPerSegment)
		must(s.T, s.Wait(40*time.Second))
		s.id = seed.Dead
	}
}

// restartSuccessor restarts every replica of the cluster that carries on from the one that objectOf speaks of.
func (s *site) restartSuccessor() {
	s.id += 1 << 32
	s.restartAll()
	s.id -= 1 << 32
}

func (s *site) servesNoEdit() {
	s.Helper()
	s.restartSuccessor()
	batches, err := s.Read(s.Members[0])
	if got := valuesOf(batches); err == nil || !slices.EqualFunc(got, s.values[:len(got)], bytes.Equal) {
		s.Errorf("a read across the edit gave %d entries and %v", len(got), err)
	}
}

func (s *site) servesAll() {
	s.Helper()
	s.restartSuccessor()
	batches, err := s.Read(s.Members[0])
	if got := valuesOf(batches); err != nil || !slices.EqualFunc(got, s.values, bytes.Equal) {
		s.Errorf("a read gave %d of %d entries and %v", len(got), len(s.values), err)
	}
}

// Segment 3 lies beneath a finished page, and 66 does not. Segment 5 is absent when its turn comes, and must hold up neither.
func TestSegmentsThatWereArchivedWithoutHashesAreGivenThem(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 300)
	s.die(0, 1, 2, 3, 4)
	start := s.plantWithoutHashes(s.fromArchive())
	absent := s.archive.Stored(s.objectOf(5), 0, math.MaxInt)
	s.archive.Lose(s.objectOf(5))
	start()
	must(t, s.archive.Put(s.objectOf(5), absent))
	for _, segment := range []wire.Segment{3, 66} {
		original := s.editKeepingCRCs(segment)
		s.servesNoEdit()
		must(t, s.archive.Put(s.objectOf(segment), original))
	}
	s.servesAll()
	s.removeObjects(isHashes)
	s.servesAll()
}

func TestAnOldSegmentIsHashedFromAReplicasOwnCopy(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.restartAll()
	s.append(40)
	s.die()
	start := s.plantWithoutHashes(s.fromSurvivor(0, 1, 2, 3, 4))
	original := s.editKeepingCRCs(3)
	start()
	if !bytes.Equal(s.archive.Stored(s.objectOf(3), 0, math.MaxInt), original) {
		t.Error("the edit was taken for the segment")
	}
}

// The archive's state is further on than the survivor's, and says that a segment has another hash now.
func TestAForcedRestartTakesNoNewHashOnTheArchivesWord(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 40)
	own, archived := s.fromArchive().State, s.fromArchive().State
	archived.LogID.End += wire.BlockBytes
	must(t, s.wreck(s.id).checkHashes(archived, own))
	archived.Hashes.Except(hashtree.Exception{Segment: 1, Actual: wire.HashOf([]byte("forged"))})
	if s.wreck(s.id).checkHashes(archived, own) == nil {
		t.Error("an exception that no survivor knows of was accepted")
	}
	own.Hashes, archived.Hashes = hashtree.Forest{}, hashtree.Forest{}
	own.Hashes.Earlier.Add(0, wire.HashOf([]byte("true")))
	archived.Hashes.Earlier.Add(0, wire.HashOf([]byte("forged")))
	if s.wreck(s.id).checkHashes(archived, own) == nil {
		t.Error("another hash for an old segment was accepted")
	}
	for _, word := range []string{"true", "forged"} {
		own.Hashes = hashtree.Forest{}
		own.Hashes.Except(hashtree.Exception{InTree: wire.HashOf([]byte("true")), Actual: wire.HashOf([]byte("true"))})
		archived.Hashes = hashtree.Forest{}
		archived.Hashes.Earlier.Add(0, wire.HashOf([]byte(word)))
		if err := s.wreck(s.id).checkHashes(archived, own); (err == nil) != (word == "true") {
			t.Errorf("an early hash that became the %s one in the tree gave %v", word, err)
		}
	}
}

// No replica has the segment, and nothing but CRCs was ever recorded of it.
func TestAnEditFromBeforeASegmentHadAHashIsServed(t *testing.T) {
	bug := knownbug.Limit(t)
	s := newSite(t, disk.NewArchive(1), 60)
	s.die(0, 1, 2, 3, 4)
	start := s.plantWithoutHashes(s.fromArchive())
	s.editKeepingCRCs(3)
	start()
	batches, _ := s.Read(s.Members[0], "s")
	if got := valuesOf(batches); !slices.EqualFunc(got, s.values[:len(got)], bytes.Equal) {
		bug.Errorf("the edited entry was served")
	}
}

// Segment 2 lies beneath a finished page, which must still be computable when the segment has another hash.
func TestAPageIsRebuiltBesideASegmentThatWasPartlyGivenUp(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.restartAll()
	s.append(300)
	s.die(1, 2, 3, 4)
	frames := s.framesOf(0)
	s.harm(0, frames[slices.IndexFunc(frames, func(frame wire.Frame) bool { return frame.Start().Segment() == 2 })+1])
	s.archive.Lose(s.objectOf(2))
	s.adjust = nil
	s.startDespiteDamage(s.fromSurvivor(0))
	must(t, s.Wait(20*time.Second))
	s.giveUp(s.Members[0].Status().Unfound)
	must(t, s.Wait(20*time.Second))
	s.append(20 * entriesPerSegment)

	s.removeObjects(isHashes)
	salvage := s.fromArchive()
	must(t, salvage.ReadArchive(s.archive, Reading{}))
	if len(salvage.Damage) > 0 {
		t.Errorf("only the frame that was given up is missing, and the damage is %q", salvage.Damage)
	}
}

// holdUpHashing stops the hashing of old segments at 63, whose page cannot be stored.
func (s *site) holdUpHashing() {
	s.archive.Before = func(operation disk.Operation) error {
		if strings.HasSuffix(operation.Name, ".1"+store.HashesSuffix) {
			return disk.ErrDevice
		}
		return nil
	}
}

// The replicas come to drop segment 66 long before its turn.
func TestAnOldSegmentIsComparedWithAReplicasCopyBeforeThatIsDropped(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.restartAll()
	s.append(320)
	s.die()
	start := s.plantWithoutHashes(s.fromSurvivor(0, 1, 2, 3, 4))
	original := s.editKeepingCRCs(66)
	s.holdUpHashing()
	s.adjust = nil
	start()
	if first := s.Members[0].Status().FirstLocal; first <= 66 {
		t.Fatalf("the segments from %d are still kept", first)
	}
	if !bytes.Equal(s.archive.Stored(s.objectOf(66), 0, math.MaxInt), original) {
		t.Error("the only true copies were dropped")
	}
}

// Segment 66 is dropped before its turn, and only then edited.
func TestAnOldSegmentIsNotDroppedBeforeItHasAHash(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.restartAll()
	s.append(320)
	s.die()
	start := s.plantWithoutHashes(s.fromSurvivor(0, 1, 2, 3, 4))
	s.adjust = nil
	s.holdUpHashing()
	start()
	if first := s.Members[0].Status().FirstLocal; first <= 66 {
		t.Fatalf("the segments from %d are still kept", first)
	}
	original := s.editKeepingCRCs(66)
	s.archive.Before = nil
	must(t, s.Wait(time.Minute))
	s.servesNoEdit()
	must(t, s.archive.Put(s.objectOf(66), original))
	s.removeObjects(isHashes)
	s.servesAll()
}

// One replica keeps every segment, and the others have none of the old ones. Most turns are theirs.
func TestAnOldSegmentIsHashedFromAnotherReplicasCopy(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	keeper := s.Members[0].Status().Node
	s.adjust = func(config *replica.Config) {
		if config.Node == keeper {
			config.RetainBytes = 0
		}
	}
	s.restartAll()
	s.append(80)
	s.die()
	start := s.plantWithoutHashes(s.fromSurvivor(0, 1, 2, 3, 4))
	originals := [][]byte{s.editKeepingCRCs(2), s.editKeepingCRCs(3)}
	start()
	for i, original := range originals {
		if !bytes.Equal(s.archive.Stored(s.objectOf(wire.Segment(2+i)), 0, math.MaxInt), original) {
			t.Errorf("the edit was taken for segment %d", 2+i)
		}
	}
}
