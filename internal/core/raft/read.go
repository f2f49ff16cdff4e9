package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// ReadTicket stands for a linearizable read that is waiting. Later reads have tickets at least as high.
type ReadTicket uint64

// maxAnswers bounds the answers that wait for the log to reach them, and each member's queries at the leader.
const maxAnswers = 64

// reads is any replica's side of ReadIndex. A ticket is the least number of the next query, so a read never joins a query
// that left before it arrived. An answer covers every ticket up to its own.
type reads struct {
	wanted   ReadTicket
	asked    ReadTicket
	answered ReadTicket
	ready    ReadTicket
	retryAt  time.Duration
	answers  []wire.ReadIndexResponse
	dates    sendingTimes // Its queries' numbers. They follow the clock, so a reverted run does not use one again.
}

// BeginRead returns a ticket for a read that begins now.
func (n *Node) BeginRead() ReadTicket {
	n.reads.wanted = n.reads.asked + 1
	return n.reads.wanted
}

// ReadsReady is the highest ticket for which the log's committed part has every append acknowledged before it.
func (n *Node) ReadsReady() ReadTicket {
	r := &n.reads
	for len(r.answers) > 0 && r.answers[0].Commit.End <= n.log.Commit().End {
		if n.log.contradicts(r.answers[0].Commit) {
			break // This log is long enough, but has forked from the leader's. The leader's next probe stops this replica.
		}
		r.ready, r.answers = ReadTicket(r.answers[0].Number), r.answers[1:]
	}
	return r.ready
}

func (r *reads) answer(answer wire.ReadIndexResponse) {
	if r.dates.lacks(answer.Number, rememberedStamps) {
		return // It is for a query that a revert has made this run forget, and may be older than the reads that wait now.
	}
	if ticket := ReadTicket(answer.Number); ticket > r.answered && ticket <= r.asked {
		r.answered = ticket
		r.answers = append(r.answers[:min(len(r.answers), maxAnswers)], answer)
	}
}

func (r *reads) askAgain() { r.retryAt = 0 }

func (n *Node) askForReads() {
	r, source := &n.reads, n.Source()
	if r.answered >= r.wanted || source == 0 || r.asked >= r.wanted && n.now < r.retryAt {
		return
	}
	r.asked = max(r.asked+1, ReadTicket(n.now))
	r.dates.add(time.Duration(r.asked), rememberedStamps)
	r.retryAt = n.now + n.timers.Resend
	if l, leads := n.role.(*leader); leads {
		l.receiveQuery(n.config.ID, n.config.Incarnation, uint64(r.asked))
	} else {
		n.Send(source, &wire.ReadIndexRequest{Number: uint64(r.asked)})
	}
}

// query waits at the leader for a round of heartbeats that was sent after it arrived.
type query struct {
	from        wire.NodeID
	incarnation wire.Incarnation
	number      uint64
	round       uint64
}

func (l *leader) receiveQuery(from wire.NodeID, incarnation wire.Incarnation, number uint64) {
	if len(l.queries) < maxAnswers*len(l.members) {
		l.queries = append(l.queries, query{from, incarnation, number, l.round + 1})
	}
}

func (l *leader) confirmedRound() uint64 {
	return quorumValue(l, func(p *progress) uint64 { return p.round })
}

// confirmations are a follower's answers to heartbeats. One counts for reads only once the leader has committed all that the follower
// had acknowledged by then. A leader that was reverted with its memory may have committed that before, and told only its client.
type confirmations struct {
	counted uint64
	waiting []confirmation
}

type confirmation struct {
	round uint64
	acked wire.Position
}

func (c *confirmations) add(round uint64, acked wire.Position) {
	c.waiting = append(c.waiting[:min(len(c.waiting), maxAnswers)], confirmation{round, acked})
}

// mayHaveAcked bounds what any run of this follower has acknowledged to its leader. A restart forgets that, but the log does not.
func (f *follower) mayHaveAcked() wire.Position {
	if f.log.Last().Term != f.hard.Term {
		return f.ackedWritten // Nothing can have been committed on its word in this term, and its tail may not be the leader's.
	}
	return max(f.ackedWritten, f.storage.Written())
}

// latest is the last round that counts under a commit position.
func (c *confirmations) latest(commit wire.Position) uint64 {
	done := 0
	for ; done < len(c.waiting) && c.waiting[done].acked <= commit; done++ {
		c.counted = c.waiting[done].round
	}
	c.waiting = slices.Delete(c.waiting, 0, done)
	return c.counted
}

// readableRound is the last round whose queries may be answered.
func (l *leader) readableRound() uint64 {
	return quorumValue(l, func(p *progress) uint64 {
		if p.id == l.config.ID {
			return p.round
		}
		return p.confirmations.latest(l.log.Commit().End)
	})
}

// wantsRound keeps one round in flight while queries wait, so that a flood of reads shares few rounds.
//
// It also spaces them out while frames follow each other closely. A round wakes every replica twice, and a thousand reads a second
// would take a third of a core from the appends. The turns that those frames bring end the wait, so it needs no timer.
func (l *leader) wantsRound() bool {
	const busyFrames, roundsPerHeartbeat = 4, 10
	if len(l.queries) == 0 || l.queries[len(l.queries)-1].round <= l.round || l.confirmedRound() != l.round {
		return false
	}
	frames, _ := l.log.Uncommitted()
	lastRoundAt := l.heartbeatAt - l.timers.Heartbeat
	return frames < busyFrames || l.now >= lastRoundAt+l.timers.Heartbeat/roundsPerHeartbeat
}

func (l *leader) answerQueries() {
	// Until it has committed in its own term, a leader does not know how much earlier leaders committed. And while a
	// change is uncommitted, its majority is one of voters that may never be: reads wait for the one commit, as writes do.
	if len(l.queries) == 0 || !l.established() || l.changing() {
		return
	}
	for confirmed := l.readableRound(); len(l.queries) > 0 && l.queries[0].round <= confirmed; l.queries = l.queries[1:] {
		assert.That(l.log.Commit().Term == l.hard.Term && confirmed <= l.round, "a read is confirmed by a round of this leader's, once it has committed")
		q := l.queries[0]
		answer := wire.ReadIndexResponse{Number: q.number, Commit: l.log.commitTip()}
		if q.from == l.config.ID {
			l.reads.answer(answer)
		} else {
			l.SendTo(q.from, q.incarnation, &answer)
		}
	}
}

// Readers lists the followers and relays that a leader may send readers to: those that answer them, and are keeping up.
func (n *Node) Readers() (ids []wire.NodeID) {
	if l, leads := n.role.(*leader); leads {
		for _, p := range l.members {
			if p.id != n.config.ID && p.standing == wire.Proven && n.now-p.repliedAt < n.timers.ElectionTimeout &&
				p.match >= n.log.CacheStart() {
				ids = append(ids, p.id)
			}
		}
		ids = n.tree.WithRelays(ids, len(n.log.seats))
	}
	return ids
}

// Copied is how much of the committed log a leader knows a member to have. On any other node it is 0.
func (n *Node) Copied(id wire.NodeID) wire.Position {
	if l, leads := n.role.(*leader); leads {
		for _, p := range l.members {
			if p.id == id {
				return min(p.match, n.log.Commit().End)
			}
		}
	}
	return 0
}
