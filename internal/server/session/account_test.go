package session

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/security"
)

// openAs starts a session that is charged to the user, and has every right.
func openAs(hub *Hub, user string) *Session {
	return hub.open(accountKey{name: user}, security.Anyone, func() {})
}

func drain(hub *Hub) (events []replica.Event) {
	for taken := hub.inbox.Take(nil); len(taken) > 0; taken = hub.inbox.Take(nil) {
		events = append(events, taken...)
	}
	return events
}

// lastCode is the code of the last reply, or OK if that is not a Result.
func lastCode(s *Session) wire.Code {
	replies, _ := s.Collect(nil)
	if len(replies) > 0 {
		if result, ok := replies[len(replies)-1].(*wire.Result); ok {
			return result.Code
		}
	}
	return wire.OK
}

func TestEveryKindOfRequestIsChargedToItsUserAlone(t *testing.T) {
	names := slices.Repeat([]string{"name"}, 1000)
	for kind, request := range map[string]wire.Message{
		"an append": write(wire.Route{ID: 1}, 50),

		"a listing": &wire.CatalogRequest{ID: 1, ListTopics: true},
		"a catalog": &wire.CatalogRequest{ID: 1, Topics: names},
		"the ends":  &wire.EndRequest{ID: 1, Streams: names},
	} {
		hub := newHub()
		for range 6 {
			openAs(hub, "mallory").Submit(request)
		}
		expect(t, !openAs(hub, "mallory").Admits(50*kilobyte), kind+" holds back its user's other sessions")
		expect(t, openAs(hub, "alice").Admits(50*kilobyte), kind+" holds back no other user")

		for _, event := range drain(hub) {
			hub.Deliver([]replica.ToClient{{Connection: event.(replica.FromClient).Connection, Message: &wire.Result{ID: 1}}})
		}
		expect(t, openAs(hub, "mallory").Admits(50*kilobyte) && hub.unanswered.Load() == 0, kind+" is freed by its reply")
	}
}

func TestAUserHasOnlyAFewWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, working, finish := newHub(), make(chan string, 11), make(chan struct{})
		for _, user := range append(slices.Repeat([]string{"mallory"}, 10), "alice") {
			go openAs(hub, user).Work(1, func() {
				working <- user
				<-finish
			})
		}
		synctest.Wait()
		expect(t, len(working) == hub.limits.UserWorkers+1, "mallory has her workers, and alice does not wait for them")
		close(finish)
	})
}

func TestOpenReadsHaveAQuota(t *testing.T) {
	follow := func(id wire.RequestID) wire.Message { return &wire.ReadRequest{ID: id, Until: wire.Forever} }
	for how, end := range map[string]func(*Session){
		"is cancelled":      func(s *Session) { s.Submit(&wire.Cancel{ID: 1}) },
		"is done":           func(s *Session) { reply(s, &wire.Entries{ID: 1}) },
		"fails":             func(s *Session) { reply(s, &wire.Result{ID: 1, Code: wire.Gone}) },
		"loses its session": (*Session).Close,
	} {
		hub := newHub()
		first, second, other := openAs(hub, "mallory"), openAs(hub, "mallory"), openAs(hub, "alice")
		for id := range wire.RequestID(hub.limits.UserReads) {
			first.Submit(follow(id + 1))
		}
		second.Submit(follow(1))
		other.Submit(follow(1))
		expect(t, lastCode(second) == wire.Busy && lastCode(other) == wire.OK, "only the user over the quota is refused")
		end(first)
		second.Submit(follow(2))
		expect(t, lastCode(second) == wire.OK, "there is room once a read "+how)
	}
}

func TestAReadCannotOutliveItsChargeBySharingAnID(t *testing.T) {
	hub := newHub()
	s := open(hub)
	s.Submit(write(wire.Route{ID: 1}, 1), &wire.ReadRequest{ID: 1, Until: wire.Forever})
	reply(s, &wire.Result{ID: 1})
	events := drain(hub)
	_, cancelled := events[len(events)-1].(replica.FromClient).Message.(*wire.Cancel)
	expect(t, cancelled, "the read is cancelled when its quota is freed")
}

func TestAWriteTooLargeToPassOnIsRefused(t *testing.T) {
	long, route := strings.Repeat("x", wire.MaxMessageBytes-64), wire.Route{ID: 1}
	for _, request := range []wire.Message{
		&wire.ClientRequest{Route: route, Client: long},
		&wire.TopicRequest{Route: route, Name: long},
		&wire.MemberRequest{Route: route, Add: wire.Member{HTTP: long}},
		&wire.GroupRequest{Route: route, ChangeGroup: wire.ChangeGroup{Name: long}},
	} {
		hub := newHub()
		s := open(hub)
		s.Submit(request)
		if lastCode(s) != wire.TooLarge || len(drain(hub)) > 0 {
			t.Errorf("a huge %T was let through", request)
		}
	}
}

func TestStalledReadersHoldBackOnlyTheirUserAndOnlyUntilTheyAreEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newHub()
		moving, other := openAs(hub, "mallory"), openAs(hub, "alice")
		var stalled []*Session
		for range 10 {
			s := openAs(hub, "mallory")
			s.Hold(10 * kilobyte)
			reply(s, entries(8))
			stalled = append(stalled, s)
		}
		heldBack := func(s *Session) bool {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return s.clogged
		}
		expect(t, heldBack(moving) && heldBack(openAs(hub, "mallory")), "all of the user's reads are held back")
		expect(t, !heldBack(other), "another user's are not")

		time.Sleep(stallLimit + 2*reviewEvery)
		for _, s := range stalled {
			expect(t, lastCode(s) == wire.Busy && !s.Submit(), "a stalled session is ended, and told why")
			s.Close()
		}
		time.Sleep(2 * reviewEvery)
		expect(t, !heldBack(moving) && moving.Submit() && hub.unsent.Load() == 0, "the user's other reads then go on")
	})
}

// Half a million deletions of one group once took minutes to note down. With a scan for each, this takes as long.
func TestPendingRequestsAreFoundInAnyOrder(t *testing.T) {
	const count = 500_000
	var p pendings
	for id := range wire.RequestID(count) {
		p.add(pending{id: id, size: int(id) + 1})
	}
	for step := range wire.RequestID(count) {
		id := (step*7919 + count/2) % count
		if p.settle(count+id) != (pending{}) || p.settle(id).size != int(id)+1 {
			t.Fatal("the wrong request was found for", id)
		}
	}
}

func TestWhileMemoryIsShortOnlyTheUserThatHoldsMuchIsHeldBack(t *testing.T) {
	short, limits := false, DefaultLimits()
	limits.Short = func() bool { return short }
	hub := NewHub(limits, NewInbox(queue.NewBell()))
	for range limits.UserUnanswered / 2 / listingBytes {
		openAs(hub, "mallory").Submit(&wire.CatalogRequest{ID: 1, ListTopics: true})
	}
	expect(t, openAs(hub, "mallory").Admits(1<<20), "a user may go beyond half of its quota")
	short = true
	expect(t, !openAs(hub, "mallory").Admits(1<<20), "it may not while memory is short")
	expect(t, openAs(hub, "alice").Admits(1<<20), "another user is not held back")
}

// After a failover, each Kafka client's decoded request for thousands of topics is held until a step has answered it.
func TestACrowdWhoseRequestsFillTheShareCanStillAnswerThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultLimits()
		hub := NewHub(limits, NewInbox(queue.NewBell()))
		var crowd []*Session
		for range limits.UserUnsent * 3 / limits.Backlog {
			s := openAs(hub, "alice")
			s.Hold(limits.Backlog / 2)
			crowd = append(crowd, s)
		}
		for range limits.UserWorkers { // These hold nothing, so they must wait.
			go openAs(hub, "alice").Compute(func() {})
		}
		synctest.Wait()
		for _, s := range crowd {
			go s.Compute(func() { s.Hold(0) })
		}
		synctest.Wait()
		held := hub.unsent.Load()
		for _, s := range crowd {
			s.Hold(0)
		}
		time.Sleep(time.Second)
		expect(t, held == 0, "all were answered at once")
	})
}
