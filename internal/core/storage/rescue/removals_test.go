package rescue

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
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
	s.die(0, 1, 2, 3, 4)
	if users := s.fromArchive().State.Users; users.Find("admin") == nil || users.Find("bob") != nil {
		t.Error("a user is back who was removed 2 s before the disaster")
	}
}
