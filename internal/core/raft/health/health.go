// Package health decides whether a replica still trusts its leader.
//
// It cannot affect safety. It sees only durations and byte counts, imports nothing but the timers, and its one output is
// an opinion. Raft is safe whenever elections are held, so a wrong opinion costs time and nothing else. One replica's
// opinion costs not even that: a leader is replaced only when a majority distrusts it.
//
// # The measure
//
// Each replica sends the leader a probe several times a second. The leader answers it as it would a write that adds
// nothing: once it is taking writes, and all that it had when the probe came is committed. The leader's delay is the time
// since the latest answered probe was sent. Silence, lost messages of any kind, a slow link, a starved processor, a full
// disk and an endless handover all show up in that one number, and it is read from the follower's own clock.
//
// The delay is compared with a [Baseline]: what a leader would need if it were placed as this replica is. A leader is
// distrusted at once if its delay exceeds the timers' Patience, and after SlowPatience if it is merely much slower.
//
// # Load
//
// An overloaded leader is late too, and the next one would be just as late. So time spent in a queue is not held against a
// leader that is replicating about as much as any leader lately has, or that is waiting for a majority's slow disks. What
// is still held against it is a round trip, a disk or a processor that is much slower than the majority's, by more than the
// length of its [Turns] explains.
package health

import (
	"time"

	"tideline/internal/core/base/timing"
)

const (
	// margin is how much slower than twice the baseline a leader must be before that counts.
	margin = 25 * time.Millisecond
	// diskMargin is added for a disk, whose times vary more, and which delays no commit until it is far behind.
	diskMargin = 50 * time.Millisecond
	// unexplainedMargin is added when nothing points to the leader as the cause. It may then be a broken follower, whose
	// writes take the others longer to get.
	unexplainedMargin = 125 * time.Millisecond
	// slowSync is the time for a write and its sync from which the disks, and not the leader, are taken to be the limit.
	slowSync = 25 * time.Millisecond
	// recoveryFactor is how many times longer a leader needs to regain trust than to lose it. One that is late by fits is
	// thus found out too, and followers that see different fits distrust it at the same time.
	recoveryFactor = 4
	// queuesAhead is how many queues a probe may have to wait in: the link to the leader, its log, and the link back.
	queuesAhead = 3
)

// Baseline is what it takes a replica to get a write onto a majority.
type Baseline struct {
	RoundTrip      time.Duration // The least of the latest.
	UsualRoundTrip time.Duration // Their median, which includes waiting for the network and for a processor.
	Sync           time.Duration
	LossRate       LossRate
	Stalled        StallShare
	Hiccup         time.Duration // Every step of a write may wait this long for a processor.
}

// Limit is the longest latency that is not much slower than the baseline. A write takes two round trips by way of a
// follower, and may wait for one sync before its own begins.
func (b Baseline) Limit() time.Duration {
	return 2*(b.RoundTrip+b.Sync) + timing.StepsOfAWrite*b.Hiccup + margin
}

// IsFarSlowerDisk reports whether a disk that takes this long is slower than a majority's by more than sharing a load explains.
func (b Baseline) IsFarSlowerDisk(sync time.Duration) bool {
	return sync > max(b.Limit()+diskMargin, 8*b.Sync)
}

// IsDistant reports whether the usual round trip to a replica is much longer than that to a majority.
func (b Baseline) IsDistant(usual time.Duration) bool {
	stalled := b.Hiccup * time.Duration(b.Stalled) / 100 // Rare stalls do not show in a median.
	return usual > 2*(b.UsualRoundTrip+stalled)+margin
}

// Observation is what a replica knows about its leader at one moment.
type Observation struct {
	Baseline Baseline
	// Replaceable says that a majority has room and reliable links, so that another leader could do better.
	Replaceable bool
	// Starting says that the leader has yet to commit in its term. It takes no writes until then, so it has no load.
	Starting bool
	// Dispensable says that a long stall has ended in this leader's election, that it is far from a sound majority, and that this
	// replica has all of the log that it won with. It would be replaced for its distance anyway, and promise 5 has no time left for that.
	Dispensable bool
	// SparedUntil is the moment up to which the leader's delay is put down to links that are all slow. Unlike an answer, that can be taken back.
	SparedUntil time.Duration
	// Full says that the leader's disk is full. It may still be busy with groups' offsets and with refusals, but that is no load.
	Full bool
	// UsualRoundTrip is that of the peer statuses to the leader, and Lossy says that some have lately been late or lost.
	UsualRoundTrip time.Duration
	Lossy          bool
	// LossRate is the share of packets that the link to the leader is known to be losing.
	LossRate LossRate
	// Stalled is how much of the time the leader says that it does not run.
	Stalled StallShare
	// KeepsFreezing says that it stalls again and again for longer than it may be silent, and that a majority does not. Their own
	// stalls may make the links look too unreliable for another leader, and keep them from finding it silent at the same time.
	KeepsFreezing bool
	// TurnTime is the leader's Turns.Usual.
	TurnTime time.Duration
	// Backlogged says that writes are queueing at the leader.
	Backlogged bool
	// Every commit takes the leader's round trip to a majority, and the slowest sync in that majority. These may be worse than
	// the baseline, if the leader cannot reach the best replicas.
	QuorumRoundTrip, QuorumSync time.Duration
	// DiskLag is how long after a majority's disks the leader's own has the same frames.
	DiskLag time.Duration

	// ReplicatedBytes counts what this leader has got onto a majority.
	ReplicatedBytes uint64
	// LogEnd is the end of the leader's log, and Settled how much of it is committed and has reached this replica.
	LogEnd, Settled uint64
}

// Monitor is one replica's opinion of its leader.
type Monitor struct {
	loadBytes  uint64
	throughput throughput
	leader     record
}

// NewMonitor makes a monitor that never puts a delay down to load unless the leader replicates this many bytes in 0.6 s.
func NewMonitor(loadBytes int) Monitor { return Monitor{loadBytes: uint64(loadBytes)} }

// record is what is known about the present leader.
type record struct {
	servedAsOf time.Duration // When the latest answered probe was sent.
	answeredAt time.Duration // When the latest answer or result came.
	excusedAt  time.Duration // The delay up to this moment is put down to load.

	queueEnd uint64 // Where the work ahead of the next answer ends.
	queues   int    // How many queues the next answer has been allowed to wait in.

	observedAt time.Duration
	busy       bool
	late       bool
	lateFor    time.Duration // Grows while the leader is late, and shrinks slowly while it is not.
	distrusted bool
}

// Follow begins the record of a new leader.
func (m *Monitor) Follow(now time.Duration) {
	m.leader = record{servedAsOf: now, answeredAt: now, observedAt: now}
	m.throughput.changeLeader(now)
}

// Answered takes the answer to a probe that was sent at a moment.
func (m *Monitor) Answered(now, sentAt time.Duration) {
	r := &m.leader
	if sentAt <= r.servedAsOf || sentAt > now {
		return
	}
	r.servedAsOf = sentAt
	m.Replied(now)
}

// Replied takes note of any result from the leader. Under load this replica's own writes may be what its probes wait behind.
func (m *Monitor) Replied(now time.Duration) {
	r := &m.leader
	r.answeredAt = now
	r.queueEnd = 0
	r.queues = 0
}

// CatchingUp counts as an answer. It is for a leader that cannot answer until a majority has caught up with its log, and
// that is seen to be delivering it.
func (m *Monitor) CatchingUp(now time.Duration) { m.Answered(now, now) }

// Observe brings the opinion up to date.
func (m *Monitor) Observe(now time.Duration, timers *timing.Timers, o Observation) {
	r := &m.leader
	patience := timers.Patience + 2*o.Baseline.Sync
	m.throughput.observe(now, o.ReplicatedBytes)
	diskBound := o.Baseline.Sync >= slowSync && now-m.throughput.movedAt < patience
	leastLoad := m.loadBytes
	if o.Backlogged && o.TurnTime >= timers.Heartbeat/8 {
		leastLoad = 1 // Writes that are costly enough fill a thread with few bytes.
	}
	loaded := !o.Full && (diskBound || !o.Starting && m.throughput.nearPeak(leastLoad, o.Lossy))
	r.busy = loaded && now-m.throughput.movedAt < 2*timers.PeerStatus

	// A probe's delay is expected to reach this just before the next answer comes.
	expected := timers.PeerStatus + o.Baseline.Limit()
	if loaded {
		r.excusedAt = max(r.excusedAt, r.answeredAt)
		if now-r.answeredAt > expected && r.waitsInQueue(o) {
			r.excusedAt = max(r.excusedAt, m.throughput.movedAt)
		}
	}
	delay := now - max(r.servedAsOf, r.excusedAt, o.SparedUntil)

	// Answers that keep coming show progress, so far-apart replicas have two more round trips for each.
	silence := now - max(r.answeredAt, r.excusedAt, o.SparedUntil)
	failed := o.Dispensable || silence > patience || delay > patience+2*o.Baseline.RoundTrip

	if !o.Lossy {
		expected += unexplainedMargin + 2*o.Baseline.RoundTrip
	}
	slow := !loaded && now-max(r.servedAsOf, o.SparedUntil) > expected
	// Peer statuses have a connection of their own, and every replica writes the same bytes. So load explains no more of the rest
	// than the wait for the leader's thread: for one turn to end, and for the one that answers.
	var threadWait time.Duration
	if loaded {
		threadWait = 2 * o.TurnTime
	}
	distant := o.Baseline.IsDistant(max(o.UsualRoundTrip, o.QuorumRoundTrip) - threadWait)
	losing := o.LossRate.IsFarAbove(o.Baseline.LossRate)
	slowDisk := max(o.DiskLag-threadWait, o.QuorumSync) > o.Baseline.Limit()+diskMargin
	starved := o.Stalled.IsFarAbove(o.Baseline.Stalled) && threadWait < longStep
	r.late = o.Replaceable && (slow || distant || slowDisk || losing || starved)

	elapsed := now - r.observedAt
	r.observedAt = now
	mostLateFor := timers.SlowPatience + timers.SlowPatience/recoveryFactor
	switch {
	case failed && o.Replaceable, o.KeepsFreezing:
		r.late = true
		r.lateFor = mostLateFor
	case r.late:
		r.lateFor = min(r.lateFor+elapsed, mostLateFor)
	default:
		r.lateFor = max(r.lateFor-elapsed/recoveryFactor, 0)
	}
	r.distrusted = r.lateFor >= timers.SlowPatience
}

// waitsInQueue reports whether an overdue answer may still be behind other work. Once that work is done the answer must
// come, so a leader that is busy for others cannot ignore this replica.
func (r *record) waitsInQueue(o Observation) bool {
	if o.Settled >= r.queueEnd && r.queues < queuesAhead {
		r.queueEnd = o.LogEnd
		r.queues++
	}
	return o.Settled < r.queueEnd
}

// Trusted reports whether this replica stands by the leader.
func (m *Monitor) Trusted() bool { return !m.leader.distrusted }

// Busy reports whether the leader's delay is put down to load, and it is getting that load replicated at this moment.
func (m *Monitor) Busy() bool { return m.leader.busy }

// Late reports whether the leader is doing worse than another replica could at this moment.
func (m *Monitor) Late() bool { return m.leader.late }
