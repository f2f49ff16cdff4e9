package replica

import (
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// Answer is the results of a stretch of one bundle. A door turns it into replies, off the replica's turn.
type Answer struct {
	Bundle   *wire.UserBundle
	From, To int
	// AtLeader says that this node leads. The door then counts its own time in Result.LeaderTime, since no other route avoids that.
	AtLeader bool

	Result wire.Result     // What they have in common.
	places []state.Outcome // One for each, or nil if the result says all.
}

// Reply makes the result of one of the bundle's writes, and returns its connection.
func (a *Answer) Reply(i int, result *wire.Result) Connection {
	sender := &a.Bundle.Senders[i]
	*result = a.Result
	result.ID = sender.ID
	if a.places != nil {
		result.Index, result.Offset = a.places[i-a.From].Index, a.places[i-a.From].Offset
	}
	return Connection(sender.Connection)
}

// AppendReplies is Reply for each write, for a driver that is in no hurry.
func (a *Answer) AppendReplies(replies []ToClient) []ToClient {
	for i := a.From; i < a.To; i++ {
		result := new(wire.Result)
		replies = append(replies, ToClient{Connection: a.Reply(i, result), Message: result})
	}
	return replies
}

// answer gives some writes the result that this node has decided.
func (r *router) answer(s stretch, result wire.Result) { r.answerPlaced(s, result, nil) }

func (r *router) answerPlaced(s stretch, result wire.Result, places []state.Outcome) {
	result.LeaderTime = r.now - s.arrivedAt
	result.UseProxy = r.wantsProxies()
	if result.Code.Saved() {
		baseline := r.node.Baseline()
		if s.isLocal() {
			r.writes.offload.Saved(s.size, result.LeaderTime, baseline.RoundTrip, baseline.Sync)
		} else {
			r.writes.offload.SavedForProxy(s.size, result.LeaderTime, baseline.RoundTrip, baseline.Sync)
		}
	}
	r.deliver(s, result, places)
}

// passOn gives a write the result that its proxy has for it.
func (r *router) passOn(s stretch, result wire.Result) {
	result.ProxyQueueTime += s.waited
	r.deliver(s, result, nil)
	r.writes.spend(s)
}

// deliver sends a result back along the way that its write came.
func (r *router) deliver(to stretch, result wire.Result, places []state.Outcome) {
	if to.via.Node.IsRelay() {
		r.proxying.KeepIDFromRelay(r.now, r.now-to.arrivedAt, &result)
	}
	if result.Code == wire.Busy && result.NoRow {
		r.leadersAge = max(r.leadersAge, result.Sequence)
	}
	if result.Code == wire.NotLeader || result.Code == wire.Unknown {
		leader := r.leader()
		result.Leader, result.LeaderAddr = leader.ID, leader.Addr
	}
	if result.Code.Saved() {
		r.writes.latency.savedAt = r.now
		r.writes.offload.Follow(result.UseProxy && !r.hasRelaysEnough())
	}
	// Writes that were given up count too, or a node that loses them all would look idle, and so fast.
	if result.Code.Saved() || result.Code == wire.Unknown {
		r.writes.latency.observe(r.now, r.now-to.arrivedAt)
	}
	r.sendResults(to, result, places)
}

func (r *router) sendResults(to stretch, result wire.Result, places []state.Outcome) {
	if r.takeOwnResult(to, result.Code) {
		return
	}
	answer := &Answer{Bundle: to.bundle, From: to.from, To: to.to, Result: result, places: places}
	switch {
	case to.bundle.Door != nil:
		answer.AtLeader = r.writes.planner != nil
		r.owner.prefaceAll(to.bundle.Senders[to.from:to.to], &answer.Result)
		r.replies = append(r.replies, ToClient{Answer: answer})
	case to.isLocal():
		for i := to.from; i < to.to; i++ {
			reply := new(wire.Result)
			r.owner.send(answer.Reply(i, reply), reply)
		}
	default:
		results := r.newResultsVia(to.via, to.len())
		for i := range results {
			answer.Reply(to.from+i, &results[i])
		}
	}
}
