package plan

import (
	"slices"
	"strconv"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
)

// The episodes in this file take several steps, because chance alone would seldom line their faults up.

func (d *drawing) handOver() {
	d.add(Step{Verb: HandOver, Who: chance.Pick(d.random, d.one(), Follower)})
	if d.random.OneIn(2) {
		d.aim(AwaitMessage, pickWord(d.random, "TimeoutNow TimeoutNow VoteRequest VoteResponse"), d.pace)
		chance.Pick(d.random, d.strike, d.mute)()
	}
}

// takeOverLate lets an order to take over arrive after the handover was given up, when the log has gone on without its
// addressee. Nothing else may reach that replica meanwhile, or it would know that it is behind, and not stand.
func (d *drawing) takeOverLate() {
	const millisecond = time.Millisecond
	d.note = "An order to take over comes late, to a replica that has fallen behind."
	d.add(
		Step{Verb: Wait, Time: time.Second},
		Step{Verb: Hold, What: "TimeoutNow", Who: Leader, Time: 1200 * millisecond, For: time.Second},
		Step{Verb: HandOver, Who: Follower}, Step{Verb: AwaitMessage, What: "TimeoutNow", Time: time.Second},
		Step{Verb: Wait, Time: 1100 * millisecond},
		Step{Verb: Filter, What: "PeerStatus", Who: All, For: 200 * millisecond},
		Step{Verb: Mute, Who: Leader, Whom: Other, For: 99 * millisecond}, Step{Verb: Wait, Time: 90 * millisecond},
		Step{Verb: Filter, What: "Replicate", Who: Leader, For: 50 * millisecond},
		Step{Verb: Filter, What: "Heartbeat", Who: Leader, For: 50 * millisecond},
		Step{Verb: Wait, Time: 200 * millisecond},
	)
}

// acknowledgeLate lets an acknowledgement of frames that never commit arrive when their leader leads again, with other frames there.
func (d *drawing) acknowledgeLate() {
	const millisecond = time.Millisecond
	d.note = "An acknowledgement outlives its term."
	d.add(
		Step{Verb: Wait, Time: time.Second}, Step{Verb: HandOver, Who: "1"}, Step{Verb: Wait, Time: 500 * millisecond},
		Step{Verb: Hold, What: "Ack", Who: "2", Time: 4 * time.Second, For: 300 * millisecond},
		Step{Verb: Cut, Who: "2", Whom: "3,4,5"}, Step{Verb: Cut, Who: "1", Whom: "3,4,5", For: 2 * time.Second},
		Step{Verb: Wait, Time: 300 * millisecond}, Step{Verb: Mute, Who: "1", Whom: "2"}, Step{Verb: Wait, Time: 2500 * millisecond},
		Step{Verb: HandOver, Who: "1"}, Step{Verb: Wait, Time: 2 * time.Second}, Step{Verb: Heal},
	)
}

func (d *drawing) changeMembers() {
	const mostChanges = 5
	if d.changes == mostChanges {
		return
	}
	if d.random.OneIn(4) { // The change reaches few replicas, and may be undone.
		deaf := chance.Pick(d.random, Others, d.one()+","+d.one()+","+d.one())
		d.add(Step{Verb: Mute, Who: Leader, Whom: deaf, For: time.Second})
	}
	if rot := chance.New(d.Seed, "rot before a change", d.changes); d.Replica.HasArchive && rot.OneIn(2) {
		d.add(Step{Verb: Rot, Who: d.victim, N: rot.Below(1000), For: chance.Scale(rot, time.Second, 5*time.Second)})
	}
	d.add(chance.Pick(d.random,
		Step{Verb: Add}, Step{Verb: Replace, Who: d.victim}, Step{Verb: Replace, Who: d.victim},
		Step{Verb: Remove, Who: chance.Pick(d.random, d.victim, d.victim, Learner)},
	))
	d.changes++
	for range d.random.Below(3) {
		d.aim(AwaitNotice, string(notice.MembershipChanged), time.Second)
		d.strike()
	}
}

// churnLeaders topples each leader as it is elected, which leaves logs that disagree in many terms.
func (d *drawing) churnLeaders() {
	d.victim = Leader
	for range chance.Between(d.random, 2, 5) {
		step := Step{Verb: chance.Pick(d.random, Cut, Cut, Mute), Who: d.victim, Whom: Others, For: d.length()}
		d.add(chance.Pick(d.random, step, step, Step{Verb: CutPower, Who: d.victim, For: step.For}))
		d.aim(AwaitNotice, string(chance.Pick(d.random, notice.ElectionWon, notice.ElectionWon, notice.ElectionStarted)),
			time.Second)
	}
}

// inheritTail elects a follower that holds frames which a majority lacks, and then topples it too. Its log then ends
// in several terms that may all be lost, or be committed late, as in figure 8 of the Raft paper.
func (d *drawing) inheritTail() {
	timeout := d.Replica.Timing.ElectionTimeout
	d.add(
		Step{Verb: AwaitMessage, What: "Replicate", Time: d.pace},
		Step{Verb: Cut, Who: It + "," + Other, Whom: Others, For: timeout - timeout/10},
		Step{Verb: Wait, Time: timeout - timeout/5},
		Step{Verb: CutPower, Who: It, For: d.length()}, Step{Verb: Wait, Time: timeout / 5},
		Step{Verb: Leap, Who: Other, Time: 2 * timeout},
	)
	d.aim(AwaitNotice, string(notice.ElectionWon), time.Second)
	d.add(Step{Verb: Cut, Who: d.victim, Whom: Others, For: 2*timeout + d.length()/4})
	d.wait(2 * timeout)
}

// rivals makes several replicas time out at one instant, which their random timeouts are there to prevent.
func (d *drawing) rivals() {
	if d.random.OneIn(2) {
		d.add(Step{Verb: Echo, Who: All, N: 50, For: 2 * time.Second})
	}
	d.add(Step{Verb: chance.Pick(d.random, Crash, CutPower, Freeze), Who: Leader, For: d.length()})
	for range chance.Between(d.random, 1, 3) {
		d.wait(2 * d.Latency)
		d.add(Step{Verb: Leap, Who: chance.Pick(d.random, All, All, d.one()+","+d.one()+","+d.one()), Time: time.Second})
		d.aim(AwaitNotice, string(chance.Pick(d.random, notice.ElectionStarted, notice.ElectionWon)), 500*time.Millisecond)
	}
	if d.random.OneIn(2) {
		d.strike()
	}
}

// moment is long enough for some messages to gather, and too short for anyone to be missed.
const moment = 60 * time.Millisecond

// linger holds messages back until whoever they are for has restarted, or has lost its place and won it again.
func (d *drawing) linger() {
	if d.random.OneIn(2) {
		d.outliveMessages()
		return
	}
	d.add(Step{Verb: AwaitMessage, What: "Replicate", Time: d.pace}, Step{Verb: Stall, Who: Other, Whom: It, For: 4 * moment})
	d.wait(moment / 2)
	d.add(Step{Verb: Stall, Who: It, Whom: Other, For: chance.Scale(d.random, moment, 16*moment)})
	for _, successor := range []Target{d.one(), It} {
		d.add(Step{Verb: HandOver, Who: successor})
		d.wait(moment)
	}
}

// upsetRelay aims one story at a relay, if there is any. Few seeds have relays, and few of their faults would pick one.
func (d *drawing) upsetRelay() {
	if d.Relays > 0 {
		d.victim = d.relay()
		hang := func() { d.add(Step{Verb: HangDisk, Who: d.victim, For: time.Second + d.length()}) }
		chance.Pick(d.random, d.outliveMessages, hang, d.isolate, d.stopOne)()
	}
}

// outliveMessages restarts the victim while messages to it are held back.
func (d *drawing) outliveMessages() {
	d.add(Step{Verb: Stall, Who: chance.Pick(d.random, All, d.one()), Whom: d.victim, For: 3 * moment})
	d.wait(moment)
	d.add(Step{Verb: chance.Pick(d.random, Crash, CutPower), Who: d.victim, For: time.Millisecond})
}

// oversleep freezes a leader that holds frames which nobody else has. It wakes to all the news in one round.
func (d *drawing) oversleep() {
	const alone = 150 * time.Millisecond
	length := 500*time.Millisecond + d.length()/4
	d.add(
		Step{Verb: Mute, Who: Leader, Whom: Others, For: alone}, Step{Verb: Wait, Time: alone - time.Millisecond},
		Step{Verb: Freeze, Who: Leader, For: length},
	)
	d.wait(length)
}

// hideLeader leaves clients no way to the leader but through its followers.
func (d *drawing) hideLeader() {
	d.add(Step{Verb: Cut, Who: Leader, Whom: Clients, For: time.Second + d.length()})
	d.wait(time.Second)
}

// strandLeader leaves a leader with some clients, to pile up frames that cannot commit and to be asked stale questions.
func (d *drawing) strandLeader() {
	length := 500*time.Millisecond + d.length()
	d.add(Step{Verb: Cut, Who: chance.Pick(d.random, Leader, Leader+","+d.one()) + "," + West, Whom: Others, For: length})
	if d.random.OneIn(2) {
		d.add(chance.Pick(d.random,
			Step{Verb: SlowDisk, Who: Leader, Time: 200 * time.Millisecond, For: length + d.length()},
			Step{Verb: Drift, Who: Leader, N: -900, For: length},
		))
	}
	if d.random.OneIn(2) {
		d.aim(AwaitNotice, string(chance.Pick(d.random, notice.SuffixTruncated, notice.SnapshotInstalled)), 2*length)
		d.strike()
	}
}

// lagThenReturn lets a replica fall out of the cache, and strikes while it catches up.
func (d *drawing) lagThenReturn() {
	length := time.Second + d.length()
	d.add(chance.Pick(d.random,
		Step{Verb: Cut, Who: d.some(), Whom: Others, For: length}, Step{Verb: CutPower, Who: d.victim, For: length}))
	d.add(Step{Verb: Wait, Time: length - time.Millisecond})
	if d.random.OneIn(2) {
		d.aim(AwaitNotice, string(chance.Pick(d.random, notice.SnapshotSent, notice.SnapshotInstalled,
			notice.SnapshotInstalled, notice.FilledFromPeer, notice.FillFinished)), time.Second)
	} else {
		d.aim(AwaitDisk, pickWord(d.random, "fill/write fill/sync checkpoint/sync sync-directory"), time.Second)
	}
	d.strike()
}

func (d *drawing) crashInRecovery() {
	for range chance.Between(d.random, 2, 4) {
		d.add(Step{Verb: chance.Pick(d.random, Crash, CutPower), Who: d.victim, For: 10 * time.Millisecond})
		d.aim(AwaitDisk, pickWord(d.random, "open open/read open/write open/sync open/sync-directory"), 100*time.Millisecond)
	}
	d.stopOne()
}

// forget lets a bare majority commit, and then has one of them forget it while the others are out of reach.
func (d *drawing) forget() {
	absent, forgetful := d.one()+","+d.one(), d.one()
	d.add(Step{Verb: BackUp, Who: All}, Step{Verb: Cut, Who: absent, Whom: Others, For: time.Second})
	d.wait(700 * time.Millisecond)
	d.add(
		Step{Verb: chance.Pick(d.random, CutPower, Crash, Freeze), Who: All, For: d.length()},
		Step{Verb: chance.Pick(d.random, Wipe, CopyBack, RollBack, RollBack, RollBackDisk, RollBackDisk, LoseAnchor), Who: forgetful, For: 20 * time.Millisecond},
		Step{Verb: Crash, Who: absent, For: 20 * time.Millisecond},
	)
	d.wait(time.Second)
}

// outrunAnchors has frames commit that no anchor covers, and cuts the power. Two disks then lose them and cannot know, and return
// with one other. One voter may have been left out, which is right only if those frames did not commit.
func (d *drawing) outrunAnchors() {
	const off = 3 * time.Second
	if d.random.OneIn(3) {
		d.add(Step{Verb: HangDisk, Who: d.one(), For: moment})
	}
	d.add(Step{Verb: HangAnchor, Who: All, For: moment}, Step{Verb: BackUp, Who: All})
	d.add(Step{Verb: Wait, Time: chance.Scale(d.random, time.Millisecond, moment)}, Step{Verb: CutPower, Who: All, For: off + d.length()})
	bad := d.one() + "," + d.one()
	d.add(chance.Pick(d.random,
		Step{Verb: RollBackDisk, Who: bad, For: time.Millisecond},
		Step{Verb: chance.Pick(d.random, FlipBit, Stale), Who: bad, What: "tail", N: d.random.Below(1000)},
	))
	d.add(Step{Verb: Start, Who: bad + "," + d.one()}, Step{Verb: Wait, Time: off}, Step{Verb: Resume})
}

// outrunCommit has replica 5 sent a snapshot of frames that it already holds. For that, its log must run further ahead
// of its commit position than the cache is long, and end in frames that the next leader lacks.
func (d *drawing) outrunCommit() {
	const block, millisecond = wire.BlockBytes, time.Millisecond
	limits, mix := &d.Replica.Limits, &d.Traffic
	limits.FramesInFlight, limits.UncommittedBytes, limits.WindowBytes, limits.CacheBytes = 64, 64*block, 64*block, 8*block
	mix.Burst, mix.Pause = 1, time.Duration(mix.Writers)*5*millisecond
	d.add(
		Step{Verb: HandOver, Who: "1"}, Step{Verb: Wait, Time: 500 * millisecond},
		Step{Verb: Stall, Who: All, Whom: "1", For: 170 * millisecond}, Step{Verb: Wait, Time: 120 * millisecond},
		Step{Verb: Mute, Who: "1", Whom: "2,3,4", For: 40 * millisecond}, Step{Verb: Wait, Time: 40 * millisecond},
		Step{Verb: Cut, Who: "5", Whom: Others, For: 600 * millisecond},
		Step{Verb: Filter, What: "Replicate", Who: "1", For: 100 * millisecond}, Step{Verb: Wait, Time: 80 * millisecond},
		Step{Verb: Crash, Who: "1", For: time.Second}, Step{Verb: Filter, What: "Ack", Who: All, For: time.Second},
		Step{Verb: Wait, Time: time.Second},
	)
}

// readDamagedIndex has a replica read through its own index just after that is damaged, before the scrub can find it. Most
// flipped bits only lead to a batch that fails its own check, so it takes several tries to get a wrong answer.
func (d *drawing) readDamagedIndex(random *chance.Stream) {
	const tries = 4
	d.Replica.Limits.IndexFanout = min(d.Replica.Limits.IndexFanout, 4)
	victim := Target(strconv.Itoa(chance.Between(random, 1, d.Replicas)))
	for range tries {
		d.add(
			Step{Verb: DamageIndex, Who: victim, N: random.Below(1000)},
			Step{Verb: Replay, Who: victim}, Step{Verb: Replay, Who: victim},
			Step{Verb: Wait, Time: 300 * time.Millisecond},
		)
	}
}

// rescue tests promise 5, with the two outsiders left as they are or broken afresh.
func (d *drawing) rescue(faultsEach ...int) {
	if d.random.OneIn(2) { // Otherwise it meets the logs just as the last fault left them.
		d.wait(d.pace)
	}
	d.note = "Promise 5: a bare majority is connected, and the rest stay broken."
	d.add(Step{Verb: Rescue, Who: chance.Pick(d.random, Leader, Leader, d.one())})
	d.resumeBesideOutsiders(faultsEach)
}

// rescueBehindRelay tests promise 5 for a client that can reach only a relay, which may not reach the leader.
func (d *drawing) rescueBehindRelay(faultsEach ...int) {
	relay := d.relay()
	d.note = "Promise 5 through a relay, which reaches a bare majority."
	d.add(Step{Verb: RescueBehind, Who: chance.Pick(d.random, Leader, Leader, d.one()), Whom: relay})
	outsiders := OutsiderA + "," + OutsiderB
	switch d.random.Below(4) {
	case 0:
		d.add(Step{Verb: Cut, Who: relay, Whom: outsiders})
	case 1:
		d.add(Step{Verb: Mute, Who: relay, Whom: outsiders})
	case 2: // Only the links outside the majority lose these, so the leader seems well.
		d.add(Step{Verb: Filter, What: pickWord(d.random, "Forward Forwarded"), Who: chance.Pick(d.random, relay, outsiders)})
	}
	d.resumeBesideOutsiders(faultsEach)
}

func (d *drawing) resumeBesideOutsiders(faultsEach []int) {
	for _, outsider := range []Target{OutsiderA, OutsiderB} {
		if d.nagging || d.random.OneIn(3) {
			d.add(Step{Verb: Start, Who: outsider})
		}
		for range chance.Pick(d.random, faultsEach...) {
			fault := d.lastingFault(outsider)
			for d.nagging && slices.Contains(disabling, fault.Verb) {
				fault = d.lastingFault(outsider)
			}
			d.add(fault)
		}
	}
	d.add(Step{Verb: ExpectResumption})
	if d.steadiness.OneIn(6) {
		d.add(Step{Verb: ExpectSteadiness, Time: 4 * time.Second})
	}
	d.wait(d.pace)
	d.add(Step{Verb: Heal})
}

// disabling are the lasting faults that mostly keep a replica out of elections.
var disabling = []Verb{Crash, CutPower, Freeze, HangDisk, FillDisk, Wipe, Cut}

func (d *drawing) lastingFault(who Target) Step {
	const vital = "Replicate Ack Heartbeat VoteResponse TimeoutNow Forwarded SnapshotChunk"
	whom := chance.Pick(d.random, All, Clients, d.one(), d.one()+","+d.one(), d.one()+","+d.one()+","+Clients)
	return chance.Pick(d.random,
		Step{Verb: chance.Pick(d.random, Crash, CutPower, Freeze), Who: who},
		Step{Verb: chance.Pick(d.random, HangDisk, FillDisk), Who: who},
		Step{Verb: SlowDisk, Who: who, Time: chance.Scale(d.random, 20*time.Millisecond, time.Second)},
		Step{Verb: Wipe, Who: who, For: 10 * time.Millisecond},
		Step{Verb: Cut, Who: who, Whom: whom},
		Step{Verb: Mute, Who: who, Whom: whom},
		Step{Verb: Mute, Who: whom, Whom: who},
		Step{Verb: Flap, Who: who, Whom: whom, Time: chance.Scale(d.random, 10*time.Millisecond, time.Second)},
		Step{Verb: Lose, Who: who, N: chance.Between(d.random, 10, 90)},
		Step{Verb: Delay, Who: who, Time: chance.Scale(d.random, 20*time.Millisecond, 400*time.Millisecond)},
		Step{Verb: Filter, Who: who, What: pickWord(d.random, vital)},
		Step{Verb: Drift, Who: who, N: chance.Pick(d.random, -900, 5000)},
	)
}
