package plan

import (
	"strconv"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
)

// epilogues are short stories for a cluster that has been healed. Each has its own random stream and follows the rounds of faults,
// so a new one leaves those as they were in every seed.
func (d *drawing) epilogues() {
	for _, story := range []struct {
		name  string
		fits  bool
		oneIn int
		tell  func(*chance.Stream)
	}{
		{"Flushes find no room, while others are in flight.", true, 8, d.crampFlushes},
		{"Terms change while manifests queue for slow disks.", d.Replicas > 1, 8, d.changeTermsOnSlowDisks},
		{"Jobs end long before the replica hears of it.", true, 8, d.holdJobs},
		{"Searches for rows outlast their generation.", d.Replica.Limits.FetchedRows > 4, 2, d.holdSearches},
		{"A topic's settings change beneath its surveys.", d.Trims, 2, d.holdSurveys},
		{"The operator resumes with an empty disk in the majority.", d.Replica.StrictRecovery && d.Replicas == 5 && d.changes == 0, 4, d.resumeWithLostDisk},
		{"An edge's tunnel breaks beneath a reader that stays.", d.Edge, 2, d.breakTunnel},
		{"Readers catch up together at an edge.", d.Edge, 2, d.catchUpTogether},
	} {
		if random := chance.New(d.Seed, story.name, 0); story.fits && random.OneIn(story.oneIn) {
			d.note = story.name
			story.tell(random)
		}
	}
}

func (d *drawing) crampFlushes(random *chance.Stream) {
	d.add(Step{Verb: SlowDisk, Who: All, Time: chance.Scale(random, 10*time.Millisecond, 40*time.Millisecond), For: time.Second})
	for range 4 {
		d.add(Step{Verb: Cramp, Who: All, What: "flush/write"}, Step{Verb: Wait, Time: 250 * time.Millisecond})
	}
}

func (d *drawing) changeTermsOnSlowDisks(random *chance.Stream) {
	const terms, each = 8, 250 * time.Millisecond
	d.add(Step{Verb: SlowDisk, Who: "3,4", Time: chance.Scale(random, 10*time.Millisecond, 50*time.Millisecond), For: terms * each})
	for term := range terms {
		d.add(
			Step{Verb: AwaitDisk, What: "checkpoint/write", Time: each},
			Step{Verb: HandOver, Who: Target(strconv.Itoa(1 + term%2))}, Step{Verb: Wait, Time: each / 2},
		)
	}
}

func (d *drawing) holdJobs(random *chance.Stream) {
	const length = 2 * time.Second
	kind := pickWord(random, "find read rows checkpoint archive scrub")
	d.add(Step{Verb: HoldJobs, What: kind, Who: chance.Pick(random, All, "1,2", "3,4,5"), Time: length / 2, For: length}, Step{Verb: Wait, Time: length})
}

// holdSearches mostly spares the leader, which must go on loading and changing the rows that the others are looking for.
func (d *drawing) holdSearches(*chance.Stream) {
	const length = 3 * time.Second
	d.add(
		Step{Verb: HandOver, Who: "1"}, Step{Verb: HoldJobs, What: "find", Who: "2,3,4,5," + Relays, Time: length / 4, For: length},
		Step{Verb: Wait, Time: length},
	)
}

func (d *drawing) holdSurveys(*chance.Stream) {
	const length = 4 * time.Second
	d.add(Step{Verb: HoldJobs, What: "read", Who: Leader, Time: length / 2, For: length}, Step{Verb: Wait, Time: length})
}

func (d *drawing) resumeWithLostDisk(*chance.Stream) {
	settle := Step{Verb: Wait, Time: 1500 * time.Millisecond}
	d.add(
		Step{Verb: CutPower, Who: All}, Step{Verb: Wipe, Who: "3"}, Step{Verb: Start, Who: "1,2,3"}, settle,
		Step{Verb: ResumeWith, Who: "1,2,3"}, settle, Step{Verb: Heal},
	)
}

func (d *drawing) breakTunnel(random *chance.Stream) {
	edge, length := Target(strconv.Itoa(int(wire.FirstEdge))), chance.Scale(random, 100*time.Millisecond, 400*time.Millisecond)
	d.add(
		Step{Verb: Follow, Who: edge}, Step{Verb: Wait, Time: 2 * time.Second},
		Step{Verb: Filter, What: "Tunnel", Who: All, For: length}, Step{Verb: Wait, Time: time.Second},
	)
}

func (d *drawing) catchUpTogether(random *chance.Stream) {
	edge := Target(strconv.Itoa(int(wire.FirstEdge)))
	for range 4 {
		d.add(Step{Verb: Follow, Who: edge}, Step{Verb: Wait, Time: chance.Scale(random, time.Millisecond, 100*time.Millisecond)})
	}
	d.add(Step{Verb: Filter, What: "Tunnel", Who: All, For: 100 * time.Millisecond}, Step{Verb: Wait, Time: time.Second})
}
