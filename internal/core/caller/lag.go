package caller

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// This file takes a reader off a node that is slow, whatever the reason: its link, its processor, its disk or its source.
//
// Every Entries and Pong carries the leader's clock as the node sees it. A node's lag is the client's own time less that
// reading. It includes an unknown difference between two clocks, but that is the same for every node, so lags can be compared.
//
// A reader whose lag rises well above what is usual for it pings another node, its rival. It moves if the rival is much less
// late twice running. When the whole cluster is slow no rival wins, and the reader backs off and gets used to the lag.

// maxRivals is how many nodes a reader tries in turn. Two may be slow at once.
const maxRivals = 3

// lagWatch is the state of that comparison.
type lagWatch struct {
	term wire.Term
	// The least lag of any node, in the present period and the one before. Never stands for none.
	least, formerLeast time.Duration
	periodEndsAt       time.Duration
	// usualExcess is by how much the source's lag usually exceeds the least. A busy cluster's is larger, and more variable.
	usualExcess time.Duration

	suspect, rival *peer         // Nil between comparisons.
	roundAt        time.Duration // When the next round begins, or the present one did. Only later readings count.
	wins           int           // Rounds that this rival has won.
	losses         int           // Rivals that have lost since the lag was last normal.
	restUntil      time.Duration
	routineAt      time.Duration // When to compare anyway, in case the source has been slow from the first.
}

func (w *lagWatch) floor() time.Duration { return min(w.least, w.formerLeast) }

// isUnusual reports whether a lag is worth the connection that a comparison costs.
func (w *lagWatch) isUnusual(lag time.Duration) bool {
	tolerated := min(max(6*w.usualExcess, leastLagGain), urgentLagGain)
	return lag-w.floor() > tolerated
}

// learnUsual takes in a lag that stands for some time. The usual lag rises slowly, which leaves time to try every rival.
func (w *lagWatch) learnUsual(lag, span time.Duration) {
	change := min(lag-w.floor(), urgentLagGain) - w.usualExcess
	memory := usualLagRisesIn
	if change < 0 {
		memory = usualLagFallsIn
	}
	w.usualExcess += change * min(span, pingWhenQuiet) / memory
}

// noteClock takes in a node's reading of the leader's clock.
func (r *readSide) noteClock(p *peer, clock int64) {
	if clock == 0 {
		p.lagAt = longAgo
		return
	}
	w := &r.lag
	span := r.now - p.lagAt
	p.lag = r.now - time.Duration(clock)*time.Millisecond
	if p.node.IsRelay() {
		p.lag -= relayAllowance
	}
	p.lagAt = r.now
	if p.view != nil && p.view.Term > w.term { // Another leader has another clock.
		w.term = p.view.Term
		w.least, w.formerLeast = Never, Never
	}
	if r.now >= w.periodEndsAt {
		w.least, w.formerLeast = Never, w.least
		w.periodEndsAt = r.now + lagPeriod
	}
	w.least = min(w.least, p.lag)
	if p == r.source.peer {
		w.learnUsual(p.lag, span)
	}
}

// isLaterThanSource reports whether a node is known to be a worse source than the present one.
func (r *readSide) isLaterThanSource(p *peer) bool {
	own := r.source.peer.lag
	if r.source.peer.lagAt == longAgo {
		own = r.lag.floor()
	}
	return p.lagAt != longAgo && p.lag-leastLagGain/2 > own
}

// watchLag moves the comparison on.
func (r *readSide) watchLag() {
	w := &r.lag
	if slices.ContainsFunc(r.caller.queries, isStriped) {
		w.suspect, w.rival = nil, nil
		return // Its lag is mostly of its own making, and striping.go finds the slow nodes.
	}
	if slices.ContainsFunc(r.caller.queries, r.isHeavyReplay) {
		w.suspect, w.rival = nil, nil
		return // So is this one's, and another node would take seconds to read as far ahead.
	}
	if w.suspect != r.source.peer {
		w.suspect, w.rival = nil, nil
	}
	if w.suspect == nil {
		r.suspectSource()
	}
	if w.suspect == nil || !r.due(w.roundAt) {
		return
	}
	if w.rival.link == 0 && r.now < w.routineAt && !w.isUnusual(w.suspect.lag) {
		w.suspect, w.rival = nil, nil // It was a hiccup. Every reader felt that, and their handshakes would cause the next.
		return
	}
	w.routineAt = 0
	answered := true
	for _, p := range []*peer{w.suspect, w.rival} {
		if p.lagAt < w.roundAt {
			answered = false
			r.caller.visitAtLeisure(p)
		}
	}
	if answered {
		r.judgeRound()
	} else if r.due(w.roundAt + longestRound) {
		r.rivalLost()
	}
}

// suspectSource begins a comparison if one is called for.
func (r *readSide) suspectSource() {
	w, suspect := &r.lag, r.source.peer
	if suspect == nil || suspect.lagAt == longAgo || r.now < w.restUntil {
		return
	}
	if w.routineAt == 0 {
		w.routineAt = r.now + r.caller.jittered(routineEvery)
	}
	if !w.isUnusual(suspect.lag) && r.now < w.routineAt {
		w.losses = 0
		return
	}
	w.rival = r.spareSource(w.losses)
	if w.rival == nil {
		w.routineAt = 0
		r.rivalLost()
		return
	}
	w.suspect = suspect
	w.wins = 0
	// The wait lets a hiccup pass, and spreads the dials of all who felt it.
	w.roundAt = r.now + r.caller.jittered(roundEvery/2)
}

func (r *readSide) judgeRound() {
	w := &r.lag
	gain, excess := w.suspect.lag-w.rival.lag, w.suspect.lag-w.floor()
	if r.rank(w.rival) != following || gain < max(leastLagGain, excess*2/3) {
		r.rivalLost()
		return
	}
	w.wins++
	// For a small gain only some leave in each round, since the rest may then be served in time.
	convinced := w.wins >= 2 && time.Duration(r.caller.random.Int64N(int64(sureLagGain))) < gain
	if !convinced && gain < urgentLagGain {
		w.roundAt = r.now + roundEvery
		r.due(w.roundAt)
		return
	}
	w.suspect.slowUntil = r.now + r.caller.jittered(avoidSlowFor)
	r.source.peer = w.rival
	w.suspect, w.rival = nil, nil
	w.restUntil = max(w.restUntil, r.now+roundEvery)
}

func (r *readSide) rivalLost() {
	w := &r.lag
	w.suspect, w.rival = nil, nil
	w.restUntil = r.now + r.caller.jittered(min(roundEvery<<min(w.losses, 8), longestLagBackoff))
	w.losses++
}

// spareSource returns a node that might be read from and is not: the first in this client's order, after skipping some.
func (r *readSide) spareSource(skip int) *peer {
	var spare []*peer
	for _, p := range r.caller.peers {
		if p != r.source.peer && r.mayBecomeSource(p) {
			spare = append(spare, p)
		}
	}
	if len(spare) == 0 {
		return nil
	}
	return spare[skip%min(len(spare), maxRivals)]
}

// jittered is between once and twice a span.
func (c *Caller) jittered(span time.Duration) time.Duration {
	return span + time.Duration(c.random.Int64N(int64(span)))
}
