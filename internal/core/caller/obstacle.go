package caller

import (
	"fmt"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// obstacleTo explains to a person why a call has not succeeded so far.
func (c *Caller) obstacleTo(call *Call) *wire.Result {
	if call.obstacle != nil && call.obstacle.Code != wire.NotLeader && call.obstacle.Code != wire.Unknown {
		return call.obstacle
	}
	if _, isWrite := call.Request.(wire.Write); isWrite && c.route.peer != nil && c.route.full != nil {
		return c.route.full // It has been waiting behind an append in doubt, which waits for room.
	}
	return &wire.Result{Code: wire.Unavailable, Detail: c.describeWait(call)}
}

func (c *Caller) describeWait(call *Call) string {
	var failures []string
	var reached, candidates int
	for _, p := range c.peers {
		if call.Node != 0 && p.node != call.Node && c.config.Cluster != 0 {
			continue
		}
		candidates++
		if p.view != nil {
			reached++
		} else if p.failure != "" {
			failures = append(failures, fmt.Sprintf("%s (%s)", p.addr, p.failure))
		}
	}
	slices.Sort(failures)
	unreachable := ""
	if len(failures) > 0 {
		unreachable = "; cannot reach " + strings.Join(failures, ", ")
	}
	switch wait := c.clusterWait(); {
	case candidates == 0:
		return fmt.Sprintf("the cluster has no replica %d", call.Node)
	case reached == 0:
		return "no replica has answered" + unreachable
	case wait.Cause.HasMajority():
		return wait.String() + unreachable
	case call.query != nil && call.query.peer != nil:
		return fmt.Sprintf("replica %d has not answered", call.query.peer.node) + unreachable
	case call.query != nil:
		return "no replica is ready to answer readers" + unreachable
	case c.route.takesWrites(c.route.peer):
		return "the leader has not answered, and may have lost its majority" + unreachable
	}
	return "no leader was found, and electing one takes a majority of the replicas" + unreachable
}

// clusterWait is what the replicas last said of why they have no leader, unless one has named a leader of a later term.
func (c *Caller) clusterWait() wire.Wait {
	var waits []wire.Wait
	for _, p := range c.peers {
		overtakes := func(other *peer) bool {
			return other.view != nil && other.view.Leader != 0 && other.view.Term > p.view.Term
		}
		if p.view != nil && p.view.Wait.Cause != wire.NotWaiting && !slices.ContainsFunc(c.peers, overtakes) {
			waits = append(waits, p.view.Wait)
		}
	}
	return wire.ClusterWait(waits)
}
