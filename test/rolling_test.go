package test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// Each replica is stopped with SIGTERM and started again, as an upgrade would. Whoever leads goes first, which is the
// worst order: the leadership moves at nearly every step.
func TestRollingRestartFailsNoAppend(t *testing.T) {
	load := startCluster(t).startLoad()
	restarted := map[string]bool{}
	for range load.Nodes() {
		for _, node := range load.roles() {
			if !restarted[node.String()] {
				restarted[node.String()] = true
				must(t, node.Stop())
				load.flows()
				load.start(node)
				break
			}
		}
	}
	load.flows()
	if verdict := load.audit(); verdict.Refused > 0 || verdict.Unknown > 0 {
		t.Errorf("%d appends were refused, and %d ended unknown", verdict.Refused, verdict.Unknown)
	}
}

// The script stands in for a supervisor. It kills, so only the command's own handover and waiting protect the appends.
func TestTheRestartCommandRestartsEveryNodeOnceAndFailsNoAppend(t *testing.T) {
	load := startCluster(t).startLoad()
	requests := filepath.Join(t.TempDir(), "requests")
	must(t, os.WriteFile(requests, nil, 0o600))
	ended := make(chan outcome, 1)
	go func() {
		ended <- load.command("", "restart", "--", "sh", "-c", `echo {id} >>"$0"`, requests)
	}()
	var order []string
	for len(order) < len(load.Nodes()) {
		var asked []string
		eventually(t, "the next restart is asked for", func() bool {
			if len(ended) > 0 {
				t.Fatalf("it ended after %v: %+v", order, <-ended)
			}
			text, _ := os.ReadFile(requests)
			asked = strings.Fields(string(text))
			return len(asked) > len(order)
		})
		if len(asked) > len(order)+1 {
			t.Fatalf("it asked for %v when only %v had restarted", asked, order)
		}
		order = asked
		id, _ := strconv.Atoi(asked[len(asked)-1])
		node := load.Node(wire.NodeID(id))
		load.flows() // The old process goes on for a while, and must not pass for the new one.
		if statuses := load.Statuses(patient(t)); len(statuses) < len(load.Nodes()) {
			t.Fatalf("it asked for replica %d while only %d answered", id, len(statuses))
		}
		node.Kill()
		must(t, node.Start())
	}
	if out := (<-ended).done(); !strings.Contains(out, "(5 of 5)") {
		t.Errorf("it printed:\n%s", out)
	}
	if slices.Sort(order); strings.Join(order, "") != "12345" {
		t.Errorf("it restarted %v", order)
	}
	if verdict := load.audit(); verdict.Refused > 0 || verdict.Unknown > 0 {
		t.Errorf("%d appends were refused, and %d ended unknown", verdict.Refused, verdict.Unknown)
	}
}

func TestTheRestartCommandStopsAtTrouble(t *testing.T) {
	c := startCluster(t)
	c.command("", "restart", "--", "true").fails(2, "{id}")
	c.command("", "restart", "--", "false", "{id}").fails(1, "after 0 of 5", "exit status 1")

	touched := filepath.Join(t.TempDir(), "touched")
	c.roles()[1].Kill()
	c.command("", "restart", "--wait", "2s", "--", "sh", "-c", `echo {id} >"$0"`, touched).fails(3, "nothing was restarted")
	if _, err := os.Stat(touched); err == nil {
		t.Error("it restarted a replica while another was down")
	}
}

// restartOne prepares deploy/restart-one for a lone replica that is down.
func restartOne(t *testing.T) (c cluster, script *exec.Cmd, pidFile string) {
	t.Parallel()
	c = cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	node := c.Node(1)
	node.Kill()
	script = exec.Command("../deploy/restart-one", node.ConfigPath)
	programs := t.TempDir()
	must(t, os.Symlink(localtest.Binary(t), filepath.Join(programs, "tideline")))
	script.Env = append(os.Environ(), "PATH="+programs+":"+os.Getenv("PATH"))
	script.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return c, script, strings.TrimSuffix(node.ConfigPath, ".toml") + ".pid"
}

func lockBeside(pidFile string) string { return strings.TrimSuffix(pidFile, ".pid") + ".lock" }

// adopt gives the ID of the replica that the script started, and kills it when the test ends.
func adopt(t *testing.T, pidFile string) int {
	text, err := os.ReadFile(pidFile)
	must(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	must(t, err)
	t.Cleanup(func() {
		syscall.Kill(pid, syscall.SIGKILL)
		exec.Command("flock", lockBeside(pidFile), "true").Run()
	})
	return pid
}

// Ctrl-C goes to the whole process group of the command that called the script.
func TestAReplicaOutlivesAnInterruptOfWhoeverRestartedIt(t *testing.T) {
	c, script, pidFile := restartOne(t)
	must(t, script.Run())
	pid := adopt(t, pidFile)
	c.appendLines(1, 1).done()
	if group, err := syscall.Getpgid(pid); err != nil || group == script.Process.Pid {
		t.Errorf("the replica is in the process group %d, and its caller in %d: %v", group, script.Process.Pid, err)
	}
}

// The test holds the lock, as the watchdog of a replica that has gone does, until the script has failed to signal that replica.
// The config's pid_file is the script's own, and the replica replaces it.
func TestAReplicaThatIsStartedJustAfterACrashCanBeRestarted(t *testing.T) {
	const noProcess = "2147483647\n"
	c, script, pidFile := restartOne(t)
	must(t, os.WriteFile(pidFile, []byte(noProcess), 0o644))
	lock := localtest.Get(os.Create(lockBeside(pidFile)))(t)
	defer lock.Close()
	must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	complaints := bufio.NewReader(localtest.Get(script.StderrPipe())(t))
	must(t, script.Start())
	localtest.Get(complaints.ReadString('\n'))(t)
	must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN))
	must(t, script.Wait())
	adopt(t, pidFile)
	c.appendLines(1, 1).done()
	if exec.Command("flock", "-n", lockBeside(pidFile), "true").Run() == nil {
		t.Error("the replica runs without the lock, so the next restart would not stop it")
	}
}
