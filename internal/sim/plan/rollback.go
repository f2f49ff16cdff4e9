package plan

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
)

// rollBackUnwitnessed opens a run with the rollback that no sighting gives away, and then lets some evidence of the lost
// entries reach the other three, by one of several ways. Drawn faults alone do that about once in a thousand seeds.
func (d *drawing) rollBackUnwitnessed(random *chance.Stream) {
	const millisecond = time.Millisecond
	d.usuallyBet()
	d.note = "1, 2 and 3 commit without 4 and 5, and then 3 forgets."
	d.add(
		Step{Verb: Crash, Who: "4,5"}, Step{Verb: Wait, Time: 1500 * millisecond},
		Step{Verb: BackUp, Who: "3"}, Step{Verb: Wait, Time: 300 * millisecond},
		Step{Verb: CutPower, Who: "1,2,3"}, Step{Verb: Wait, Time: 100 * millisecond},
		Step{Verb: RollBack, Who: "3"},
	)
	start := Step{Verb: Start, Who: "3,4,5"}
	switch random.Below(4) {
	case 0: // Only clients and relays know, if there are any that keep proofs.
		if random.OneIn(2) { // Clients' proofs would hide whether the relays' work.
			d.Relays, d.Gateway, d.Edge, d.Traffic.Witnesses = max(d.Relays, 1), false, false, false
		}
		d.add(Step{Verb: CutPower, Who: Relays, For: 10 * millisecond}, start)
	case 1: // One replica hears a holder for a moment, and later restarts.
		d.add(
			Step{Verb: Cut, Who: Clients + "," + Relays, Whom: All}, Step{Verb: Filter, What: "SnapshotChunk", Who: "2"},
			Step{Verb: Start, Who: "2,4"}, Step{Verb: Wait, Time: 500 * millisecond},
			Step{Verb: Crash, Who: "2"}, Step{Verb: Wait, Time: 5 * time.Second},
			Step{Verb: CutPower, Who: "4", For: 100 * millisecond}, start,
		)
	case 2: // One replica hears a holder between the election and its first commit.
		hearer := chance.Pick[Target](random, "3", "4", "5")
		d.add(
			Step{Verb: Cut, Who: Clients + "," + Relays, Whom: All}, start,
			Step{Verb: Hold, What: chance.Pick(random, "Ack", "Replicate"), Who: "3,4,5", Time: 200 * millisecond},
			Step{Verb: AwaitNotice, What: string(notice.ElectionUnconfirmed), Time: 3 * time.Second},
			Step{Verb: Filter, What: "PeerStatus", Who: hearer, For: 250 * millisecond},
			Step{Verb: Cut, Who: "2", Whom: without("3,4,5", hearer)}, Step{Verb: Start, Who: "2"},
		)
	case 3: // A holder gives them a snapshot, and fails before they have filled their gaps.
		d.Replica.Limits.CacheBytes = 2 * wire.BlockBytes
		d.add(
			Step{Verb: Filter, What: "Fetched", Who: "2"}, Step{Verb: Filter, What: "Ack", Who: "3,4,5", For: 3 * time.Second},
			Step{Verb: Start, Who: "2"}, start,
			Step{Verb: AwaitNotice, What: string(notice.ElectionUnconfirmed), Time: 3 * time.Second},
			Step{Verb: Wait, Time: 50 * millisecond}, Step{Verb: Crash, Who: "2"},
		)
	}
	d.add(Step{Verb: Wait, Time: 4 * time.Second}, Step{Verb: Heal}, Step{Verb: ExpectResumption})
}

// harmUnwitnessed opens a run with harm that costs a disk its latest entries, while nobody who knows of them is in reach.
// Unlike a rollback it leaves a trace on the disk, so no loss is excused.
func (d *drawing) harmUnwitnessed(random *chance.Stream) {
	harm := Step{Verb: chance.Pick(random, FlipBit, FlipBit, Stale), What: "tail", Who: "3", N: random.Below(1000)}
	if random.OneIn(2) {
		harm = Step{Verb: CopyOver, Who: "3", N: random.Below(2)}
	}
	d.usuallyBet()
	d.note = "1, 2 and 3 commit without 4 and 5, and then the end of the log of 3 is harmed."
	d.add(
		Step{Verb: Crash, Who: "4,5"}, Step{Verb: Wait, Time: 1500 * time.Millisecond},
		Step{Verb: BackUp, Who: "3"}, Step{Verb: Wait, Time: 300 * time.Millisecond},
		Step{Verb: Cut, Who: Clients + "," + Relays, Whom: All}, Step{Verb: Wait, Time: 100 * time.Millisecond},
		Step{Verb: Crash, Who: "1,2,3"}, harm,
		Step{Verb: Start, Who: "3,4,5"}, Step{Verb: Wait, Time: 3 * time.Second},
		Step{Verb: Heal}, Step{Verb: ExpectResumption},
	)
}

// usuallyBet turns strict recovery off in three seeds of four. It would wait whatever else was broken, and so hide the defences
// that an opening is there to test.
func (d *drawing) usuallyBet() { d.Replica.StrictRecovery = chance.New(d.Seed, "bets", 0).OneIn(4) }

// without takes one replica out of a list.
func without(list, one Target) Target {
	rest := slices.DeleteFunc(strings.Split(string(list), ","), func(name string) bool { return name == string(one) })
	return Target(strings.Join(rest, ","))
}

// bootOldMachinesFirst opens a run with disks that hold an old membership, and are a majority of it. They start before the
// present majority does, or apart from it.
func (d *drawing) bootOldMachinesFirst(random *chance.Stream) {
	settle := Step{Verb: Wait, Time: 1500 * time.Millisecond}
	gone := Target(strconv.Itoa(d.Replicas))
	d.note = "Replica " + string(gone) + " is replaced. Later it boots again, beside disks from before that."
	if random.OneIn(2) { // It never hears of its removal.
		d.add(Step{Verb: Crash, Who: gone})
	}
	d.add(Step{Verb: BackUp, Who: All}, Step{Verb: Replace, Who: gone}, settle)
	d.changes++
	restored, old := Target("1,2"), "1,2,"+gone
	if d.Replicas == 3 && random.OneIn(2) {
		d.add(Step{Verb: Outgrow}, settle, Step{Verb: Outgrow}, settle)
		d.changes += 2
	} else if d.Replicas == 3 {
		d.add(Step{Verb: Replace, Who: "2"}, settle)
		d.changes++
		restored = "1"
	}
	d.add(chance.Pick(random, Step{Verb: CutPower, Who: All}, Step{Verb: Cut, Who: old + "," + West, Whom: Others}))
	if random.OneIn(2) {
		d.add(Step{Verb: chance.Pick(random, Wipe, RollBackDisk), Who: chance.Pick(random, gone, without(without(old, "1"), gone))})
	}
	d.add(Step{Verb: RollBackDisk, Who: restored}, Step{Verb: Start, Who: old}, Step{Verb: Wait, Time: 3 * time.Second})
	d.endOldMachines()
}

// restoreSoleVoter opens a run with a cluster that grows from one replica, which then goes back to when it was alone. It may
// have been removed by then.
func (d *drawing) restoreSoleVoter(random *chance.Stream) {
	settle := Step{Verb: Wait, Time: 1500 * time.Millisecond}
	d.note = "Replica 1 comes back from when it was alone, and hears nobody."
	d.add(Step{Verb: Add}, settle, Step{Verb: Add}, settle)
	d.changes += 2
	if random.OneIn(3) {
		d.add(Step{Verb: Remove, Who: "1"}, settle)
	}
	d.add(
		Step{Verb: Cut, Who: "1," + West, Whom: Others},
		Step{Verb: chance.Pick(random, RollBack, RollBackDisk), Who: "1"}, Step{Verb: Start, Who: "1"},
		Step{Verb: Wait, Time: 3 * time.Second},
	)
	d.endOldMachines()
}

// endOldMachines replaces the backups, as an operator who lets a cluster outgrow its old disks must.
func (d *drawing) endOldMachines() {
	d.add(Step{Verb: Heal}, Step{Verb: ExpectResumption}, Step{Verb: Wait, Time: time.Second}, Step{Verb: BackUp, Who: All})
}
