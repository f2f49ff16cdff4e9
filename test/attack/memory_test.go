package main

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"tideline/internal/knownbug"
	"tideline/internal/local/localtest"
)

func TestOneUserCannotTakeAReplicaPastItsMemory(t *testing.T) {
	bug := knownbug.Sometimes(t, "S6")
	if os.Getenv("TIDELINE_ATTACK") == "" {
		t.Skip("it needs a minute, 10 GB and 20,000 open files: set TIDELINE_ATTACK=1")
	}
	output, err := exec.Command("go", "run", ".", "-binary", localtest.Binary(t), "-for", "50s", "all-at-once").CombinedOutput()
	found := regexp.MustCompile(`attacked: .* peak (\d+) MiB`).FindSubmatch(output)
	if err != nil || found == nil {
		t.Fatalf("the attack failed: %v\n%s", err, output)
	}
	const mostMiB = 1536
	if peak, _ := strconv.Atoi(string(found[1])); peak > mostMiB {
		bug.Errorf("%s", found[0])
	}
}
