package plan

import (
	"strconv"
	"strings"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
)

// drawing is a plan being drawn.
type drawing struct {
	*Plan
	random     *chance.Stream
	steadiness *chance.Stream // Picks the rescues that are watched for longer.
	swarm      []func()
	pace       time.Duration // Between faults.
	aimPercent int

	note    string // For the next step.
	victim  Target // Of the next fault.
	changes int    // Of membership, so far.
	nagging bool   // Outsiders keep running, and keep standing.
}

// episodes are the things that can happen: single faults, and short stories that lead to a delicate moment.
func (d *drawing) episodes() []func() {
	return []func(){
		d.stopOne, d.stopMany, d.freeze, d.upsetClock, d.crashClient,
		d.partition, d.mute, d.degrade, d.filter, d.stallClients,
		d.upsetDisk, d.fillDisks, d.upsetArchive, d.damage, d.replaceDirectory,
		d.handOver, d.changeMembers, d.churnLeaders, d.strandLeader, d.lagThenReturn, d.crashInRecovery, d.forget,
		d.inheritTail, d.rivals, d.linger, d.oversleep, d.hideLeader, d.quiet, d.scatter, d.outrunAnchors,
		d.changeMembers, d.changeMembers, d.damage, d.upsetDisk, // These have many forms, so each would be rare.
	}
}

func (d *drawing) add(steps ...Step) {
	steps[0].Note, d.note = d.note, ""
	for _, step := range steps {
		step.Time, step.For = step.Time.Round(time.Microsecond), step.For.Round(time.Millisecond)
		d.Steps = append(d.Steps, step)
	}
}

func (d *drawing) wait(typical time.Duration) {
	d.add(Step{Verb: Wait, Time: d.random.Latency(typical)})
}

// length is often less than an election timeout, and often more than a grace period.
func (d *drawing) length() time.Duration {
	return chance.Scale(d.random, 20*time.Millisecond, 4*time.Second)
}

func (d *drawing) one() Target {
	if d.Relays > 0 && d.random.OneIn(3) {
		return chance.Pick(d.random, Source, d.relay())
	}
	return Target(strconv.Itoa(chance.Between(d.random, 1, d.Replicas+d.changes/2)))
}

func (d *drawing) relay() Target {
	if d.Edge && d.random.OneIn(3) {
		return Target(strconv.Itoa(int(wire.FirstEdge)))
	}
	if d.Gateway && d.random.OneIn(2) {
		return Target(strconv.Itoa(int(wire.FirstGateway)))
	}
	return Target(strconv.Itoa(int(wire.FirstRelay) + d.random.Below(d.Relays)))
}

func (d *drawing) some() Target { return d.victim + "," + d.one() }

func (d *drawing) someOrAll() Target { return chance.Pick(d.random, d.victim, d.some(), All) }

func pickWord(random *chance.Stream, words string) string {
	return chance.Pick(random, strings.Fields(words)...)
}

// choose waits for the next fault's moment and picks its victim.
func (d *drawing) choose() {
	if !d.random.Percent(d.aimPercent) {
		d.wait(d.pace)
		d.victim = chance.Pick(d.random, Leader, d.one(), d.one())
		return
	}
	switch within := 2 * d.pace; d.random.Below(3) {
	case 0:
		d.aim(AwaitNotice, string(chance.Pick(d.random, notice.All()...)), within)
	case 1:
		d.aim(AwaitMessage, pickWord(d.random, peerMessages+" Result Entries"), within)
	case 2:
		d.aim(AwaitDisk, pickWord(d.random, "flush/write flush/sync seal/sync sync-directory remove put "+
			"prepare checkpoint/write checkpoint/sync fill/write fill/sync snapshot"), within)
	}
}

const peerMessages = "PeerStatus VoteRequest VoteResponse Replicate Ack Reject Heartbeat HeartbeatReply TimeoutNow ReadIndexRequest " +
	"ReadIndexResponse SnapshotChunk SnapshotAck Fetch Fetched Forward Forwarded ArchiveOrder ArchiveReport " +
	"BundleCopy RepairRequest Repair"

// aim makes the next victim whoever meets an await, at that instant or a few operations later.
func (d *drawing) aim(verb Verb, what string, within time.Duration) {
	d.add(Step{Verb: verb, What: what, Time: within})
	if d.random.OneIn(2) {
		d.add(Step{Verb: Wait, Time: chance.Scale(d.random, 20*time.Microsecond, 6*d.Speeds.Sync)})
	}
	if d.victim = chance.Pick(d.random, It, It, It, Leader); verb == AwaitMessage && d.random.OneIn(3) {
		d.victim = Other
	}
}

// strike is a sudden fault for a delicate moment.
func (d *drawing) strike() {
	chance.Pick(d.random, d.stopOne, d.stopOne, d.isolate, d.freeze, d.stopMany)()
}

func (d *drawing) stopOne() {
	d.add(Step{Verb: chance.Pick(d.random, Crash, CutPower, CutPower, Shutdown), Who: d.victim, For: d.length()})
}

func (d *drawing) stopMany() {
	verb := chance.Pick(d.random, Crash, CutPower, CutPower)
	d.add(Step{Verb: verb, Who: chance.Pick(d.random, All, All, d.some()+","+d.one()), For: d.length()})
	for range d.random.Below(4) {
		d.wait(20 * time.Millisecond)
		d.add(Step{Verb: Start, Who: d.one()})
	}
}

func (d *drawing) freeze() {
	step := Step{Verb: Freeze, Who: d.victim, For: d.length()}
	if step.For.Milliseconds()%5 == 0 { // Another draw would change every seed's plan.
		step.Verb, step.N, step.Time = Starve, 20, step.For/5+10*time.Millisecond
	}
	d.add(step)
}

func (d *drawing) upsetClock() {
	d.add(chance.Pick(d.random,
		Step{Verb: Drift, Who: d.victim, N: chance.Between(d.random, -700, 2000), For: 2 * d.length()},
		Step{Verb: Leap, Who: d.victim, Time: chance.Scale(d.random, 10*time.Millisecond, time.Hour)},
		Step{
			Verb: Skew, Who: d.victim, For: 2 * d.length(),
			Time: chance.Pick[time.Duration](d.random, -1, 1) * chance.Scale(d.random, time.Second, 1000*time.Hour),
		},
	))
}

func (d *drawing) crashClient() {
	if d.random.OneIn(3) { // What it had sent arrives just after its next life has asked where to go on.
		const held = 100 * time.Millisecond
		d.add(Step{Verb: Stall, Who: Clients, Whom: Leader, For: held}, Step{Verb: Wait, Time: held - time.Millisecond})
		for writer := range d.Traffic.Writers {
			d.add(Step{Verb: CrashClient, N: writer})
		}
		return
	}
	d.add(chance.Pick(d.random,
		Step{Verb: CrashClient, N: d.random.Below(d.Traffic.Writers + d.Traffic.Readers)},
		Step{Verb: BreakConnections, Who: d.someOrAll()},
	))
}

func (d *drawing) isolate() {
	d.add(Step{Verb: Cut, Who: d.victim, Whom: chance.Pick(d.random, Others, Others+","+Clients), For: d.length()})
}

func (d *drawing) partition() {
	cut := Step{
		Verb: Cut, Who: chance.Pick(d.random, d.victim, d.some(), d.some()+","+West),
		Whom: chance.Pick(d.random, Others, Others, Others+","+East, Clients, d.one(), d.one()+","+d.one()), For: d.length(),
	}
	if d.random.OneIn(4) {
		cut.Verb, cut.Time, cut.For = Flap, chance.Scale(d.random, 10*time.Millisecond, time.Second), 2*cut.For
	}
	d.add(cut)
}

func (d *drawing) mute() {
	step := Step{Verb: chance.Pick(d.random, Mute, Stall), Who: d.victim, Whom: chance.Pick(d.random, All, d.one())}
	if step.For = d.length(); d.random.OneIn(2) {
		step.Who, step.Whom = step.Whom, step.Who
	}
	d.add(step)
}

func (d *drawing) degrade() {
	step := chance.Pick(d.random,
		Step{Verb: chance.Pick(d.random, Lose, Garble, Duplicate, Reorder), N: chance.Scale(d.random, 1, 50)},
		Step{Verb: chance.Pick(d.random, Lose, Duplicate, Reorder, Echo), N: chance.Scale(d.random, 1, 50)},
		Step{Verb: Delay, Time: chance.Scale(d.random, time.Millisecond, 400*time.Millisecond)},
		Step{Verb: Throttle, N: chance.Scale(d.random, 30_000, 1_000_000)},
	)
	step.Who, step.For = d.someOrAll(), 3*d.length()
	d.add(step)
}

// weather lasts for a whole round, so that every other fault meets late and repeated messages, or slow devices.
func (d *drawing) weather() {
	for _, verb := range []Verb{Duplicate, Reorder, Echo} {
		if d.random.OneIn(4) {
			d.add(Step{Verb: verb, Who: All, N: chance.Scale(d.random, 1, 30)})
		}
	}
	if d.random.OneIn(4) { // With even disks, a commit by too few is hidden by those that were about to follow.
		slow := d.one() + "," + d.one()
		d.add(Step{Verb: SlowDisk, Who: slow, Time: chance.Scale(d.random, 2*time.Millisecond, 32*time.Millisecond)})
	}
	if d.Replica.HasArchive && d.random.OneIn(3) {
		d.add(Step{Verb: chance.Pick(d.random, FailArchive, WrongArchive), N: chance.Scale(d.random, 2, 30)})
	}
}

// quiet stops the traffic, which otherwise mends a lost wake-up within milliseconds.
func (d *drawing) quiet() { d.add(Step{Verb: Quiet, For: 2 * d.length()}) }

func (d *drawing) filter() {
	d.add(Step{Verb: Filter, What: pickWord(d.random, peerMessages), Who: d.someOrAll(), For: d.length()})
}

// stallClients leaves requests or replies on their way until after the client has given up on them.
func (d *drawing) stallClients() {
	step := Step{Verb: Stall, Who: chance.Pick(d.random, East, West, Clients), Whom: d.victim, For: d.length()}
	if d.random.OneIn(2) {
		step.Who, step.Whom = step.Whom, step.Who
	}
	d.add(step)
}

func (d *drawing) upsetDisk() {
	d.add(chance.Pick(d.random,
		Step{
			Verb: SlowDisk, Who: d.someOrAll(), Time: chance.Scale(d.random, time.Millisecond, 300*time.Millisecond),
			For: d.length(),
		},
		Step{Verb: HangDisk, Who: d.victim, For: d.length()},
		Step{Verb: HangAnchor, Who: d.someOrAll(), For: d.length()},
		Step{Verb: FailDisk, Who: d.victim, What: pickWord(d.random, "sync sync write read allocate sync-directory remove")},
		// The stream of appends would nearly always get to a failure before the rare jobs did.
		Step{Verb: FailDisk, Who: d.someOrAll(), What: pickWord(d.random, "checkpoint snapshot fill prepare open") + "/" +
			pickWord(d.random, "sync sync write allocate sync-directory")},
	))
}

func (d *drawing) fillDisks() {
	fill := Step{Verb: FillDisk, Who: d.someOrAll(), For: 2 * d.length()}
	d.add(chance.Pick(d.random, fill, fill, Step{
		Verb: Cramp, Who: fill.Who, What: pickWord(d.random, "flush seal checkpoint snapshot fill") + "/write",
	}))
}

func (d *drawing) upsetArchive() {
	step := chance.Pick(d.random,
		Step{Verb: chance.Pick(d.random, FailArchive, WrongArchive), N: chance.Pick(d.random, 10, 50, 100)},
		Step{Verb: SlowArchive, Time: chance.Scale(d.random, 10*time.Millisecond, 2*time.Second)},
		Step{Verb: DamageArchive, N: d.random.Below(1000)},
	)
	step.For = 2 * d.length()
	d.add(step, Step{Verb: Replay, Who: d.victim})
}

// splitArchive has one replica see another archive than the rest do, or gives the real one a bad sector.
func (d *drawing) splitArchive(random *chance.Stream) {
	if !d.Replica.HasArchive || d.Replicas < 3 || !random.OneIn(3) {
		return
	}
	length := chance.Scale(random, 100*time.Millisecond, 5*time.Second)
	d.add(chance.Pick(random,
		Step{Verb: Unmount, Who: chance.Pick(random, Leader, Target(strconv.Itoa(chance.Between(random, 1, d.Replicas)))), For: length},
		Step{Verb: SpoilArchive, N: random.Below(1000), For: length},
	))
}

func (d *drawing) damage() {
	step := Step{
		Verb: chance.Pick(d.random, FlipBit, FlipBit, Stale, Misdirect, Spoil, Spoil), Who: d.victim, N: d.random.Below(1000),
		What: pickWord(d.random, "log log tail tail manifest floor checkpoint"),
	}
	if step.Verb == Spoil && d.random.OneIn(3) {
		step.For = 2 * d.length()
	}
	d.add(step)
	verb := chance.Pick(d.random, FlipBit, Misdirect)
	for range chance.Pick(d.random, 0, 0, 0, 10) {
		d.add(Step{Verb: verb, Who: d.victim, What: "log", N: d.random.Below(1000)})
	}
	if d.random.OneIn(2) {
		d.stopOne()
	} else if d.random.OneIn(2) { // Otherwise the scrub nearly always gets there before any reader.
		d.add(Step{Verb: Replay, Who: d.victim})
	}
}

func (d *drawing) scatter() { d.add(Step{Verb: Scatter, Who: All, N: d.random.Below(1000)}) }

func (d *drawing) replaceDirectory() {
	if d.random.OneIn(2) {
		d.add(Step{Verb: BackUp, Who: All})
		d.wait(chance.Pick(d.random, d.pace, d.pace/20))
	}
	verb := chance.Pick(d.random, Wipe, CopyBack, RollBack, RollBack, RollBackDisk, LoseAnchor)
	if verb == RollBackDisk && chance.New(d.Seed, "volumes", len(d.Steps)).OneIn(2) {
		verb = RollBackVolumes
	}
	if verb == RollBackVolumes { // It needs a backup from since the last reboot, and entries after that.
		d.add(Step{Verb: BackUp, Who: All})
		d.add(Step{Verb: Wait, Time: 200 * time.Millisecond})
	}
	d.add(Step{Verb: verb, Who: d.victim, For: d.length()})
}
