package rescue

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// newSealingSite seals by age as a real cluster does, never for size, and has archived all its entries.
func newSealingSite(t *testing.T, users ...*wire.User) *site {
	s := newSiteWith(t, disk.NewArchive(1), 0, func(config *replica.Config) {
		config.SealAfter, config.Limits.SegmentBytes, config.RetainBytes = 20*time.Second, 1<<20, 0
		config.FirstUsers = users
	})
	s.append(100)
	must(t, s.Wait(22*time.Second))
	return s
}

func (s *site) change(request wire.Write) {
	s.Helper()
	if result := s.write(request); result.Code != wire.OK {
		s.Fatalf("the change got %+v", result)
	}
}

func TestARestoreBringsBackNoDeletedTopic(t *testing.T) {
	t.Parallel()
	for _, removal := range []*wire.TopicRequest{{Action: wire.DeleteTopic, Name: "s"}, {Action: wire.TrimTopic, Name: "s", Before: 100}} {
		s := newSealingSite(t)
		s.change(removal)
		must(t, s.Wait(2*time.Second))
		s.restore()
		batches, err := s.ReadWith(s.Members[0], wire.ReadRequest{Streams: []string{"s"}, Origin: wire.FromOldest, Linearizable: true, Credit: 1 << 30})
		if must(t, err); len(batches) > 0 {
			t.Errorf("%d entries are back, which action %v removed 2 s before the disaster", len(batches), removal.Action)
		}
	}
}

func TestARestoreBringsBackNoRemovedUserThoughTrimsNeverEnd(t *testing.T) {
	t.Parallel()
	s := newSealingSite(t, &wire.User{Name: "admin", Admin: []string{"*"}}, &wire.User{Name: "bob"})
	before := s.Members[0].Status().Commit.Segment()
	for offset := range wire.Offset(70) {
		s.change(&wire.TopicRequest{Action: wire.TrimTopic, Name: "s", Before: offset + 1})
		must(t, s.Wait(time.Second))
	}
	if sealed := s.Members[0].Status().Commit.Segment() - before; sealed > 20 {
		t.Errorf("70 s of trims sealed %d segments", sealed)
	}
	s.change(&wire.UsersRequest{Version: s.fromArchive().State.Users.Version, Change: wire.ChangeUsers{Remove: []string{"bob"}}})
	must(t, s.Wait(2*time.Second))
	s.die(0, 1, 2, 3, 4)
	if users := s.fromArchive().State.Users; users.Find("admin") == nil || users.Find("bob") != nil {
		t.Error("a user is back who was removed 2 s before the disaster")
	}
}

func TestARestoreUndoesNoRemovalThatEndedALongRun(t *testing.T) {
	t.Parallel()
	bug, s := knownbug.Expect(t, "K33"), newSealingSite(t)
	for step := range wire.Offset(10) {
		s.change(&wire.TopicRequest{Action: wire.TrimTopic, Name: "s", Before: 10 * (step + 1)})
		must(t, s.Wait(1200*time.Millisecond))
	}
	must(t, s.Wait(2*time.Second))
	s.restore()
	batches, err := s.ReadWith(s.Members[0], wire.ReadRequest{Streams: []string{"s"}, Origin: wire.FromOldest, Linearizable: true, Credit: 1 << 30})
	if must(t, err); len(batches) > 0 {
		bug.Errorf("%d entries are back, which were trimmed 3 s or more before the disaster", len(batches))
	}
}

func TestARestoreBringsBackNoRemovedUserThoughManyWereJustAdded(t *testing.T) {
	t.Parallel()
	s := newSealingSite(t, &wire.User{Name: "admin", Admin: []string{"*"}}, &wire.User{Name: "bob"})
	change := func(change wire.ChangeUsers) {
		s.change(&wire.UsersRequest{Version: s.Members[0].State().Users.Version, Change: change})
		must(t, s.Wait(2*time.Second))
	}
	for _, name := range "cdefghijklmn" {
		change(wire.ChangeUsers{Put: []*wire.User{{Name: string(name)}}})
	}
	change(wire.ChangeUsers{Remove: []string{"bob"}})
	s.restore()
	must(t, s.Wait(2*time.Second))
	if users := s.Members[0].State().Users; users.Find("admin") == nil || users.Find("bob") != nil {
		t.Error("a user is back who was removed 2 s before the disaster")
	}
}

// The segments' uploads are slow, and the disaster follows the last answer at once.
func TestARescueUndoesNoChangeOfUsersThatWasAnswered(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"restore", "restore twice", "forced restart"} {
		s := newSealingSite(t, &wire.User{Name: "admin", Admin: []string{"*"}}, &wire.User{Name: "bob"}, &wire.User{Name: "eve", Read: []string{"*"}})
		members, survivor := s.Members, int(s.Members[0].Status().Leader)%len(s.Members)
		for _, m := range members {
			m.Delay = func(kind store.JobKind) time.Duration {
				return map[store.JobKind]time.Duration{store.JobArchive: 200 * time.Millisecond}[kind]
			}
		}
		s.Members = slices.Delete(slices.Clone(members), survivor, survivor+1)
		changes := []wire.ChangeUsers{{Put: []*wire.User{{Name: "carol"}}}, {Put: []*wire.User{{Name: "eve"}}}, {Remove: []string{"bob"}}}
		for i, change := range changes {
			if i < 2 || way != "restore twice" {
				s.change(&wire.UsersRequest{Version: members[(survivor+4)%5].State().Users.Version, Change: change})
			}
		}
		switch way {
		case "restore":
			s.restore()
		case "restore twice": // The second cluster removes Bob, and dies before it has archived a segment.
			first := s.id
			s.restore()
			must(t, s.Until(func() bool { return s.Members[0].State().ArchiveID != 0 }))
			s.change(&wire.UsersRequest{Version: s.Members[0].State().Users.Version, Change: changes[2]})
			s.die(0, 1, 2, 3, 4)
			salvage, err := FromArchive(s.archive, first)
			must(t, err)
			s.carryOn(salvage)
		default:
			s.die(slices.DeleteFunc([]int{0, 1, 2, 3, 4}, func(i int) bool { return i == survivor })...)
			s.carryOn(s.fromSurvivor(survivor))
		}
		must(t, s.Wait(time.Second))
		for _, m := range s.Members {
			if users := m.State().Users; users.Find("bob") != nil || users.Find("carol") == nil || len(users.Find("eve").Read) > 0 {
				t.Errorf("after a %s a replica has bob %v, carol %v and eve %v", way, users.Find("bob"), users.Find("carol"), users.Find("eve"))
			}
		}
	}
}

func TestARescueTakesNoForgedNoteOfUsers(t *testing.T) {
	t.Parallel()
	s := newSealingSite(t, &wire.User{Name: "admin", Admin: []string{"*"}}, &wire.User{Name: "bob"})
	authority := s.secure()
	s.append(1)
	must(t, s.Wait(22*time.Second))
	s.change(&wire.UsersRequest{Version: s.Members[0].State().Users.Version, Change: wire.ChangeUsers{Remove: []string{"bob"}}})
	forged, id := s.Members[0].State().Users, s.Members[0].State().ArchiveID
	s.die(0, 1, 2, 3, 4)
	forged = forged.With(&wire.ChangeUsers{Put: []*wire.User{{Name: "thief"}}}, wire.LogID{Term: forged.Version.Term + 1})
	must(t, store.PutUsersNote(store.Devices{Archive: s.archive}, id, store.Owner{Cluster: s.id, Node: 9}, forged))
	salvage := s.fromArchive()
	unsigned := slices.DeleteFunc(s.unsigned(salvage, authority), func(line string) bool { return !strings.Contains(line, "users.") })
	if later := salvage.LaterUsers(); len(unsigned) != 1 || len(later.Put) > 0 || !slices.Equal(later.Remove, []string{"bob"}) {
		t.Errorf("it calls %q unsigned, and would make the change %+v", unsigned, later)
	}
}

func TestAUserIsRemovedAtOnceWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	s := newSealingSite(t, &wire.User{Name: "admin", Admin: []string{"*"}}, &wire.User{Name: "bob"})
	s.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	began := s.Now()
	s.change(&wire.UsersRequest{Version: s.Members[0].State().Users.Version, Change: wire.ChangeUsers{Remove: []string{"bob"}}})
	if took := s.Now() - began; took > 100*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}
