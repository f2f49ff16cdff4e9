package raft

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/base/timing"
	"tideline/internal/core/raft/health"
	"tideline/internal/core/wire"
)

// This file connects package health to the protocol. A replica that trusts its leader neither stands against it nor
// grants a pre-vote, so it takes a majority's distrust to replace a leader. Nothing else depends on health.

// judge weighs the leader and the peers against what the latest statuses say about the cluster as a whole.
type judge struct {
	*Node
	monitor   health.Monitor // Of the present leader, which may be this node.
	tooSlowIn wire.Term      // The last term in which this node was deposed as too slow, or could not read writes.
	baseline  health.Baseline
	stalls    health.Stalls // This replica's own.
	// replaceable says that this replica has reliable links to a majority that could commit for another leader.
	replaceable bool
	// leaderStallsAlone says that the leader keeps stalling for far longer than a majority does, so it is allowed for none of their stalls.
	leaderStallsAlone bool
	// lossRate is that of the links to the best majority. Unlike the baseline's, it rises as soon as they begin to lose packets.
	lossRate health.LossRate
	// losslessAt is when the link to the leader last lost no more packets than the leader's other links.
	losslessAt time.Duration
	// disksSlowAt is when a majority's flushes were last taking verySlowFlush or more, or 0.
	disksSlowAt time.Duration
}

// noteStep takes the time, before the node does. A stall that is far longer than any lately is not in the timers yet, and is no fault of the leader's.
func (j *judge) noteStep(now time.Duration) {
	step := now - j.now
	if !j.stalls.Step(step) {
		return
	}
	j.elector.allowForStall(step)
	if health.StallsFarLonger(step, j.stalls.Length()) && j.monitor.Trusted() {
		j.monitor.Answered(now, now)
	}
}

// survey works out the baseline, and the timers that suit it. Two replicas that are far away or have slow disks
// change neither, since only the nearest majority counts.
func (j *judge) survey() {
	roundTrips := []time.Duration{0}
	usualRoundTrips := []time.Duration{0}
	syncs := []time.Duration{j.Conditions.SyncTime}
	lossRates := []health.LossRate{0}
	recentLossRates := []health.LossRate{0}
	j.stalls.Sample()
	stallShares := []health.StallShare{j.stalls.Usual()}
	stalls := []time.Duration{j.stalls.Length()}
	for _, p := range j.Roster.peers {
		p.link.Sample()
		if j.now < p.countsUntil+p.stallLength() && !p.peerStatus.DiskFull && j.speaksForSeat(p) { // It may be in one now.
			stalls = append(stalls, p.stallLength())
		}
		if j.isSurveyed(p) && j.speaksForSeat(p) {
			roundTrips = append(roundTrips, p.link.RoundTrip())
			usualRoundTrips = append(usualRoundTrips, p.link.UsualRoundTrip())
			lossRates = append(lossRates, p.link.UsualLossRate())
			recentLossRates = append(recentLossRates, p.link.RecentLossRate())
			syncs = append(syncs, time.Duration(p.peerStatus.SyncTime))
			stallShares = append(stallShares, health.StallShare(p.peerStatus.Stalled))
		}
	}
	slices.Sort(stallShares)
	slices.Sort(stalls)
	slices.Sort(roundTrips)
	slices.Sort(usualRoundTrips)
	slices.Sort(syncs)
	slices.Sort(lossRates)
	slices.Sort(recentLossRates)
	last := min(majority(len(j.log.seats)), len(roundTrips)) - 1
	leader, leadersStall := j.Roster.find(j.Leader()), j.stalls.Length()
	if leader != nil {
		leadersStall = leader.stallLength()
	}
	stall := stalls[min(majority(len(j.log.seats)), len(stalls))-1]
	if j.leaderStallsAlone = health.StallsFarLonger(leadersStall, stall); j.leaderStallsAlone {
		stall = 0
	}
	j.baseline = health.Baseline{
		RoundTrip: roundTrips[last], UsualRoundTrip: usualRoundTrips[last], Sync: syncs[last], LossRate: lossRates[last],
		Stalled: stallShares[last], Hiccup: min(stall, timing.LongestHiccup),
	}
	j.noteSlowDisks()
	j.replaceable = !j.Conditions.DiskFull && !j.Snapshots.expectsOne() && j.Roster.majorityAmong(j.canAcknowledge)
	j.timers = j.config.Timers(j.baseline.RoundTrip).Starved(stall, leadersStall)

	j.lossRate = max(lossRates[last], recentLossRates[last])
	if leader == nil || !leader.link.RecentLossRate().IsFarAbove(health.LossRate(leader.peerStatus.LossRate)) {
		j.losslessAt = j.now
	}
}

func (j *judge) isSurveyed(p *peer) bool {
	return p != nil && j.now < p.countsUntil && !p.peerStatus.DiskFull
}

// speaksForSeat reports whether a peer's speed is that of a seat. A quick learner or removed replica would otherwise fill out a
// majority that cannot commit, and every leader would seem too slow. A seat that is shared needs both of its holders.
// A replica without a seat deposes nobody, and may not know the present voters yet, so it goes by all.
func (j *judge) speaksForSeat(p *peer) bool {
	at := slices.IndexFunc(j.log.seats, func(seat wire.Seat) bool { return seat[0] == p.id || seat[1] == p.id })
	if at < 0 {
		return !j.log.Membership().IsVoter(j.config.ID)
	}
	return !slices.ContainsFunc(j.log.seats[at][:], func(id wire.NodeID) bool {
		if id == p.id || id == j.config.ID {
			return false
		}
		other := j.Roster.find(id)
		return !j.isSurveyed(other) || cmp.Or(cmp.Compare(other.answerTime(), p.answerTime()), cmp.Compare(id, p.id)) > 0
	})
}

// stallLength is at most a hiccup until the upgrade to format 9 is finalized.
func (p *peer) stallLength() time.Duration {
	return time.Duration(max(p.peerStatus.Stall, p.peerStatus.Hiccup))
}

func (p *peer) answerTime() time.Duration {
	return p.link.RoundTrip() + time.Duration(p.peerStatus.SyncTime)
}

// LosesPackets reports whether this follower's own link is at fault for losing packets, so that its clients would do better elsewhere.
func (n *Node) LosesPackets() bool {
	const peerStatusesToBeSure = 6 // Longer than a few chance losses can count.
	_, following := n.role.(*follower)
	return following && n.now-n.judge.losslessAt > peerStatusesToBeSure*n.timers.PeerStatus
}

// reliable reports whether a peer has room on disk, and the last several peer statuses have all passed both ways.
func (j *judge) reliable(p *peer) bool {
	return !p.peerStatus.DiskFull && p.link.Reliable(j.now, &j.timers)
}

// canAcknowledge reports whether a peer could help another leader to commit. One that is waiting for a snapshot could not.
func (j *judge) canAcknowledge(p *peer) bool { return j.reliable(p) && p.peerStatus.SnapshotFrom == 0 }

// sound reports whether a peer is reliable, and not much slower than the majority.
func (j *judge) sound(p *peer) bool {
	near := !j.baseline.IsDistant(p.link.UsualRoundTrip())
	quick := p.answerTime() <= j.baseline.Limit()
	starved := health.StallShare(p.peerStatus.Stalled).IsFarAbove(j.baseline.Stalled)
	return j.reliable(p) && near && quick && !starved
}

// judgeLeader brings a follower's opinion of its leader up to date.
func (f *follower) judgeLeader() {
	leader := f.Roster.enrol(f.leader)
	established := f.log.Commit().Term == f.hard.Term
	delivered := leader.deliveredAt > f.judgedAt || f.report.ReplicatedBytes > f.judgedBytes || f.arriving
	// A new leader answers nothing until it has levelled the logs, and no leader does while a large append is ahead of the probes.
	advancing := !established && delivered || f.largeUnderWay
	// An election would throw that work away. It is worth it only to be rid of a leader that a majority can do without.
	needed := !f.Roster.majorityAmong(func(p *peer) bool { return p != leader })
	if advancing && (needed || f.judge.mayCatchUp(leader.neededAt)) {
		f.judge.monitor.CatchingUp(f.now)
	}
	f.advanceRace()
	f.arriving, f.largeUnderWay = false, false
	f.judgedAt = f.now
	f.judgedBytes = f.report.ReplicatedBytes

	indispensable := !established && f.Evidence.isSoleHolder(leader)
	f.judge.monitor.Observe(f.now, &f.timers, health.Observation{
		Baseline:        f.judge.baseline,
		Replaceable:     f.judge.replaceable && !indispensable,
		Starting:        !established,
		Dispensable:     !established && f.canDoWithout(leader),
		SparedUntil:     f.race.sparedUntil,
		Full:            leader.peerStatus.DiskFull,
		UsualRoundTrip:  leader.link.UsualRoundTrip(),
		Lossy:           !leader.link.Reliable(f.now, &f.timers),
		LossRate:        leader.link.RecentLossRate(),
		Stalled:         health.StallShare(leader.peerStatus.Stalled),
		KeepsFreezing:   f.judge.leaderStallsAlone && leader.stallLength() > f.timers.Absence,
		TurnTime:        time.Duration(leader.peerStatus.TurnTime),
		Backlogged:      leader.peerStatus.Backlog > 0,
		QuorumRoundTrip: time.Duration(leader.peerStatus.RoundTrip),
		QuorumSync:      time.Duration(leader.peerStatus.QuorumSync),
		DiskLag:         time.Duration(f.report.DiskLag),
		ReplicatedBytes: f.report.ReplicatedBytes,
		LogEnd:          uint64(f.report.Last),
		Settled:         uint64(f.settled()),
	})
	if !f.judge.monitor.Trusted() {
		leader.distrustedTerm = f.hard.Term
	}
}

// settled is how much of the log can no longer be ahead of the answer to a probe. Frames that are on their way here can. But a
// follower that keeps falling out of the leader's cache is not sent what it lacks, so its lag excuses nothing.
func (f *follower) settled() wire.Position {
	if f.straggledAt != 0 && f.now-f.straggledAt < f.timers.SlowPatience {
		return f.leaderCommit
	}
	return f.log.Commit().End
}

// canDoWithout reports whether a distant leader has done all that it was elected for late in a stall, which was to deliver its log.
// A majority that thinks so holds every entry that it brought, so replacing it at once shortens no wait for a better log.
func (f *follower) canDoWithout(leader *peer) bool {
	hasItsLog := f.log.Last().Term == f.hard.Term
	return f.judge.isFar(leader) && hasItsLog && f.judge.stallIsLong() && f.Roster.majorityAmong(f.judge.sound)
}

// isFar reports whether a peer is beyond doubt much further away than a majority.
func (j *judge) isFar(p *peer) bool {
	const beyondNoise = 150 * time.Millisecond // A busy processor does not add this much to every peer status.
	roundTrip := p.link.RoundTrip()
	return j.baseline.IsDistant(roundTrip) && roundTrip > j.baseline.RoundTrip+beyondNoise
}

// stallIsLong reports whether more has gone wrong than the failure of one leader, so that promise 5 is running short of time.
func (j *judge) stallIsLong() bool { return j.now-j.stalledSince >= j.timers.Grace }

// PartArrived tells the node that more of a long message has come from a peer.
func (n *Node) PartArrived(from wire.NodeID, part health.Arrival) {
	large := part.MessageBytes > wire.MaxEntryBytes+wire.BlockBytes
	n.loans.noteArriving(from)
	switch role := n.role.(type) {
	case *follower:
		if role.leader == from {
			role.arriving, role.partArrivedAt = true, n.now
			role.largeUnderWay = role.largeUnderWay || large
			role.race.noteSlowMessage(n.now, rateToBeat(part.SlowRate(), large))
		}
	case *leader:
		if p := role.progressOf(from); p != nil {
			p.largeArriving = p.largeArriving || large
			p.slowArrivalRate = max(p.slowArrivalRate, part.SlowRate())
		}
	case *copier:
		role.uplink.PartArrived(from)
	}
}

// judgeSelf brings a leader's opinion of itself up to date.
func (l *leader) judgeSelf() {
	l.diskLag.observe(l.now, l.log, l.storage.Written())
	l.judge.monitor.Observe(l.now, &l.timers, health.Observation{
		Baseline:        l.judge.baseline,
		Replaceable:     l.judge.replaceable,
		Starting:        !l.established(),
		DiskLag:         l.diskLag.latest,
		TurnTime:        l.effort.usualTurn,
		Backlogged:      l.Conditions.Backlog > 0,
		ReplicatedBytes: l.replicatedBytes,
		LogEnd:          uint64(l.log.Last().End),
		Settled:         uint64(l.log.Commit().End),
	})
}

// mayCatchUp reports whether a new leader's progress in delivering its log still counts as service. It gets as long as a
// better log is waited for. The moment is when it last had committed frames that nobody else had.
func (j *judge) mayCatchUp(neededAt time.Duration) bool {
	t := &j.timers
	return j.now < max(j.stalledSince, neededAt)+t.Grace+t.BetterLogWait+t.ExtraLogWait
}

// trustsLeader reports whether this replica stands by a leader, which may be itself.
func (j *judge) trustsLeader() bool {
	switch role := j.role.(type) {
	case *leader:
		return j.monitor.Trusted()
	case *follower:
		alive := role.leader != 0 && !role.gone && j.now-role.heardAt < j.timers.Absence
		return alive && !role.leaderIsSilent() && j.monitor.Trusted()
	}
	return false
}

// leaderIsSilent reports whether nothing at all comes from the leader, while this replica's links to a majority are good. Then
// it is frozen or cut off. A leader that is only loaded still sends heartbeats and peer statuses, on a connection of their own.
func (f *follower) leaderIsSilent() bool {
	return f.judge.replaceable && f.untilSilence() <= 0
}

func (f *follower) untilSilence() time.Duration {
	leader := f.Roster.find(f.leader)
	if leader == nil {
		return f.timers.Silence
	}
	return max(leader.heardAt, f.partArrivedAt) + f.timers.Silence - f.now
}

// distrustsLeader reports whether this replica has a leader, and has judged it unhealthy.
func (j *judge) distrustsLeader() bool { return j.Leader() != 0 && !j.monitor.Trusted() }

// FaultsLeader reports whether this replica has judged the leader of its term unhealthy, or has been deposed as that leader.
func (n *Node) FaultsLeader() bool {
	return n.judge.distrustsLeader() || n.judge.tooSlowIn == n.hard.Term
}

// defendsLeader reports whether to ignore a candidate for the sake of the present leader (see section 4.2.3 of the Raft
// dissertation). A request that follows a pre-vote shows that a majority wants an election. A follower then takes part
// unless its leader is serving well, since the winner can count a restarted replica at once only if it has voted.
func (j *judge) defendsLeader(request *wire.VoteRequest) bool {
	if request.Transfer || !j.trustsLeader() {
		return false
	}
	return request.Trial || !j.monitor.Late()
}

// stepDownIfDeposed makes a leader give way when no majority answers it, or a majority distrusts it. Followers do not wait
// for this. It frees the leader's clients, and lets it stand again if it has the only log that can win.
func (l *leader) stepDownIfDeposed() bool {
	switch {
	case l.hasLostQuorum():
		l.board.Warn(notice.LeaderLostQuorum, "giving up term %d: no majority of trusted replicas answers", l.hard.Term)
	case l.countSeats(l.log.seats, l.distrusts) >= majority(len(l.log.seats)):
		l.board.Warn(notice.LeaderStuck, "giving up term %d: a majority finds that writes are saved too slowly", l.hard.Term)
		l.judge.tooSlowIn = l.hard.Term
	case l.Space.needsRestartedVoters(l):
		l.board.Warn(notice.LeaderStuck, "giving up term %d: full disks take no frames, and only an election can count the replicas that have restarted", l.hard.Term)
	case l.cannotReadAMajority() && !l.caretaker && !l.draining(): // If it broke off a handover, its log would only win again.
		// It can still replicate. To step down would leave it with the best log, and so cost a second election.
		if l.offerHandover("the writes that several replicas forward arrive malformed"); l.draining() {
			return false
		}
		l.board.Warn(notice.LeaderStuck, "giving up term %d: the writes that several replicas forward arrive malformed", l.hard.Term)
		l.judge.tooSlowIn = l.hard.Term
	default:
		return false
	}
	l.becomeFollower()
	return true
}

// hasLostQuorum reports whether no majority of the runs that count has answered in time. A late envelope from a run that has ended
// displaces the living one, so a quorum that goes all at once is given until that run's next peer status.
func (l *leader) hasLostQuorum() bool {
	answeredAt := quorumValue(l, func(p *progress) time.Duration { return p.repliedAt + 1 })
	if timeoutAt := answeredAt + l.timers.QuorumTimeout; answeredAt != 0 && l.now <= timeoutAt {
		l.quorumUntil = min(timeoutAt, l.now+l.timers.PeerStatus+l.timers.Heartbeat)
	}
	return l.now > l.quorumUntil
}

func (l *leader) distrusts(p *progress) bool {
	if p.id == l.config.ID {
		return !l.judge.monitor.Trusted()
	}
	known := l.Roster.enrol(p.id)
	return known.peerStatus.Distrusts == l.hard.Term && l.Roster.heardWithin(known, l.timers.ElectionTimeout)
}

// takesNoNewWrites reports whether this follower is one of a majority that distrusts the leader, which is about to step down.
// Frames that then reached only some voters would cost its successor the election. The log that it won with is always taken.
func (f *follower) takesNoNewWrites() bool {
	return f.judge.distrustsLeader() && f.judge.stallIsLong() && f.log.Last().Term == f.hard.Term && f.Roster.majorityAmong(func(p *peer) bool {
		return p.peerStatus.Distrusts == f.hard.Term && f.log.Membership().IsVoter(p.id)
	})
}

// challenge begins a pre-vote against a leader that may be alive. It disturbs nobody unless it can win.
func (f *follower) challenge() {
	if f.Leader() != 0 && !f.reported {
		f.reported = true
		f.board.Warn(notice.LeaderChallenged, "standing against replica %d, since this replica has not seen it save writes in good time. "+
			"The fault may be in either, or in the link", f.leader)
	}
	f.elector.standForTrial()
}

// leaderGone spares the wait for a leader that is known not to lead.
func (n *Node) leaderGone(id wire.NodeID) {
	if f, following := n.role.(*follower); following && f.leader == id {
		f.gone = true
	}
}
