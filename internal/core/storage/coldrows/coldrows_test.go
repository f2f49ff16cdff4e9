package coldrows_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

const streams = 300

// site is a cluster in which nearly all of its streams are cold, each with one entry.
type site struct {
	*testing.T
	lockstep.Cluster
	config  replica.Config
	disks   []*disk.Disk
	archive store.Archive
}

func nameOf(stream int) string { return fmt.Sprintf("%c/%03d", 'a'+stream%3, stream) }

func newSite(t *testing.T, replicas int, change func(*replica.Config)) *site {
	s := &site{T: t, config: replica.Config{Cluster: 1, Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming()}}
	limits := &s.config.Limits
	limits.GenerationBytes, limits.RowFileBytes, limits.FetchedRows, limits.SegmentBytes = 1500, 1000, 1, 128<<10
	if change(&s.config); s.config.HasArchive {
		s.archive = disk.NewArchive(0)
	}
	members := make([]wire.Member, replicas)
	for i := range members {
		members[i].ID = wire.NodeID(i + 1)
	}
	for i, member := range members {
		s.disks, s.config.Node = append(s.disks, disk.New(0)), member.ID
		s.must(replica.Found(s.disks[i], 1, member.ID, members))
		s.must(s.Start(s.config, store.Devices{Disk: s.disks[i], Archive: s.archive}))
	}
	for stream := range streams {
		s.expect(wire.OK, appendIf(stream, 0))
	}
	s.must(s.Wait(time.Second))
	return s
}

func asUsual(*replica.Config) {}

func (s *site) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *site) expect(code wire.Code, request wire.Write) *wire.Result {
	s.Helper()
	results, err := s.Write(request)
	if err != nil || results[0].Code != code {
		s.Fatalf("got %+v, %v, and not %v", results[0], err, code)
	}
	return results[0]
}

func appendIf(stream int, next wire.Offset) *wire.AppendRequest {
	request := lockstep.Append("", 0, nameOf(stream), nil)
	request.Conditions = []wire.Condition{{Stream: nameOf(stream), NextOffset: next}}
	return request
}

func rowFiles(d *disk.Disk) []string {
	return slices.DeleteFunc(slices.Clone(d.Names()), func(name string) bool { return !strings.HasPrefix(name, rowfile.Prefix) })
}

// pad fills some segments.
func (s *site) pad() {
	for range 40 {
		s.expect(wire.OK, lockstep.Append("", 0, "padding", make([]byte, 16<<10)))
	}
	s.must(s.Wait(time.Second))
}

func TestAStreamWhoseRowIsLostIsRefusedAndHoldsUpNoOtherConnection(t *testing.T) {
	s := newSite(t, 1, asUsual)
	flipRoots := func() {
		for _, name := range rowFiles(s.disks[0]) {
			data, _ := s.disks[0].Read(name, 0, 1<<20)
			s.disks[0].FlipBit(name, int64(len(strings.TrimRight(string(data), "\x00"))-4), 0)
		}
	}
	flipRoots()
	m := s.Members[0]
	m.Submit(appendIf(0, 0))
	m.Submit(lockstep.Append("", 0, nameOf(streams-1), nil))
	m.Connect()
	if began := s.Now(); s.expect(wire.OK, appendIf(streams-1, 1)) != nil && s.Now()-began > 10*time.Millisecond {
		t.Errorf("an append to a busy stream took %v", s.Now()-began)
	}
	s.must(s.Wait(3 * time.Second))
	if results := m.Results(); len(results) != 2 || results[0].Code != wire.Busy || results[1].Code != wire.Busy {
		t.Fatalf("the append to the lost stream, and the one behind it, gave %+v", results)
	}
	if batches, err := s.Read(m, nameOf(0)); err == nil {
		t.Errorf("the lost stream reads as %d batches", len(batches))
	}
	s.must(s.Until(func() bool { return m.Posted[notice.RowsLost] }))
	flipRoots()
	s.must(s.Until(func() bool { return m.Status().MissingBytes == 0 }))
	s.expect(wire.OK, appendIf(0, 1))
}

func TestTheScrubMendsFilesThatAreDamagedOnEveryDisk(t *testing.T) {
	s := newSite(t, 3, asUsual)
	s.must(s.Wait(2 * s.config.Timing.Checkpoint))
	names := rowFiles(s.disks[0])
	sound, _ := s.disks[0].Read(names[0], 0, 1<<20)
	for i, d := range s.disks {
		d.FlipBit(names[0], int64(130*i), 0)
	}
	s.must(s.Wait(time.Duration(len(names)) * time.Second))
	for i, d := range s.disks {
		if now, _ := d.Read(names[0], 0, 1<<20); string(now) != string(sound) || !s.Members[i].Posted[notice.RowsDamaged] {
			t.Errorf("disk %d is not mended, or its operator not told", i)
		}
	}
}

// carryOn requires a new cluster to go on with every stream from its end.
func (s *site) carryOn(salvage *rescue.Salvage, err error, on *disk.Disk) {
	if s.must(err); salvage.Damage != nil {
		s.Fatal(salvage.Damage)
	}
	members := []wire.Member{{ID: 1}}
	seed, err := rescue.DecodeSeed(salvage.Seed(2, members).Encode())
	s.must(err)
	s.must(seed.Plant(on, store.Owner{Cluster: 2, Node: 1}, members))
	s.Cluster, s.config.Cluster, s.config.Node = lockstep.Cluster{}, 2, 1
	s.must(s.Start(s.config, store.Devices{Disk: on, Archive: s.archive}))
	for stream := range streams {
		s.expect(wire.OK, appendIf(stream, 1))
	}
}

func TestARestoreHasEveryColdStreamAndSaysIfAFileIsMissing(t *testing.T) {
	s := newSite(t, 3, func(c *replica.Config) { c.HasArchive = true })
	s.pad()
	salvage, err := rescue.FromArchive(s.archive, 1)
	s.carryOn(salvage, err, disk.New(0))

	s.must(s.archive.Remove(salvage.State.Cold.Runs[len(salvage.State.Cold.Runs)-1].Files[0].ArchiveName()))
	if salvage, err = rescue.FromArchive(s.archive, 1); err != nil || !strings.Contains(fmt.Sprint(salvage.Damage), rowfile.Prefix) {
		t.Errorf("a restore without a file gave %q, %v", salvage.Damage, err)
	}
}

func TestAForcedRestartBuildsTheFilesThatItsSurvivorHadYetToBuild(t *testing.T) {
	s := newSite(t, 1, func(c *replica.Config) { c.Timing.Checkpoint = time.Hour })
	for _, name := range rowFiles(s.disks[0]) {
		s.must(s.disks[0].Remove(name))
	}
	salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: 1, Disks: []store.Disk{s.disks[0]}})
	s.carryOn(salvage, err, s.disks[0])
}

func TestAStreamThatEndsFreesItsQuotaAndNeverItsOffsets(t *testing.T) {
	s := newSite(t, 1, func(c *replica.Config) { c.Quotas.Default.Streams = streams })
	end := func(action wire.TopicAction, stream int, next wire.Offset) wire.Write {
		return &wire.TopicRequest{Action: action, Name: nameOf(stream), Before: next}
	}
	s.expect(wire.OverQuota, appendIf(streams, 0))
	s.expect(wire.ConditionFailed, end(wire.CloseStream, 0, 0))
	s.expect(wire.OK, end(wire.CloseStream, 0, 1))
	s.expect(wire.StreamEnded, lockstep.Append("", 0, nameOf(0), nil))
	s.expect(wire.OK, appendIf(streams, 0))

	s.expect(wire.OK, lockstep.Append("job", 1, nameOf(1), nil))
	s.expect(wire.OK, end(wire.DeleteStream, 1, 2))
	for next := range wire.Offset(3) {
		s.expect(wire.StreamEnded, appendIf(1, next))
	}
	if retry := s.expect(wire.OK, lockstep.Append("job", 1, nameOf(1), nil)); !retry.Repeat {
		t.Errorf("a retry from before the deletion gave %+v", retry)
	}
	if again := s.expect(wire.OK, lockstep.Append("", 0, nameOf(1), nil)); again.Offset != 2 {
		t.Errorf("the name came back at offset %d", again.Offset)
	}
	s.expect(wire.ConditionFailed, end(wire.DeleteStream, 1, 2))
	s.expect(wire.OverQuota, appendIf(streams+1, 0))
}

func TestStreamsExpireWithTheirEntriesAndGoOnFromTheirEnds(t *testing.T) {
	s := newSite(t, 1, func(c *replica.Config) { c.RetainBytes, c.DeleteOld = 256<<10, true })
	s.pad()
	s.must(s.Until(func() bool { return s.Members[0].Status().Streams == 1 }))
	s.expect(wire.ConditionFailed, appendIf(0, 0))
	s.expect(wire.OK, appendIf(0, 1))
	if _, err := s.Read(s.Members[0], nameOf(0)); err == nil || !strings.HasPrefix(err.Error(), wire.Gone.String()) {
		t.Errorf("a read of the expired entry gave %v", err)
	}
	request := wire.ReadRequest{Streams: []string{nameOf(0)}, Origin: wire.FromOldest, Credit: 1 << 20}
	if batches, err := s.ReadWith(s.Members[0], request); err != nil || len(batches) != 1 {
		t.Errorf("a read of what is left gave %d batches, %v", len(batches), err)
	}
}

func TestAListingHasEachVisibleStreamOnceAndNamesNoOther(t *testing.T) {
	s := newSite(t, 1, asUsual)
	for stream := streams; stream < 3*wire.SampledStreams; stream++ {
		s.expect(wire.OK, appendIf(stream, 0))
	}
	for prefix, want := range map[string]int{"": 2 * wire.SampledStreams, "b": 0, "c/0": 33} {
		var names []string
		for from, isFirst := "", true; from != "" || isFirst; isFirst = false {
			request := &wire.CatalogRequest{ID: 1, ListStreams: true, Prefix: prefix, FromName: from}
			request.SetVisible([]string{"c/", "a/", "a/1"})
			s.Members[0].Tell(request)
			var replies []wire.Message
			s.must(s.Until(func() bool {
				replies = s.Members[0].Replies()
				return replies != nil
			}))
			page := replies[0].(*wire.Catalog)
			for _, view := range page.Topics {
				names = append(names, view.Name)
			}
			if from = page.NextName; strings.HasPrefix(from, "b") {
				t.Fatalf("a page gives away %q", from)
			}
		}
		if !slices.IsSorted(names) || len(names) != want || len(slices.Compact(names)) != want {
			t.Errorf("the prefix %q has %d streams: %v", prefix, len(names), names)
		}
	}
}

func TestIdleNamedIDsLeaveMemoryAndStillKnowTheirRetries(t *testing.T) {
	const ids = 200
	s := newSite(t, 1, func(c *replica.Config) {
		c.Limits.IssuedClients, c.Timing.ClientIdle, c.Quotas.TotalBytes = 16, time.Minute, 2000 // Under thirty fit.
	})
	job := func(id int, sequence wire.Sequence) wire.Write {
		return lockstep.Append(fmt.Sprint("job", id), sequence, "busy", nil)
	}
	for id := range ids {
		s.expect(wire.OK, job(id, 1))
		s.must(s.Wait(20 * time.Millisecond))
	}
	s.expect(wire.OK, &wire.ClientRequest{Action: wire.RetireID, Client: "job0"})
	for id := 1; id < ids; id++ {
		if retry := s.expect(wire.OK, job(id, 1)); !retry.Repeat || retry.Offset != wire.Offset(id) {
			t.Fatalf("the retry of ID %d gave %+v", id, retry)
		}
		s.expect(wire.OK, job(id, 2))
		s.must(s.Wait(20 * time.Millisecond))
	}
	s.expect(wire.ClientRetired, job(0, 2))
	s.expect(wire.Invalid, &wire.TopicRequest{Name: "\x01job1", Partitions: 1})
	if last := s.expect(wire.OK, &wire.ClientRequest{Action: wire.LastSequence, Client: "job1"}); last.Sequence != 2 || s.Members[0].Status().Clients != ids {
		t.Errorf("an ID is at %d, and there are %d", last.Sequence, s.Members[0].Status().Clients)
	}
}

func TestAnArchiveThatIsAddedAfterADeletionGetsEveryFile(t *testing.T) {
	s := newSite(t, 1, func(c *replica.Config) {
		c.DeleteOld, c.RetainBytes, c.Timing.ScrubPause = true, 256<<10, time.Hour
	})
	s.pad()
	s.archive, s.Members = disk.NewArchive(0), nil
	s.config.HasArchive, s.config.DeleteOld = true, false
	s.must(s.Start(s.config, store.Devices{Disk: s.disks[0], Archive: s.archive}))
	s.pad()
	salvage, err := rescue.FromArchive(s.archive, 1)
	if s.must(err); salvage.State.Deleted == 0 {
		t.Fatal("nothing was deleted")
	}
	s.carryOn(salvage, err, disk.New(0))
}

func TestARemovedDiskIsKeptWhileItHasTheLastGoodCopyOfAFile(t *testing.T) {
	s := newSite(t, 3, func(config *replica.Config) { config.Timing.ScrubPause = time.Hour })
	s.must(s.Wait(2 * s.config.Timing.Checkpoint))
	name := rowFiles(s.disks[0])[1]
	flip := func() {
		s.disks[0].FlipBit(name, 0, 0)
		s.disks[1].FlipBit(name, 0, 0)
	}
	flip()
	s.Members = s.Members[:2]
	s.must(s.Wait(5 * time.Second))
	for code := wire.Busy; code == wire.Busy; s.must(s.Wait(100 * time.Millisecond)) {
		results, err := s.Write(&wire.MemberRequest{Remove: 3})
		s.must(err)
		code = results[0].Code
	}
	mayGo := func() bool { return s.Members[0].Status().IsDisposable(3) }
	if s.must(s.Wait(10 * time.Second)); mayGo() {
		t.Fatal("the disk may go, and both other copies are damaged")
	}
	flip()
	s.must(s.Until(mayGo))
}
