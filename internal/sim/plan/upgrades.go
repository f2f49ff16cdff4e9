package plan

import (
	"strconv"
	"time"

	"tideline/internal/sim/chance"
)

// upgrade is the course of one, through a plan's faults. It has its own random stream, so other seeds are as they were.
type upgrade struct {
	*drawing
	random *chance.Stream
	// hasRolled says that every node has been restarted with the new release. None goes back after that.
	hasRolled bool
}

func (d *drawing) drawUpgrade() *upgrade {
	u := &upgrade{drawing: d, random: chance.New(d.Seed, "upgrade", 0)}
	d.OldRelease = u.random.OneIn(5)
	return u
}

// mix changes the programs that the coming faults will restart nodes with. A premature try to finalize must be refused.
func (u *upgrade) mix() {
	if !u.OldRelease {
		return
	}
	for range u.random.Below(3) {
		if who := chance.Pick(u.random, All, Leader, Follower, Neighbour, Relays); !u.hasRolled {
			u.add(Step{Verb: chance.Pick(u.random, Upgrade, Upgrade, Downgrade), Who: who})
		}
	}
	if u.random.OneIn(4) {
		u.add(Step{Verb: Finalize})
	}
}

// mayRoll begins a round of faults with a roll, and perhaps with a try to finalize that the faults will meet.
func (u *upgrade) mayRoll() {
	if !u.OldRelease || u.hasRolled || u.random.OneIn(2) {
		return
	}
	u.add(Step{Verb: Upgrade, Who: All})
	if u.hasRolled = !u.random.OneIn(3); !u.hasRolled {
		u.add(Step{Verb: Downgrade, Who: chance.Pick(u.random, Leader, Follower, Relays)})
	}
	u.restartEach()
	u.add(Step{Verb: Finalize}, Step{Verb: Wait, Time: chance.Scale(u.random, time.Millisecond, 50*time.Millisecond)})
}

func (u *upgrade) restartEach() {
	const down, each = 50 * time.Millisecond, 300 * time.Millisecond
	u.add(Step{Verb: Crash, Who: Relays, For: down})
	for id := 1; id <= u.Replicas+u.changes; id++ {
		u.add(Step{Verb: Crash, Who: Target(strconv.Itoa(id)), For: down}, Step{Verb: Wait, Time: each})
	}
}

// finish ends the upgrade of a cluster that has converged.
func (u *upgrade) finish() {
	if !u.OldRelease || u.random.OneIn(2) {
		return
	}
	u.note = "The upgrade is finished."
	u.add(Step{Verb: Upgrade, Who: All})
	u.restartEach()
	u.add(Step{Verb: Heal}, Step{Verb: ExpectResumption}, Step{Verb: ExpectFinalized}, Step{Verb: Wait, Time: 300 * time.Millisecond})
	u.add(Step{Verb: ExpectConvergence})
}
