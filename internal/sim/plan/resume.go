package plan

import (
	"strconv"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/sim/chance"
)

// resumeAfterPowerCut now and then opens a round with a wait that the operator ends. The round's faults then meet that election.
func (d *drawing) resumeAfterPowerCut(random *chance.Stream) {
	if !d.Replica.StrictRecovery || d.Replicas == 1 || !random.OneIn(5) {
		return
	}
	one := func() Target { return Target(strconv.Itoa(chance.Between(random, 1, d.Replicas))) }
	away := one()
	if d.Replicas == 5 && random.OneIn(2) {
		away += "," + one()
	}
	d.add(
		Step{Verb: CutPower, Who: All, For: 100 * time.Millisecond},
		Step{Verb: Cut, Who: away, Whom: Others, For: chance.Scale(random, 1500*time.Millisecond, 5*time.Second)},
		Step{Verb: AwaitNotice, What: string(notice.Waiting), Time: 3 * time.Second},
	)
	if random.OneIn(3) {
		d.add(Step{Verb: SlowDisk, Who: one(), Time: 100 * time.Millisecond, For: 2 * time.Second})
	}
	d.add(Step{Verb: Resume}, Step{Verb: Wait, Time: chance.Scale(random, time.Millisecond, time.Second)})
	if random.OneIn(3) { // The word must not cover the next run.
		d.add(Step{Verb: chance.Pick(random, RollBack, CutPower), Who: one(), For: 10 * time.Millisecond}, Step{Verb: Wait, Time: time.Second})
	}
}
