package local

import (
	"os/exec"
	"testing"
)

func TestPauseReturnsOnlyOnceTheProcessHasStopped(t *testing.T) {
	child := exec.Command("sleep", "600")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer child.Wait()
	defer child.Process.Kill()
	node := &Node{process: &process{command: child}}
	for try := range 200 {
		if err := node.Pause(); err != nil {
			t.Fatal(err)
		}
		if state := string(statFields(child.Process.Pid)[0]); state != "T" {
			t.Fatalf("after pause %d the process was in state %s", try, state)
		}
		if err := node.Resume(); err != nil {
			t.Fatal(err)
		}
	}
}
