package plan

import (
	"slices"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/machine"
	"tideline/internal/sim/traffic"
)

// Draw is the plan of a seed: a few rounds of faults, each ending in a test of promise 5, and then convergence.
//
// It draws swarm-style. Each seed turns off about half of the kinds of fault and weights the rest, because faults
// hide one another: a cluster that is always being partitioned never gets far into a snapshot.
func Draw(seed uint64) *Plan { return draw(seed, false) }

func draw(seed uint64, trims bool) *Plan {
	d := &drawing{Plan: &Plan{Settings: drawSettings(seed)}, random: chance.New(seed, "plan", 0)}
	d.Trims, d.Tunes = trims, trims && chance.New(seed, "tunes", 0).OneIn(2)
	d.steadiness = chance.New(seed, "steadiness", 0)
	d.drawSwarm()
	archives := chance.New(seed, "archives", 0)
	if d.Replica.RetainBytes > 0 && archives.OneIn(5) {
		d.Keeper = chance.Between(archives, 1, d.Replicas)
	}
	if age := chance.New(seed, "sealing by age", 0); d.Replica.HasArchive && age.OneIn(3) {
		d.Replica.SealAfter = chance.Scale(age, 20*time.Millisecond, 2*time.Second)
	}
	d.drawExpiry()
	rows := chance.New(seed, "damage to rows", 0)
	d.pace = chance.Scale(d.random, 60*time.Millisecond, 800*time.Millisecond)
	d.aimPercent = chance.Pick(d.random, 0, 30, 60, 90)

	d.wait(time.Second)
	d.add(Step{Verb: BackUp, Who: All})
	if d.Replicas == 5 && chance.New(seed, "opening", 0).OneIn(20) {
		d.outrunCommit()
	} else if rollback := chance.New(seed, "unwitnessed rollback", 0); d.Replicas == 5 && rollback.OneIn(8) {
		d.rollBackUnwitnessed(rollback)
	} else if old := chance.New(seed, "old machines", 0); d.Replicas == 1 && old.OneIn(3) {
		d.restoreSoleVoter(old)
	} else if d.Replicas > 1 && old.OneIn(2*d.Replicas*d.Replicas/3) {
		d.bootOldMachinesFirst(old)
	} else if harm := chance.New(seed, "unwitnessed harm", 0); d.Replicas == 5 && harm.OneIn(16) {
		d.harmUnwitnessed(harm)
	} else if d.Replicas > 1 && chance.New(seed, "late take-over", 0).OneIn(20) {
		d.takeOverLate()
	} else if d.Replicas == 5 && chance.New(seed, "late acknowledgement", 0).OneIn(40) {
		d.acknowledgeLate()
	}
	resumes, room := chance.New(seed, "resumes", 0), chance.New(seed, "full archive", 0)
	upgrade := d.drawUpgrade()
	// Most runs are short, since an event costs more the longer the log is, and most bugs need only a few faults.
	for range chance.Pick(d.random, 1, 1, 1, 1, 1, 1, 1, 2, 2, 3) {
		d.note = "Faults."
		upgrade.mayRoll()
		d.weather()
		d.upsetRelay()
		d.damageRows(rows)
		d.splitArchive(archives)
		d.fillArchive(room)
		d.resumeAfterPowerCut(resumes)
		for range chance.Scale(d.random, 3, 16) {
			upgrade.mix()
			d.choose()
			chance.Pick(d.random, d.swarm...)()
		}
		d.rescue(0, 1, 1, 1, 2)
	}
	d.proxyRounds()
	if index := chance.New(seed, "index damage", 0); index.OneIn(12) {
		d.readDamagedIndex(index)
	}
	if chance.New(seed, "liar", 0).OneIn(8) {
		d.add(Step{Verb: Lie, Who: All})
	}
	d.epilogues()
	d.note = "Everything is mended, and must come right."
	d.add(Step{Verb: Heal})
	if d.random.OneIn(2) {
		d.add(Step{Verb: Quiet})
	}
	d.add(Step{Verb: ExpectResumption})
	d.wait(300 * time.Millisecond)
	d.add(Step{Verb: ExpectConvergence})
	upgrade.finish()
	if d.Replica.HasArchive && d.random.OneIn(8) {
		d.add(Step{Verb: ExpectRescue})
	}
	if rot := chance.New(seed, "rot", 0); d.Replica.HasArchive && d.Replicas >= 3 && (d.Keeper != 0 || rot.OneIn(4)) {
		d.retireBesideRot(rot)
	}
	return d.Plan
}

// drawSwarm gives half of the seeds only a few kinds of fault, so that each kind is now and then repeated many times.
func (d *drawing) drawSwarm() {
	d.swarm = []func(){d.stopOne}
	if d.random.OneIn(2) {
		for range chance.Between(d.random, 1, 3) {
			episode := chance.Pick(d.random, d.episodes()...)
			d.swarm = append(d.swarm, episode, episode, episode)
		}
		return
	}
	for _, episode := range d.episodes() {
		for range chance.Pick(d.random, 0, 0, 0, 1, 1, 4) {
			d.swarm = append(d.swarm, episode)
		}
	}
}

// DrawRescues is a plan that tests little but promise 5, and tests it harder: few faults lead up to each rescue, and the
// replicas outside the majority have several lasting faults at once. Half of the seeds draw what takes longest: a majority
// that has just restarted, beside outsiders that are well enough to stand for election.
func DrawRescues(seed uint64) *Plan {
	d := &drawing{Plan: &Plan{Settings: drawSettings(seed)}, random: chance.New(seed, "rescues", 0)}
	d.Replicas, d.Rehearse = chance.Pick(d.random, 5, 5, 5, 5, 5, 3), false
	d.Replica.StrictRecovery = false // It may rightly wait for an outsider, and would hide the near misses among its own.
	d.swarm = append(d.episodes(), d.stopOne, d.stopOne, d.stopMany, d.stopMany, d.stopMany)
	d.pace, d.aimPercent = chance.Scale(d.random, 30*time.Millisecond, 300*time.Millisecond), 30
	d.nagging = d.random.OneIn(2)
	d.steadiness = chance.New(seed, "steadiness", 0)
	d.drawDistance()

	d.wait(time.Second)
	d.add(Step{Verb: BackUp, Who: All})
	for range 3 {
		d.weather()
		for range d.random.Below(4) {
			d.choose()
			chance.Pick(d.random, d.swarm...)()
		}
		if d.nagging {
			d.add(Step{Verb: Crash, Who: chance.Pick(d.random, Follower, d.one()+","+d.one()+","+d.one()), For: time.Second})
		}
		d.rescue(1, 1, 2, 2, 3)
	}
	if d.Relays > 0 {
		d.add(Step{Verb: Crash, Who: chance.Pick(d.random, Follower, d.relay(), All), For: time.Second})
		d.wait(d.pace)
		d.rescueBehindRelay(1, 1, 2, 2, 3)
	}
	if !d.Replica.DeleteOld && chance.New(seed, "disaster", 0).OneIn(3) {
		d.add(Step{Verb: Heal}, Step{Verb: ExpectConvergence}, Step{Verb: ExpectRescue})
	}
	return d.Plan
}

// drawDistance puts one cluster in eight in sites up to 150 ms apart, with windows large enough for such links.
func (d *drawing) drawDistance() {
	const block = wire.BlockBytes
	random := chance.New(d.Seed, "distance", 0)
	if !random.OneIn(8) {
		return
	}
	d.Distance = chance.Pick[time.Duration](random, 15, 40, 75) * time.Millisecond
	limits := &d.Replica.Limits
	limits.FramesInFlight = 64
	limits.UncommittedBytes = 256 * block
	limits.WindowBytes = 256 * block
	limits.UsualFlightBytes = 256 * block
	limits.ChunkBytes = 64 * block
	limits.CacheBytes = max(limits.CacheBytes, 256*block)
	// With room for fewer IDs than there are clients, each new one would expire in the round trip before its first use.
	limits.IssuedClients = max(limits.IssuedClients, 16)
}

// DrawWithKafka is the plan of a seed, with Kafka's clients beside the native ones.
func DrawWithKafka(seed uint64) *Plan {
	trims := chance.New(seed, "trims", 0)
	p := draw(seed, trims.OneIn(2))
	p.KafkaClients = chance.Between(chance.New(seed, "kafka", 0), 2, 4)
	p.TopicUser = chance.New(seed, "topic-user", 0).OneIn(2)
	p.Admins = chance.New(seed, "admins", 0).OneIn(3)
	p.Workers = chance.New(seed, "workers", 0).OneIn(2)
	p.Transactions = chance.New(seed, "transactions", 0).OneIn(2)
	if p.Trims {
		p.misdateOne(trims)
		cleaning := chance.New(seed, "cleaning", 0)
		p.Replica.Timing.CleanPause = chance.Scale(cleaning, 200*time.Millisecond, 3*time.Second)
		p.Replica.Limits.PackBytes, p.Replica.Limits.CleanerKeys = chance.Scale(cleaning, 512, 12<<10), chance.Scale(cleaning, 2, 64)
		if blanking := chance.New(seed, "blanking", 0); p.Replica.Limits.SegmentBytes <= 128<<10 && blanking.OneIn(2) { // The log must have many.
			p.ErasesFirst = chance.Scale(blanking, 10, 1000)
		}
	}
	return p
}

// misdateOne sets one replica's date far wrong, soon after the start. Retention must delete nothing for that.
func (p *Plan) misdateOne(random *chance.Stream) {
	const opening = 2 // The steps in which the cluster starts.
	p.Steps = slices.Insert(p.Steps, opening, Step{
		Verb: Skew, Who: chance.Pick(random, Leader, Follower), For: chance.Scale(random, 2*time.Second, 20*time.Second),
		Time: chance.Pick[time.Duration](random, -1, 1) * chance.Scale(random, time.Minute, 10_000*time.Hour),
	})
}

func drawSettings(seed uint64) Settings {
	r := chance.New(seed, "settings", 0)
	s := Settings{
		Seed: seed, MayLose: true, Rehearse: true, Replicas: chance.Pick(r, 5, 5, 5, 5, 5, 5, 5, 3, 3, 1),
		Latency: chance.Scale(r, 50*time.Microsecond, 3*time.Millisecond),
		Speeds: machine.Speeds{
			Step:    chance.Scale(r, 5*time.Microsecond, 200*time.Microsecond),
			Disk:    chance.Scale(r, 20*time.Microsecond, time.Millisecond),
			Sync:    chance.Scale(r, 100*time.Microsecond, 8*time.Millisecond),
			Archive: chance.Scale(r, time.Millisecond, 30*time.Millisecond),
			Backlog: chance.Pick(r, 0, chance.Scale(r, 10*time.Millisecond, 100*time.Millisecond)),
		},
		Traffic: traffic.Mix{
			Writers: chance.Between(r, 2, 6), Readers: chance.Between(r, 1, 4), Streams: chance.Scale(r, 1, 40),
			Pause: chance.Scale(r, 15*time.Millisecond, 120*time.Millisecond), Burst: chance.Scale(r, 1, 8),
			ValueBytes: chance.Scale(r, 8, 600), ConditionalPercent: chance.Pick(r, 0, 2, 10, 40),
			ReadWindowBytes: chance.Scale(r, 256, 64<<10), Followers: chance.Pick(r, 0, 0, 1, 3), Alike: r.OneIn(4),
		},
		Replica: replica.Config{StrictRecovery: r.OneIn(4), Limits: drawLimits(r), Timing: replica.DefaultTiming()},
	}
	// These come from a stream of their own, so that a seed which an older report names keeps its other settings.
	s.Replica.StrictRecovery = s.Replica.StrictRecovery || chance.New(seed, "the default", 0).OneIn(2) // Five seeds in eight.
	scarce := chance.New(seed, "scarcity", 0)
	s.Replica.Limits.ServedFetches = chance.Pick(scarce, 1, 2, 8, 8)
	s.Replica.Limits.MissingRanges = chance.Pick(scarce, 1, 2, 3, store.MaxRanges, store.MaxRanges, store.MaxRanges)
	s.Traffic.Miser = scarce.OneIn(8)
	s.MemoryMarks = !chance.New(seed, "memory marks", 0).OneIn(4)
	s.Traffic.Witnesses = !chance.New(seed, "witnesses", 0).OneIn(3)
	s.Replica.Limits.ConvoyReads = chance.Pick(chance.New(seed, "convoys", 0), 1, 2, 16)
	s.Replica.Limits.DeliveryTurns = chance.Pick(chance.New(seed, "delivery turns", 0), 1, 256, 256)
	s.Replica.Limits.UploadBytes = s.Replica.Limits.SegmentBytes * chance.Pick(chance.New(seed, "uploads", 0), 2, 5, 12)
	s.Replica.FillRate = int64(s.Replica.Limits.ChunkBytes * chance.Pick(chance.New(seed, "fill rate", 0), 0, 0, 0, 400, 2000))
	s.Traffic.StripedReads = !s.Traffic.Miser && chance.New(seed, "stripes", 0).OneIn(4)
	bundles := chance.New(seed, "bundles", 0)
	s.Replica.Limits.BundleCacheBytes = chance.Pick(bundles, 1, chance.Scale(bundles, 512, 16<<10), 256<<10, 256<<10)
	s.Relays = chance.Pick(chance.New(seed, "relays", 0), 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 3, 4)
	s.drawTree(seed)
	s.Replica.Limits.CachedRows = chance.Pick(chance.New(seed, "cached rows", 0), 0, 1, 2, 8)
	s.Replica.Limits.LentAppends = chance.Pick(chance.New(seed, "loans", 0), 1, 1, 2, 256)
	s.Replica.Limits.DraftedBytes = chance.Pick(chance.New(seed, "drafts", 0), 0, 1, 1000)
	s.Replica.Limits.WideBatches = chance.Pick(chance.New(seed, "wide appends", 0), 1, 2, 2048)
	if quotas := chance.New(seed, "quotas", 0); quotas.OneIn(4) {
		s.Traffic.HoarderStreams = int64(chance.Scale(quotas, 1, 30))
		s.Traffic.HoarderIDs = int64(chance.Scale(quotas, 2, 30))
	}
	if timers := chance.New(seed, "timers", 0); timers.OneIn(6) {
		s.Replica.Timing.RoundTrip = chance.Scale(timers, time.Millisecond, 150*time.Millisecond)
	}
	// A heavier load would make each seed longer without making it stranger.
	const leastPausePerAppend = 5 * time.Millisecond
	s.Traffic.Pause = max(s.Traffic.Pause, time.Duration(s.Traffic.Writers*s.Traffic.Burst)*leastPausePerAppend)
	s.drawRows()
	if r.OneIn(16) { // A history small enough for a second opinion.
		s.Traffic.Writers, s.Traffic.Burst, s.Traffic.Pause = 3, 1, 150*time.Millisecond
		s.Traffic.Shipments = false
	}
	config, timing := &s.Replica, &s.Replica.Timing
	timing.Checkpoint = chance.Scale(r, 100*time.Millisecond, timing.Checkpoint)
	timing.ScrubPause = chance.Scale(r, 5*time.Millisecond, timing.ScrubPause)
	timing.DeliveryPause = chance.Scale(r, 100*time.Microsecond, timing.DeliveryPause)
	timing.ClientIdle = chance.Pick(r, timing.ClientIdle, timing.ClientIdle, chance.Scale(r, time.Second, 4*time.Second))
	if r.Percent(60) {
		config.RetainBytes = int64(chance.Scale(r, config.Limits.SegmentBytes/2, 8*config.Limits.SegmentBytes))
		config.Format = r.OneIn(2)
		config.DeleteOld = r.OneIn(4)
		config.HasArchive = !config.DeleteOld && !r.OneIn(10)
	} else {
		config.HasArchive = r.OneIn(6)
	}
	return s
}

func drawLimits(r *chance.Stream) replica.Limits {
	const block = wire.BlockBytes
	limits := replica.Limits{
		PackBytes: 8 << 10, CleanerKeys: 64, // Even without trims, full disks can set the cleaner going.
		BlankedSegments:  8,
		WholeTxnBytes:    wholeTxnBytes,
		SegmentBytes:     block * chance.Scale(r, 4, 256),
		FrameBytes:       chance.Scale(r, 256, 4*block),
		FramesInFlight:   chance.Between(r, 1, 5),
		UncommittedBytes: block * chance.Scale(r, 2, 32),
		WindowBytes:      block * chance.Scale(r, 2, 32),
		QueueBytes:       chance.Scale(r, 2*block, 64*block),
		CheckpointBytes:  block * chance.Scale(r, 8, 512),
		ChunkBytes:       chance.Scale(r, 512, 16*block),
		IndexFanout:      chance.Scale(r, 2, 32),
		LoosePostings:    chance.Scale(r, 8, 512),
		IssuedClients:    chance.Scale(r, 4, 64),
	}
	limits.CacheBytes = limits.UncommittedBytes * chance.Scale(r, 2, 16)
	if r.OneIn(3) { // Long tails that never commit, and snapshots that meet them.
		limits.FramesInFlight, limits.UncommittedBytes = chance.Scale(r, 4, 64), block*chance.Scale(r, 16, 64)
		limits.CacheBytes = block * chance.Scale(r, 2, 32)
	}
	limits.UsualFlightBytes = block * chance.Scale(r, 2, 256)
	limits.DirectRate = chance.Pick(r, 0, 0, 256, 1<<20)
	limits.CopiedBundleBytes = chance.Scale(r, 1, block/4)
	limits.SliceBytes = chance.Scale(r, block/2, 16*block)
	limits.WidensForSlowDisks = limits.SliceBytes%2 == 0 // Another draw would change every seed's plan.
	return limits
}
