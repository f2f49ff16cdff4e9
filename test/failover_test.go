package test

import (
	"strings"
	"testing"

	"tideline/internal/server/config"
	"tideline/internal/tools/local"
)

// Two leaders in a row are taken away, which leaves a bare majority. Then both come back.
func TestLeaderFailsUnderLoad(t *testing.T) {
	kill := func(node *local.Node) error {
		node.Kill()
		return nil
	}
	for name, fault := range map[string]struct{ do, undo func(*local.Node) error }{
		"killed":   {kill, (*local.Node).Start},
		"frozen":   {(*local.Node).Pause, (*local.Node).Resume},
		"isolated": {(*local.Node).Isolate, (*local.Node).Heal},
		"stopped":  {(*local.Node).Stop, (*local.Node).Start},
	} {
		t.Run(name, func(t *testing.T) {
			load := startCluster(t).startLoad()
			var victims []*local.Node
			for range 2 {
				leader := load.leader()
				victims = append(victims, leader)
				must(t, fault.do(leader))
				load.resumes()
				load.flows()
			}
			for _, victim := range victims {
				must(t, fault.undo(victim))
				load.resumes()
			}
			load.flows()
			load.audit()
		})
	}
}

func TestNothingIsSavedWithoutAMajority(t *testing.T) {
	for name, first := range map[string]int{"the leader is among the dead": 0, "the leader survives": 1} {
		t.Run(name, func(t *testing.T) {
			load := startCluster(t).startLoad()
			victims := load.roles()[first : first+3]
			for _, victim := range victims {
				victim.Kill()
			}
			load.stalls()
			must(t, victims[0].Start())
			load.resumes()
			must(t, load.Start())
			load.flows()
			load.audit()
		})
	}
}

func TestAppendCommandWithoutAMajority(t *testing.T) {
	cluster := startCluster(t)
	for _, victim := range cluster.roles()[1:4] {
		victim.Kill()
	}
	addrs := strings.Join(cluster.Addrs(), ",")
	got := run(t, "lost?\n", "append", "--addr", addrs, "--stream", "s", "--timeout", "2s")
	if got.code != 3 && got.code != 4 || got.out != "" {
		t.Errorf("want refused or unknown, got %+v", got)
	}
}

func TestAllFiveKilledKeepEverything(t *testing.T) {
	for name, direct := range map[string]bool{"direct": true, "buffered": false} {
		t.Run(name, func(t *testing.T) {
			load := startCluster(t, func(settings *config.Config) { settings.DirectIO = direct }).startLoad()
			for range 3 {
				load.Kill()
				must(t, load.Start())
				load.resumes()
				load.flows()
			}
			load.audit()
		})
	}
}

func TestPartitionIntoMinoritiesHeals(t *testing.T) {
	load := startCluster(t).startLoad()
	victims := load.roles()[:3]
	for _, victim := range victims {
		must(t, victim.Isolate())
	}
	load.stalls()
	for _, victim := range victims {
		must(t, victim.Heal())
	}
	load.resumes()
	load.audit()
}

// With two replicas down every append needs the third, so a single acknowledgement after its sync failed would show.
func TestFailedSyncStopsAcknowledgements(t *testing.T) {
	for name, role := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			load := startCluster(t).startLoad()
			nodes := load.roles()
			nodes[3].Kill()
			nodes[4].Kill()
			load.flows()
			victim := load.roles()[role]
			victim.FailSync() // It may exit before it has answered, and stalls shows whether the order arrived.
			load.stalls()
			if err := victim.Wait(patient(t)); err == nil || !strings.Contains(err.Error(), "sync failed") {
				t.Errorf("the replica should exit and say why, but: %v", err)
			}
			must(t, load.Start())
			load.resumes()
			load.audit()
		})
	}
}
