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
	move := &wire.CursorRequest{Moves: []wire.Move{{Cursor: "c", Generation: 1, To: 1, Selection: 1}}}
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
