package proxy

import (
	"time"

	"tideline/internal/core/wire"
)

// longestAllowance is the most that is added to Config.Timeout for a slow leader. With the wait in the node's own queue, a
// write must still be answered within five seconds, however distant the sites are.
const longestAllowance = 1800 * time.Millisecond

// answerBy is those five seconds, less a margin.
const answerBy = 4600 * time.Millisecond

// longestCommit bounds the wait of an append with no number, which is not held to that.
const longestCommit = time.Minute

// Receive passes on the results that a node has sent.
func (p *Proxy[Ticket]) Receive(now time.Duration, from Run, results []wire.Result) {
	p.noteLeaderTime(now, results)
	if from != p.upstream {
		return // Whatever was sent there has been answered as unknown.
	}
	for _, result := range results {
		if result.ID == p.timedOut.id && result.ID != 0 {
			p.window.MeasureLate(now - p.timedOut.sentAt)
			p.timedOut.id = 0
		}
		p.late.receive(now, &result)
		write := p.find(result.ID)
		if write == nil {
			continue
		}
		if write.answered {
			continue
		}
		if !result.Code.Retriable() {
			p.failingAt = 0
			p.window.Measure(now, write.flight)
			p.countMissedTime(now, write, result.LeaderTime)
		}
		if result.Code == wire.Unknown {
			p.lostAt = now
		}
		p.finish(write, result)
	}
	p.dropAnswered()
	if p.failingAt == 0 && !p.Idle() {
		p.failingAt = now
	}
}

// noteLeaderTime learns of the leader's queue even from results that come too late, or by a route that has been left. A relay
// leaves an upstream at the first timeout, so it would otherwise give up every write for as long as that queue was long.
func (p *Proxy[Ticket]) noteLeaderTime(now time.Duration, results []wire.Result) {
	for i := range results {
		if !results[i].Code.Retriable() {
			p.leaderTime, p.leaderTimeAt = results[i].LeaderTime, now
		}
	}
}

// countMissedTime keeps a slow clock from putting off the timeout of a lost write. If a write has spent far longer at the leader than
// it has been away by this clock, those that it overtook have waited that long too. Flights that overlap count only once.
func (p *Proxy[Ticket]) countMissedTime(now time.Duration, decided *forwarded[Ticket], leaderTime time.Duration) {
	away := now - decided.flight.SentAt
	if leaderTime <= 2*away || decided.flight.SentAt <= p.correctedAt {
		return
	}
	p.correctedAt = now
	for i := 0; p.inFlight[i].id != decided.id; i++ {
		p.inFlight[i].missed += leaderTime - away
	}
}

// Expire answers the writes whose results are overdue.
//
// "Unknown" lets a client try again elsewhere, but an append with no number has only this try. So while a majority's disks make
// commits longer than the timeout, it is given as long as they take.
func (p *Proxy[Ticket]) Expire(now time.Duration) {
	if now-p.leaderTimeAt > p.config.Timeout+longestAllowance {
		p.leaderTime = 0
	}
	for ; p.overdue < len(p.inFlight); p.overdue++ {
		write := &p.inFlight[p.overdue]
		if write.answered {
			continue
		}
		if now-write.flight.SentAt+write.missed < p.timeout(write.flight.Ahead+write.flight.Bytes) {
			break
		}
		if !p.awaitsSlowCommit(now, write) {
			p.timeOut(now, write)
		}
	}
	p.dropAnswered()
	for p.overdue > 0 && !p.awaitsSlowCommit(now, &p.inFlight[0]) {
		p.timeOut(now, &p.inFlight[0])
		p.dropAnswered()
	}
}

func (p *Proxy[Ticket]) awaitsSlowCommit(now time.Duration, write *forwarded[Ticket]) bool {
	return write.unnumbered && now-write.flight.SentAt < min(p.overlongCommit(), longestCommit)
}

func (p *Proxy[Ticket]) timeOut(now time.Duration, write *forwarded[Ticket]) {
	p.lostAt = now
	p.watchForLateResult(now, write)
	if write.opensID && p.CommitsOutlastIt() {
		p.late.await(write.id)
	}
	const why = "the leader has not answered the node that took the write"
	p.finish(write, wire.Result{Code: wire.Unknown, Detail: why, CommitTime: p.overlongCommit()})
}

// watchForLateResult remembers a write that is being given up, unless an earlier one may still be answered. If
// each took the last one's place, then under a steady load no late result would ever be recognised.
func (p *Proxy[Ticket]) watchForLateResult(now time.Duration, write *forwarded[Ticket]) {
	if p.timedOut.id == 0 || now-p.timedOut.sentAt > p.config.Timeout+longestAllowance {
		p.timedOut.id = write.id
		p.timedOut.sentAt = write.flight.SentAt
	}
}

// timeout allows for the latency so far, or the path's if none has been measured, and for sending this many bytes over a slow link. The allowance for latency is
// capped: a lost write holds up its client and part of the window until it times out, and a latency that was measured
// during a fault must not keep appends from resuming after it.
func (p *Proxy[Ticket]) timeout(bytes int) time.Duration {
	const timePerByte = 150 * time.Nanosecond
	allowance := min(max(2*p.window.Latency(), p.window.PathTime(), p.leaderTime), longestAllowance)
	return max(p.config.Timeout+allowance+time.Duration(bytes)*timePerByte, p.slowCommitTime())
}

// slowCommitTime is how long a commit may take at present. To give up sooner would only have every write sent twice. But together
// with its wait in the node's own queue, it must be answered within five seconds.
func (p *Proxy[Ticket]) slowCommitTime() time.Duration {
	longest := answerBy - max(p.queued[0], p.queued[1])
	if p.commitsWaiting {
		return longest
	}
	return min(4*p.syncTime, longest) // A write waits for one sync and then for its own, and they vary by as much again.
}

// overlongCommit is how long a commit may take, if the disks alone make that longer than any write is waited for. Otherwise it
// is 0. It tells the client that another try through a proxy may fare no better.
func (p *Proxy[Ticket]) overlongCommit() time.Duration {
	if 4*p.syncTime <= answerBy {
		return 0
	}
	return 4 * p.syncTime
}

// CommitsOutlastIt reports whether the disks alone may make a commit longer than any write is waited for.
func (p *Proxy[Ticket]) CommitsOutlastIt() bool { return p.overlongCommit() != 0 }

// NoteQueued says how long the write that is being added has waited at this node.
func (p *Proxy[Ticket]) NoteQueued(now, waited time.Duration) {
	if now-p.queuedSince > answerBy {
		p.queued, p.queuedSince = [2]time.Duration{0, p.queued[0]}, now
	}
	p.queued[0] = max(p.queued[0], waited)
}

// Failing reports whether the upstream has lately lost a write, or has gone a whole timeout without deciding any. One that
// loses only some is failing too, since each loss stalls a client for a timeout.
func (p *Proxy[Ticket]) Failing(now time.Duration) bool {
	lostLately := p.lostAt != 0 && now-p.lostAt <= p.config.Timeout
	return lostLately || p.failingAt != 0 && now-p.failingAt >= p.timeout(p.window.InFlight())
}

// Waited is how long the oldest unanswered write has been in flight.
func (p *Proxy[Ticket]) Waited(now time.Duration) time.Duration {
	if p.Idle() {
		return 0
	}
	return now - p.inFlight[0].flight.SentAt
}

func (p *Proxy[Ticket]) finish(write *forwarded[Ticket], result wire.Result) {
	write.answered = true
	p.window.Release(write.flight)
	p.answer(write.ticket, result)
}

func (p *Proxy[Ticket]) dropAnswered() {
	for len(p.inFlight) > 0 && p.inFlight[0].answered {
		p.inFlight = p.inFlight[1:]
		p.firstID++
		p.overdue = max(p.overdue-1, 0)
	}
}
