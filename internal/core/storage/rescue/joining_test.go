package rescue

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/wiretest"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// fromVouchedSurvivor requires that a forced restart needs --trust-unchecked, and gives it.
func (s *site) fromVouchedSurvivor(survivors ...int) *Salvage {
	s.Helper()
	wreck := s.wreck(s.id, survivors...)
	if _, err := FromSurvivors(wreck); !errors.Is(err, ErrUntied) {
		s.Fatalf("without the operator's word it gave %v", err)
	}
	wreck.TrustUnchecked = true
	salvage, err := FromSurvivors(wreck)
	must(s.T, err)
	return salvage
}

// sealAlone has the leader seal a frame for each value, with nobody to hear it.
func (s *site) sealAlone(leader int, values ...string) {
	all := s.Members
	s.Members = all[leader : leader+1]
	for _, value := range values {
		end := all[leader].Status().Durable
		all[leader].Submit(lockstep.Append("", 0, "s", []byte(value)))
		must(s.T, s.Until(func() bool { return all[leader].Status().Durable > end }))
	}
	s.Members = all
}

// withRevertedLeader leaves a follower that has committed some values, and a leader that was reverted to before those and has
// sealed others alone. Damage has destroyed the first of these. The sites are deterministic, so a second one is a perfect snapshot.
func withRevertedLeader(t *testing.T, committed, own []string) (s *site, follower, leader int) {
	s, twin := newSite(t, nil, 4), newSite(t, nil, 4)
	leader = int(twin.Members[0].Status().Leader - 1)
	follower = (leader + 1) % len(s.disks)
	s.sealAlone(leader, committed...)
	must(t, s.Wait(2*time.Second))
	twin.sealAlone(leader, own...)
	s.die()
	s.disks[leader] = twin.disks[leader]
	right, wrong := s.framesOf(follower)[4], s.framesOf(leader)[4]
	if right.LogID() != wrong.LogID() || right.Digest() == wrong.Digest() {
		t.Fatal("there are not two frames under one mark, so this tests nothing")
	}
	for at := range int64(wire.FrameHeaderBytes) {
		s.disks[leader].FlipBit(store.SegmentName(wrong.Start().Segment()), wrong.Address().Within()+at, 0)
	}
	return s, follower, leader
}

// The one frame in which the leader's disk differs from the follower's is gone, and only the link shows which its next frame follows.
func TestDamageJoinsNoTailOfARevertedLeaderToTheCommittedLog(t *testing.T) {
	s, follower, leader := withRevertedLeader(t, []string{"acknowledged"}, []string{"in its place", "its own tail"})
	for _, survivors := range [][]int{{follower, leader}, {leader, follower}} {
		wreck := s.wreck(s.id, survivors...)
		wreck.RefillArchive, wreck.SetAside = true, func(wire.Frame) {} // All that --despite-damage allows.
		for _, wreck.TrustUnchecked = range []bool{false, true} {
			salvage, err := FromSurvivors(wreck)
			if must(t, err); salvage.State.Entries() != 5 || !strings.Contains(fmt.Sprint(salvage.Damage), "follows another log") {
				t.Errorf("survivors %v keep %d entries: %q", survivors, salvage.State.Entries(), salvage.Damage)
			}
		}
	}
	if kept := s.fromSurvivor(follower).State.Entries(); kept != 5 {
		t.Errorf("the follower alone keeps %d entries", kept)
	}
}

// withAlikeFrames is withRevertedLeader, where the leader's clock went back too, and its second frame has the same commands and time.
// In frames of version 1, which have no links, the leader's disk is then that of a sound leader.
func withAlikeFrames(t *testing.T, isVersion1 bool) (s *site, follower, leader int) {
	s, follower, leader = withRevertedLeader(t, []string{"acknowledged", "alike"}, []string{"in its place", "alike", "its own tail"})
	differing := s.framesOf(follower)[4].Address()
	s.flipDifferingFrame(differing, leader)
	if !slices.Equal(wiretest.AsVersion1(s.framesOf(follower)[5]), wiretest.AsVersion1(s.framesOf(leader)[5])) {
		t.Fatal("the second frames are not alike, so this tests nothing")
	}
	if isVersion1 {
		s.rewriteAsVersion1(follower, leader)
	}
	s.flipDifferingFrame(differing, leader)
	return s, follower, leader
}

// rewriteAsVersion1 is for logs that are too short for an index block or a checkpoint, which would hold digests.
func (s *site) rewriteAsVersion1(disks ...int) {
	for _, i := range disks {
		var log []wire.Frame
		_, err := Inspect(s.disks[i], func(frame wire.Frame, _ bool) error {
			log = append(log, wiretest.AsVersion1(frame))
			return nil
		})
		must(s.T, err)
		for _, frame := range log {
			s.rewrite(i, frame)
		}
	}
}

func TestFramesOfVersion1AreJoinedUnaskedOnlyWithoutDamage(t *testing.T) {
	s := newSite(t, nil, 6)
	s.die()
	s.rewriteAsVersion1(0, 1)
	if salvage, err := FromSurvivors(s.wreck(s.id, 0, 1)); err != nil || salvage.State.Entries() != 6 {
		t.Fatalf("two whole disks gave %+v, %v", salvage, err)
	}
	frames := s.framesOf(0)
	s.flipDifferingFrame(frames[1].Address(), 0)
	s.flipDifferingFrame(frames[3].Address(), 1)
	if kept := s.fromVouchedSurvivor(0, 1).State.Entries(); kept != 6 {
		t.Errorf("on the operator's word, %d entries are kept", kept)
	}
}

// rewrite puts a frame in its slot on a disk, with the seal that the disk's own replica would have given it.
func (s *site) rewrite(i int, frame wire.Frame) {
	const sealBytes = 4
	survey, err := store.TakeSurvey(s.disks[i])
	must(s.T, err)
	sealed := append(binary.LittleEndian.AppendUint64(nil, uint64(survey.Manifest.Key)), frame[:4]...)
	seal, name := binary.LittleEndian.AppendUint32(nil, wire.Checksum(sealed)), store.SegmentName(frame.Start().Segment())
	at, want := frame.Address().Within()-sealBytes, append(seal, frame...)
	for offset, has := range slices.Clone(s.disks[i].Visible(name, at, len(want))) {
		for bit := range 8 {
			if (has^want[offset])>>bit&1 != 0 {
				s.disks[i].FlipBit(name, at+int64(offset), bit)
			}
		}
	}
}

func TestAFrameThatBothSidesSealedAlikeJoinsNoTail(t *testing.T) { joinsNoTail(t, false) }

func TestAFrameThatIsAlikeEvenInItsLinkJoinsNoTail(t *testing.T) { joinsNoTail(t, true) }

func joinsNoTail(t *testing.T, isVersion1 bool) {
	s, follower, leader := withAlikeFrames(t, isVersion1)
	salvage, err := FromSurvivors(s.wreck(s.id, follower, leader))
	if errors.Is(err, ErrUntied) {
		return
	}
	if must(t, err); salvage.State.Entries() > 6 {
		t.Error("the log goes on from the committed frames with one that followed another")
	}
	if uncertain := wire.Index(salvage.Uncertain); salvage.State.Entries()-uncertain != 6 {
		t.Errorf("of %d entries, %d are called uncertain", salvage.State.Entries(), uncertain)
	}
}

// The log forks after its first index block, which both survivors have lost, so the index cannot be read from its start. The longer side
// has also lost all that the shorter has after the fork. The operator vouches for them, but the second block knows better.
func TestASegmentThatTheIndexContradictsIsNotArchivedOnAnyonesWord(t *testing.T) {
	const shared, forked = 20, 9
	for _, isForked := range []bool{false, true} {
		long, short := newSite(t, nil, shared), newSite(t, nil, shared)
		for i := range forked {
			value := fmt.Appendf(nil, "entry %d of cluster %v", shared+i, short.id)
			if isForked {
				value = []byte("the other side")
			}
			short.write(lockstep.Append("named", wire.Sequence(shared+i+1), "s", value))
		}
		must(t, short.Wait(2*time.Second))
		long.append(60)
		long.archive = disk.NewArchive(1)
		history := long.fromSurvivor(0).State.History
		upload := store.Upload{Segment: 12, History: history, ChunkBytes: 1 << 20}
		_, err := upload.RunUnidentified(long.devices(0))
		must(t, err)

		long.disks[1] = short.disks[0]
		const firstBlock, victim = 4, 6 // The fork is in segment 5, and the shorter side ends with segment 7.
		must(t, long.disks[1].Remove(store.SegmentName(firstBlock)))
		for segment := range wire.Segment(4) {
			must(t, long.disks[0].Remove(store.SegmentName(firstBlock+segment)))
		}
		wreck := long.wreck(long.id, 0, 1)
		wreck.TrustUnchecked = true
		if _, err = FromSurvivors(wreck); !isForked {
			must(t, err)
		}
		if slices.Contains(long.archive.Names(), long.objectOf(victim)) == isForked {
			t.Errorf("with a fork %t, segment %d is in the archive: %[1]t", isForked, victim)
		}
	}
}

// flipDifferingFrame destroys, or restores, the header of the first frame in which the disks of withRevertedLeader differ.
func (s *site) flipDifferingFrame(at wire.Position, disks ...int) {
	for _, i := range disks {
		for offset := range int64(wire.FrameHeaderBytes) {
			s.disks[i].FlipBit(store.SegmentName(at.Segment()), at.Within()+offset, 0)
		}
	}
}

func TestAFrameThatBothSidesSealedAlikeVouchesForNoEarlierOne(t *testing.T) {
	vouchesForNoEarlierOne(t, false)
}

func TestAFrameThatIsAlikeEvenInItsLinkVouchesForNoEarlierOne(t *testing.T) {
	vouchesForNoEarlierOne(t, true)
}

// With no damage, a frame that both sides sealed alike hides nothing. If the committed frame before it is lost, the leader's may not stand in.
func vouchesForNoEarlierOne(t *testing.T, isVersion1 bool) {
	s, follower, leader := withAlikeFrames(t, isVersion1)
	at := s.framesOf(follower)[4].Address()
	s.flipDifferingFrame(at, leader)
	for _, survivors := range [][]int{{follower, leader}, {leader, follower}} {
		salvage, err := FromSurvivors(s.wreck(s.id, survivors...))
		if !errors.Is(err, ErrForked) && (err != nil || salvage.State.Entries() != 6) {
			t.Errorf("with no damage, survivors %v gave %+v and %v", survivors, salvage, err)
		}
	}

	s.flipDifferingFrame(at, follower)
	salvage, err := FromSurvivors(s.wreck(s.id, leader, follower))
	if errors.Is(err, ErrUntied) {
		return
	}
	if must(t, err); salvage.State.Entries() > 4 {
		t.Error("the leader's own frame is kept in the place of an acknowledged one")
	}
	if certain := salvage.State.Entries() - wire.Index(salvage.Uncertain); certain > 4 {
		t.Errorf("%d entries are called certain", certain)
	}
}
