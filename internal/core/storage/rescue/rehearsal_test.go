package rescue

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// A forced restart is rehearsed on a former leader's disk, whose uncommitted tail ends a segment. The rehearsal would file that
// segment under the live cluster's name, before the live cluster has sealed its own.
func TestARehearsalPutsNothingInTheLiveClustersArchive(t *testing.T) {
	live := newSite(t, disk.NewArchive(1), 10)
	cutOff := slices.IndexFunc(live.Members, func(m *lockstep.Member) bool { return m.Status().Role == wire.Leader })
	live.Members = live.Members[cutOff : cutOff+1]
	leader := live.Members[0]
	for segment := leader.Status().Commit.Segment(); leader.Status().Durable.Segment() == segment; {
		leader.Submit(lockstep.Append("", 0, "s", bytes.Repeat([]byte("never committed"), 1000)))
		must(t, live.Wait(50*time.Millisecond))
	}
	live.die()

	rehearsal := &site{T: t, id: wire.RehearsalPrefix | 1, archive: live.archive}
	seed := live.fromSurvivor(cutOff).Seed(rehearsal.id, members)
	for i := range members {
		rehearsal.disks = append(rehearsal.disks, disk.New(uint64(i)))
	}
	rehearsal.disks[cutOff] = live.disks[cutOff]
	for i := range members {
		must(t, rehearsal.plant(seed, i))
	}
	rehearsal.start(0, 1, 2, 3, 4)
	rehearsal.write(lockstep.Append("", 0, "s", nil))
	must(t, rehearsal.Wait(5*time.Second))

	live.start(slices.Delete([]int{0, 1, 2, 3, 4}, cutOff, cutOff+1)...)
	live.append(20)
	live.die(0, 1, 2, 3, 4)
	salvage := live.fromArchive()
	if lost := len(live.values) - countOf(salvage); lost >= entriesPerSegment {
		t.Errorf("the live cluster's last %d entries are not in its archive", lost)
	}
	live.carryOn(salvage)
}

// The live cluster may have purged the segment since the survivor's directory was copied.
func TestARehearsalsSeedPutsBackNoSegment(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 10)
	s.die()
	s.archive.Lose(s.objectOf(1))
	before, wreck := s.archive.Names(), s.wreck(s.id, 0)
	wreck.IsRehearsal, wreck.RefillArchive = true, true
	salvage, err := FromSurvivors(wreck)
	if must(t, err); !slices.Equal(s.archive.Names(), before) || salvage.Damage == nil {
		t.Errorf("the rehearsal put back %d segments, and reports %q", salvage.PutBack, salvage.Damage)
	}
	if s.fromSurvivor(0).PutBack != 1 {
		t.Error("a real rescue does not put it back")
	}
}
