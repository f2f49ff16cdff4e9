package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// held has the leader give a write its ticket, and returns the try that a paused node would then be holding.
func (c *trio) held(t *testing.T, request wire.Write) wire.Write {
	t.Helper()
	try := wire.CopyForTicket(request)
	if try == nil {
		t.Fatalf("%+v needs no ticket", request)
	}
	*wire.TicketOf(try) = *c.arrives(t, request).Ticket
	return try
}

// arrives has the leader get a copy of one try, whose sender is not there to send it again.
func (c *trio) arrives(t *testing.T, try wire.Write) *wire.Result {
	t.Helper()
	for _, m := range c.Members {
		m.HoldsTickets = true
		defer func() { m.HoldsTickets = false }()
	}
	results, err := c.Write(wire.CopyForTicket(try))
	check(t, err)
	return results[0]
}

func (c *trio) do(t *testing.T, requests ...wire.Write) {
	t.Helper()
	for _, request := range requests {
		results, err := c.Write(request)
		if check(t, err); results[0].Code != wire.OK {
			t.Fatalf("%+v got %+v", request, results[0])
		}
	}
}

func onTopic(action wire.TopicAction) wire.Write {
	return &wire.TopicRequest{Action: action, Name: "orders", Partitions: 1 + uint32(action)}
}

func retaining(millis string) wire.Write {
	return wire.NewSettingsRequest("orders", map[string]string{"retention.ms": millis})
}

func onCursor(action wire.CursorAction, name string, generation wire.Generation) wire.Write {
	return &wire.CursorRequest{Action: action, Cursor: wire.Cursor{Name: name, Generation: generation}}
}

func onShards(action wire.CursorAction) wire.Write {
	return &wire.CursorRequest{Action: action, Cursor: wire.Cursor{Name: "job", Shards: 1, Worker: "w", Lease: time.Hour}}
}

func TestALateCopyDoesNothing(t *testing.T) {
	t.Parallel()
	create, remove := func() wire.Write { return onTopic(wire.CreateTopic) }, func() wire.Write { return onTopic(wire.DeleteTopic) }
	entry := func() wire.Write { return lockstep.Append("", 0, "orders", nil) }
	set, claim := func() wire.Write { return onCursor(wire.SetCursor, "c", 0) }, func() wire.Write { return onShards(wire.ClaimShards) }
	begin := func() wire.Write { return &wire.TxnRequest{TxnRef: wire.TxnRef{Name: "payer"}, Timeout: time.Minute} }
	move := &wire.CursorRequest{Moves: []wire.Move{{Cursor: "c", Generation: 1, To: 1}}}
	type writes = []wire.Write
	for name, story := range map[string]struct {
		before  writes
		late    wire.Write
		between writes
	}{
		"a deletion after the topic was made again": {writes{create()}, remove(), writes{remove(), create()}},
		"a deletion after an append":                {writes{create()}, remove(), writes{entry()}},
		"a setting after another":                   {writes{create()}, retaining("1000"), writes{retaining("-1")}},
		"a creation after a deletion":               {nil, create(), writes{create(), remove()}},
		"growth after the topic was made again":     {writes{create()}, onTopic(wire.GrowTopic), writes{remove(), create()}},
		"a cursor after its deletion":               {nil, set(), writes{set(), onCursor(wire.DeleteCursor, "c", 1)}},
		"a rewind after a move":                     {writes{entry(), set()}, onCursor(wire.SetCursor, "c", 1), writes{move}},
		"a claim after its shard's deletion":        {writes{claim()}, claim(), writes{onCursor(wire.DeleteCursor, "job#0", 1)}},
		"a release after a renewal":                 {writes{claim()}, onShards(wire.ReleaseShards), writes{claim()}},
		"a producer after its successor":            {nil, begin(), writes{begin()}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t, nil)
			c.restart(0, 1, 2)
			c.do(t, story.before...)
			late := c.held(t, story.late)
			c.do(t, story.between...)
			if result := c.arrives(t, late); result.Code != wire.NeedsTicket {
				t.Errorf("the late copy got %+v", result)
			}
		})
	}
}

func TestATicketEndsWithItsTimeAndItsTerm(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	c.restart(0, 1, 2)
	for _, pass := range []func(){func() { check(t, c.Wait(wire.TicketLife+time.Second)) }, func() { c.restart(0, 1, 2) }} {
		late := c.held(t, onTopic(wire.CreateTopic))
		if pass(); c.arrives(t, late).Code != wire.NeedsTicket {
			t.Error("the ticket still counts")
		}
	}
}

// contest has an append void a deletion's first ticket, and returns the try with its second.
func (c *trio) contest(t *testing.T) wire.Write {
	try := c.held(t, onTopic(wire.DeleteTopic))
	for range 3 { // So that the stream is familiar.
		c.do(t, lockstep.Append("", 0, "orders", nil))
	}
	return c.held(t, try)
}

func TestATopicIsDeletedThoughItsWritersNeverStop(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	c.restart(0, 1, 2)
	try := c.contest(t)
	results, err := c.Write(lockstep.Append("", 0, "orders", nil))
	if check(t, err); results[0].Code != wire.Busy {
		t.Errorf("an append just before the deletion got %+v", results[0])
	}
	c.do(t, lockstep.Append("", 0, "others", nil))
	if result := c.arrives(t, try); result.Code != wire.OK {
		t.Errorf("the second ticket got %+v", result)
	}
}

func TestALaterLeaderTellsARetryThatItIsDoneOrThatItCannotTell(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	c.restart(0, 1, 2)
	try := c.held(t, onCursor(wire.SetCursor, "c", 0))
	first := c.arrives(t, try)
	c.do(t, onCursor(wire.DeleteCursor, "c", wire.Generation(first.Sequence)))
	c.restart(0, 1, 2)
	wire.TicketOf(try).InDoubt = true
	if again := c.arrives(t, try); again.Code != wire.OK || !again.Repeat || again.Sequence != first.Sequence {
		t.Errorf("the first try got %+v, and the second %+v", first, again)
	}
	var others []wire.Write
	for i := range 1100 {
		others = append(others, onCursor(wire.SetCursor, fmt.Sprint("other-", i), 0))
	}
	for some := range slices.Chunk(others, 100) {
		_, err := c.Write(some...)
		check(t, err)
	}
	if again := c.arrives(t, try); again.Code != wire.Unchecked {
		t.Errorf("once its receipt is forgotten, a retry gets %+v", again)
	}
}

func TestADeletionThatWasGivenUpAmidAppendsRemovesNoLaterOnes(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	c.restart(0, 1, 2)
	try := c.contest(t) // The call now times out.
	check(t, c.Wait(time.Second))
	c.do(t, lockstep.Append("", 0, "orders", nil))
	if c.arrives(t, try).Code == wire.OK {
		t.Errorf("the late copy deleted an entry that came after its call")
	}
}

func TestARefusalVoidsOnlyItsOwnTicket(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	c.restart(0, 1, 2)
	c.do(t, onTopic(wire.CreateTopic))
	distant, refused := c.held(t, onTopic(wire.DeleteTopic)), c.held(t, onTopic(wire.CreateTopic))
	got := []wire.Code{c.arrives(t, refused).Code, c.arrives(t, distant).Code, c.arrives(t, refused).Code}
	if !slices.Equal(got, []wire.Code{wire.TopicExists, wire.OK, wire.NeedsTicket}) {
		t.Errorf("a creation, a deletion with an earlier ticket, and a copy of the creation got %v", got)
	}
}

func TestNoNewTicketCarriesADoorsCallPastALaterSuccess(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		late, later wire.Write
		newTerm     bool
		want        wire.Code
	}{
		"a setting":                    {retaining("1000"), retaining("-1"), false, wire.Overtaken},
		"a setting in an earlier term": {retaining("1000"), retaining("-1"), true, wire.Overtaken},
		"a race to delete":             {onTopic(wire.DeleteTopic), onTopic(wire.DeleteTopic), false, wire.NoTopic},
		"another topic":                {retaining("1000"), &wire.TopicRequest{Name: "other", Partitions: 1}, false, wire.OK},
		"a restart hides the past":     {retaining("1000"), lockstep.Append("", 0, "orders", nil), true, wire.Overtaken},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t, nil)
			c.restart(0, 1, 2)
			c.do(t, onTopic(wire.CreateTopic))
			check(t, c.Wait(time.Second))
			askedAt := c.Now()
			check(t, c.Wait(time.Second))
			if c.do(t, story.later); story.newTerm {
				c.restart(0, 1, 2)
			}
			try := c.held(t, story.late)
			wire.TicketOf(try).Date(c.Now()-askedAt, wire.TicketID{})
			if got := c.arrives(t, try); got.Code != story.want {
				t.Errorf("it got %+v", got)
			}
		})
	}
}

func TestAnElectionAloneOvertakesNoCall(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	c.restart(0, 1, 2)
	c.do(t, onTopic(wire.CreateTopic))
	check(t, c.Wait(time.Second))
	askedAt := c.Now()
	check(t, c.Wait(time.Second))
	c.do(t, lockstep.Append("", 0, "orders", nil), &wire.HandoverRequest{Term: c.Members[0].Status().Term})
	if got := c.arrives(t, c.atDoor(t, retaining("1000"), askedAt)); got.Code != wire.OK {
		t.Errorf("it got %+v", got)
	}
}

func TestANewLeaderRefusesOnlyWhatTheOldOneWouldHave(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		rival   wire.Write
		younger time.Duration
		others  int
		want    wire.Code
	}{
		"a younger call about the topic":     {retaining("-1"), 500 * time.Millisecond, 0, wire.Overtaken},
		"one that too many have followed":    {retaining("-1"), 500 * time.Millisecond, 5000, wire.Overtaken},
		"a younger call about another":       {&wire.TopicRequest{Name: "other", Partitions: 1}, 500 * time.Millisecond, 0, wire.OK},
		"a call that was queued ahead of it": {retaining("-1"), 0, 100, wire.OK},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t, nil)
			c.restart(0, 1, 2)
			c.do(t, onTopic(wire.CreateTopic))
			check(t, c.Wait(time.Second))
			askedAt := c.Now()
			check(t, c.Wait(time.Second))
			c.do(t, c.atDoor(t, story.rival, askedAt+story.younger))
			var others []wire.Write
			for i := range story.others {
				others = append(others, onCursor(wire.SetCursor, fmt.Sprint(i), 0))
			}
			for some := range slices.Chunk(others, 100) {
				_, err := c.Write(some...)
				check(t, err)
			}
			c.do(t, &wire.HandoverRequest{Term: c.Members[0].Status().Term})
			if got := c.arrives(t, c.atDoor(t, retaining("1000"), askedAt)); got.Code != story.want {
				t.Errorf("it got %+v", got)
			}
		})
	}
}

// atDoor is held, for a call that a door has been making since some time.
func (c *trio) atDoor(t *testing.T, request wire.Write, askedAt time.Duration) wire.Write {
	try := c.held(t, request)
	wire.TicketOf(try).Date(c.Now()-askedAt, wire.TicketID{})
	return try
}

func TestOfTwoCallsThatWereHeldUpOnlyAYoungerOvertakes(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		younger, ticketTakes time.Duration // Of the rival.
		want                 wire.Code
	}{
		"they began together":             {0, 0, wire.OK},
		"the rival is younger":            {300 * time.Millisecond, 0, wire.Overtaken},
		"a slow ticket makes it seem old": {300 * time.Millisecond, time.Second, wire.Overtaken},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t, nil)
			c.restart(0, 1, 2)
			c.do(t, onTopic(wire.CreateTopic))
			check(t, c.Wait(2*time.Second)) // So that the creation overtakes neither.
			askedAt := c.Now()
			check(t, c.Wait(time.Second))
			rival := c.held(t, retaining("-1"))
			check(t, c.Wait(story.ticketTakes))
			wire.TicketOf(rival).Date(c.Now()-askedAt-story.younger, wire.TicketID{})
			c.do(t, rival)
			if got := c.arrives(t, c.atDoor(t, retaining("1000"), askedAt)); got.Code != story.want {
				t.Errorf("it got %+v", got)
			}
		})
	}
}

func TestALeaderWhoseClockIsAheadLetsNoLateCallThrough(t *testing.T) {
	t.Parallel()
	answer := func(ahead time.Duration) wire.Code {
		c := newTrio(t, nil)
		c.restart(0, 1, 2)
		c.do(t, onTopic(wire.CreateTopic))
		askedAt := c.Now()
		check(t, c.Wait(time.Second))
		c.do(t, retaining("-1"))
		leader := c.Members[0].Status()
		for i, m := range c.Members {
			if wire.NodeID(i+1) != leader.Leader {
				m.Skew = ahead
			}
		}
		c.do(t, &wire.HandoverRequest{Term: leader.Term})
		return c.arrives(t, c.atDoor(t, retaining("1000"), askedAt)).Code
	}
	if got := answer(0); got != wire.Overtaken {
		t.Fatalf("with right clocks it got %v", got)
	}
	if got := answer(5 * time.Second); got != wire.Overtaken {
		t.Errorf("a late setting got %v after a later one", got)
	}
}

func TestADoorsLateCallUndoesNoMoveOfACursor(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		wasBusy, newTerm bool
		moves            int // Half a second apart.
		want             wire.Code
	}{
		"it was at rest":             {false, false, 1, wire.Overtaken},
		"the leader has changed":     {false, true, 1, wire.Overtaken},
		"a slow call to a busy one":  {true, false, 2, wire.OK},
		"a stale call to a busy one": {true, false, 6, wire.Overtaken},
	} {
		t.Run(name, func(t *testing.T) {
			c, at := newTrio(t, nil), wire.Index(0)
			c.restart(0, 1, 2)
			move := func() {
				c.do(t, lockstep.Append("", 0, "orders", nil), &wire.CursorRequest{Moves: []wire.Move{{Cursor: "c", Generation: 1, From: at, To: at + 1}}})
				at++
			}
			if c.do(t, onCursor(wire.SetCursor, "c", 0)); story.wasBusy {
				move()
			}
			askedAt := c.Now()
			for range story.moves {
				check(t, c.Wait(500*time.Millisecond))
				move()
			}
			if story.newTerm {
				c.do(t, &wire.HandoverRequest{Term: c.Members[0].Status().Term})
			}
			if got := c.arrives(t, c.atDoor(t, onCursor(wire.SetCursor, "c", 1), askedAt)); got.Code != story.want {
				t.Errorf("it got %+v", got)
			}
		})
	}
}

func TestASharedTicketCountsOnceForEachTopicAndNeverLate(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	c.restart(0, 1, 2)
	c.do(t, &wire.TopicRequest{Name: "written", Partitions: 1})
	shared := wire.Ticket{TicketID: wire.TicketOf(c.held(t, &wire.TopicRequest{Name: "first"})).TicketID, Shared: true}
	c.do(t, onTopic(wire.CreateTopic), lockstep.Append("", 0, "written", nil))
	for _, step := range []struct {
		action wire.TopicAction
		name   string
		want   wire.Code
	}{
		{wire.CreateTopic, "a", wire.OK}, {wire.CreateTopic, "b", wire.OK}, {wire.CreateTopic, "a", wire.NeedsTicket},
		{wire.DeleteTopic, "orders", wire.NeedsTicket}, {wire.DeleteTopic, "written", wire.NeedsTicket},
	} {
		if got := c.arrives(t, &wire.TopicRequest{Ticket: shared, Action: step.action, Name: step.name, Partitions: 1}); got.Code != step.want {
			t.Errorf("%+v got %+v", step, got)
		}
	}
}
