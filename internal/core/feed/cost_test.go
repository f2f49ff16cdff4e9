package feed_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestAFloodOfListingsIsSpreadOverTurnsAndDelaysNoShortQuery(t *testing.T) {
	r, streams := newRig(t, replica.DefaultLimits()), names(4096)
	r.appendTo(streams...)
	const listings = 20
	greedy, modest := r.connect(), r.connect()
	for id := range wire.RequestID(listings) {
		greedy.send(&wire.CatalogRequest{ID: id + 1, ListTopics: true})
	}
	modest.send(&wire.CatalogRequest{ID: 1, Topics: streams[:3]})
	if turns := r.until("the short query is answered", func() bool { return len(modest.replies) > 0 }); turns > 1 {
		t.Errorf("the short query took %d turns", turns)
	}
	turns := r.until("the listings are answered", func() bool { return len(greedy.replies) == listings })
	if topicsPerTurn := listings * len(streams) / (turns + 1); topicsPerTurn > 1000 {
		t.Errorf("one turn described %d topics", topicsPerTurn)
	}
	for _, reply := range greedy.replies {
		if catalog := reply.(*wire.Catalog); len(catalog.Topics) != len(streams) || catalog.Next != 0 {
			t.Fatalf("a listing has %d topics, and goes on at %d", len(catalog.Topics), catalog.Next)
		}
	}
}

func TestALongQueryWaitsForOneOfEachOtherConnection(t *testing.T) {
	r := newRig(t, replica.DefaultLimits())
	r.appendTo(names(1024)...)
	greedy, gone, modest := r.connect(), r.connect(), r.connect()
	for id := range wire.RequestID(100) {
		gone.send(&wire.CatalogRequest{ID: id + 1, ListTopics: true})
		greedy.send(&wire.CatalogRequest{ID: id + 1, ListTopics: true})
	}
	r.turn()
	gone.hangUp() // While its listing is half built.
	if reply := modest.ask(&wire.CatalogRequest{ID: 777, ListTopics: true}); wire.ReplyID(reply) != 777 || len(greedy.replies) != 1 {
		t.Errorf("reply %d came after %d of the other connection's", wire.ReplyID(reply), len(greedy.replies))
	}
}

func TestACrowdsLongQueriesAreAnsweredSoonThoughTheReplicaHasFewTurns(t *testing.T) {
	r, streams := newRig(t, replica.DefaultLimits()), names(3000)
	r.appendTo(streams...)
	r.step = 5 * time.Millisecond
	var last *client
	for range 50 {
		last = r.connect()
		last.send(&wire.CatalogRequest{ID: 1, Topics: streams})
	}
	if turns := r.until("all are answered", func() bool { return len(last.replies) > 0 }); turns > 100 {
		t.Errorf("that took %v", time.Duration(turns)*r.step)
	}
}

func TestACloggedConnectionIsBuiltNoReplies(t *testing.T) {
	r := newRig(t, replica.DefaultLimits())
	c := r.connect()
	r.inbox = append(r.inbox, replica.ClientClogged{Connection: c.connection, Clogged: true})
	c.send(&wire.CatalogRequest{ID: 1})
	r.appendTo("time-passes")
	if len(c.replies) > 0 {
		t.Fatalf("it was sent %+v", c.replies[0])
	}
	r.inbox = append(r.inbox, replica.ClientClogged{Connection: c.connection})
	c.take(1)
}

func TestNamingAWideTopicOverAndOverIsRefused(t *testing.T) {
	r := newRig(t, replica.DefaultLimits())
	r.write(&wire.TopicRequest{Name: "w", Partitions: wire.MaxPartitions})
	c := r.connect()
	if reply := c.ask(&wire.CatalogRequest{ID: 1, Topics: slices.Repeat([]string{"w"}, 100)}); code(reply) != wire.OK {
		t.Errorf("naming it 100 times got %+v", reply)
	}
	if reply := c.ask(&wire.CatalogRequest{ID: 2, Topics: slices.Repeat([]string{"w"}, wire.MaxCatalogTopics)}); code(reply) != wire.TooLarge {
		t.Errorf("a reply of 16 million offsets got code %v", code(reply))
	}
}

func TestGroupsAreListedInPagesOfBoundedSize(t *testing.T) {
	r, groups := newRig(t, replica.DefaultLimits()), names(12)
	for _, name := range groups {
		saved := wire.Group{Roster: bytes.Repeat([]byte{1}, 300<<10)}
		r.write(&wire.GroupRequest{Term: r.replica.Status().Term, ChangeGroup: wire.ChangeGroup{Name: name, Group: saved}})
	}
	var listed []string
	c := r.connect()
	for from, more := uint64(0), true; more; more = from != 0 {
		page := c.ask(&wire.CatalogRequest{ID: 1, ListGroups: true, From: from}).(*wire.Catalog)
		if page.Size() > 2<<20 {
			t.Fatalf("a page has %d bytes", page.Size())
		}
		for _, group := range page.Groups {
			listed = append(listed, group.Name)
		}
		from = page.Next
	}
	if !slices.Equal(listed, groups) {
		t.Errorf("the pages list %v", listed)
	}
}

// openWideReads opens reads of the most streams allowed until one is refused, and returns how many were not.
func openWideReads(c *client) (opened int) {
	for ; opened < 1000; opened++ {
		request := &wire.ReadRequest{ID: wire.RequestID(opened + 1), Streams: names(wire.MaxStreamsPerRead), Until: wire.Forever}
		if code(c.ask(request)) == wire.Busy {
			return opened
		}
	}
	c.rig.Fatal("a connection was let follow a million streams")
	return opened
}

func TestOpenReadsHoldBoundedMemoryAndGiveItBack(t *testing.T) {
	r := newRig(t, replica.DefaultLimits())
	var greedy []*client
	for opened := 1; opened > 0; {
		if len(greedy) == 12 {
			t.Fatal("there is no bound on all connections together")
		}
		greedy = append(greedy, r.connect())
		opened = openWideReads(greedy[len(greedy)-1])
	}
	if reply := r.connect().ask(&wire.ReadRequest{ID: 1, Streams: names(8), Until: wire.Forever}); code(reply) != wire.OK {
		t.Errorf("a small read got %+v", reply)
	}
	for _, c := range greedy {
		c.hangUp()
	}
	if opened := openWideReads(r.connect()); opened < 100 {
		t.Errorf("after they had all gone, a connection could open only %d reads", opened)
	}
}

func TestWaitingQueriesAndCancelledReadsAreChargedToTheirConnection(t *testing.T) {
	requests := map[string]func(*client){
		"queries": func(c *client) { c.send(&wire.CatalogRequest{ID: 1, Linearizable: true, Topics: make([]string, 8)}) },
		"cancelled reads": func(c *client) {
			c.send(&wire.ReadRequest{ID: 1, Linearizable: true})
			c.send(&wire.Cancel{ID: 1})
		},
	}
	for name, request := range requests {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, replica.DefaultLimits())
			greedy, modest := r.connect(), r.connect()
			for range 70_000 {
				request(greedy)
			}
			if reply := modest.ask(&wire.EndRequest{ID: 1, Linearizable: true}); code(reply) != wire.OK {
				t.Errorf("another connection's linearizable query got %+v", reply)
			}
			if !slices.ContainsFunc(greedy.replies, func(reply wire.Message) bool { return code(reply) == wire.Busy }) {
				t.Error("none was refused")
			}
		})
	}
}

func TestClosingReadsLeavesTheRestOfAWaitlist(t *testing.T) {
	const reads = 4
	for closed := range 1 << reads { // Each bit is a read.
		r := newRig(t, replica.DefaultLimits())
		c := r.connect()
		var wanted, woken []wire.RequestID
		for id := range wire.RequestID(reads) {
			c.ask(&wire.ReadRequest{ID: id + 1, Streams: []string{"s"}, Until: wire.Forever, Credit: 1 << 20})
		}
		for id := range wire.RequestID(reads) {
			if closed&(1<<id) != 0 {
				c.send(&wire.Cancel{ID: id + 1})
			} else {
				wanted = append(wanted, id+1)
			}
		}
		r.appendTo("s")
		for _, reply := range c.take(len(wanted)) {
			woken = append(woken, wire.ReplyID(reply))
		}
		slices.Sort(woken)
		if !slices.Equal(woken, wanted) {
			t.Errorf("reads %v were open, and %v were sent the entry", wanted, woken)
		}
	}
}

// makeHugeBlock gives a stream an index block of 65,536 pointers, which takes 3 MB decoded.
func (r *rig) makeHugeBlock(stream string) {
	huge := new(wire.AppendRequest)
	for range 1 << 16 {
		huge.Batches = append(huge.Batches, wire.StreamBatch{Stream: stream, Batch: wire.NewBatch(wire.Record{})})
		// An older log may hold an append with more batches than are now allowed. Check remembers its first verdict.
		huge.Check()
	}
	r.write(huge)
	for range 3 {
		r.appendTo(stream) // So that its pointers are packed.
	}
}

func TestOneTurnDecodesOnlyOneHugeIndexBlock(t *testing.T) {
	r, streams := newRig(t, replica.DefaultLimits()), names(4)
	for _, stream := range streams {
		r.makeHugeBlock(stream)
	}
	greedy := r.connect()
	for id, stream := range streams {
		greedy.send(&wire.ReadRequest{ID: wire.RequestID(id + 1), Streams: []string{stream}, Credit: 1})
	}
	if turns := r.until("each read has a message", func() bool { return len(greedy.replies) == len(streams) }); turns < len(streams) {
		t.Errorf("%d blocks were decoded in %d turns", len(streams), turns)
	}
}

func TestReadsThroughAHugeIndexBlockDoNotEachDecodeIt(t *testing.T) {
	r := newRig(t, replica.DefaultLimits())
	r.makeHugeBlock("s")
	r.appendTo("other")
	greedy, modest := r.connect(), r.connect()
	for id := range wire.RequestID(100) {
		greedy.send(&wire.ReadRequest{ID: id + 1, Streams: []string{"s"}, Credit: 1})
	}
	modest.send(&wire.ReadRequest{ID: 1, Streams: []string{"other"}, Credit: 1})
	if turns := r.until("the other read has a message", func() bool { return len(modest.replies) > 0 }); turns > 10 {
		t.Errorf("the other read waited for %d turns", turns)
	}
}

func TestUsersTakeTurnsHoweverManyReadsTheyHave(t *testing.T) {
	for _, cached := range []bool{true, false} {
		limits := replica.DefaultLimits()
		limits.CacheBytes = 1 << 20
		r := newRig(t, limits)
		r.appendTo("s")
		if !cached {
			for range 20 {
				r.write(lockstep.Append("", 0, "filler", make([]byte, 500_000)))
			}
		}
		greedy, modest := r.connectAs("mallory"), r.connectAs("bob")
		for id := range wire.RequestID(4000) {
			greedy.send(&wire.ReadRequest{ID: id + 1, Streams: []string{"s"}, Credit: 1})
		}
		modest.ask(&wire.ReadRequest{ID: 1, Streams: []string{"s"}, Credit: 1})
		if served := len(greedy.replies); served > 1000 {
			t.Errorf("cached %t: %d of one user's reads were served before another's only read", cached, served)
		}
	}
}

func TestTwoUsersCannotTakeAllOfTheMemoryForReads(t *testing.T) {
	r := newRig(t, replica.DefaultLimits())
	for _, greedy := range []string{"mallory", "trudy"} {
		for openWideReads(r.connectAs(greedy)) > 0 {
		}
	}
	if openWideReads(r.connectAs("alice")) == 0 {
		t.Error("a third user could open no wide read")
	}
}
