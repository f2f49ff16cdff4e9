package replica_test

import (
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// distantCluster has a round trip of 150 ms, and has saved number 1 of the client "me".
func distantCluster(t *testing.T) (c *lockstep.Cluster, leader, follower *lockstep.Member) {
	c = &lockstep.Cluster{Transit: 75 * time.Millisecond}
	for id := range wire.NodeID(3) {
		devices, config := store.Devices{Disk: disk.New(uint64(id))}, configFor(id+1)
		check(t, replica.Found(devices.Disk, config.Cluster, config.Node, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
		check(t, c.Start(config, devices))
	}
	check(t, c.Wait(8*time.Second))
	_, err := c.Write(lockstep.Append("me", 1, "s", []byte("one")))
	check(t, err)
	check(t, c.Wait(time.Second))
	leaderID := c.Members[0].Status().Leader
	return c, c.Members[leaderID-1], c.Members[leaderID%3]
}

// tryOnce is like an HTTP request with a timeout of half a second. It returns nil if that passes.
func tryOnce(t *testing.T, c *lockstep.Cluster, at *lockstep.Member, value string) *wire.Result {
	const id = 1000
	request := lockstep.Append("me", 1, "s", []byte(value))
	request.ID = id
	at.Connect()
	at.Submit(request)
	check(t, c.Wait(500*time.Millisecond))
	for _, result := range at.Results() {
		if result.ID == id {
			return result
		}
	}
	return nil
}

func TestARetryOfASavedAppendDoesNotWaitBehindOtherWrites(t *testing.T) {
	t.Parallel()
	for _, atLeader := range []bool{true, false} {
		c, leader, entry := distantCluster(t)
		if atLeader {
			entry = leader
		}
		for range 3000 { // As after an outage.
			entry.Connect()
			entry.Submit(lockstep.Append("", 0, "s", make([]byte, 8000)))
		}
		if result := tryOnce(t, c, entry, "one"); result == nil || result.Code != wire.OK || !result.Repeat {
			t.Errorf("the retry was answered %+v (at the leader: %t)", result, atLeader)
		}
	}
}

func TestARetryOfAnErrandThatIsDoneDoesNotWaitBehindOtherWrites(t *testing.T) {
	t.Parallel()
	c, _, follower := distantCluster(t)
	follower.HoldsTickets = true
	try := func(ticket wire.Ticket) (answer wire.Result) {
		const id = 1000
		follower.Connect()
		follower.Submit(&wire.TopicRequest{Route: wire.Route{ID: id}, Ticket: ticket, Name: "t", Partitions: 1})
		check(t, c.Wait(600*time.Millisecond))
		for _, result := range follower.Results() {
			if result.ID == id {
				answer = *result
			}
		}
		return answer
	}
	ticket := *try(wire.Ticket{}).Ticket
	first := try(ticket)
	for range 3000 {
		follower.Connect()
		follower.Submit(lockstep.Append("", 0, "s", make([]byte, 8000)))
	}
	ticket.InDoubt = true
	if retry := try(ticket); first.Sequence == 0 || !retry.Repeat || retry.Sequence != first.Sequence {
		t.Errorf("the first try got %+v, and the retry %+v", first, retry)
	}
}

func TestOnlyATrueAndCurrentRetryIsCalledSaved(t *testing.T) {
	t.Parallel()
	c, leader, follower := distantCluster(t)
	if result := tryOnce(t, c, follower, "other"); result == nil || result.Code != wire.SequenceConflict {
		t.Errorf("other contents were answered %+v", result)
	}

	leader.Submit(&wire.ClientRequest{Route: wire.Route{ID: 1}, Action: wire.RetireID, Client: "me"})
	check(t, c.Until(func() bool { return len(leader.Results()) > 0 }))
	if result := tryOnce(t, c, follower, "one"); result != nil && result.Code.Saved() {
		t.Error("a follower that had yet to hear that the ID was retired called the retry saved")
	}
}

// A request that waits for a late ID goes to the queue if it gets none, and a follower could not pass one of this size on.
func TestALateIDLetsNoOversizedRequestIn(t *testing.T) {
	t.Parallel()
	s := newProofSite(t)
	s.restart(0)
	for _, m := range s.Members {
		m.KeepLateID("~1")
	}
	results, err := s.Write(&wire.ClientRequest{Action: wire.OpenID, Client: strings.Repeat("x", wire.MaxMessageBytes-64)})
	check(t, err)
	if results[0].Code != wire.TooLarge {
		t.Errorf("it is answered with %v", results[0].Code)
	}
}
