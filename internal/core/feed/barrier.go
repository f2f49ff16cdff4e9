package feed

import (
	"time"

	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// barrierWork is about what it costs to start a request that has waited at a barrier.
const barrierWork = 8

// barrier holds a request back until this replica has every append that was acknowledged before it arrived.
type barrier struct {
	reader   *Reader
	ticket   raft.ReadTicket
	deadline time.Duration
	then     func(refusal *wire.Result)
}

// whenCurrent calls then with nil once the request may be answered, or else with a refusal.
func (f *Feed) whenCurrent(reader *Reader, linearizable bool, then func(refusal *wire.Result)) {
	switch {
	case f.node.Standing() != wire.Proven:
		then(f.notCurrent("this replica has not caught up since it started"))
	case !linearizable:
		then(nil)
	case isCutOff(f):
		then(f.notCurrent("this replica cannot confirm with a majority that it is current"))
	default:
		if refusal := f.reserve(reader, barrierBytes); refusal != nil {
			then(refusal)
			return
		}
		f.barriers = append(f.barriers, barrier{reader, f.node.BeginRead(), f.now + f.config.Patience, then})
	}
}

// isCutOff reports whether it is no mere election that leaves this node without a leader. To wait would then only keep clients from
// the nodes that can answer. See journal/decisions/kafka/kafka-steering.md.
func isCutOff(f *Feed) bool {
	if uplink := f.node.Tree().Uplink(); uplink != nil {
		return uplink.Leader() == 0 && uplink.Lag() > f.config.Patience && !uplink.SourceIsFit()
	}
	return f.node.Leader() == 0 && !f.node.Roster.MajorityInTouch()
}

// barrierDue reports whether the oldest barrier has been confirmed or has timed out.
func (f *Feed) barrierDue() bool {
	return len(f.barriers) > 0 && (f.barriers[0].ticket <= f.node.ReadsReady() || f.barriers[0].deadline <= f.now)
}

func (f *Feed) passBarriers() {
	for work := 0; work < turnWork && f.barrierDue(); work += barrierWork {
		b := f.barriers[0]
		f.barriers[0] = barrier{}
		f.barriers = f.barriers[1:]
		f.free(b.reader, barrierBytes)
		if b.ticket <= f.node.ReadsReady() {
			b.then(nil)
		} else {
			b.then(f.notCurrent("this replica cannot confirm with a majority that it is current"))
		}
	}
}

// notCurrent is a refusal, with the deeper reason if the whole cluster is waiting.
func (f *Feed) notCurrent(detail string) *wire.Result {
	if wait, _ := f.node.Wait(); wait.Cause.HasMajority() {
		detail += ": " + wait.String()
	}
	return &wire.Result{Code: wire.Unavailable, Detail: detail}
}
