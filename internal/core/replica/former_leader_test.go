package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// A busy leader has held a backlog for most of five seconds. It hears of its successor in the same message that deposes it,
// so it can forward at once, and all that it forwards is lost.
func TestAFormerLeaderDoesNotAddAProxysTimeoutToALongWait(t *testing.T) {
	t.Parallel()
	const backlog, heldFor, answerWithin = 400, 4500 * time.Millisecond, 5 * time.Second
	c := &lockstep.Cluster{Transit: 20 * time.Millisecond}
	members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	for _, member := range members {
		directory, config := disk.New(uint64(member.ID)), configFor(member.ID)
		config.Limits.FrameBytes, config.Limits.UncommittedBytes = wire.BlockBytes, wire.BlockBytes
		check(t, replica.Found(directory, config.Cluster, member.ID, members))
		check(t, c.Start(config, store.Devices{Disk: directory}))
	}
	_, err := c.Write(lockstep.Append("", 0, "s", nil))
	check(t, err)
	leader := c.Members[slices.IndexFunc(c.Members, func(m *lockstep.Member) bool { return m.Status().Role == wire.Leader })]
	former := leader.Status().Node

	unanswered := map[wire.RequestID]bool{}
	for id := wire.RequestID(1); id <= backlog; id++ {
		request := lockstep.Append("", 0, "s", make([]byte, wire.BlockBytes))
		request.ID = id
		leader.Submit(request)
		unanswered[id] = true
	}
	check(t, c.Wait(heldFor))

	isDeaf, forwarded := false, 0
	c.Alter = func(envelope *wire.Envelope) {
		const nobody = 9
		switch body := envelope.Body.(type) {
		case *wire.TimeoutNow:
			isDeaf = true
		case *wire.Heartbeat:
			isDeaf = isDeaf && envelope.From == former
		case *wire.Forward:
			if len(body.Bundle) > 0 {
				for _, part := range body.Open(envelope.From).Parts {
					forwarded += part.Len()
				}
				envelope.To = nobody
			}
		}
		if isDeaf && envelope.To == former {
			envelope.To = nobody
		}
	}
	leader.Connect() // These two do not wait behind the backlog.
	leader.Submit(&wire.HandoverRequest{Route: wire.Route{ID: backlog + 1}, To: former%3 + 1})
	check(t, c.Until(func() bool { return isDeaf }))
	fresh := lockstep.Append("", 0, "s", nil)
	fresh.ID = backlog + 2
	leader.Submit(fresh)
	check(t, c.Wait(answerWithin-heldFor-100*time.Millisecond))

	refused := 0
	for _, result := range leader.Results() {
		if unanswered[result.ID] && result.Code != wire.OK {
			refused++
		}
		delete(unanswered, result.ID)
	}
	if len(unanswered) > 0 {
		t.Fatalf("%d writes are still unanswered", len(unanswered))
	}
	if leader.Status().Role == wire.Leader || refused == 0 {
		t.Fatalf("the replica is %v and has refused %d writes, so the test shows nothing", leader.Status().Role, refused)
	}
	if forwarded != 1 {
		t.Errorf("%d writes were forwarded, and only the fresh one should have been", forwarded)
	}
}
