package coldrows_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

const idleTime = 20 * time.Second

func newShelvingSite(t *testing.T, change func(*replica.Config)) *site {
	return newSite(t, 1, func(c *replica.Config) {
		c.Limits.IssuedClients, c.Timing.ClientIdle = 16, idleTime
		change(c)
	})
}

// age moves the log's clock on, and the shelf's rows to the files.
func (s *site) age(span time.Duration) {
	for end, n := s.Now()+span, 0; s.Now() < end; n++ {
		s.expect(wire.OK, lockstep.Append("", 0, fmt.Sprintf("%0200d", n%20), nil))
		s.must(s.Wait(50 * time.Millisecond))
	}
}

func (s *site) restart() {
	s.Cluster = lockstep.Cluster{}
	s.must(s.Start(s.config, store.Devices{Disk: s.disks[0]}))
}

func (s *site) openID() string {
	return s.expect(wire.OK, &wire.ClientRequest{Action: wire.OpenID}).Client
}

func produce(id string, sequence uint32) wire.Write {
	request := lockstep.Append("", 0, "topic", fmt.Append(nil, id, sequence))
	request.ToTopic = true
	request.Batches[0].Batch.Mark(wire.Producer{ID: uint64(state.ProducerID(id)), Sequence: sequence})
	return request
}

func (s *site) beginProducers(count int) (ids []string) {
	s.expect(wire.OK, lockstep.Append("", 0, "topic", nil))
	for range count {
		ids = append(ids, s.openID())
		s.expect(wire.OK, produce(ids[len(ids)-1], 0))
		s.age(50 * time.Millisecond)
	}
	return ids
}

func (s *site) savedState() *state.State {
	salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: 1, Disks: []store.Disk{s.disks[0]}})
	s.must(err)
	return salvage.State
}

func TestMoreProducersThanMemoryHoldsKnowTheirRetriesAfterALongQuietAndARestart(t *testing.T) {
	s := newShelvingSite(t, func(c *replica.Config) { c.Quotas.TotalBytes = 5000 }) // Under thirty fit.
	ids := s.beginProducers(200)
	s.age(2 * idleTime)
	s.restart()
	for i, id := range ids {
		if retry := s.expect(wire.Duplicate, produce(id, 0)); retry.Offset != wire.Offset(1+i) {
			t.Fatalf("the retry of producer %d gave %+v", i, retry)
		}
		s.expect(wire.SequenceGap, produce(id, 2))
		s.expect(wire.OK, produce(id, 1))
		s.age(50 * time.Millisecond)
	}
}

func TestAFullShelfForgetsIdleProducersAndTheFilesDropThem(t *testing.T) {
	const producers = 1500
	s := newShelvingSite(t, func(c *replica.Config) { c.Limits.ShelfBytes, c.Timing.ClientIdle = 50_000, 2*time.Second })
	ids := s.beginProducers(producers)
	s.age(idleTime)
	s.expect(wire.Unchecked, produce(ids[0], 0))
	var rows uint64
	for file := range s.savedState().Cold.Runs.Files() {
		rows += file.Rows
	}
	if rows >= producers {
		t.Errorf("the files have %d rows", rows)
	}
}

func TestAShelvedIssuedIDLastsItsTimeUnlessARescueEndsIt(t *testing.T) {
	s := newShelvingSite(t, asUsual)
	open := func() (ids []string) {
		for range 60 {
			ids = append(ids, s.openID())
			s.expect(wire.OK, lockstep.Append(ids[len(ids)-1], 1, "busy", nil))
			s.age(50 * time.Millisecond)
		}
		if !s.savedState().Shelf.MayHaveClient(ids[0]) {
			t.Fatal("the oldest ID is still in memory")
		}
		return ids
	}
	ids := open()
	for _, id := range ids {
		if retry := s.expect(wire.OK, lockstep.Append(id, 1, "busy", nil)); !retry.Repeat {
			t.Fatalf("the retry of %s gave %+v", id, retry)
		}
	}
	if s.age(2 * idleTime); s.Members[0].Status().Clients != 0 {
		t.Errorf("%d IDs have not expired", s.Members[0].Status().Clients)
	}
	s.expect(wire.ClientRetired, lockstep.Append(ids[0], 2, "busy", nil))

	ids = open()
	salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: 1, Disks: []store.Disk{s.disks[0]}})
	s.carryOn(salvage, err, s.disks[0])
	for _, id := range ids {
		s.expect(wire.ClientRetired, lockstep.Append(id, 2, "busy", nil))
	}
}

func TestMoreKeysThanMemoryHoldsLastTheirTimeAndThroughARescue(t *testing.T) {
	s := newShelvingSite(t, asUsual)
	tryAll := func(areRepeats bool) {
		t.Helper()
		for i := range 60 {
			if got := s.expect(wire.OK, lockstep.Append(wire.IdempotencyID(fmt.Sprint(i), ""), 1, "busy", nil)); got.Repeat != areRepeats {
				t.Fatalf("key %d gave %+v", i, got)
			}
			s.age(50 * time.Millisecond)
		}
	}
	tryAll(false)
	tryAll(true)
	salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: 1, Disks: []store.Disk{s.disks[0]}})
	s.carryOn(salvage, err, s.disks[0])
	tryAll(true)
	s.age(2 * idleTime)
	tryAll(false)
}

func (s *site) groups(request wire.CatalogRequest) []wire.GroupView {
	request.ID = 1
	s.Members[0].Replies()
	s.Members[0].Tell(&request)
	var replies []wire.Message
	s.must(s.Until(func() bool {
		replies = s.Members[0].Replies()
		return replies != nil
	}))
	return replies[0].(*wire.Catalog).Groups
}

func TestADeletedStreamsShelvedOffsetsDoNotFitItsSuccessor(t *testing.T) {
	const groups = 40
	s := newShelvingSite(t, asUsual)
	s.expect(wire.OK, lockstep.Append("", 0, "topic", nil))
	for group := range groups {
		request := &wire.GroupRequest{Term: s.Members[0].Status().Term, ChangeGroup: wire.ChangeGroup{Name: fmt.Sprint(group)}}
		request.CommittedOffsets = []wire.CommittedOffset{{Topic: "topic"}}
		s.expect(wire.OK, request)
	}
	s.age(idleTime)
	s.expect(wire.OK, &wire.TopicRequest{Action: wire.DeleteStream, Name: "topic", Before: 1})
	s.age(idleTime)
	s.restart()
	s.expect(wire.OK, lockstep.Append("", 0, "topic", nil))
	for group := range groups {
		if views := s.groups(wire.CatalogRequest{Group: fmt.Sprint(group)}); len(views[0].CommittedOffsets) > 0 {
			t.Fatalf("group %d has %v", group, views[0].CommittedOffsets)
		}
	}
}

func TestARewindPastADeletionIsKeptThoughTheRowHasLeftMemory(t *testing.T) {
	s := newSite(t, 1, asUsual)
	request := &wire.GroupRequest{ChangeGroup: wire.ChangeGroup{Name: "g"}}
	for _, topic := range []string{"t1", "t2", "t3", "t4", "t5"} {
		s.expect(wire.OK, lockstep.Append("", 0, topic, nil))
		s.expect(wire.OK, &wire.TopicRequest{Action: wire.DeleteStream, Name: topic, Before: 1})
		s.expect(wire.OK, lockstep.Append("", 0, topic, nil))
		request.CommittedOffsets = append(request.CommittedOffsets, wire.CommittedOffset{Topic: topic})
	}
	for stream := range streams {
		s.expect(wire.OK, appendIf(stream, 1))
	}
	request.Term = s.Members[0].Status().Term
	s.expect(wire.OK, request)
	if got := s.groups(wire.CatalogRequest{Group: "g"})[0].CommittedOffsets; len(got) != 5 || got[4].Offset != 0 {
		t.Errorf("the group has %v", got)
	}
}

func TestMoreOffsetsThanMemoryHoldsCanBeReadListedChangedAndDeleted(t *testing.T) {
	const groups, partitions = 40, 10
	s := newShelvingSite(t, func(c *replica.Config) {
		c.Quotas.TotalBytes, c.Quotas.Default.Offsets = 5000, groups*partitions // About ten groups' offsets fit.
	})
	s.expect(wire.OK, &wire.TopicRequest{Name: "topic", Partitions: partitions})
	change := func(code wire.Code, group int, partitions uint32, offset int) {
		request := &wire.GroupRequest{Term: s.Members[0].Status().Term, ChangeGroup: wire.ChangeGroup{Name: fmt.Sprint(group), Delete: partitions == 0}}
		for partition := range partitions {
			request.CommittedOffsets = append(request.CommittedOffsets, wire.CommittedOffset{Topic: "topic", Partition: partition, Offset: int64(offset)})
		}
		s.expect(code, request)
		s.age(100 * time.Millisecond)
	}
	for group := range groups {
		change(wire.OK, group, partitions, group)
	}
	change(wire.OverQuota, groups, 1, 0)
	for group := range groups {
		change(wire.OK, group, 1, 1000)
	}
	s.restart()
	s.age(2 * time.Second)
	listed := s.groups(wire.CatalogRequest{ListGroups: true})
	for group := range groups {
		for _, view := range []wire.GroupView{listed[group], s.groups(wire.CatalogRequest{Group: fmt.Sprint(group)})[0]} {
			if got := view.CommittedOffsets; len(got) != partitions || got[0].Offset != 1000 || got[1].Offset != int64(group) {
				t.Fatalf("group %d has %+v", group, got)
			}
		}
	}
	change(wire.OK, 0, 0, 0)
	change(wire.OK, groups, partitions, 0)
	if got := s.groups(wire.CatalogRequest{Group: "0"})[0]; len(got.CommittedOffsets) > 0 {
		t.Errorf("a deleted group has %+v", got)
	}
}
