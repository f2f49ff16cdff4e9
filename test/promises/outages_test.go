package main

// The outages, open or fixed, that need real networks or disks.

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/tools/local/localtest"
)

var brokenLine = regexp.MustCompile(`(?m)^  BROKEN (P\d+)`)

var pausesLine, decimal = regexp.MustCompile(`Longest pauses: .*`), regexp.MustCompile(`\d+\.\d`)

// longestKnownPause is the outer bound of the open outages, in seconds: twice what the known issues say.
const longestKnownPause = 14

// longestPause is the longest that any writer had nothing saved in a round, in seconds.
func longestPause(t *testing.T, output string) (longest float64) {
	pauses := decimal.FindAllString(pausesLine.FindString(output), -1)
	if len(pauses) == 0 {
		t.Error("the round measured no pauses")
	}
	for _, pause := range pauses {
		longest = max(longest, localtest.Get(strconv.ParseFloat(pause, 64))(t))
	}
	return longest
}

// playRound runs a round. Only the promises that are named may break in it. If there are none, it needs no bug.
func playRound(t *testing.T, bug *knownbug.Bug, round string, expected ...string) {
	// It shows the open outages on real processes. It is off for what it needs. Set it after a change to elections or flow
	// control. See journal/bugs/overload/H7-full-links.md and journal/bugs/overload/H7-distant-doors.md.
	if os.Getenv("TIDELINE_OUTAGES") == "" {
		t.Skip("NOT RUN: it needs root, four idle cores and over a minute: set TIDELINE_OUTAGES=1")
	}
	command := exec.Command("test/promises/run", round)
	command.Dir = "../.." // A broken round leaves its evidence in bin/, which git ignores only there.
	command.Env = append(os.Environ(), "TIDELINE="+localtest.Binary(t))
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	breaks := brokenLine.FindAllStringSubmatch(string(output), -1)
	if !strings.Contains(string(output), "VERDICT") || err != nil && len(breaks) == 0 {
		t.Fatalf("the round gave no verdict: %v", err)
	}
	if strings.Contains(string(output), "NOT STAGED:") {
		t.Error("the round was not played to its end") // A break that is allowed would hide that.
	}
	if bug != nil && longestPause(t, string(output)) > longestKnownPause {
		t.Errorf("a writer paused for over %d s, which is worse than the known bug", longestKnownPause)
	}
	for _, found := range breaks {
		switch promise := found[1]; {
		case slices.Contains(expected, promise):
			bug.Errorf("%s broke in the round %s", promise, round)
		default:
			t.Errorf("%s broke", promise)
		}
	}
}

func TestFullLinksStarveNoWriterAndDeposeNobody(t *testing.T) {
	playRound(t, knownbug.Sometimes(t, "H7"), "crowded", "P5", "P23", "P47", "P48")
}

func TestEveryDoorResumesBetweenDistantSites(t *testing.T) {
	playRound(t, knownbug.Sometimes(t, "H7"), "distant", "P5", "P23", "P33", "P47", "P48")
}

func TestALeaderOnASlowLinkHoldsUpNoAppendForThreeSeconds(t *testing.T) {
	playRound(t, knownbug.Sometimes(t, "H7"), "slow", "P24", "P47")
}

func TestALongAppendDeposesNoLeaderWhoseLinkIsAsGoodAsAny(t *testing.T) {
	playRound(t, nil, "long")
}

func TestAUserLeavesTheOthersANinthOfTheDisk(t *testing.T) {
	playRound(t, nil, "shares")
}
