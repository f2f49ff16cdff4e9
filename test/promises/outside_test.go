package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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
func (m mishap) befall(ctx context.Context, t *testing.T, cluster *local.Cluster) Fault {
	must := func(err error) {
		if err != nil {
			t.Errorf("%s: %v", m.kind, err)
		}
	}
	leader, err := cluster.Settle(ctx)
	if must(err); err != nil {
		return Fault{}
	}
	fault := Fault{Kind: m.kind, From: time.Now()}
	refusals := kafkaRefusals.Load()
	var victims []*local.Node
	for i := range m.victims {
		node := cluster.Nodes()[(int(leader.ID())-1+i)%5]
		victims, fault.Nodes = append(victims, node), append(fault.Nodes, int(node.ID()))
		must(m.do(node))
	}
	time.Sleep(m.lasts)
	// Only now can Kafka's door refuse, and its producer picks nodes at random. The audit fails if it has not.
	for until := time.Now().Add(20 * time.Second); m.kind == "kill a majority" && kafkaRefusals.Load() == refusals && time.Now().Before(until); {
		time.Sleep(10 * time.Millisecond)
	}
	t.Log(m.kind, "lasted", time.Since(fault.From))
	if m.restarts {
		fault.Stopped = time.Now()
	}
	for _, node := range victims {
		must(m.undo(node))
	}
	fault.To = time.Now()
	_, err = cluster.Settle(ctx)
	must(err)
	return fault
}

// One machine cannot lose power or delay packets without root, so these are only a small part of the check.
func TestPromisesHoldOnOneMachine(t *testing.T) {
	audit(t, local.Options{RetainMB: 16}, mishaps(filepath.Join(t.TempDir(), "backup")))
}

func TestPromisesHoldWithSecurityAndARelay(t *testing.T) {
	audit(t, local.Options{RetainMB: 16, Secure: true, Relays: 1}, mishaps("")[1:4])
}

func TestDoctoredHistoriesAreRejected(t *testing.T) {
	if testing.Short() {
		t.Skip("the judge has no goroutines, and is ten times as slow with the race detector")
	}
	// The lies need a calm stretch and a restart, and Kafka is refused only without a majority.
	// Those from P23 on are about faults that only a round can stage.
	h := audit(t, local.Options{}, []mishap{{kind: "calm", lasts: 8 * time.Second}, mishaps("")[2], mishaps("")[3]})
	if !doctor(h, lies[:slices.IndexFunc(lies, func(l lie) bool { return l.promise == "P23" })]) {
		t.Error("the judge failed a sound history, or missed a lie about it")
	}
}

func audit(t *testing.T, layout local.Options, mishaps []mishap) *History {
	cluster := localtest.Start(t, layout)
	ctx, cancel := context.WithTimeout(t.Context(), 2*localtest.Patience)
	defer cancel()

	way := entrance{addrs: cluster.Addrs(), user: cluster.Admin().User, secret: cluster.Admin().Password}
	if layout.Secure {
		way.authority = filepath.Join(filepath.Dir(cluster.Node(1).ConfigPath), "ca.crt")
	}
	var faults []Fault
	options.seed, options.load = 1, 0.5
	path := filepath.Join(t.TempDir(), "history")
	recordOutside("local", localtest.Binary(t), way, func() {
		for _, m := range mishaps {
			time.Sleep(time.Second)
			faults = append(faults, m.befall(ctx, t, cluster))
		}
	}).save(path)

	h := loadHistory(path)
	h.suffer(faults, 0)
	verdict := judgeOf(h)
	t.Log(verdict.Counts, verdict.Pauses)
	for _, b := range verdict.Breaches {
		t.Errorf("%s broke %d times: %q", b.Promise, b.Count, b.Examples)
	}
	for _, promise := range strings.Fields("P1 P2 P3 P4 P6 P8 P9 P10 P11 P12 P13 P14 P16") {
		if verdict.Checks[promise] == 0 {
			t.Errorf("%s was never checked", promise)
		}
	}
	seen := kindsOfCall(h)
	want := []string{"repeated", "committed offset"}
	for _, door := range []string{"native", "http", "kafka"} {
		want = append(want, fmt.Sprint(door, Saved), fmt.Sprint(door, Refused), fmt.Sprint(door, Unknown), door+" read", door+" linearizable")
	}
	for _, node := range cluster.Everyone() {
		want = append(want, fmt.Sprint("read from ", int(node.ID())))
	}
	if missing := slices.DeleteFunc(want, func(kind string) bool { return seen[kind] }); len(missing) > 0 {
		t.Errorf("these never happened, so their rules were not tried: %q", missing)
	}
	return h
}

func kindsOfCall(h *History) map[string]bool {
	seen := map[string]bool{"committed offset": slices.ContainsFunc(h.Commits, func(c *Commit) bool { return c.Confirmed })}
	for _, a := range h.Appends {
		for k, c := range a.Calls {
			if seen[fmt.Sprint(c.Door, c.Outcome)] = true; k > 0 && c.Outcome == Saved {
				seen["repeated"] = true
			}
		}
	}
	for _, r := range h.Reads {
		if len(r.Entries) > 0 {
			seen[r.Door+" read"], seen[fmt.Sprint("read from ", r.Node)] = true, true
		}
	}
	for _, ask := range h.Asks {
		if strings.HasSuffix(ask.Kind, "end") {
			seen[ask.Door+" linearizable"] = true
		}
	}
	return seen
}
