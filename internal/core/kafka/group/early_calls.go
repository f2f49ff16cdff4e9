package group

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// A call for a shard that is about to be loaded waits for that. So an election is hidden from the members of a group that stays
// where it is. Some clients would answer a refusal by joining again.
const (
	// loadPatience outlasts an election. After it calls are refused, since this node may be the one that is cut off.
	loadPatience = 1500 * time.Millisecond
	// earlyCallBytes is about what a waiting call holds beyond its request.
	earlyCallBytes = 256
)

// mustWait reports whether a call has been put off.
func (c *Coordinator) mustWait(call Call) bool {
	isLoading := c.now < c.missingSince+loadPatience && c.missing()&shardsNamed(call.Body) != 0
	if !isLoading && !c.awaitsFirstDeal(earlyCall{call, c.now}) {
		return false
	}
	if !c.reserve(call.User, call.Bytes+earlyCallBytes) {
		return false
	}
	c.early = append(c.early, earlyCall{call, c.now})
	return true
}

type earlyCall struct {
	Call
	arrivedAt time.Duration
}

// awaitsFirstDeal reports whether the client may have been sent here by a first deal that this replica has yet to see. If so, it finds out.
func (c *Coordinator) awaitsFirstDeal(call earlyCall) bool {
	if c.deal.AreSpread() || c.leader == 0 || c.confirmedAt > call.arrivedAt || shardsNamed(call.Body)&^c.dealt == 0 {
		return false
	}
	c.confirmDeal()
	return true
}

// serveEarlyCalls serves those that have nothing left to wait for, in the order that they came.
func (c *Coordinator) serveEarlyCalls() {
	c.early = slices.DeleteFunc(c.early, func(call earlyCall) bool {
		isDue := c.now >= call.arrivedAt+loadPatience || c.missing()&shardsNamed(call.Body) == 0 && !c.awaitsFirstDeal(call)
		if isDue {
			c.serve(call.Call)
		}
		return isDue
	})
}

func shardsNamed(request kmsg.Request) wire.ShardSet {
	switch request := request.(type) {
	case *kmsg.JoinGroupRequest:
		return shardsOf(request.Group)
	case *kmsg.SyncGroupRequest:
		return shardsOf(request.Group)
	case *kmsg.HeartbeatRequest:
		return shardsOf(request.Group)
	case *protocol.ResolvedHeartbeat:
		return shardsOf(request.Group)
	case *kmsg.LeaveGroupRequest:
		return shardsOf(request.Group)
	case *kmsg.OffsetCommitRequest:
		return shardsOf(request.Group)
	case *kmsg.TxnOffsetCommitRequest:
		return shardsOf(request.Group)
	case *kmsg.OffsetDeleteRequest:
		return shardsOf(request.Group)
	}
	return wire.AllShards // The rest are tools' requests, which may name thousands.
}

func shardsOf(group string) wire.ShardSet { return wire.ShardOfGroup(group).Alone() }
