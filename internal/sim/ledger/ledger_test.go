package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/place"
	"tideline/internal/sim/timeline"
	"tideline/internal/sim/trace"
)

const segment = "0000000000.segment"

// cluster is three disks that a test writes by hand, as good or bad replicas would.
type cluster struct {
	*ledger.Ledger
	disks   [4]*disk.Disk
	inReach place.Set
	told    place.Place // The replica, if any, that hears of the forgotten frame's commit.
}

func newCluster(strict bool) *cluster {
	rules := ledger.Rules{Founders: place.SetOf[place.Place](1, 2, 3), StrictRecovery: strict}
	c := &cluster{Ledger: ledger.New(rules, trace.NewRecorder(new(timeline.Timeline), nil))}
	c.OnFork, c.InReach = func() {}, func(place.Set) place.Set { return c.inReach }
	for where := range rules.Founders.All() {
		d := disk.New(0)
		must(d.Allocate(segment, 0), d.SyncDirectory())
		d.After = func(operation disk.Operation) { c.Copies.Operated(where, operation) }
		c.disks[where] = d
		c.Copies.Watch(where, d)
	}
	return c
}

func must(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		panic(err)
	}
}

func (c *cluster) write(frame wire.Frame, where place.Place) {
	slot := make([]byte, frame.SlotBytes())
	copy(slot[wire.StampBytes:], frame)
	must(c.disks[where].Write(segment, frame.Start().Within(), slot))
}

func (c *cluster) save(frame wire.Frame, places ...place.Place) {
	for _, where := range places {
		c.write(frame, where)
		must(c.disks[where].Sync(segment))
	}
}

func (c *cluster) commit(frame wire.Frame, places ...place.Place) {
	c.save(frame, places...)
	c.Believes(places[0], frame.End(), frame.Term(), true)
}

func first(term wire.Term, commands ...wire.Command) wire.Frame {
	return wire.SealFrame(wire.FrameHeader{Term: term}, commands)
}

func numbered(sequence wire.Sequence) *wire.Append {
	batch := wire.NewBatch(wire.Record{Value: fmt.Append(nil, sequence)})
	return &wire.Append{Client: "c", Sequence: sequence, Batches: []wire.StreamBatch{{Stream: "s", Batch: batch}}}
}

func (c *cluster) acknowledge(index wire.Index) {
	c.Acknowledged(1, ledger.ContentOf(numbered(1)), &wire.Result{Index: index})
}

// forget commits a frame on 1 and 2, and has 2 lose it. Then 2 and 3 go on without it, unconfirmed.
func (c *cluster) forget(rolledBack place.Set) {
	image := c.disks[2].Image()
	c.commit(first(1, numbered(1)), 1, 2)
	c.Copies.Harm(2, func() { c.disks[2].RollBack(image) })
	c.RolledBack = rolledBack
	c.Knowledge.Started(2, 0)
	c.Knowledge.Started(3, 0)
	c.Knowledge.AskedToVote(2, 2) // It stands. What 3 hears after that still counts.
	c.Knowledge.HeardCommit(c.told, first(1, numbered(1)).LogID())
	c.Knowledge.AskedToVote(3, 2)
	c.commit(first(2, &wire.Unconfirmed{Voters: []wire.NodeID{2, 3}}), 2, 3)
}

// bet is the first frame of an unconfirmed term of 2 and 3, after another frame or at the start of the log.
func bet(term wire.Term, after wire.Frame) wire.Frame {
	header := wire.FrameHeader{Term: term}
	if after != nil {
		header.After, header.FirstIndex = after.LogID(), after.EndIndex()
	}
	return wire.SealFrame(header, []wire.Command{&wire.Unconfirmed{Voters: []wire.NodeID{2, 3}}})
}

// rollBack starts 2 again from an image, with a log that ends at a position.
func (c *cluster) rollBack(image disk.Image, logEnd wire.Position) {
	c.Copies.Harm(2, func() { c.disks[2].RollBack(image) })
	c.RolledBack = place.SetOf[place.Place](2)
	c.Knowledge.Started(2, logEnd)
}

// dropAfterRepair has 2 lose a frame, get it back, and then be rolled back to a time when it had it. So it has forgotten nothing.
func (c *cluster) dropAfterRepair() {
	frame, empty := first(1, numbered(1)), c.disks[2].Image()
	c.commit(frame, 1, 2)
	c.Copies.Harm(2, func() { c.disks[2].RollBack(empty) })
	c.save(frame, 2)
	c.rollBack(c.disks[2].Image(), frame.End())
	c.commit(bet(2, nil), 2, 3)
}

// leadTwice has 1 and then 2 lead term 1. The one that is named voted for 1.
func (c *cluster) leadTwice(firstVoter place.Place) {
	c.Knowledge.AskedToVote(firstVoter, 1)
	c.Knowledge.Granted(firstVoter, 1)
	c.Leads(1, 1)
	c.rollBack(c.disks[2].Image(), 0)
	c.Knowledge.AskedToVote(2, 1)
	c.Saw(bet(1, nil))
	c.Leads(2, 1)
}

// hearAfterVoting has 3 hear of a forgotten frame between its vote and its acknowledgement.
func (c *cluster) hearAfterVoting() {
	frame, empty := first(1, numbered(1)), c.disks[2].Image()
	c.commit(frame, 1, 2)
	c.rollBack(empty, 0)
	c.Knowledge.AskedToVote(3, 2)
	c.save(bet(2, nil), 2, 3)
	c.Knowledge.HeardCommit(3, frame.LogID())
	c.Knowledge.Acknowledges(3, 2, bet(2, nil).End())
}

// resumeOverAGap has 2 and 3 go on from the end of a frame that neither holds.
func (c *cluster) resumeOverAGap() {
	frame, empty := first(1, numbered(1)), c.disks[2].Image()
	c.commit(frame, 1, 2)
	c.rollBack(empty, 0)
	c.Knowledge.Granted(2, 2)
	c.Knowledge.Granted(3, 2)
	c.commit(bet(2, frame), 2, 3)
}

func TestEachCheckFires(t *testing.T) {
	const passes failure.Check = ""
	good := first(1, numbered(1))
	for name, test := range map[string]struct {
		strict bool
		story  func(*cluster)
		want   failure.Check
	}{
		"honest":         {story: func(c *cluster) { c.commit(good, 1, 2); c.acknowledge(0) }, want: passes},
		"one copy":       {story: func(c *cluster) { c.commit(good, 1) }, want: failure.SyncedAtCommit},
		"unsynced copy":  {story: func(c *cluster) { c.write(good, 2); c.commit(good, 1) }, want: failure.SyncedAtCommit},
		"early reply":    {story: func(c *cluster) { c.save(good, 1); c.acknowledge(0) }, want: failure.SyncedAtReply},
		"wrong index":    {story: func(c *cluster) { c.commit(good, 1, 2); c.acknowledge(1) }, want: failure.SyncedAtReply},
		"overwritten":    {story: func(c *cluster) { c.commit(good, 1, 2); c.write(first(2), 2) }, want: failure.StaysSynced},
		"follower ahead": {story: func(c *cluster) { c.Believes(2, good.End(), 0, false) }, want: failure.CommitIsReal},
		"two leaders":    {story: func(c *cluster) { c.Leads(1, 1); c.Leads(2, 1) }, want: failure.OneLeader},
		"sealed twice":   {story: func(c *cluster) { c.Saw(good); c.Saw(first(1)) }, want: failure.OneFrame},
		"number skipped": {story: func(c *cluster) { c.commit(first(1, numbered(2)), 1, 2) }, want: failure.Numbered},
		"unasked delete": {story: func(c *cluster) { c.commit(first(1, &wire.Deleted{}), 1, 2) }, want: failure.DeletedByRule},
		"no archive":     {story: func(c *cluster) { c.commit(first(1, &wire.Archived{}), 1, 2) }, want: failure.ArchivedIntact},
		"removed": {
			story: func(c *cluster) { c.commit(good, 1, 2); must(c.disks[1].Remove(segment)) }, want: failure.StaysSynced,
		},
		"loss excused":           {story: func(c *cluster) { c.forget(place.SetOf[place.Place](2)) }, want: passes},
		"loss with no rollback":  {story: func(c *cluster) { c.forget(0) }, want: failure.OneFrame},
		"rollback not in quorum": {story: func(c *cluster) { c.forget(place.SetOf[place.Place](1)) }, want: failure.OneFrame},
		"rolled-back voter never had the frame": {
			story: func(c *cluster) { c.forget(place.SetOf[place.Place](3)) }, want: failure.OneFrame,
		},
		"a voter heard of the commit": {
			story: func(c *cluster) { c.told = 3; c.forget(place.SetOf[place.Place](2)) }, want: failure.OneFrame,
		},
		"holder in reach": {
			story: func(c *cluster) { c.inReach = place.SetOf[place.Place](1); c.forget(place.SetOf[place.Place](2)) },
			want:  failure.OneFrame,
		},
		"no holder in reach": {
			story: func(c *cluster) { c.inReach = place.SetOf[place.Place](3); c.forget(place.SetOf[place.Place](2)) },
			want:  passes,
		},
		"the voter had the frame again": {story: (*cluster).dropAfterRepair, want: failure.OneFrame},
		"a vote was forgotten":          {story: func(c *cluster) { c.leadTwice(2) }, want: failure.OneLeader},
		"no vote was forgotten":         {story: func(c *cluster) { c.leadTwice(3) }, want: failure.OneLeader},
		"evidence after the vote":       {story: (*cluster).hearAfterVoting, want: failure.HeedsEvidence},
		"no voter has a copy":           {story: (*cluster).resumeOverAGap, want: failure.QuorumHoldsLog},
		"loss under strict": {
			strict: true, story: func(c *cluster) { c.forget(place.SetOf[place.Place](2)) }, want: failure.StrictWaits,
		},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				value := recover()
				if failed, ok := value.(*failure.Failure); ok && failed.Check == test.want || value == nil && test.want == passes {
					return
				}
				t.Fatalf("got %v, want %q", value, test.want)
			}()
			test.story(newCluster(test.strict))
		})
	}
}
