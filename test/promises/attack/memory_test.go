package main

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/tools/local/localtest"
)

// attackAllAtOnce returns the line of the report that a pattern matches, and the number in its group.
func attackAllAtOnce(t *testing.T, pattern string) (line string, number int) {
	// It checks all of one user's quotas at once, which nothing else does. It is off for what it needs. Set it after a change
	// to quotas or buffers. See journal/bugs/security/S6-quotas-add-up.md.
	if os.Getenv("TIDELINE_ATTACK") == "" {
		t.Skip("NOT RUN: it needs a minute, 5 GB and 20,000 open files: set TIDELINE_ATTACK=1")
	}
	output, err := exec.Command("go", "run", ".", "-binary", localtest.Binary(t), "-for", "50s", "all-at-once").CombinedOutput()
	found := regexp.MustCompile(pattern).FindStringSubmatch(string(output))
	if err != nil || found == nil {
		t.Fatalf("the attack failed: %v\n%s", err, output)
	}
	t.Logf("%s", output)
	number, _ = strconv.Atoi(found[1])
	return found[0], number
}

func TestOneUserCannotTakeAReplicaPastItsMemory(t *testing.T) {
	const mostMiB = 1536
	if line, peak := attackAllAtOnce(t, `attacked: .* peak (\d+) MiB`); peak > mostMiB {
		t.Error(line)
	}
}

func TestOneUserCannotMakeAnotherWaitASecond(t *testing.T) {
	bug := knownbug.Sometimes(t, "S6")
	if line, milliseconds := attackAllAtOnce(t, `apart: .* longest (\d+) ms`); milliseconds >= 1000 {
		bug.Errorf("%s", line)
		if milliseconds > 5000 {
			t.Error("that is over twice the known wait")
		}
	}
}
