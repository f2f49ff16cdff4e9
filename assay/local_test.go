package main

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"tideline/assay/check"
	"tideline/assay/history"
	"tideline/assay/record"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// mishap is done to the leader and the replicas after it, and undone later.
type mishap struct {
	kind     string
	victims  int
	lasts    time.Duration
	restarts bool
	do, undo func(*local.Node) error
}

func kill(node *local.Node) error {
	node.Kill()
	return nil
}

func mishaps(backup string) []mishap {
	start := (*local.Node).Start
	backUp := func(node *local.Node) error { return node.CopyData(backup) }
	restore := func(node *local.Node) error { return errors.Join(node.RestoreData(backup), node.Start()) }
	fill := func(full bool) func(*local.Node) error {
		return func(node *local.Node) error { return node.FillDisk(full) }
	}
	return []mishap{
		{"partition", 2, 6 * time.Second, false, (*local.Node).Isolate, (*local.Node).Heal}, // Outlasts promise 5.
		{"kill", 1, time.Second, true, kill, start},
		{"kill a majority", 3, time.Second, true, kill, start},
		{"kill all", 5, 0, true, kill, start},
		{"pause", 1, 2 * time.Second, false, (*local.Node).Pause, (*local.Node).Resume},
		{"full disk", 1, time.Second, false, fill(true), fill(false)},
		{"empty disk", 2, time.Second, true, (*local.Node).Wipe, start},
		{"old disk", 1, time.Second, false, func(node *local.Node) error {
			return errors.Join(node.Pause(), backUp(node), node.Resume())
		}, restore},
	}
}

// befall returns once the cluster has settled again.
func (m mishap) befall(ctx context.Context, t *testing.T, cluster *local.Cluster) check.Fault {
	must := func(err error) {
		if err != nil {
			t.Errorf("%s: %v", m.kind, err)
		}
	}
	leader, err := cluster.Settle(ctx)
	if must(err); err != nil {
		return check.Fault{}
	}
	fault := check.Fault{Kind: m.kind, From: history.Now()}
	var victims []*local.Node
	for i := range m.victims {
		node := cluster.Nodes()[(int(leader.ID())-1+i)%5]
		victims, fault.Impaired = append(victims, node), append(fault.Impaired, int(node.ID()))
		if must(m.do(node)); m.restarts {
			fault.Restarts = append(fault.Restarts, uint32(node.ID()))
		}
	}
	time.Sleep(m.lasts)
	fault.Stopped = history.Now()
	for _, node := range victims {
		must(m.undo(node))
	}
	fault.To = history.Now()
	_, err = cluster.Settle(ctx)
	must(err)
	return fault
}

// One machine cannot lose power or delay packets, so this is only the small part of the audit in README.md.
func TestPromisesHoldOnOneMachine(t *testing.T) {
	audit(t, local.Options{RetainMB: 16}, mishaps(filepath.Join(t.TempDir(), "backup")))
}

func TestPromisesHoldWithSecurityAndARelay(t *testing.T) {
	audit(t, local.Options{RetainMB: 16, Secure: true, Relays: 1}, mishaps("")[1:4])
}

func audit(t *testing.T, options local.Options, mishaps []mishap) {
	cluster := localtest.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), 2*localtest.Patience)
	defer cancel()

	var faults []check.Fault
	writing, stopWriting := context.WithCancel(ctx)
	dir, admin := t.TempDir(), cluster.Admin()
	go func() {
		defer stopWriting()
		for _, m := range mishaps {
			time.Sleep(time.Second)
			faults = append(faults, m.befall(ctx, t, cluster))
		}
	}()
	err := record.Run(writing, record.Load{Addrs: cluster.Addrs(), Dir: dir, Seed: 1, Rate: 1000, Writers: 8, Followers: 8,
		Reread: 1 << 62, DoorRate: 200, TLS: admin.TLS, User: admin.User, Password: admin.Password})
	if err != nil {
		t.Error(err)
	}

	report, err := check.History(dir, faults, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%+v", report)
	for _, example := range report.Examples {
		t.Error(example)
	}
	if min(report.Refused, report.Unknown, report.MultiStream, report.Conditional, report.Repeated,
		report.Linearizable, report.AfterRestart, report.CommittedOffsets) == 0 {
		t.Error("some kind of call never happened, so its rules were not tried")
	}
	for _, node := range cluster.Everyone() {
		if report.ByReplica[uint32(node.ID())] == 0 {
			t.Errorf("nothing was read from %v", node)
		}
	}
	for door, traffic := range report.Doors {
		if min(traffic.Saved, traffic.Refused, traffic.Unknown, traffic.EntriesRead, traffic.Linearizable) == 0 {
			t.Errorf("some kind of call never went through the %s door", door)
		}
	}
}
