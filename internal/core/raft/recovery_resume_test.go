package raft

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

const powerCut = "cluster 5 strict; elect 1; wait 100ms; image 3; propose 1; wait 100ms; kill 1 2 3 4 5; "

func TestAResumeElectsOnlyOnItsTerms(t *testing.T) {
	for name, test := range map[string]struct {
		story  string
		elects bool
	}{
		"no word":                  {"start 1 2 3; wait 2s", false},
		"a majority":               {"start 1 2 3; wait 2s; vouch 1 2 3", true},
		"after a failed election":  {"start 1 2 3; wait 2s; vouch 1 2 3; stall 2; stand 1; lose VoteResponse; unstall 2; wait 2s; lose", true},
		"a minority":               {"start 1 2 3; wait 2s; vouch 1 2", false},
		"a named run is silent":    {"start 1 2 3 4; wait 2s; vouch 1 2 3 4; pause 4; wait 5s", false},
		"a named run has ended":    {"start 1 2 3; wait 2s; vouch 1 2 3; rollback 3; wait 2s", false},
		"a spare named run ended":  {"start 1 2 3 4; wait 2s; vouch 1 2 3 4; start 4; wait 2s", false},
		"one of three is Lost":     {"start 1 2; wipe 3; wait 2s; vouch 1 2 3", false},
		"an unnamed run is silent": {"start 1 2 3; wait 2s; vouch 1 2 3; start 4; pause 4; wait 2s", true},
	} {
		t.Run(name, func(t *testing.T) {
			c := &cluster{t: t}
			c.run(powerCut + test.story)
			before := c.machine("1").Term()
			c.run("stand 1; wait 500ms")
			if c.machine("1").Accepting() != test.elects {
				t.Fatalf("%s\nit should be %t that 1 is elected", &c.output, test.elects)
			}
			isRecorded := strings.Contains(c.output.String(), string(notice.ElectionUnconfirmed))
			if n := c.machine("1"); test.elects && (!isRecorded || n.Term() < before+leastTermLeap || n.word.isGiven()) {
				t.Errorf("%s\nthe election should be recorded, leap from term %d, and spend the word", &c.output, before)
			}
		})
	}
}

func TestAResumeCountsNoDiskThatMayBeABackup(t *testing.T) {
	c := &cluster{t: t}
	c.run(powerCut + "start 1 2 3")
	c.machine("3").config.MayBeOld = true
	if c.run("wait 2s; vouch 1 2 3; stand 1; wait 500ms"); c.machine("1").Role() == wire.Leader {
		t.Errorf("%s\n1 was elected", &c.output)
	}
}

// The operator is wrong: 3 was restored. 4 has heard of the entry that it forgot.
func TestAResumeOverrulesNoEvidence(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5 strict; elect 1; wait 100ms; image 3; partition 1 2 3; propose 1; wait 100ms; relay-copies 1")
	c.run("kill 1 2 3 4 5; heal; rollback 3; start 4 5; relay-visits 4; wait 2s; vouch 3 4 5; stand 3; wait 500ms")
	if wait, _ := c.machine("3").Wait(); c.machine("3").Role() == wire.Leader || wait.Cause != wire.HolderAway {
		t.Errorf("%s\n3 should wait for a holder, and says %q", &c.output, wait)
	}
}

func TestAResumeForAnEarlierRunIsRefused(t *testing.T) {
	c := &cluster{t: t}
	c.run(powerCut + "start 1 2 3; wait 2s")
	wait, _ := c.machine("1").Wait()
	c.run("rollback 3")
	if err := c.machine("3").Resume(wait.Runs); !errors.Is(err, ErrOtherRun) {
		t.Errorf("got %v", err)
	}
}

func TestAReplicaSaysWhyItWaitsAndForWhom(t *testing.T) {
	const lostTail = "cluster 3 strict; elect 2; wait 100ms; partition 2; propose 2; kill 1 2 3; heal; damage 2; start 1 3"
	for story, want := range map[string]string{
		"cluster 5 strict; elect 1; wait 100ms; kill 4 5":       "none []",
		"cluster 5 strict; kill 5":                              "founder_away [5]",
		powerCut + "start 1 2":                                  "no_majority [3 4 5]",
		powerCut + "start 1 2 3":                                "voter_away [4 5]",
		powerCut + "start 1 2 3; wipe 4":                        "voter_away [5]",
		powerCut + "start 1 2; wipe 3 4":                        "no_majority [5]",
		powerCut + "start 1 2; wipe 3 4 5":                      "majority_lost [3 4 5]",
		powerCut + "start 1 2 3; wait 2s; vouch 1 2 3; stand 2": "none []",
		lostTail: "lost_disk_held_more [2]",
		lostTail + "; wait 2s; vouch 1 3; stand 3": "none []",
	} {
		c := &cluster{t: t}
		c.run(story + "; wait 2s")
		wait, _ := c.machine("1").Wait()
		if got := fmt.Sprint(wait.Cause, " ", wait.For); got != want {
			t.Errorf("after %q it says %s, not %s", story, got, want)
		}
		if wait.Cause.Resumable() && !strings.Contains(c.output.String(), "n1: "+string(notice.Waiting)) {
			t.Errorf("after %q it logs no wait", story)
		}
	}
}

// Each script that makes a bet has this twin. The cluster's own checks fail it if a committed frame is lost.
func TestScriptsMakeNoBetUnderTheDefault(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	for _, path := range paths {
		c := &cluster{t: t}
		script, err := os.ReadFile(path)
		if c.require(err); !strings.Contains(string(script), string(notice.ElectionUnconfirmed)) {
			continue
		}
		for line := range strings.Lines(string(script)) {
			switch words := strings.Fields(line); {
			case strings.HasPrefix(line, indent), len(words) == 0, slices.Contains([]string{"#", "expect-loss", "lenient"}, words[0]):
			case words[0] == "propose" && c.machine(words[1]).Role() != wire.Leader:
			case words[0] == "cluster":
				c.run(line + " strict")
			default:
				c.run(line)
			}
		}
		if strings.Contains(c.output.String(), string(notice.ElectionUnconfirmed)) {
			t.Errorf("%s\n%s resumes unconfirmed", &c.output, path)
		}
	}
}

func TestAReplicaDoesNotTakeItsOwnTroubleForTheClusters(t *testing.T) {
	const start = "cluster 5 strict; elect 2; wait 100ms; kill 1; "
	for name, story := range map[string]string{
		"it is cut off from the leader": "start 1",
		"it missed three admissions":    "start 3; wait 1s; start 4; wait 1s; start 5; wait 1s; kill 2; lose Loan; start 1",
	} {
		c := &cluster{t: t}
		c.run(start + "wait 100ms")
		c.intercept = func(envelope *wire.Envelope) {
			if envelope.From != 2 || envelope.To != 1 {
				c.deliver(envelope)
			}
		}
		c.run(story + "; wait 3s")
		if c.machine("2").Node != nil {
			c.run("wait 5s")
		}
		if wait, _ := c.machine("1").Wait(); wait.Cause != wire.NotWaiting {
			t.Errorf("%s, and says %q", name, wait)
		}
	}
}

// 1 has the best log, which ends in a removal of 4 that nobody else has heard of. The operator names 4 too.
func TestAResumeAsksANamedRunThatTheCandidateWouldRemove(t *testing.T) {
	const story = "cluster 5 strict; elect 1; wait 500ms; lose Replicate; remove 1 4; kill 1 2 3 4 5; lose; " +
		"start 1 2 3 4; wait 2s; vouch 1 2 3 4; "
	for then, elects := range map[string]bool{"wait 100ms": true, "pause 4; wait 100ms": false} {
		c := &cluster{t: t}
		c.run(story + then)
		if c.machine("1").log.Membership().IsVoter(4) {
			t.Fatalf("%s\n1 should hold the removal", &c.output)
		}
		if c.run("stand 1; wait 500ms"); (c.machine("1").Role() == wire.Leader) != elects {
			t.Errorf("%s\nafter %q it should be %t that 1 is elected", &c.output, then, elects)
		}
	}
}

// The word is spent by the first commit, and 3 counts only in the term that it elected until it hears of its admission.
func TestAHandoverAfterAResumeWaitsForAdmissions(t *testing.T) {
	for name, wantHandover := range map[string]func(*leader){
		"a caretaker": func(l *leader) { l.caretaker = true },
		"a shutdown":  func(l *leader) { l.Conditions.Leaving = true },
		"an operator": func(l *leader) { l.startHandover(l.progressOf(2), "an operator asked") },
	} {
		t.Run(name, func(t *testing.T) {
			c := &cluster{t: t}
			c.run("cluster 5 strict; elect 1; wait 100ms; kill 3 4 5; wait 2s; start 3; wait 2s; vouch 1 2 3; lose Heartbeat; stand 1")
			first := c.machine("1")
			for end := c.now + time.Second; !first.Accepting() && c.now < end; {
				c.run("wait 10ms")
			}
			if !first.Accepting() || c.machine("3").Standing() != wire.Unproven {
				t.Fatalf("%s\n1 should have committed, and 3 should not have heard", &c.output)
			}
			wantHandover(first.role.(*leader))
			if c.run("wait 50ms; lose; wait 500ms"); !c.machine("2").Accepting() {
				t.Errorf("%s\n2 should have taken over", &c.output)
			}
		})
	}
}
