package replica

import (
	"time"

	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// An HTTP client gives a try up after a fixed time, and so does a proxy. The retry would wait behind every write that has come since,
// and be given up in its turn. While that takes too long, the client would never hear that anything was saved.
//
// So a node that already has the answer treats the retry as a linearizable read, which waits for no queue and no disk.

// recalls are the writes that are waiting for such a read, the oldest first.
type recalls struct {
	waiting []recall
	bytes   int
}

type recall struct {
	stretch
	read   raft.ReadTicket
	lateID string // For a request to open an ID. See proxy.TakeLateID.
}

const slowWrite = 125 * time.Millisecond

// recallsAppends reports whether writes are so slow that an append may be worth a look-up.
func (r *router) recallsAppends() bool {
	return r.node.WriteTime() >= slowWrite || r.proxying.CommitsOutlastIt()
}

// recallForClient makes the look-up only where writes are slow: for young connections, such as HTTP's, or for all while commits
// outlast proxies.
func (r *router) recallForClient(s *session, w stretch) bool {
	const youth = time.Second
	isImpatient := r.now-s.openedAt <= youth && r.node.WriteTime() >= slowWrite
	return r.recall(w, isImpatient)
}

// recallForRelay does it for a relay, which is not told how slow the replicas' disks are, and as a gateway has no state.
func (r *router) recallForRelay(w stretch) bool {
	return w.via.Node.IsRelay() && r.proxying.CommitsOutlastIt() && r.recall(w, false)
}

// recall reports whether it has taken the request.
func (r *router) recall(w stretch, isImpatient bool) bool {
	list := &r.writes.recalls
	worthLooking := isImpatient || r.proxying.CommitsOutlastIt()
	if !worthLooking && w.whole(0) == nil || !r.mayRecall() || list.bytes >= r.config.Limits.QueueBytes/4 {
		return false
	}
	lateID, known := "", false
	switch request := w.request().(type) {
	case *wire.AppendRequest:
		if worthLooking && request.Client != "" && !request.ToTopic {
			r.owner.reclaim()
			_, known = r.state.HoldsRetry(&request.Append)
		}
	case *wire.ClientRequest:
		if request.Action == wire.OpenID {
			lateID, known = r.proxying.TakeLateID(r.now, request.Owner)
		} else if request.Action == wire.LastSequence && r.proxying.CommitsOutlastIt() {
			r.owner.reclaim()
			_, known = r.state.LastSequence(request.Client)
		}
	}
	if !known {
		return false
	}
	list.waiting = append(list.waiting, recall{stretch: w, read: r.node.BeginRead(), lateID: lateID})
	list.bytes += w.size
	return true
}

func (r *router) mayRecall() bool {
	return r.node.Standing() == wire.Proven && r.node.Leader() != 0 && r.leaving == nil
}

// answerRecalls sends a write the usual way if it has no answer when its read is overdue. It may then have been overtaken,
// which does no harm: a retry of a saved append adds nothing, and nothing follows a request about an ID until that is answered.
func (r *router) answerRecalls() {
	list := &r.writes.recalls
	for len(list.waiting) > 0 {
		first := list.waiting[0]
		result, known := r.recalledResult(&first)
		if !known && r.mayRecall() && r.now-first.arrivedAt < r.config.Timing.ProxyTimeout {
			return
		}
		list.waiting[0], list.waiting = recall{}, list.waiting[1:]
		list.bytes -= first.size
		if known {
			result.LeaderTime, result.UseProxy = r.now-first.arrivedAt, r.wantsProxies()
			r.sendResults(first.stretch, result, nil) // Not by deliver, since it does not show that writes are being saved.
		} else {
			r.writes.queue.push(first.stretch)
		}
	}
}

func (r *router) recalledResult(waiting *recall) (result wire.Result, known bool) {
	if waiting.read > r.writes.readsSeen {
		return result, false
	}
	if r.owner.catchUp(); r.lags() {
		return result, false
	}
	if request, isAppend := waiting.request().(*wire.AppendRequest); isAppend {
		return r.state.HoldsRetry(&request.Append)
	}
	if waiting.lateID != "" {
		return wire.Result{Client: waiting.lateID}, r.state.IsUnused(waiting.lateID)
	}
	result.Sequence, known = r.state.LastSequence(waiting.request().(*wire.ClientRequest).Client)
	return result, known
}
