package plan

import (
	"strconv"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/sim/chance"
)

// DrawMistakes is a plan in which an operator runs two machines as one replica, founds a directory again, reverts a machine with its
// memory or rolls it back whole, and may have given each replica other sizes. Each mistake is followed by what would turn it into
// a loss: splits that leave a majority on either side, and restarts.
func DrawMistakes(seed uint64) *Plan {
	d := &drawing{Plan: &Plan{Settings: drawSettings(seed)}, random: chance.New(seed, "mistakes", 0)}
	d.ByOutcome, d.Rehearse = true, false
	d.Replicas = chance.Pick(d.random, 3, 3, 5)
	d.Replica.StrictRecovery = d.random.OneIn(2) || chance.New(seed, "the default", 0).OneIn(4) // Five seeds in eight.
	d.Uneven, d.MirrorsAnchors = d.random.OneIn(2), d.random.OneIn(2)
	if mixed := chance.New(seed, "strictness", 0); !d.Replica.StrictRecovery && mixed.OneIn(4) {
		d.StrictReplicas = chance.Between(mixed, 1, d.Replicas-1)
	}
	d.Relays, d.Gateway, d.Edge = 0, false, false
	d.Traffic.Witnesses = d.random.OneIn(4) // They would hide most mistakes of the replicas.
	d.Traffic.Followers, d.Traffic.Miser = 0, false
	d.pace, d.aimPercent = chance.Scale(d.random, 30*time.Millisecond, 400*time.Millisecond), chance.Pick(d.random, 0, 30, 60)
	d.drawSwarm()

	d.add(Step{Verb: ExpectRecovery}, Step{Verb: BackUp, Who: All})
	if d.random.OneIn(16) {
		d.foundMajorityAgain()
		return d.Plan
	}
	if d.Replicas == 3 && d.MemoryMarks && chance.New(seed, "replaced heir", 0).OneIn(8) {
		d.restartReplacedMachine()
	}
	resumes := chance.New(seed, "resumes", 0)
	for range chance.Pick(d.random, 1, 1, 2) {
		d.weather()
		d.resumeAfterPowerCut(resumes)
		for range d.random.Below(3) {
			d.fault()
		}
		chance.Pick(d.random, d.runTwins, d.runTwins, d.runTwins, d.revertWithMemory, d.revertWithMemory, d.revertWithMemory,
			d.forgetByMistake, d.forgetByMistake)()
		d.note = "Everything is mended."
		d.add(Step{Verb: Retire, N: d.random.Below(2)}, Step{Verb: Heal}, Step{Verb: ExpectRecovery})
		d.add(Step{Verb: Wait, Time: 500 * time.Millisecond}, Step{Verb: BackUp, Who: All})
	}
	d.add(Step{Verb: Heal}, Step{Verb: ExpectRecovery}, Step{Verb: ExpectConvergence})
	if !d.Replica.DeleteOld && chance.New(seed, "disaster", 0).OneIn(4) { // It also uses a seed twice, and a stale one.
		d.add(Step{Verb: ExpectRescue})
	}
	return d.Plan
}

func (d *drawing) fault() {
	d.choose()
	chance.Pick(d.random, d.swarm...)()
}

// side is about half of the founders, and at times half of the clients.
func (d *drawing) side(with Target) Target {
	first := d.random.Below(d.Replicas)
	for i := range chance.Between(d.random, d.Replicas/2, d.Replicas/2+1) {
		with += "," + Target(strconv.Itoa((first+i)%d.Replicas+1))
	}
	return with
}

// phase is long enough for an election, and often for an unconfirmed one.
func (d *drawing) phase() time.Duration {
	return chance.Pick(d.random, chance.Scale(d.random, 50*time.Millisecond, time.Second), chance.Scale(d.random, time.Second, 3*time.Second))
}

// split cuts one side from the rest for a phase. Some of its replicas may restart, and it may end just as an election does.
func (d *drawing) split(side Target, restarts ...Target) {
	length := d.phase()
	d.add(Step{Verb: Cut, Who: side, Whom: Others, For: length})
	if d.random.OneIn(2) {
		d.add(Step{Verb: Cut, Who: side, Whom: chance.Pick(d.random, East, West), For: length})
	}
	for range chance.Pick(d.random, 0, 0, 1, 1, 2) {
		who := chance.Pick(d.random, append(restarts, Leader, d.one(), side, All)...)
		d.add(Step{Verb: chance.Pick(d.random, Crash, CutPower), Who: who, For: 10 * time.Millisecond})
	}
	if d.random.OneIn(3) {
		moment := chance.Pick(d.random, notice.ElectionWon, notice.ElectionWonByAll, notice.ElectionUnconfirmed, notice.Admitted)
		d.add(Step{Verb: AwaitNotice, What: string(moment), Time: length}, Step{Verb: Wait, Time: d.random.Latency(d.Speeds.Sync)})
		d.add(Step{Verb: Heal})
		return
	}
	d.add(Step{Verb: Wait, Time: length})
}

func (d *drawing) runTwins() {
	d.choose()
	d.note = "A replica is taken for dead, and gets a second machine."
	d.add(Step{Verb: Double, Who: d.victim, What: pickWord(d.random, "empty empty empty founded clone image image")})
	if d.random.OneIn(2) { // The first hears nothing of it.
		length := d.phase()
		d.add(Step{Verb: Cut, Who: Doubled, Whom: Others, For: length}, Step{Verb: Wait, Time: length})
	}
	for range chance.Between(d.random, 2, 6) {
		switch d.random.Below(8) {
		case 0:
			d.fault()
		case 1:
			d.add(Step{Verb: Route, Who: d.side(West)}, Step{Verb: Start, Who: Twin + "," + Doubled})
			d.add(Step{Verb: Wait, Time: d.phase()})
		case 2:
			d.split(chance.Pick(d.random, Twin, Doubled), Twin, Doubled)
		case 3, 4:
			d.electBesideOneTwin()
		default:
			d.split(d.side(chance.Pick(d.random, Twin, Doubled)), Twin, Doubled)
		}
	}
}

// electBesideOneTwin restarts one of the two, lets it vote, and at once leaves the winner with it and as few others as can commit.
func (d *drawing) electBesideOneTwin() {
	in, out := Twin, Doubled
	if d.random.OneIn(2) {
		in, out = out, in
	}
	length := 2 * time.Second
	d.add(
		Step{Verb: Cut, Who: out, Whom: Others, For: length},
		Step{Verb: Crash, Who: chance.Pick(d.random, in, in+","+Leader, in+","+Leader, in+","+Leader+","+d.one()), For: 10 * time.Millisecond},
		Step{Verb: AwaitNotice, What: string(chance.Pick(d.random, notice.ElectionWonByAll, notice.ElectionWonByAll, notice.ElectionWon)), Time: length},
		Step{Verb: Heal},
	)
	side := It + "," + in
	if d.Replicas == 5 {
		side += "," + d.one()
	}
	d.split(side, out)
}

// restartReplacedMachine opens a run with a machine whose memory mark is true, though its image has since taken its place. The one
// replica that it reaches has no sighting of that image, so only the log knows better.
func (d *drawing) restartReplacedMachine() {
	settle := Step{Verb: Wait, Time: 500 * time.Millisecond}
	d.note = "An image of 3 commits with 1, and then the first machine restarts beside 2."
	d.add(
		Step{Verb: HandOver, Who: "1"}, settle, Step{Verb: Double, Who: "3", What: "image"}, Step{Verb: Cut, Who: Doubled, Whom: Others},
		Step{Verb: AwaitNotice, What: string(notice.Admitted), Time: 3 * time.Second}, Step{Verb: Cut, Who: "2", Whom: Others}, settle,
		Step{Verb: Crash, Who: Doubled}, Step{Verb: Heal}, Step{Verb: Cut, Who: "2," + Doubled, Whom: Others}, Step{Verb: Wait, Time: time.Second},
		Step{Verb: Retire, N: 1}, Step{Verb: Heal}, Step{Verb: ExpectRecovery}, settle, Step{Verb: BackUp, Who: All},
	)
}

// foundMajorityAgain ends a run. The cluster may rightly stop, but must start no second log.
func (d *drawing) foundMajorityAgain() {
	side := Target("1,2")
	if d.Replicas == 5 {
		side = chance.Pick[Target](d.random, "1,2,3", "1,2,3,4")
	}
	d.note = "A majority is founded again, out of reach of the rest."
	d.MayHalt = true
	d.add(Step{Verb: Wait, Time: d.phase()}, Step{Verb: Cut, Who: side, Whom: Others, For: 2*time.Second + d.phase()})
	d.add(Step{Verb: Refound, Who: side, N: d.random.Below(2), For: 10 * time.Millisecond}, Step{Verb: Wait, Time: 2 * time.Second})
	for range d.random.Below(4) {
		d.split(d.side(d.one()))
	}
	d.add(Step{Verb: Heal}, Step{Verb: Wait, Time: 3 * time.Second})
}

func (d *drawing) revertWithMemory() {
	victim := Target(strconv.Itoa(chance.Between(d.random, 1, d.Replicas)))
	if d.random.OneIn(2) {
		d.add(Step{Verb: HandOver, Who: victim}, Step{Verb: Wait, Time: 400 * time.Millisecond})
	}
	d.choose()
	if d.random.OneIn(2) { // Some will not have heard it since the snapshot.
		d.add(Step{Verb: Cut, Who: d.side(victim), Whom: Others, For: d.phase()})
		d.wait(d.pace / 4)
	}
	d.note = "Replica " + string(victim) + " is reverted together with its memory."
	d.add(Step{Verb: Snapshot}, Step{Verb: Wait, Time: chance.Scale(d.random, 5*time.Millisecond, 2*time.Second)})
	for range chance.Pick(d.random, 0, 0, 1, 2) {
		d.fault()
	}
	if d.random.OneIn(2) { // A revert takes time.
		d.add(Step{Verb: CutPower, Who: victim}, Step{Verb: Wait, Time: d.phase()})
	}
	if d.random.OneIn(3) { // The others forget its peer statuses.
		d.add(Step{Verb: chance.Pick(d.random, Crash, CutPower), Who: d.side(victim), For: 10 * time.Millisecond})
	}
	sign := chance.Pick(chance.New(d.Seed, "hypervisor", len(d.Steps)), 0, 0, Signalled)
	d.add(Step{Verb: Revert, Who: victim, N: d.random.Below(2) + sign})
	if d.random.OneIn(3) { // It takes appends, and may restart before it hears anyone.
		length := d.phase()
		d.add(Step{Verb: Cut, Who: victim, Whom: Others, For: length}, Step{Verb: Wait, Time: length - time.Millisecond})
		if d.random.OneIn(2) {
			d.add(Step{Verb: Crash, Who: victim, For: 10 * time.Millisecond})
		}
	}
	for range d.random.Below(4) {
		d.split(d.side(victim), victim)
	}
}

// forgetByMistake lets a bare majority commit, and then has one of them forget that beside those that never knew.
func (d *drawing) forgetByMistake() {
	first := d.random.Below(d.Replicas)
	nth := func(n int) Target { return Target(strconv.Itoa((first+n)%d.Replicas + 1)) }
	victim, absent := nth(0), nth(1)
	if d.Replicas == 5 {
		absent += "," + nth(2)
	}
	d.note = "Replica " + string(victim) + " forgets what " + string(absent) + " never had."
	length := time.Second + d.phase()
	d.add(Step{Verb: BackUp, Who: All}, Step{Verb: Cut, Who: absent, Whom: Others, For: length}, Step{Verb: Wait, Time: length})
	d.add(Step{Verb: Cut, Who: victim + "," + absent, Whom: Others, For: 2*time.Second + d.phase()})
	d.add(Step{Verb: chance.Pick(d.random, Refound, RollBack), Who: victim, N: 0, For: 10 * time.Millisecond})
	if last := &d.Steps[len(d.Steps)-1]; last.Verb == Refound {
		last.N = d.random.Below(2)
	}
	d.add(Step{Verb: Wait, Time: time.Second + d.phase()})
	for range d.random.Below(3) {
		chance.Pick(d.random, d.fault, func() { d.split(d.side(victim), victim) })()
	}
}
