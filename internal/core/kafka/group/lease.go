package group

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// A replica that lags shows an old deal. So a coordinator with members keeps confirming it by linearizable reads, and a heartbeat
// waits while the last of those is too old. To refuse it would send sound members away whenever the cluster is slow.

// leasePatience is how long it may wait.
const leasePatience = 4 * time.Second

type waitingHeartbeat struct {
	Call
	group     string
	arrivedAt time.Duration
}

func (c *Coordinator) confirmDeal() {
	if c.confirming {
		return
	}
	c.confirming = true
	c.consult(&wire.CatalogRequest{Linearizable: true}, func(catalog *wire.Catalog) {
		if c.confirming = false; catalog != nil {
			c.follow(catalog)
			c.serveHeartbeats()
		}
	})
}

// awaitsLease reports whether a call has been put off.
func (c *Coordinator) awaitsLease(call Call) bool {
	var name, id string
	switch request := call.Body.(type) {
	case *kmsg.HeartbeatRequest:
		name, id = request.Group, request.MemberID
	case *protocol.ResolvedHeartbeat:
		name, id = request.Group, request.MemberID
	}
	g := c.groups[name]
	if g == nil || c.now-c.confirmedAt <= c.dealLifeFor(name, id) || c.mayHaveBeenReplaced(name, id) {
		return false
	}
	if at := slices.IndexFunc(g.members, func(m *member) bool { return m.id == id }); at >= 0 {
		g.members[at].heardAt = c.now
	}
	if c.reserve(call.User, call.Bytes+earlyCallBytes) {
		c.heartbeats = append(c.heartbeats, waitingHeartbeat{call, name, c.now})
	} else {
		disownHeartbeat(call)
	}
	c.confirmDeal()
	return true
}

func (c *Coordinator) serveHeartbeats() {
	c.heartbeats = slices.DeleteFunc(c.heartbeats, func(waiting waitingHeartbeat) bool {
		switch {
		case c.confirmedAt >= waiting.arrivedAt || c.groups[waiting.group] == nil:
			if !c.mustWait(waiting.Call) {
				c.serve(waiting.Call)
			}
		case c.now >= waiting.arrivedAt+leasePatience:
			disownHeartbeat(waiting.Call)
		default:
			c.confirmDeal()
			return false
		}
		return true
	})
}

func disownHeartbeat(call Call) {
	if request, isClassic := call.Body.(*kmsg.HeartbeatRequest); isClassic {
		call.Answer(&kmsg.HeartbeatResponse{Version: request.Version, ErrorCode: protocol.NotCoordinator})
	} else {
		refuseHeartbeat(call, protocol.NotCoordinator, "")
	}
}
