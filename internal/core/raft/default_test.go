package raft

import (
	"slices"
	"strings"
	"testing"
)

// These stories are from tests in which a majority resumes without strict recovery. By default it waits for the absent voter,
// and goes on with every committed frame once all are back. The cluster's own checks fail a story that loses one.
func TestStoriesOfABetWaitUnderTheDefault(t *testing.T) {
	for name, story := range map[string]string{
		"a holder that never stands": missedCommit + "; start 2; rollback 3",
		"a holder that answers late": missedCommit + "; start 2; rollback 3; wait 400ms; pause 2; wait 900ms; resume 2",
		"a holder with a hung disk":  missedCommit + "; start 2; stall 2; rollback 3",
		"a holder with a full disk":  missedCommit + "; start 2; cram 2; rollback 3",
		"a stale tail": "cluster 5; elect 1; wait 100ms; partition 1 3; propose 1; image 3; kill 1; partition 2 4 5; wait 1s; " +
			"image 4; lose PeerStatus Heartbeat Ack; stand 2; lose PeerStatus Heartbeat; kill 2 3 4 5; lose; heal; start 1 2 3; wait 2s; kill 2; rollback 4",
		"a short quorum": "cluster 5; elect 1; wait 100ms; partition 1 2 5 | 3 4; propose 1; partition 1 2 | 3 4 5; propose 1; kill 1; start 3 5; heal",
		"a holder that is cut off": "cluster 5; elect 1; image 3; partition 1 2 3 | 4 5; propose 1 1; kill 2 3; partition 1 | 3 4 5; " +
			"rollback 3; wait 320ms; stand 4; wait 1500ms; kill 1; heal",
		"two intact disks of three": "cluster 3; elect 1; propose 1; wait 100ms; kill 1; start 2 3",
	} {
		t.Run(name, func(t *testing.T) {
			c := &cluster{t: t}
			c.run(strings.Replace(story, ";", " strict;", 1) + "; wait 2s; stand 3; wait 5s; stand 3; wait 200ms")
			if slices.ContainsFunc(c.machines, func(m *machine) bool { return m.Node != nil && m.Accepting() }) {
				t.Fatalf("%s\nthey resumed without every voter", &c.output)
			}
			all := []string{"1", "2", "3", "4", "5"}[:len(c.machines)]
			if c.run("start " + strings.Join(all, " ")); !c.resumes(all...) {
				t.Errorf("%s\nevery voter is back, and nobody leads", &c.output)
			}
		})
	}
}

// The second machine has a copy of the first one's anchor, so the log cannot tell their disks apart.
func TestAMachineThatPassesForItsSuccessorForksNoLogUnderTheDefault(t *testing.T) {
	for _, how := range []string{"replace", "rebuild"} {
		c := &cluster{t: t}
		c.run("cluster 3 strict; elect 1; partition 1 2; " + how + " 3; partition 1 2 3; wait 200ms")
		c.run("partition 1 2 old3 | 3; start 1 old3; lose Replicate Heartbeat; wait 1s; stand 1")
		if c.run("partition 1 old3 | 2 3; lose; wait 500ms"); c.machine("1").Accepting() {
			c.run("propose 1")
		}
		c.run("start 2; wait 4s; stand 2; wait 1s")
		if c.machine("1").Accepting() && c.machine("2").Accepting() {
			t.Errorf("%s\nafter a %s, two logs accept appends", &c.output, how)
		}
	}
}
