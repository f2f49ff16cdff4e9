package plan

import (
	"strconv"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/sim/chance"
)

// retireBesideRot takes a replica out of a cluster whose archive has just rotted, while faults interrupt the reading back.
func (d *drawing) retireBesideRot(random *chance.Stream) {
	d.note = "A disk leaves while the archive rots."
	victim := chance.Pick(random, Leader, Follower, Target(strconv.Itoa(chance.Between(random, 1, d.Replicas))))
	if d.Keeper != 0 {
		victim = Target(strconv.Itoa(d.Keeper))
	}
	for range chance.Between(random, 1, 3) {
		d.add(Step{Verb: Rot, Who: victim, N: random.Below(1000)})
	}
	if random.OneIn(2) {
		d.add(Step{Verb: RotStates, N: random.Below(1000)})
	}
	if chance.New(d.Seed, "archive away", 0).OneIn(2) { // The replica is gone before any of its range has been read.
		d.add(Step{Verb: FailArchive, N: 100, For: 3 * time.Second})
	}
	d.add(Step{Verb: chance.Pick(random, Replace, Replace, Remove), Who: victim})
	for range random.Below(4) {
		fault := chance.Pick(random,
			Step{Verb: Crash, Who: victim}, Step{Verb: Crash, Who: Leader}, Step{Verb: Freeze, Who: Follower},
			Step{Verb: Unmount, Who: Follower}, Step{Verb: chance.Pick(random, FailArchive, WrongArchive), N: chance.Pick(random, 10, 50, 100)},
		)
		fault.For = chance.Scale(random, 100*time.Millisecond, 2*time.Second)
		d.add(fault, Step{Verb: AwaitNotice, What: string(notice.MembershipChanged), Time: 500 * time.Millisecond})
	}
	d.add(Step{Verb: Wait, Time: 2 * time.Second}, Step{Verb: Quiet}, Step{Verb: ExpectDisposal})
	d.add(Step{Verb: Heal}, Step{Verb: ExpectResumption}, Step{Verb: ExpectConvergence})
}

// drawExpiry gives one archive in four a retention of its own, and more of those with a topic that may outlive it.
func (d *drawing) drawExpiry() {
	random, config := chance.New(d.Seed, "expiry", 0), &d.Replica
	if !config.HasArchive || !random.OneIn(4) && !(d.Trims && random.OneIn(2)) {
		return
	}
	config.ArchiveBytes = config.RetainBytes + int64(chance.Scale(random, config.Limits.SegmentBytes, 8*config.Limits.SegmentBytes))
	config.ArchiveAge = chance.Pick(random, 0, 0, chance.Scale(random, time.Second, 8*time.Second))
	config.Timing.PurgeWait = chance.Scale(random, 100*time.Millisecond, 3*time.Second)
	if random.OneIn(2) {
		d.LongKeeper = chance.Between(random, 1, d.Replicas)
	}
}

// fillArchive leaves an archive that has a retention with no room, through an episode's faults and for a while after them.
func (d *drawing) fillArchive(random *chance.Stream) {
	if d.Replica.ArchiveBytes > 0 && !random.OneIn(3) {
		d.add(Step{Verb: FillArchive, For: chance.Scale(random, 2*time.Second, 10*time.Second)}, Step{Verb: Wait, Time: 2 * time.Second})
	}
}
