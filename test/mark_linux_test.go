package test

import (
	"os"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
)

// The first three have since restarted twice, and the last three include two that missed a whole term.
func TestAnyThreeProcessesResumeWithoutAReboot(t *testing.T) {
	for name, end := range map[string]func(cluster){
		"killed":  func(c cluster) { c.Kill() },
		"stopped": func(c cluster) { must(c.t, c.Stop()) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			nodes := c.Nodes()
			c.whole(nodes...)
			c.command("first\n", "append", "--stream", "s").done()
			for _, first := range []int{0, 0, 2} {
				end(c)
				c.start(nodes[first : first+3]...)
				c.command("more\n", "append", "--stream", "s", "--timeout", "5s").done()
			}
			if got := c.command("", "read", "--stream", "s", "--linearizable").done(); got != "first\nmore\nmore\nmore\n" {
				t.Errorf("read %q", got)
			}
		})
	}
}

func TestADroppedMarkCountsAsAReboot(t *testing.T) {
	c := startCluster(t)
	nodes := c.Nodes()
	c.whole(nodes...)
	run(t, "", "drop-mark", "--config", nodes[2].ConfigPath).fails(1, "a running replica is using it")
	must(t, c.Stop())
	run(t, "", "drop-mark", "--config", nodes[2].ConfigPath).done()
	c.start(nodes[:3]...)
	c.command("early\n", "append", "--stream", "s", "--timeout", "3s").fails(3)
	c.start(nodes[3])
	c.command("in time\n", "append", "--stream", "s", "--timeout", "5s").done()
}

// A file system's or a container's volumes can go back without a reboot. No peer, anchor or archive is left to tell.
func TestTheMarkGivesAwayARollbackUnderARunningKernel(t *testing.T) {
	c := startCluster(t)
	victim := c.Node(3)
	c.whole(c.Nodes()...)
	kill(c.Nodes()[3:]...)
	image := c.image(victim)
	c.command("later\n", "append", "--stream", "s").done()
	c.Kill()

	c.restoreFiles(victim, image)
	c.overwrite(anchorOf(victim), image+".anchor")
	must(t, os.RemoveAll(archivedAnchorOf(victim)))
	c.start(victim)
	if standing := c.status(victim).Standing; standing != wire.Lost {
		t.Fatalf("the disk is behind its memory mark, and is %v", standing)
	}
	c.notices(victim, notice.DiskRolledBack)
}

// Every machine is saved and resumed, one of them while its replica is stopped.
func TestAHypervisorsSignCountsAsAReboot(t *testing.T) {
	t.Run("the marks are kept", func(t *testing.T) { signalEveryMachine(t, false) })
	t.Run("the power is cut", func(t *testing.T) { signalEveryMachine(t, true) })
}

func signalEveryMachine(t *testing.T, cutsPower bool) {
	page := make([]byte, 4096)
	copy(page, "VCLK\x00\x10\x00\x00\x01\x00")
	page[25] = 1 // The flag of the counter.
	c := startCluster(t, func(settings *config.Config) {
		settings.StrictRecovery = !cutsPower // Or the cut alone would make them wait.
		settings.Testing.VMClockFile = t.TempDir() + "/vmclock"
		must(t, os.WriteFile(settings.Testing.VMClockFile, page, 0o600))
	})
	signal := func(node *local.Node) {
		file, err := os.OpenFile(node.Config.Testing.VMClockFile, os.O_WRONLY, 0)
		must(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte{1}, 104)
		must(t, err)
	}
	relay, err := c.AddRelay()
	must(t, err)
	c.start(relay)
	c.whole(c.Nodes()...)
	c.command("first\n", "append", "--stream", "s").done()
	nodes := c.roles()
	must(t, nodes[1].Stop())
	signal(nodes[1])
	for _, running := range append([]*local.Node{nodes[0], relay}, nodes[2:]...) {
		signal(running)
		if err := running.Wait(patient(t)); err == nil || !strings.Contains(err.Error(), "exit status 1") {
			t.Fatalf("%v should stop with code 1, which a supervisor answers with a start, but: %v", running, err)
		}
	}

	c.Kill()
	for _, node := range nodes {
		if cutsPower && node != nodes[1] {
			must(t, node.PowerOff()) // Its disk must know by now.
		}
	}
	c.start(nodes[1:]...)
	time.Sleep(3 * time.Second) // Heirs would have elected a leader by now.
	for _, node := range nodes[1:] {
		if standing := c.status(node).Standing; standing != wire.Unproven {
			t.Errorf("%v is %v while a voter is away", node, standing)
		}
	}
	c.start(nodes[0])
	c.whole(nodes...)
	if got := c.command("", "read", "--stream", "s", "--linearizable").done(); got != "first\n" {
		t.Errorf("read %q", got)
	}
}
