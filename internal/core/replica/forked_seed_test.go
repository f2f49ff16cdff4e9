package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// found is `tideline found --seed` with no flags, for one replica as a cluster of its own.
func (c *tail) found(salvage *rescue.Salvage, id wire.NodeID, archive store.Archive) error {
	members := []wire.Member{{ID: id}}
	seed, err := rescue.DecodeSeed(salvage.Seed(forkedCluster+1<<32, members).Encode())
	check(c.t, err)
	seed.Archive, seed.RefuseUnchecked = archive, true
	return seed.Plant(c.disks[id], store.Owner{Cluster: seed.Cluster, Node: id}, members)
}

func (c *tail) salvageBeside(archive store.Archive, survivors ...wire.NodeID) (*rescue.Salvage, error) {
	wreck := rescue.Wreck{Cluster: forkedCluster, Archive: archive}
	for _, id := range survivors {
		wreck.Disks = append(wreck.Disks, c.disks[id])
	}
	return rescue.FromSurvivors(wreck)
}

func (c *tail) damageCheckpoint(id wire.NodeID) {
	names, err := c.disks[id].List()
	check(c.t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "checkpoint") {
			c.disks[id].FlipBit(name, 5, 0)
		}
	}
	if survey, err := store.TakeSurvey(c.disks[id]); err != nil || survey.State != nil {
		c.t.Fatalf("the checkpoint is not damaged: %v", err)
	}
}

func topics(prefix string, count int) (writes []wire.Write) {
	for i := range count {
		writes = append(writes, &wire.TopicRequest{Name: fmt.Sprint(prefix, i), Partitions: 1})
	}
	return writes
}

func TestASeedIsComparedWithASurvivorWhoseCheckpointIsDamaged(t *testing.T) {
	t.Parallel()
	for value, want := range map[string]error{"right": nil, "wrong": rescue.ErrForked} {
		c, fork := newTail(t, "right"), newTail(t, value)
		holder := c.holderThatKnows()
		check(t, c.Wait(15*time.Second))
		c.damageCheckpoint(holder)
		fork.moveOn()
		if err := c.found(fork.salvage(fork.Members[1].Status().Node), holder, nil); !errors.Is(err, want) {
			t.Errorf("a seed with the %s frame gave %v", value, err)
		}
	}
}

// Each side has committed frames of terms that the other lacks, and the seed's term is the higher.
func TestASeedIsNotPlantedOverAForkOfAnEarlierTerm(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		c, fork := newTail(t, "right"), newTail(t, "right")
		holder := c.holderThatKnows()
		check(t, c.Wait(15*time.Second))
		c.paused.Results()
		c.write("only here")
		c.write("only here")
		if check(t, c.Wait(time.Second)); isDamaged {
			c.damageCheckpoint(holder)
		}
		fork.moveOn()
		if err := c.found(fork.salvage(fork.Members[1].Status().Node), holder, nil); !errors.Is(err, rescue.ErrForked) {
			t.Errorf("damaged: %t. It gave %v", isDamaged, err)
		}
	}
}

// The survivor's log ends within a segment that the seed's side has archived, so the seed has no digests of it.
func TestASurvivorIsComparedWithTheArchive(t *testing.T) {
	t.Parallel()
	for value, want := range map[string]error{"right": nil, "wrong": rescue.ErrForked} {
		archive := disk.NewArchive(1)
		c, fork := newArchivedTail(t, disk.NewArchive(1), "right"), newArchivedTail(t, archive, value)
		holder := c.holderThatKnows()
		for fork.moveOn(); fork.Members[0].Status().Archived < 3; { // By then an index block has taken the frame's digest.
			fork.write("later")
		}
		salvage := func() *rescue.Salvage {
			salvage, err := fork.salvageBeside(archive, fork.Members[1].Status().Node)
			check(t, err)
			return salvage
		}
		if err := c.found(salvage(), holder, nil); !errors.Is(err, rescue.ErrUnchecked) {
			t.Errorf("without the archive, a seed with the %s frame gave %v", value, err)
		}
		if err := c.found(salvage(), holder, archive); !errors.Is(err, want) {
			t.Errorf("a seed with the %s frame gave %v", value, err)
		}
	}
}

// The frame may have been acknowledged, though this survivor has not heard so.
func TestASeedIsNotPlantedOverAnotherFrameInDoubtWithoutTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c, fork := newTail(t, "right"), newTail(t, "wrong")
	holder := c.stopAFollower()
	fork.moveOn()
	if err := c.found(fork.salvage(fork.Members[1].Status().Node), holder, nil); !errors.Is(err, rescue.ErrUnchecked) {
		t.Errorf("it gave %v", err)
	}
}

func TestASeedIsNotMadeFromBothSidesOfAFork(t *testing.T) {
	t.Parallel()
	c, fork := newTail(t, "right"), newTail(t, "wrong")
	holder := c.holderThatKnows()
	fork.moveOn()
	check(t, fork.Wait(15*time.Second))
	other := fork.Members[1].Status().Node
	c.disks[other] = fork.disks[other]
	for _, survivors := range [][]wire.NodeID{{holder, other}, {other, holder}} {
		if _, err := c.salvageBeside(nil, survivors...); !errors.Is(err, rescue.ErrForked) {
			t.Errorf("survivors %v gave %v", survivors, err)
		}
	}
}

// Both leaders' frames only create topics, so nothing in the index tells them apart. The first segment is not in the archive, and
// hides the next, which reaches further than the survivor.
func TestAForcedRestartArchivesUncheckedFramesOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		prefix                   string
		trusts, hasList, wantsUp bool
	}{
		"wrong":                {prefix: "wrong"},
		"wrong, beside a list": {prefix: "wrong", hasList: true},
		"right":                {prefix: "right"},
		"right, beside a list": {prefix: "right", hasList: true, wantsUp: true},
		"right, and trusted":   {prefix: "right", trusts: true, wantsUp: true},
	} {
		c := newTailOf(t, nil, topics("right", 65))
		for id := range wire.NodeID(5) {
			if id+1 != c.leader {
				c.start(id + 1)
			}
		}
		c.holderThatKnows()
		c.stop(c.leader)
		c.moveOn()
		c.disks[c.leader] = newTailOf(t, nil, topics(test.prefix, 65)).disks[c.leader]
		c.rejoin()
		c.stop(c.leader)
		for c.Members[0].Status().Commit.Segment() < 2 {
			c.write("later")
		}
		archive, history := disk.NewArchive(1), c.salvage(c.leader).State.History
		for segment := range wire.Segment(2) {
			if segment == 1 || test.hasList {
				upload := store.Upload{Segment: segment, History: history, ChunkBytes: 1 << 20}
				_, err := upload.RunUnidentified(store.Devices{Disk: c.disks[c.Members[0].Status().Node], Archive: archive})
				check(t, err)
			}
		}
		object := store.ArchiveName(history, 0)
		archive.Lose(object)
		salvage, err := rescue.FromSurvivors(rescue.Wreck{
			Cluster: forkedCluster, Disks: []store.Disk{c.disks[c.leader]}, Archive: archive, TrustUnchecked: test.trusts,
		})
		if want := map[string]error{"wrong": rescue.ErrUntied}[test.prefix]; !errors.Is(err, want) { // The next frame's link shows it.
			t.Fatalf("%s: the forced restart gave %v", name, err)
		}
		isUp := slices.Contains(archive.Names(), object)
		isTold := slices.ContainsFunc(salvage.Damage, func(damage string) bool { return strings.Contains(damage, "lacks segment 0") })
		if isUp != test.wantsUp || isTold == isUp || isTold != (salvage.EmptyInDoubt > 0) || test.trusts != (salvage.PutBackUnchecked != nil) {
			t.Errorf("%s: put back: %t, unchecked: %v; %d frames are in doubt, and the damage is %q",
				name, isUp, salvage.PutBackUnchecked, salvage.EmptyInDoubt, salvage.Damage)
		}
	}
}

// The state comes from one side, which has lost the frame. So only its index contradicts the other side's.
func TestAGapIsNotFilledFromTheOtherSideOfAFork(t *testing.T) {
	t.Parallel()
	for value, want := range map[string]error{"right": nil, "wrong": rescue.ErrForked} {
		c, fork := newTail(t, "right"), newTail(t, value)
		holder := c.holderThatKnows()
		fork.moveOn()
		fork.packIndex()
		check(t, fork.Wait(15*time.Second))
		fork.damageRunningCopies()
		other := fork.Members[1].Status().Node
		c.disks[other] = fork.disks[other]
		if _, err := c.salvageBeside(nil, other, holder); !errors.Is(err, want) {
			t.Errorf("with the %s frame it gave %v", value, err)
		}
	}
}
