package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// staffed is three replicas, a relay and an edge, whose doors never notice a change of users.
type staffed struct {
	*testing.T
	lockstep.Cluster
	users []*wire.User
	// loses says which envelopes the network drops.
	loses func(*wire.Envelope) bool
}

func newStaffed(t *testing.T, users int) *staffed {
	c := &staffed{T: t, loses: func(*wire.Envelope) bool { return false }}
	c.Alter = func(envelope *wire.Envelope) {
		if c.loses(envelope) {
			envelope.To = 0
		}
	}
	for number := range users {
		c.users = append(c.users, &wire.User{Name: fmt.Sprintf("user%05d", number), Read: []string{"*"}})
	}
	members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	for _, id := range []wire.NodeID{1, 2, 3, wire.FirstRelay, wire.FirstEdge} {
		config, directory := configFor(id), disk.New(uint64(id))
		config.Self, config.FirstUsers = wire.Member{ID: id, Peer: "somewhere"}, c.users
		if id.IsRelay() {
			config.Seeds = []wire.NodeID{1, 2, 3}
		} else {
			check(t, replica.Found(directory, config.Cluster, id, members))
		}
		check(t, c.Start(config, store.Devices{Disk: directory}))
	}
	return c
}

// ask returns the first reply to a request from a client that a door has let in by this account.
func (c *staffed) ask(m *lockstep.Member, as wire.Admission, request wire.Message) (reply wire.Message) {
	m.Replies()
	m.ConnectAs(as)
	m.Tell(request)
	check(c.T, c.Until(func() bool {
		replies := slices.DeleteFunc(m.Replies(), func(reply wire.Message) bool { return wire.ReplyID(reply) != 1 })
		if len(replies) > 0 {
			reply = replies[0]
		}
		return reply != nil
	}))
	m.Connect()
	return reply
}

func (c *staffed) reads(m *lockstep.Member, user *wire.User) bool {
	_, isRefused := c.ask(m, user.Admission(), &wire.ReadRequest{ID: 1, Streams: []string{"s"}, Credit: 1 << 20}).(*wire.Result)
	_, isEndRefused := c.ask(m, user.Admission(), &wire.EndRequest{ID: 1}).(*wire.Result)
	return !isRefused || !isEndRefused
}

func (c *staffed) appends(m *lockstep.Member, user *wire.User) bool {
	request := lockstep.Append("", 0, "s", nil)
	request.ID, request.Owner = 1, user.Name
	return c.ask(m, user.Admission(), request).(*wire.Result).Code == wire.OK
}

func (c *staffed) request(change wire.ChangeUsers) *wire.UsersRequest {
	catalog := c.ask(c.Members[0], wire.Admission{}, &wire.CatalogRequest{ID: 1, ListUsers: true, Linearizable: true}).(*wire.Catalog)
	return &wire.UsersRequest{Route: wire.Route{ID: 1}, Version: catalog.Users.Version, Change: change}
}

func (c *staffed) change(change wire.ChangeUsers) {
	results, err := c.Write(c.request(change))
	if check(c.T, err); results[0].Code != wire.OK {
		c.Fatalf("a change of users gave %+v", results[0])
	}
}

func TestNoNodeActsForAnAccountThatHasChanged(t *testing.T) {
	t.Parallel()
	c := newStaffed(t, 3)
	check(t, c.Wait(5*time.Second))
	removed, narrowed, slowed := c.users[0], c.users[1], c.users[2]
	c.change(wire.ChangeUsers{
		Remove: []string{removed.Name},
		Put:    []*wire.User{{Name: narrowed.Name}, {Name: slowed.Name, Read: slowed.Read, ReadRate: 1 << 20}},
	})
	check(t, c.Wait(time.Second))
	for at, m := range c.Members {
		for _, user := range c.users {
			if appends, reads := c.appends(m, user), c.reads(m, user); appends != (user == slowed) || reads != appends {
				t.Errorf("at node %d, %s appends: %v, and reads: %v", at, user.Name, appends, reads)
			}
		}
	}
	comeback := c.request(wire.ChangeUsers{Put: []*wire.User{removed}})
	if result := c.ask(c.Members[1], removed.Admission(), comeback).(*wire.Result); result.Code != wire.Unavailable {
		t.Errorf("a removed user's change of users gave %+v", result)
	}
}

func TestAnAdmissionOutlastsAGiftButNeverALoss(t *testing.T) {
	t.Parallel()
	c := newStaffed(t, 1)
	check(t, c.Wait(5*time.Second))
	first := c.users[0]
	widened := &wire.User{Name: first.Name, Read: first.Read, Append: []string{"s"}}
	for step, test := range []struct {
		becomes    *wire.User
		isHonoured bool
	}{{widened, true}, {first, false}, {widened, false}} {
		c.change(wire.ChangeUsers{Put: []*wire.User{test.becomes}})
		check(t, c.Wait(time.Second))
		for at, m := range c.Members {
			if appends, reads := c.appends(m, first), c.reads(m, first); appends != test.isHonoured || reads != appends {
				t.Errorf("after step %d, at node %d, the first login appends: %v, and reads: %v", step, at, appends, reads)
			}
		}
	}
}

func TestAnAppendJustBehindItsUsersRemovalIsRefused(t *testing.T) {
	t.Parallel()
	c := newStaffed(t, 2)
	check(t, c.Wait(5*time.Second))
	removal := c.request(wire.ChangeUsers{Remove: []string{c.users[0].Name}})
	leader := c.Members[c.Members[0].Leader()-1]
	c.Transit, removal.ID = 20*time.Millisecond, 2
	leader.Submit(removal)
	check(t, c.Wait(10*time.Millisecond))
	if c.appends(leader, c.users[0]) {
		t.Error("it was saved, since the removal had yet to commit")
	}
}

func TestAnEdgeServesNoReadBeforeItHasHeardOfTheUsers(t *testing.T) {
	t.Parallel()
	c := newStaffed(t, 1)
	c.loses = func(envelope *wire.Envelope) bool {
		_, isReport := envelope.Body.(*wire.UsersReport)
		return isReport && c.Now() < 6*time.Second
	}
	check(t, c.Wait(5*time.Second))
	edge := c.Members[4]
	if c.reads(edge, c.users[0]) {
		t.Error("it went by the users of its file")
	}
	if check(t, c.Wait(2*time.Second)); !c.reads(edge, c.users[0]) {
		t.Error("it serves none after it has heard")
	}
}

func TestNodesThatAreCutOffStopServingReads(t *testing.T) {
	t.Parallel()
	c := newStaffed(t, 1)
	check(t, c.Wait(5*time.Second))
	isCut := true
	c.loses = func(envelope *wire.Envelope) bool { return isCut && !envelope.From.IsRelay() && !envelope.To.IsRelay() }
	expect := func(after time.Duration, served bool) {
		check(t, c.Wait(after))
		for at, m := range c.Members {
			if c.reads(m, c.users[0]) != served {
				t.Errorf("at %v, that node %d serves reads is not %v", c.Now(), at, served)
			}
		}
	}
	expect(4*time.Minute+50*time.Second, true)
	expect(15*time.Second, false)
	isCut = false
	expect(5*time.Second, true)
	expect(6*time.Minute, true)
}

func TestUsersAreFreshOnlyAtNodesThatHearFromALeader(t *testing.T) {
	t.Parallel()
	c := newStaffed(t, 1)
	check(t, c.Wait(5*time.Second))
	expect := func(want access.Currency) {
		for at, m := range c.Members {
			if m.Users.Currency != want {
				t.Fatalf("at %v, node %d has users of currency %v, not %v", c.Now(), at, m.Users.Currency, want)
			}
		}
	}
	for range 1000 {
		check(t, c.Wait(10*time.Millisecond))
		expect(access.Fresh)
	}
	isCut := true
	c.loses = func(envelope *wire.Envelope) bool { return isCut && !envelope.From.IsRelay() && !envelope.To.IsRelay() }
	check(t, c.Wait(3*time.Second))
	expect(access.Aging)
	isCut = false
	check(t, c.Wait(5*time.Second))
	expect(access.Fresh)
}

func TestARemovalAmongManyUsersSoonReachesAnEdge(t *testing.T) {
	t.Parallel()
	c := newStaffed(t, wire.MaxUsers)
	check(t, c.Wait(15*time.Second))
	edge := c.Members[4]
	for _, user := range c.users[:3] {
		if !c.reads(edge, user) {
			t.Fatalf("%s cannot read", user.Name)
		}
		c.change(wire.ChangeUsers{Remove: []string{user.Name}})
		if check(t, c.Wait(500*time.Millisecond)); c.reads(edge, user) {
			t.Errorf("%s reads half a second after its removal", user.Name)
		}
	}
}

// A change of users adds an entry that such a read is not sent. Its reader must still be told that it has reached the end.
func TestAReadOfTheWholeLogPassesTheAuditTrailAtEveryNode(t *testing.T) {
	t.Parallel()
	c := newStaffed(t, 3)
	check(t, c.Wait(5*time.Second))
	for at, m := range c.Members {
		change := c.request(wire.ChangeUsers{Put: []*wire.User{{Name: fmt.Sprint("new", at)}}})
		m.Replies()
		m.Tell(&wire.ReadRequest{ID: 2, Origin: wire.FromOldest, Until: wire.Forever, Credit: 1 << 20})
		reached := func() (next wire.Index) {
			check(t, c.Wait(time.Second))
			for _, reply := range m.Replies() {
				if entries, ok := reply.(*wire.Entries); ok && entries.ID == 2 {
					next = entries.Next
				}
			}
			return next
		}
		before := reached()
		c.Members[0].Submit(change)
		if after := reached(); after != before+1 {
			t.Errorf("at node %d the read had reached %d, and was then told of %d", at, before, after)
		}
		m.Connect()
	}
}
