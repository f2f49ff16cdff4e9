package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
	"tideline/test/previous"
)

func TestAnUpgradeRollsForwardBackAndForwardUnderLoad(t *testing.T) {
	t.Parallel()
	before, after := previous.Program(t), localtest.Binary(t)
	options := local.Options{Binary: before, Replicas: 3, Relays: 1, Configure: func(settings *config.Config) { settings.SegmentMB = 1 }}
	load := cluster{localtest.Start(t, options), t}.startLoad()
	nodes := load.Everyone()
	replicas, relay := nodes[:3], nodes[3]
	oldRelease := load.releases().Nodes[0].Release
	load.command("", "upgrade", "finalize").done() // There is nothing to do.

	// A new leader feeds an old replica that starts empty. And each new node saves a state, which the old program must then read.
	load.roll(after, replicas[0], replicas[1], relay)
	localtest.HandOver(t, load.Cluster, replicas[0], func(to *local.Node) bool {
		return load.command("", "handover", "--to", idOf(to)).code == 0
	})
	load.command("", "upgrade", "finalize").fails(3, "release")
	load.awaitCheckpoints(replicas[0], replicas[1], relay)
	must(t, errors.Join(replicas[2].Stop(), replicas[2].Wipe()))
	load.start(replicas[2])
	load.roll(after, replicas[2])
	if status := load.command("", "status").done(); !strings.Contains(status, "tideline upgrade finalize") {
		t.Errorf("the status does not say what is left to do:\n%s", status)
	}
	load.roll(before, nodes...)
	load.roll(after, replicas...)

	// The leader refuses by itself, whatever a client has seen.
	log := load.client(client.Config{})
	isRefusedFor := func(cause string) bool {
		err := log.Finalize(patient(t), int(wire.NewestFormat))
		if !errors.Is(err, client.ErrRefused) {
			t.Fatalf("finalizing ended with %v, though %s", err, cause)
		}
		return strings.Contains(err.Error(), cause)
	}
	eventually(t, "the old relay is named", func() bool { return isRefusedFor("node 1001 was last heard to run") })
	absent := load.roles()[1]
	must(t, absent.Stop())
	eventually(t, "the absent replica is named", func() bool { return isRefusedFor(fmt.Sprintf("replica %d is not in touch", absent.ID())) })
	load.start(absent)
	load.roll(after, relay)
	eventually(t, "the upgrade is finalized", func() bool { return load.command("", "upgrade", "finalize").code == 0 })

	for _, replica := range replicas {
		until(t, replica, "has the new format", func(status *wire.Status) bool { return status.Format == wire.NewestFormat })
	}
	must(t, absent.Stop())
	isUnknownOrOld := func(node releaseJSON) bool { return node.Release == "" || node.Release == oldRelease }
	eventually(t, "the status has every node's new release, even that of one which is down", func() bool {
		status := load.releases()
		return status.Format == wire.NewestFormat && len(status.Nodes) == len(nodes) && !slices.ContainsFunc(status.Nodes, isUnknownOrOld)
	})
	if output, _ := exec.CommandContext(patient(t), before, "serve", "--config", absent.ConfigPath).CombinedOutput(); !strings.Contains(string(output), "use the release") {
		t.Errorf("the old program did not refuse a finalized directory:\n%s", output)
	}
	load.start(absent)
	load.flows()
	if verdict := load.audit(); verdict.Refused > 0 || verdict.Unknown > 0 {
		t.Errorf("%d appends were refused, and %d ended unknown", verdict.Refused, verdict.Unknown)
	}
	// The old program is also a Go client that was built before the upgrade.
	for _, arguments := range [][]string{{"status"}, {"streams"}, {"verify"}, {"append", "--stream", "late"}, {"read", "--stream", "late"}} {
		command := exec.CommandContext(patient(t), before, append(arguments, "--addr", strings.Join(load.Addrs(), ","))...)
		command.Stdin = strings.NewReader("an entry\n")
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("the old program's %s: %v\n%s", arguments[0], err, output)
		}
	}
}

// roll restarts some nodes with a program, one at a time.
func (l *load) roll(program string, nodes ...*local.Node) {
	l.t.Helper()
	for _, node := range nodes {
		must(l.t, node.Stop())
		node.Binary = program
		l.flows()
		l.start(node)
		l.leader()
		l.flows()
	}
}

// awaitCheckpoints waits until each of some nodes has saved one since it started.
func (c cluster) awaitCheckpoints(nodes ...*local.Node) {
	c.t.Helper()
	saved := regexp.MustCompile(`"` + string(notice.CheckpointSaved) + `"} [1-9]`)
	for _, node := range nodes {
		eventually(c.t, fmt.Sprint(node, " saves a checkpoint"), func() bool {
			response := localtest.Get(http.Get("http://" + node.Config.HTTP + "/metrics"))(c.t)
			defer response.Body.Close()
			return saved.Match(localtest.Get(io.ReadAll(response.Body))(c.t))
		})
	}
}

type releasesJSON struct {
	Format wire.Format
	Nodes  []releaseJSON
}

type releaseJSON struct{ Release string }

func (c cluster) releases() (status releasesJSON) {
	c.t.Helper()
	must(c.t, json.Unmarshal([]byte(c.command("", "status", "--json").done()), &status))
	return status
}
