package test

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/fault"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func inRegions(settings *config.Config) {
	retainLittle(settings)
	settings.Zone, settings.LeaderZones = "east", []string{"west"}
	if settings.ID > 3 {
		settings.Zone = "west"
	}
}

func TestARelayThatSurvivesItsRegionFoundsAClusterWhichStopsTheOldOne(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 3, Configure: inRegions}), t}
	old, standby := c.Nodes(), c.addRelays(1)[0]
	c.appendLines(1, 25).done()
	c.relayHas(standby, 25)
	if said := c.command("", "status").done(); !strings.Contains(said, "Zone east has 3 of the 3 voters") || !strings.Contains(said, "zone west") {
		t.Errorf("status printed:\n%s", said)
	}
	kill(old...)
	until(t, standby, "reports its lag", func(s *wire.Status) bool { return s.Lag > time.Second })
	must(t, standby.Stop())

	heir := standby.Config
	heir.ID, heir.AnchorFile = 7, filepath.Join(t.TempDir(), "anchor")
	standby.Config.Members = []config.Member{heir.Member}
	must(t, standby.Config.Save(standby.ConfigPath))
	forced := c.salvage(standby, "force-restart", risk)
	if forced.kept != 25 || forced.uncertain != 0 {
		t.Fatalf("the seed keeps %+v", forced)
	}
	heir.Cluster, heir.Members = forced.cluster, standby.Config.Members
	empty := heir
	empty.DataDir = t.TempDir()
	must(t, empty.Save(standby.ConfigPath))
	run(t, "", "found", "--config", standby.ConfigPath, "--seed", forced.seed).fails(1, "nowhere else")
	standby.Config = heir
	must(t, heir.Save(standby.ConfigPath))
	run(t, "", "found", "--config", standby.ConfigPath, "--seed", forced.seed).done()
	c.start(standby)
	run(t, lines(25, 26), "append", "--addr", heir.Addr, "--stream", "s", "--client-id", "billing", "--seq", "25").done()
	if got := run(t, "", "read", "--addr", heir.Addr, "--stream", "s", "--linearizable").done(); got != lines(1, 26) {
		t.Fatalf("the new cluster has %d lines, which are not the first 26", strings.Count(got, "\n"))
	}

	// The old region comes back, and knows no address of the new cluster but the relay's.
	for _, node := range old {
		err := node.Start()
		if err == nil { // It may be stopped before it has finished starting.
			err = node.Wait(patient(t))
		}
		if err == nil || !strings.Contains(err.Error(), replica.ErrSuperseded.Error()) {
			t.Errorf("%v ended with %v", node, err)
		}
	}
}

// Only replicas that are too few to elect a leader come back, so each must call on the standby itself.
func TestAStandbyThatTakesOverDuringAPlannedMoveStopsTheOldReplicas(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 3, Configure: func(settings *config.Config) {
		inRegions(settings)
		archiveNothing(settings) // An archive would tell them too.
	}}), t}
	old := c.Nodes()
	moved := c.join("add")
	standby := c.addRelays(1)[0]
	c.appendLines(1, 25).done()
	c.relayHas(standby, 25)
	time.Sleep(3 * time.Second) // Nothing shows when each replica has heard of the relay, and saved that.
	kill(old...)
	kill(moved)
	must(t, standby.Stop())

	heir := standby.Config
	heir.ID, heir.AnchorFile = 7, filepath.Join(t.TempDir(), "anchor")
	standby.Config.Members = []config.Member{heir.Member}
	must(t, standby.Config.Save(standby.ConfigPath))
	forced := c.salvage(standby, "force-restart", risk)
	heir.Cluster, heir.Members = forced.cluster, standby.Config.Members
	standby.Config = heir
	must(t, heir.Save(standby.ConfigPath))
	run(t, "", "found", "--config", standby.ConfigPath, "--seed", forced.seed).done()
	c.start(standby)
	run(t, "new\n", "append", "--addr", heir.Addr, "--stream", "s").done()

	for _, node := range old[:2] {
		err := node.Start()
		if err == nil {
			err = node.Wait(patient(t))
		}
		if err == nil || !strings.Contains(err.Error(), replica.ErrSuperseded.Error()) {
			t.Fatalf("%v ended with %v", node, err)
		}
	}
}

func TestAPlannedMoveToAnotherRegionLosesNothing(t *testing.T) {
	t.Parallel()
	load := cluster{localtest.Start(t, local.Options{Replicas: 3, Configure: inRegions}), t}.startLoad()
	founders := load.Nodes()
	var moved []*local.Node
	for _, old := range founders {
		moved = append(moved, load.join("replace", idOf(old)))
		must(t, old.Wait(patient(t)))
		load.resumes()
	}
	load.hasVoters(moved...)
	load.audit()
}

func TestInitWarnsOfAZoneThatHasAMajority(t *testing.T) {
	t.Parallel()
	for hosts, warning := range map[string]string{
		"localhost:7100@a localhost:7101@a localhost:7102@b": "Zone a has 2 of the 3 voters",
		"localhost:7100@a localhost:7101 localhost:7102@b":   "1 of the 3 voters have no zone",
		"localhost:7100@a localhost:7101@c localhost:7102@b": "",
	} {
		dir := t.TempDir()
		said := run(t, "", append([]string{"init", "--dir", dir}, strings.Fields(hosts)...)...).done()
		if !strings.Contains(said, warning) || warning == "" && strings.Contains(said, "voters") {
			t.Errorf("for %s it said:\n%s", hosts, said)
		}
		run(t, "", "add-host", "--dir", dir, "--relay", "localhost:7103@d").done()
		for name, zone := range map[string]string{"node-3.toml": "b", "node-1001.toml": "d"} {
			if got := localtest.Get(config.LoadAsWritten(filepath.Join(dir, name)))(t).Zone; got != zone {
				t.Errorf("%s has zone %q", name, got)
			}
		}
	}
}

func TestADistantRelayPutsTogetherWhatComesByManyConnections(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1, SlowNetworks: true, Configure: inRegions}), t}
	must(t, c.Node(1).SlowNetwork(fault.Slowness{Delay: 40 * time.Millisecond}))
	standby := c.addRelays(1)[0]
	for first := 1; first < 60; first += 20 {
		c.appendLines(first, first+19).done()
	}
	c.relayHas(standby, 60)
	until(t, standby, "is level", func(s *wire.Status) bool { return s.Lag >= 40*time.Millisecond && s.Lag < time.Second })
}

func TestARelayThatStartsAloneDoesNotKnowItsLag(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	standby := c.addRelays(1)[0]
	until(t, standby, "knows its lag", func(s *wire.Status) bool { return s.Source != 0 && !s.LagIsUnknown })
	kill(standby, c.Node(1))
	must(t, standby.Start())
	until(t, standby, "answers", func(*wire.Status) bool { return true })
	response, err := http.Get("http://" + standby.Config.HTTP + "/metrics")
	must(t, err)
	defer response.Body.Close()
	if metrics, _ := io.ReadAll(response.Body); !strings.Contains(string(metrics), "tideline_relay_lag_seconds +Inf") {
		t.Error("its metric bounds its lag")
	}
}
