package rescue

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// upgradedLog began in term 1, and has one frame in each segment. Its replicas have different lists of sizes.
type upgradedLog struct {
	t       *testing.T
	archive *disk.Archive
	state   *state.State
	frames  []wire.Frame
}

const upgradedCluster = 0xa << 56

func newUpgradedLog(t *testing.T) *upgradedLog {
	l := &upgradedLog{t: t, archive: disk.NewArchive(1), state: state.New(wire.Membership{})}
	l.seal(&wire.Runs{{Node: 1, Incarnation: 1}})
	return l
}

func (l *upgradedLog) seal(commands ...wire.Command) {
	header := wire.FrameHeader{Cluster: upgradedCluster, Term: 1, After: l.state.LogID, EndsSegment: true}
	l.frames = append(l.frames, wire.SealFrame(header, commands))
	l.state.Apply(l.frames[len(l.frames)-1], func(string) {})
}

// encoded is the state of a replica that has a whole list of sizes, or of one that has not.
func (l *upgradedLog) encoded(hasSizes bool) []byte {
	snapshot := l.state.Freeze()
	if !hasSizes {
		snapshot.Sizes = state.Sizes{}
	}
	return snapshot.EncodeCanonical()
}

func (l *upgradedLog) upload(segment wire.Segment, encoded []byte) *wire.ArchivedSegment {
	record, err := store.Upload{
		Segment: segment, History: l.state.History, Cached: l.frames[segment : segment+1], ChunkBytes: 1 << 20,
		State: encoded, StateEnd: l.state.LogID.End,
	}.RunUnidentified(store.Devices{Archive: l.archive})
	must(l.t, err)
	return &record
}

// restore archives one more segment with these records, and requires that a restore keeps it.
func (l *upgradedLog) restore(records ...wire.Command) *Salvage {
	l.seal(records...)
	l.upload(wire.Segment(len(l.frames)-1), nil)
	got, err := FromArchive(l.archive, upgradedCluster)
	must(l.t, err)
	if got.State.LogID != l.state.LogID || got.State.Issued != l.state.Issued {
		l.t.Errorf("%s ends at %v, with %d issued IDs", got.Source, got.State.LogID, got.State.Issued)
	}
	return got
}

// A replica that came to 373dcb2 with its checkpoint in the first segment has a whole list of sizes, and the others have not.
func TestAStateThatTwoReplicasArchivedDifferentlyIsNotCalledEdited(t *testing.T) {
	for _, hasSizes := range []bool{true, false} {
		for _, bothRecorded := range []bool{true, false} {
			l := newUpgradedLog(t)
			l.seal()
			records := []wire.Command{l.upload(0, l.encoded(hasSizes))}
			other := l.upload(1, l.encoded(!hasSizes))
			if other.StateHash == records[0].(*wire.ArchivedSegment).StateHash {
				t.Fatal("the states are the same, so this tests nothing")
			}
			if bothRecorded {
				records = append(records, other)
			}
			if got := l.restore(records...); len(got.Damage) > 0 || !strings.HasSuffix(got.Source, store.StateSuffix) {
				t.Errorf("a restore used %s: %q", got.Source, got.Damage)
			}
		}
	}
}

func TestNeitherCopyOfAStateIsUsedIfItWasEdited(t *testing.T) {
	for _, bothEdited := range []bool{false, true} {
		l := newUpgradedLog(t)
		record, name := l.upload(0, l.encoded(true)), store.StateName(upgradedCluster, 0)
		edited, err := state.Decode(l.archive.Stored(name, 0, math.MaxInt))
		must(t, err)
		edited.Issued++
		must(t, l.archive.Put(name, edited.Freeze().Encode()))
		if bothEdited {
			must(t, l.archive.Put(store.StateCopyName(name, record.StateHash), edited.Freeze().Encode()))
		}
		got := l.restore(record)
		if len(got.Damage) == 0 || strings.HasSuffix(got.Source, store.StateSuffix) == bothEdited {
			t.Errorf("with both edited %v, a restore used %s: %q", bothEdited, got.Source, got.Damage)
		}
	}
}

// archivedTwice is as ae7ce19 did it. It uploaded each state under its plain name alone, so the second upload has replaced the one
// that the log records. If the first uploader was of a later release, that one has a copy.
func (l *upgradedLog) archivedTwice(keepsRecordedCopy bool) (recorded *wire.ArchivedSegment, name string) {
	l.seal()
	recorded, other := l.upload(0, l.encoded(true)), l.upload(1, l.encoded(false))
	name = store.StateName(upgradedCluster, 1)
	l.archive.Lose(store.StateCopyName(name, other.StateHash))
	if !keepsRecordedCopy {
		l.archive.Lose(store.StateCopyName(name, recorded.StateHash))
	}
	return recorded, name
}

func TestAStateThatAnEarlierReleaseArchivedTwiceIsNotCalledEdited(t *testing.T) {
	for _, keepsRecordedCopy := range []bool{false, true} {
		l := newUpgradedLog(t)
		recorded, name := l.archivedTwice(keepsRecordedCopy)
		if got := l.restore(recorded); len(got.Damage) > 0 || !slices.Equal(got.OtherCopies, []string{name}) {
			t.Errorf("nobody has edited the archive, and a restore used %s, passed over %q, and reported %q", got.Source, got.OtherCopies, got.Damage)
		}
	}
}

func TestAnEditedStateDoesNotPassForAnotherReplicasCopy(t *testing.T) {
	l := newUpgradedLog(t)
	recorded, name := l.archivedTwice(false)
	edited, err := state.Decode(l.archive.Stored(name, 0, math.MaxInt))
	must(t, err)
	edited.Issued++
	must(t, l.archive.Put(name, edited.Freeze().Encode()))
	if got := l.restore(recorded); len(got.Damage) != 1 || got.OtherCopies != nil {
		t.Errorf("a restore passed over %q, and reported %q", got.OtherCopies, got.Damage)
	}
}

// Each state is overwritten with another true encoding of it. The archive later loses a segment, which only a state lets a restore pass.
func TestAStateThatAnEarlierReleaseArchivedTwiceStillBridgesAHole(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 60)
	for _, name := range s.archive.Names() {
		if isStateOf(name, s.id) {
			found, err := state.Decode(s.archive.Stored(name, 0, math.MaxInt))
			must(t, err)
			found.Sizes = state.Sizes{}
			must(t, s.archive.Put(name, found.Freeze().EncodeCanonical()))
		}
	}
	must(t, s.Wait(65*time.Second))
	kept := len(s.values)
	s.append(2 * entriesPerSegment)
	s.die(0, 1, 2, 3, 4)
	s.archive.Lose(store.ArchiveName(wire.History{{Cluster: s.id}}, 5))
	if got := s.fromArchive(); countOf(got) < kept {
		t.Errorf("%s keeps %d of %d entries: %q", got.Source, got.State.Entries(), kept, got.Damage)
	}
}

// The cluster died before any scrubber ran. Nothing can confirm the overwritten state, so the restore stops, and says so.
func TestAnOverwrittenStateOfADeadClusterIsReported(t *testing.T) {
	for _, isOverwritten := range []bool{false, true} {
		l := newUpgradedLog(t)
		l.seal(l.upload(0, nil))
		recorded := l.upload(1, l.encoded(true))
		name := store.StateName(upgradedCluster, 1)
		l.archive.Lose(store.StateCopyName(name, recorded.StateHash))
		if isOverwritten {
			must(t, l.archive.Put(name, l.encoded(false)))
		}
		l.seal(recorded)
		l.upload(2, nil)
		l.archive.Lose(store.ArchiveName(l.state.History, 0))
		got, err := FromArchive(l.archive, upgradedCluster)
		switch must(t, err); {
		case !isOverwritten && got.State.LogID == l.state.LogID:
		case isOverwritten && strings.Contains(strings.Join(got.Damage, " "), name):
		default:
			t.Errorf("overwritten %t: the restore ends at %v, with the damage %q", isOverwritten, got.State.LogID, got.Damage)
		}
	}
}

// The archive gets a state in a new format only some segments later. The frames in between once passed for damage, to be given up.
func TestARestoreRefusesALogThatALaterReleaseHasFinalized(t *testing.T) {
	l := newUpgradedLog(t)
	record := l.upload(0, l.encoded(true))
	l.seal(record, &wire.SetFormat{Format: wire.NewestFormat + 1})
	l.upload(1, nil)
	_, err := FromArchive(l.archive, upgradedCluster)
	requireLaterRelease(t, err)
}

func TestADiskIsRefusedIfOnlyItsLogSaysThatALaterReleaseHasFinalized(t *testing.T) {
	s := newSite(t, nil, 1)
	s.die()
	frames := s.framesOf(0)
	last := frames[len(frames)-1]
	header := wire.FrameHeader{Cluster: s.id, Term: last.Term(), After: last.After(), AfterDigest: last.Previous().Digest, FirstIndex: last.FirstIndex()}
	s.rewrite(0, wire.SealFrame(header, []wire.Command{&wire.SetFormat{Format: wire.NewestFormat + 1}}))
	_, err := Inspect(s.disks[0], func(wire.Frame, bool) error { return nil })
	requireLaterRelease(t, err)
	_, err = FromSurvivors(s.wreck(s.id, 0))
	requireLaterRelease(t, err)
}

func requireLaterRelease(t *testing.T, err error) {
	t.Helper()
	if unknown, is := errors.AsType[*wire.VersionError](err); !is || wire.Format(unknown.Found) != wire.NewestFormat+1 {
		t.Errorf("the error is %v", err)
	}
}
