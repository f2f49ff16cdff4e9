package rescue

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func (s *site) fromArchive() *Salvage {
	s.Helper()
	salvage, err := FromArchive(s.archive, s.id)
	must(s.T, err)
	return salvage
}

func (s *site) wreck(cluster wire.ClusterID, survivors ...int) Wreck {
	wreck := Wreck{Cluster: cluster, Archive: s.devices(0).Archive}
	for _, i := range survivors {
		wreck.Disks = append(wreck.Disks, s.disks[i])
	}
	return wreck
}

func (s *site) fromSurvivor(survivors ...int) *Salvage {
	s.Helper()
	salvage, err := FromSurvivors(s.wreck(s.id, survivors...))
	must(s.T, err)
	return salvage
}

// copyArchive copies the objects that pass the test.
func (s *site) copyArchive(seed uint64, keep func(name string) bool) *disk.Archive {
	copied := disk.NewArchive(seed)
	for _, name := range s.archive.Names() {
		if keep(name) {
			must(s.T, copied.Put(name, s.archive.Stored(name, 0, math.MaxInt)))
		}
	}
	return copied
}

func everything(string) bool { return true }

func isState(name string) bool { return strings.HasSuffix(name, store.StateSuffix) }

func (s *site) objectOf(segment wire.Segment) string {
	return store.ArchiveName(wire.History{{Cluster: s.id}}, segment)
}

// The short lives leave clusters whose newest usable state is an ancestor's.
func TestEachRestoreKeepsEverySealedSegmentAndOverwritesNone(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 150)
	s.archive.Before = func(operation disk.Operation) error {
		if operation.Verb == disk.Put && slices.Contains(s.archive.Names(), operation.Name) {
			t.Errorf("%s is overwritten", operation.Name)
		}
		return nil
	}
	for _, life := range []int{5, 90, 6, 0} {
		s.die(0, 1, 2, 3, 4)
		salvage := s.fromArchive()
		if lost := len(s.values) - countOf(salvage); lost >= entriesPerSegment || salvage.Damage != nil {
			t.Fatalf("%d entries are lost: %q", lost, salvage.Damage)
		}
		s.carryOn(salvage)
		s.append(life)
	}
}

func TestRestoreReadsOnlyTheLatestSegmentsAndAgreesWithAFullReplay(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 600)
	var read []string
	s.archive.After = func(operation disk.Operation) { read = append(read, operation.Name) }
	quick := s.fromArchive()
	read = slices.Compact(read)
	count := len(slices.DeleteFunc(slices.Clone(read), isHashes))
	if count > 24 || quick.State.Archived < 150 {
		t.Errorf("%d segments and states were read to restore %d segments", count, quick.State.Archived)
	}
	if lists := len(read) - count; lists > store.UploadsAhead+1 { // Only of the segments whose hashes are not in the log.
		t.Errorf("%d block lists were read", lists)
	}

	states := slices.DeleteFunc(s.archive.Names(), func(name string) bool { return !isState(name) })
	for _, name := range slices.Backward(states) {
		s.archive.FlipBit(name, 20, 0)
		if slow := s.fromArchive(); !bytes.Equal(slow.State.Freeze().EncodeCanonical(), quick.State.Freeze().EncodeCanonical()) {
			t.Fatalf("%s gives another state than %s", slow.Source, quick.Source)
		}
	}
	if source := s.fromArchive().Source; !strings.Contains(source, "in full") {
		t.Errorf("with every state damaged, the source is %s", source)
	}
}

func TestArchiveThatFailsOrLiesNeverShortensTheLogInSilence(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 100)
	want := s.fromArchive().State.Freeze().Encode()
	for failAt, reached := 0, true; reached; failAt++ {
		archive, calls := s.copyArchive(1, everything), 0
		archive.Before = func(disk.Operation) error {
			if calls++; calls == failAt+1 {
				return disk.ErrDevice
			}
			return nil
		}
		_, err := FromArchive(archive, s.id)
		if reached = calls > failAt; reached != errors.Is(err, disk.ErrDevice) {
			t.Fatalf("call %d of %d failed, and the error is %v", failAt, calls, err)
		}
	}
	whole := 0
	for seed := range uint64(300) {
		archive := s.copyArchive(seed, everything)
		archive.WrongPercent = 40
		if salvage, err := FromArchive(archive, s.id); err == nil && salvage.Damage == nil {
			if whole++; !bytes.Equal(salvage.State.Freeze().Encode(), want) {
				t.Fatalf("with seed %d, wrong bytes gave another log and no complaint", seed)
			}
		}
	}
	if whole < 150 {
		t.Errorf("only %d restores of 300 got past the wrong bytes", whole)
	}
}

func TestRestoreNamesWhatTheArchiveLacks(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 110)
	end := s.fromArchive().State.Archived
	// The rows below are about segments that must be replayed, so no state may lie beyond them.
	intact := s.copyArchive(1, func(name string) bool { return !isState(name) || name < store.StateName(s.id, end-6) })
	for _, row := range []struct {
		absent, damaged, kept wire.Segment
		complaint             string
	}{
		{absent: 3, kept: end, complaint: "segments 3 to 3 are not in the archive"},
		{absent: end - 5, kept: end - 5, complaint: "of no use without"},
		{absent: end, damaged: end - 2, kept: end - 2, complaint: "is damaged, so the log ends"},
	} {
		s.archive = intact
		s.archive = s.copyArchive(1, func(name string) bool { return name != s.objectOf(row.absent) })
		if row.damaged != 0 {
			s.archive.FlipBit(s.objectOf(row.damaged), wire.BlockBytes+50, 0)
		}
		got := s.fromArchive()
		if got.State.LogID.End != row.kept.Start() || len(got.Damage) != 1 || !strings.Contains(got.Damage[0], row.complaint) {
			t.Errorf("%+v: the log ends at %v: %q", row, got.State.LogID, got.Damage)
		}
	}
	if _, err := FromArchive(intact, 7); !errors.Is(err, ErrNothingArchived) || !strings.Contains(err.Error(), s.id.String()) {
		t.Errorf("a wrong cluster ID gave %v", err)
	}
}

func TestNoIssuedClientIDMeansAnythingAfterwards(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	open := func() string { return s.write(&wire.ClientRequest{Action: wire.OpenID}).Client }
	old := []string{open()}
	s.append(20)
	s.archive = s.copyArchive(1, everything) // The cluster goes on with the one that it has.
	old = append(old, open(), open())
	dead := s.id
	for range 2 { // Two clusters carry on from the same one.
		s.die(0, 1, 2, 3, 4)
		salvage, err := FromArchive(s.archive, dead)
		must(t, err)
		s.carryOn(salvage)
		fresh := []string{open(), open(), open()}
		for _, id := range old {
			if result := s.write(lockstep.Append(id, 1, "s", nil)); result.Code != wire.ClientRetired {
				t.Errorf("an append under %s gave %+v", id, result)
			}
		}
		old = append(old, fresh...)
	}
}

// staggered leaves two survivors. The second is behind the first by this many entries.
func staggered(t *testing.T, archive *disk.Archive, behind int) *site {
	s := newSite(t, archive, 30)
	s.Members = slices.Delete(s.Members, 1, 2)
	must(t, s.Wait(3*time.Second))
	s.append(behind)
	s.die(2, 3, 4)
	return s
}

func TestForcedRestartKeepsAllThatTheBestSurvivorHas(t *testing.T) {
	for name, archive := range map[string]*disk.Archive{"with an archive": disk.NewArchive(1), "without": nil} {
		t.Run(name, func(t *testing.T) {
			s := staggered(t, archive, 41)
			worse := s.fromSurvivor(1)
			if archive != nil && !strings.Contains(worse.Source, "archive") {
				t.Errorf("the archive has more than %s", worse.Source)
			}
			if err := s.plant(worse.Seed(99, members), 0); err == nil || !strings.Contains(err.Error(), "better survivor") {
				t.Fatalf("planting a worse seed over the best survivor gave %v", err)
			}
			for range 2 { // The second time, the cluster has archived nothing of its own.
				best := s.fromSurvivor(0)
				if countOf(best) != len(s.values) || best.Damage != nil {
					t.Fatalf("%d of %d entries are kept: %q", best.State.Entries(), len(s.values), best.Damage)
				}
				s.carryOn(best)
				s.die(2, 3, 4)
			}
		})
	}
}

// An entry is acknowledged before any disk records that it is committed.
func TestForcedRestartKeepsTheLastAcknowledgedEntry(t *testing.T) {
	s := newSite(t, nil, 3)
	s.values = append(s.values, []byte("last"))
	s.write(lockstep.Append("named", 4, "s", s.values[3]))
	s.die(1, 2, 3, 4)
	salvage := s.fromSurvivor(0)
	if salvage.State.Entries() != 4 || salvage.Uncertain != 1 {
		t.Fatalf("%d entries are kept, %d of them uncertain", salvage.State.Entries(), salvage.Uncertain)
	}
	s.carryOn(salvage)
}

// The operator's answer to a crash is to run the same command again. Disk 0 has the only copy of the last entries.
func TestPlantingSurvivesACrashAtEveryStep(t *testing.T) {
	s := staggered(t, nil, 6)
	dead, survivor := s.id, s.disks[0].Image()
	seed := s.seed(s.fromSurvivor(0))
	values := slices.Clone(s.values)
	for crashAt, crashed := 0, true; crashed; crashAt++ {
		for luck := range uint64(12) {
			s.die(1, 2, 3, 4)
			s.values, s.disks[0], s.disks[1] = slices.Clone(values), disk.New(luck), disk.New(luck)
			s.disks[0].RollBack(survivor)
			crashed = false
			for i := range 2 {
				crashed = crashes(s.disks[i], crashAt, luck == 0, func() { must(t, s.plant(seed, i)) }) || crashed
			}
			if old, err := FromSurvivors(s.wreck(dead, 0)); err == nil && countOf(old) != len(values) {
				t.Fatalf("a crash at step %d left the old cluster's directory with %d entries", crashAt, old.State.Entries())
			}
			for i := range s.disks {
				if err := s.plant(seed, i); err != nil && !strings.Contains(err.Error(), "already the new cluster's") {
					t.Fatalf("after a crash at step %d: %v", crashAt, err)
				}
			}
			s.works()
		}
	}
}

// crashes runs the work until its n-th operation, and then cuts the power or only kills the process.
func crashes(d *disk.Disk, at int, keepPower bool, work func()) (crashed bool) {
	d.Before = func(disk.Operation) error {
		if at--; at < 0 {
			crashed = true
			panic("crash")
		}
		return nil
	}
	defer func() {
		if d.Before = nil; crashed {
			recover()
		}
		if d.Crash(); !keepPower {
			d.PowerLoss()
		}
	}()
	work()
	return false
}

func TestSeedRefusesEveryMistake(t *testing.T) {
	s := staggered(t, nil, 1)
	stranger := newSite(t, nil, 1)
	stranger.die(0, 1, 2, 3, 4)
	must(t, store.Found(stranger.disks[0], store.Owner{Cluster: 7, Node: 1}, nil))
	dead := s.id
	seed := s.seed(s.fromSurvivor(0))
	owner := store.Owner{Cluster: seed.Cluster, Node: 1}
	_, cut := DecodeSeed(seed.Encode()[:40])
	for complaint, err := range map[string]error{
		"put cluster =":      seed.Plant(s.disks[0], store.Owner{Cluster: dead, Node: 1}, members),
		"this is replica 9":  seed.Plant(s.disks[0], store.Owner{Cluster: seed.Cluster, Node: 9}, members),
		"[[members]] differ": seed.Plant(s.disks[0], owner, members[:3]),
		"belongs to cluster": seed.Plant(stranger.disks[0], owner, members),
		"not all of one":     cut,
	} {
		if err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("want %q, got %v", complaint, err)
		}
	}
}

// Three machines lose their disks and are founded from the seed again, while the other two are down. To them it is the first time.
func TestTwoSeedingsNeverMix(t *testing.T) {
	s := newSite(t, nil, 0)
	s.die(1, 2, 3, 4)
	seed := s.seed(s.fromSurvivor(0))
	clone := s.disks[0].AfterPowerLoss(1) // Only with a copy of the survivor's disk too can the seed start a second log.
	for i := range s.disks {
		must(t, s.plant(seed, i))
	}
	s.start(0, 1, 2, 3, 4)
	s.append(2)

	s.die(3, 4)
	s.values, s.disks[0] = nil, clone
	for _, i := range []int{0, 3, 4} {
		must(t, s.plant(seed, i))
	}
	s.start(0, 3, 4)
	s.append(3)
	s.start(1, 2)
	s.append(1)
	for _, first := range s.Members[3:] {
		if status := first.Status(); status.Leader != 0 || wire.Distance(0, status.Entries) != 2 {
			t.Errorf("a replica of the first log has joined the second: %+v", status)
		}
	}
}
