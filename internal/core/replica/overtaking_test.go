package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// connect gives the origin of a request that is sent now, on a new connection.
func (c *trio) connect(connection uint64) wire.CallOrigin {
	var latest wire.LogID
	for _, m := range c.Members {
		if m.LatestFrame.Compare(latest) > 0 {
			latest = m.LatestFrame
		}
	}
	return wire.CallOrigin{Connection: connection, Proven: latest, Arrived: latest}
}

// atDoor is held, for a call that a door makes.
func (c *trio) atDoor(t *testing.T, request wire.Write, origin wire.CallOrigin) wire.Write {
	try := c.held(t, request)
	wire.TicketOf(try).Origin = &origin
	return try
}

func (c *trio) throughDoor(t *testing.T, request wire.Write, origin wire.CallOrigin) wire.Code {
	if wire.TicketOf(request) != nil {
		return c.arrives(t, c.atDoor(t, request, origin)).Code
	}
	trim := *request.(*wire.TopicRequest)
	trim.Ticket.Origin = &origin
	results, err := c.Write(&trim)
	check(t, err)
	return results[0].Code
}

func (c *trio) changeLeader(t *testing.T) {
	term := c.Members[0].Status().Term
	c.do(t, &wire.HandoverRequest{Term: term})
	if check(t, c.Wait(time.Second)); c.Members[0].Status().Term == term {
		t.Fatal("there was no election")
	}
}

// When a late call is refused.
const (
	never        = iota
	ifHeldAtDoor // Or if its client repeats it.
	anywhere
)

type lateStory struct {
	before  []wire.Write
	late    wire.Write
	later   []wire.Write
	refused int
}

func lateStories() map[string]lateStory {
	type writes = []wire.Write
	create, remove := func() wire.Write { return onTopic(wire.CreateTopic) }, func() wire.Write { return onTopic(wire.DeleteTopic) }
	entry := func() wire.Write { return lockstep.Append("", 0, "orders", nil) }
	set := func(name, value string) wire.Write {
		return wire.NewSettingsRequest("orders", map[string]string{name: value})
	}
	trim := func(before wire.Offset, toEnd bool) wire.Write {
		return &wire.TopicRequest{Action: wire.TrimTopic, Name: "orders", Before: before, ToEnd: toEnd}
	}
	endStream := func() wire.Write { return &wire.TopicRequest{Action: wire.DeleteStream, Name: "orders", Before: 1} }
	claim, release := func() wire.Write { return onShards(wire.ClaimShards) }, func() wire.Write { return onShards(wire.ReleaseShards) }
	begin := func() wire.Write { return &wire.TxnRequest{TxnRef: wire.TxnRef{Name: "payer"}, Timeout: time.Minute} }
	return map[string]lateStory{
		"a deletion after another":            {writes{create()}, remove(), writes{remove(), create()}, anywhere},
		"one after another that found none":   {nil, remove(), writes{remove(), create()}, anywhere},
		"one after a stream's":                {writes{entry()}, remove(), writes{endStream(), entry()}, anywhere},
		"one after a creation":                {nil, remove(), writes{create()}, ifHeldAtDoor},
		"a creation after a deletion":         {nil, create(), writes{create(), remove()}, ifHeldAtDoor},
		"growth of a topic made again":        {writes{create()}, onTopic(wire.GrowTopic), writes{remove(), create()}, ifHeldAtDoor},
		"less retention":                      {writes{create()}, retaining("1000"), writes{retaining("-1")}, anywhere},
		"less retention for a newer topic":    {writes{entry()}, retaining("1000"), writes{endStream(), entry()}, anywhere},
		"compaction":                          {writes{create()}, set("cleanup.policy", "compact"), writes{set("cleanup.policy", "delete")}, anywhere},
		"more retention":                      {writes{create()}, retaining("-1"), writes{retaining("90000000")}, ifHeldAtDoor},
		"the same value":                      {writes{create()}, retaining("90000000"), writes{retaining("90000000")}, never},
		"another setting":                     {writes{create()}, retaining("90000000"), writes{set("segment.ms", "5")}, never},
		"another topic":                       {writes{create()}, remove(), writes{&wire.TopicRequest{Name: "other", Partitions: 1}}, never},
		"a trim to the end after another":     {writes{entry()}, trim(2, true), writes{trim(1, true), entry()}, anywhere},
		"a trim after one that found nothing": {writes{create()}, trim(1, true), writes{trim(0, true), entry()}, anywhere},
		"a trim to an offset":                 {writes{entry(), entry()}, trim(2, false), writes{trim(1, true)}, never},
		"a cursor after its deletion":         {nil, onCursor(wire.SetCursor, "c", 0), writes{onCursor(wire.SetCursor, "c", 0), onCursor(wire.DeleteCursor, "c", 1)}, ifHeldAtDoor},
		"a claim after a release":             {nil, claim(), writes{release()}, ifHeldAtDoor},
		"a release after a claim":             {nil, release(), writes{claim()}, ifHeldAtDoor},
		"a claim after its shard's deletion":  {writes{claim()}, claim(), writes{onCursor(wire.DeleteCursor, "job#0", 1)}, ifHeldAtDoor},
		"a producer after its successor":      {nil, begin(), writes{begin()}, ifHeldAtDoor},
	}
}

// No time passes between the calls, so none of this rests on how long a client waits.
func TestALateCallUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	for name := range lateStories() {
		t.Run(name, func(t *testing.T) {
			for _, way := range []string{"at the door", "at the door, with an election", "on the way", "on the way, with an election", "repeated", "in turn"} {
				c, story := newTrio(t, nil), lateStories()[name]
				c.restart(0, 1, 2)
				c.do(t, story.before...)
				origin, rival, isRefused := c.connect(1), c.connect(3), story.refused != never
				if way == "in turn" {
					rival, isRefused = origin, false
				}
				for _, request := range story.later {
					if _, isAppend := request.(*wire.AppendRequest); isAppend {
						c.do(t, request)
					} else if code := c.throughDoor(t, request, rival); code != wire.OK && code != wire.NoTopic {
						t.Fatalf("%s: %+v got %v", way, request, code)
					}
				}
				if strings.HasSuffix(way, "election") {
					c.changeLeader(t)
				}
				if origin.Repeats = way == "repeated"; origin.Repeats || strings.HasPrefix(way, "on the way") {
					origin.Arrived, isRefused = c.connect(1).Arrived, story.refused == anywhere || isRefused && origin.Repeats
				}
				got := c.throughDoor(t, story.late, origin)
				if isRefused && got == wire.Overtaken {
					got, isRefused = c.throughDoor(t, story.late, c.connect(5)), false
				}
				if isRefused || got != wire.OK {
					t.Errorf("%s: it got %v", way, got)
				}
			}
		})
	}
}

func TestALeaderThatHasForgottenAPrecedentLetsNoLateCallThrough(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*trio){
		"the rival was one of a bulk": nil,
		"every replica restarts": func(c *trio) {
			check(t, c.Wait(time.Minute))
			c.restart(0, 1, 2)
		},
		"very many others follow": func(c *trio) {
			var others []wire.Write
			for i := range 70_000 {
				others = append(others, &wire.TopicRequest{Action: wire.DeleteTopic, Name: fmt.Sprint(i)})
			}
			for some := range slices.Chunk(others, 1000) {
				_, err := c.Write(some...)
				check(t, err)
			}
		},
	} {
		c := newTrio(t, nil)
		c.restart(0, 1, 2)
		c.do(t, onTopic(wire.CreateTopic))
		origin := c.connect(1)
		if rival := c.held(t, retaining("-1")); forget == nil {
			wire.TicketOf(rival).Shared, wire.TicketOf(rival).Bulk = true, true
			first := *rival.(*wire.TopicRequest)
			first.Name = "first"
			c.do(t, lockstep.Append("", 0, "first", nil))
			c.arrives(t, &first)
			c.arrives(t, rival)
		} else {
			c.arrives(t, rival)
			forget(c)
		}
		if late, fresh := c.throughDoor(t, retaining("1000"), origin), c.throughDoor(t, retaining("1000"), c.connect(3)); late != wire.Overtaken || fresh != wire.OK {
			t.Errorf("%s: the late call got %v, and a new one %v", name, late, fresh)
		}
	}
}

// A grant is held up and times out. Its client revokes it, to be sure, which finds nothing to change.
func TestATimedOutGrantUndoesNoRevocationThatChangedNothingBeforeAnElection(t *testing.T) {
	t.Parallel()
	staff := newStaffed(t, 1)
	check(t, staff.Wait(2*time.Second))
	grant := staff.request(wire.ChangeUsers{Put: []*wire.User{{Name: staff.users[0].Name, Append: []string{"*"}}}})
	revocation := staff.request(wire.ChangeUsers{})
	grant.Aspect, revocation.Aspect = wire.Grants, wire.Revocations
	c := &trio{T: t, Cluster: staff.Cluster}
	origin := c.connect(1)
	c.do(t, revocation)
	c.changeLeader(t)
	origin.Arrived = c.connect(1).Arrived
	if late, fresh := c.throughDoor(t, grant, origin), c.throughDoor(t, grant, c.connect(3)); late != wire.Overtaken || fresh != wire.OK {
		t.Errorf("the late grant got %v, and a new one %v", late, fresh)
	}
}

func TestAConnectionMayChangeTheTopicThatItHasJustCreated(t *testing.T) {
	t.Parallel()
	for way, want := range map[string]wire.Code{
		"in turn": wire.OK, "after an election": wire.OK,
		"held up behind the creation": wire.Overtaken, "since made again": wire.Overtaken, "by a client that repeats it": wire.Overtaken,
	} {
		c := newTrio(t, nil)
		c.restart(0, 1, 2)
		origin := c.connect(1)
		c.do(t, onTopic(wire.CreateTopic), onTopic(wire.DeleteTopic))
		origin.Arrived = c.connect(1).Arrived
		if code := c.throughDoor(t, onTopic(wire.CreateTopic), origin); code != wire.OK {
			t.Fatalf("%s: the creation got %v", way, code)
		}
		switch origin.Repeats = way == "by a client that repeats it"; way {
		case "after an election":
			c.changeLeader(t)
		case "since made again":
			c.do(t, onTopic(wire.DeleteTopic))
			c.do(t, onTopic(wire.CreateTopic))
		}
		if way != "held up behind the creation" {
			origin.Arrived = c.connect(1).Arrived
		}
		if got := c.throughDoor(t, onTopic(wire.DeleteTopic), origin); got != want {
			t.Errorf("%s: the deletion got %v", way, got)
		}
	}
}

func TestARevocationThatFoundNothingIsARivalOnlyForWhomItNamed(t *testing.T) {
	t.Parallel()
	for _, whom := range []string{"the user", "everybody", "another"} {
		staff := newStaffed(t, 1)
		check(t, staff.Wait(2*time.Second))
		name := staff.users[0].Name
		named := map[string]string{"the user": name, "another": "another"}[whom]
		grant := staff.request(wire.ChangeUsers{Put: []*wire.User{{Name: name, Append: []string{"*"}}}})
		revocation := staff.request(wire.ChangeUsers{})
		grant.Aspect, revocation.Aspect, revocation.Others = wire.Grants, wire.Revocations, []string{named}
		c := &trio{T: t, Cluster: staff.Cluster}
		origin := c.connect(1)
		c.do(t, revocation)
		if got := c.throughDoor(t, grant, origin); (got == wire.OK) != (named == "another") {
			t.Errorf("after a revocation from %q the grant got %v", named, got)
		}
	}
}
