package plan

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
)

// The episodes in this file aim at the way that writes take through proxies: see packages proxy and frameref.

const bundleMessages = "Forward Forwarded BundleCopy BundleCopy RepairRequest Repair"

// proxyRounds adds a round of these episodes to some plans, and to every plan with relays a test of promise 5 through one.
// They have a random stream of their own, so that a seed's earlier rounds do not depend on them.
func (d *drawing) proxyRounds() {
	usual := d.random
	d.random = chance.New(d.Seed, "proxies", 0)
	if d.Replicas > 1 && d.random.OneIn(3) {
		d.note = "Faults of the write path."
		d.weather()
		for range chance.Scale(d.random, 2, 10) {
			d.choose()
			chance.Pick(d.random, d.loseBundles, d.holdBundles, d.forgeBundles, d.dieWithBundleHalfSent, d.strikeDuringRepair)()
		}
		d.rescue(0, 1, 1)
	}
	if d.Relays > 0 {
		d.upsetRelay()
		d.wait(d.pace)
		d.rescueBehindRelay(0, 1, 1, 2)
	}
	d.random = usual
}

func (d *drawing) loseBundles() {
	d.add(Step{Verb: Filter, What: pickWord(d.random, bundleMessages), Who: d.someOrAll(), For: d.length()})
}

// holdBundles makes some messages later than a repair, than a proxy's timeout, or than an election.
func (d *drawing) holdBundles() {
	d.add(Step{
		Verb: Hold, What: pickWord(d.random, bundleMessages), Who: d.someOrAll(),
		Time: chance.Scale(d.random, 2*time.Millisecond, 3*time.Second), For: d.length(),
	})
}

func (d *drawing) forgeBundles() {
	d.add(Step{Verb: Forge, N: chance.Scale(d.random, 5, 100), Who: d.someOrAll(), For: d.length()})
}

// dieWithBundleHalfSent stops a proxy whose last bundles have reached only some of the nodes.
func (d *drawing) dieWithBundleHalfSent() {
	deaf := chance.Pick(d.random, Leader, d.one(), d.one()+","+d.one()+","+d.one())
	d.add(
		Step{Verb: AwaitMessage, What: "BundleCopy", Time: d.pace},
		Step{Verb: Cut, Who: It, Whom: deaf, For: moment},
		Step{Verb: Wait, Time: chance.Scale(d.random, d.Latency/4, moment)},
		Step{Verb: chance.Pick(d.random, Crash, CutPower, Freeze), Who: It, For: d.length()},
	)
}

// strikeDuringRepair upsets the node that asks for a repair, or the only one that can give it.
func (d *drawing) strikeDuringRepair() {
	d.add(Step{Verb: Filter, What: "BundleCopy", Who: All, For: d.length()})
	d.aim(AwaitNotice, string(notice.RepairRequested), d.pace)
	chance.Pick(d.random, d.strike, d.handOver)()
}

// drawTree makes a few relays behave as many do: deep, out of touch with the replicas, and in several zones.
func (s *Settings) drawTree(seed uint64) {
	s.Gateway = s.Relays > 0 && chance.New(seed, "gateway", 0).OneIn(3)
	tree := chance.New(seed, "tree", 0)
	s.Zones = chance.Pick(tree, 0, 0, 0, 1, 2, 3)
	if s.Relays > 0 {
		s.Unpinned = tree.OneIn(2)
		s.Replica.Limits.Tree.Fanout, s.Replica.Limits.Tree.Few = chance.Pick(tree, 0, 1), chance.Pick(tree, 0, 1)
		s.Edge = tree.OneIn(2)
	}
	if s.Relays > 2 && s.Zones == 0 {
		s.Team = chance.Pick(tree, 0, 2, int(wire.FirstRelay))
	}
}
