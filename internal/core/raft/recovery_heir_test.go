package raft

import (
	"testing"

	"tideline/internal/core/wire"
)

// restartWithMark restarts some processes without a reboot.
func (c *cluster) restartWithMark(names ...string) {
	for _, name := range names {
		m := c.machine(name)
		legacy := m.Legacy()
		c.start(m)
		legacy.passTo(m.Node)
	}
	c.settle()
}

func TestAnHeirThatWasNeverAdmittedPassesOnTheName(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5 strict; elect 1; wait 100ms; kill 4 5")
	first := c.machine("3").incarnation
	c.restartWithMark("1", "2", "3", "1", "2", "3")
	if !c.resumes("2") {
		t.Fatalf("%s\nthree heirs elect nobody", &c.output)
	}
	if c.machine("2").log.committedRuns.Has(3, first) {
		t.Error("the old name outlasts the heir's admission")
	}
}

// 3 follows 1 without having voted, which spends its vote in memory only.
func TestAnHeirHasSpentItsVote(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3 strict; elect 1; wait 100ms; kill 1 2")
	c.machine("3").disk.saved.hard.Vote = 0
	if c.restartWithMark("3"); c.machine("3").hard.Vote == 0 {
		t.Error("it could vote in a term that has had a leader")
	}
}

// The old 3 has rebooted, and helps to elect 1. Only 2 could tell the new 3 of that, and restarts before it has a frame of that term.
func TestAnHeirRemembersTheRunsThatItVotedBeside(t *testing.T) {
	c := &cluster{t: t, forked: true}
	c.run("cluster 3 strict; elect 1; partition 1 2; rebuild 3; partition 1 2 3; wait 200ms")
	c.run("partition 1 2 old3 | 3; start 1 old3; lose Replicate Heartbeat; wait 1s; stand 1")
	c.run("partition 1 old3 | 2 3; lose; wait 500ms; propose 1")
	if c.restartWithMark("2"); c.resumes("2") {
		t.Errorf("%s\ntwo logs accept appends", &c.output)
	}
}

func TestAVerdictOfLostEndsTheLegacyBeforeItIsSaved(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3 strict; elect 1; wait 100ms; kill 1 2")
	c.restartWithMark("3")
	heir := c.machine("3")
	if heir.Legacy().Name == 0 {
		t.Fatal("it is no heir")
	}
	heir.Node.disk.recordSighting(wire.Sighting{Node: 3, Reached: wire.LogID{Term: heir.Term() + 1, End: wire.BlockBytes}})
	if heir.disk.StateSaved() || heir.Legacy().Name != 0 {
		t.Errorf("it leaves %+v", heir.Legacy())
	}
}

// A late envelope from before a run's admission can get it listed among the restarted voters of a later term.
func TestAnHeirIsNotDisplacedByItsOwnForebear(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3 strict; elect 1; wait 100ms; kill 1")
	voter := c.machine("2")
	voter.runs.backers = []wire.Backer{{Run: wire.Run{Node: 3, Incarnation: c.machine("3").config.Incarnation}, Term: voter.Term() + 1}}
	if c.restartWithMark("3"); !c.resumes("2", "3") {
		t.Errorf("%s\na proven replica and an heir elect nobody", &c.output)
	}
}
