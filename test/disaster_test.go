package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/host"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

const risk = "--may-lose-acknowledged-appends"

// lines are the values of appends with these sequence numbers. Ten of them fill a small segment.
func lines(from, to int) string {
	var text strings.Builder
	for number := from; number <= to; number++ {
		fmt.Fprintln(&text, number, strings.Repeat("x", 100_000))
	}
	return text.String()
}

func (c cluster) appendLines(from, to int) outcome {
	c.t.Helper()
	return c.command(lines(from, to), "append", "--stream", "s", "--client-id", "billing", "--seq", fmt.Sprint(from))
}

// hasLines requires every running replica to give exactly the first lines.
func (c cluster) hasLines(count int) {
	c.t.Helper()
	for _, node := range c.roles() {
		c.whole(node)
		if got := c.command("", "read", "--stream", "s", "--node", idOf(node), "--linearizable").done(); got != lines(1, count) {
			c.t.Fatalf("%v has %d lines, which are not the first %d", node, strings.Count(got, "\n"), count)
		}
	}
}

// salvaged is what restore or force-restart made and said.
type salvaged struct {
	seed      string
	cluster   wire.ClusterID
	kept      int
	parting   wire.Index // The first that may be lost.
	uncertain int        // Of those, how many may never have been acknowledged.
}

// salvage has a restore take the place of the node's cluster.
func (c cluster) salvage(node *local.Node, command ...string) (s salvaged) {
	c.t.Helper()
	if command[0] == "restore" {
		command = append(command, "--replace", node.Config.Cluster.String(), risk)
	}
	s.seed = filepath.Join(c.t.TempDir(), "new.seed")
	said := run(c.t, "", append(command, "--config", node.ConfigPath, "--seed", s.seed)...).done()
	c.t.Log(said)
	found := regexp.MustCompile(`(?s)the first (\d+) entries.*cluster = "(\w+)"`).FindStringSubmatch(said)
	fmt.Sscan(found[1], &s.kept)
	if tail := regexp.MustCompile(`The last (\d+) of them may never`).FindStringSubmatch(said); tail != nil {
		fmt.Sscan(tail[1], &s.uncertain)
	}
	fmt.Sscan(regexp.MustCompile(`every entry from index (\d+) on`).FindStringSubmatch(said)[1], (*uint64)(&s.parting))
	if int(wire.Distance(0, s.parting)) != s.kept-s.uncertain {
		c.t.Errorf("the report gives all from index %d as lost, and not all but %d entries", s.parting, s.kept-s.uncertain)
	}
	must(c.t, s.cluster.UnmarshalText([]byte(found[2])))
	return s
}

// refound takes the runbook's steps on these replicas, and makes its two likeliest mistakes on the way.
func (c cluster) refound(s salvaged, nodes ...*local.Node) {
	c.t.Helper()
	for _, node := range nodes {
		run(c.t, "", "found", "--config", node.ConfigPath, "--seed", s.seed).fails(1, s.cluster.String())
		node.Config.Cluster = s.cluster
		must(c.t, node.Config.Save(node.ConfigPath))
		run(c.t, "", "found", "--config", node.ConfigPath).fails(2, "--seed")
		run(c.t, "", "found", "--config", node.ConfigPath, "--seed", s.seed).done()
	}
	c.start(nodes...)
	if all := len(c.Nodes()); len(nodes) > all/2 && len(nodes) < all {
		c.giveWord()
	}
}

// The second restore has to find the first cluster's segments through the second's.
func TestRestoreFromTheArchiveTwice(t *testing.T) {
	c := startCluster(t, retainLittle)
	kept := 0
	for range 2 {
		old := c.client(client.Config{})
		issued, err := old.Append(t.Context(), client.Record{Stream: "other"})
		must(t, err)
		c.appendLines(kept+1, kept+55).done()
		until(t, c.leader(), "has archived all it can", func(s *wire.Status) bool { return s.Archived == s.Commit.Segment() })
		c.appendLines(kept+56, kept+56).done()
		c.Kill()
		for _, node := range c.Nodes() {
			must(t, node.Wipe())
		}

		if kept == 0 { // The likeliest mistake: to found the same cluster again.
			run(t, "", "found", "--config", c.Node(1).ConfigPath).fails(1, "tideline restore")
		}
		restored := c.salvage(c.Node(1), "restore")
		c.refound(restored, c.Nodes()...)
		fresh := c.client(client.Config{})
		end, err := fresh.End(patient(t), "s")
		must(t, err)
		last, err := fresh.LastSequence(patient(t), "billing")
		if err != nil || int(wire.Distance(0, end.Index)) != restored.kept || last != wire.Distance(0, end.Offsets[0]) || int(last) < kept+30 {
			t.Fatalf("restore promised %d entries; the end is %+v and the last number %d: %v", restored.kept, end, last, err)
		}
		kept = int(last)
		c.hasLines(kept)
		c.appendLines(kept+2, kept+2).fails(3, fmt.Sprint(kept+1))
		if _, err := old.End(patient(t)); !errors.Is(err, client.ErrWrongCluster) {
			t.Errorf("a client of the dead cluster got %v", err)
		}
		if _, err := fresh.LastSequence(patient(t), issued.ClientID); !errors.Is(err, client.ErrClientRetired) {
			t.Errorf("the old history's client ID gave %v", err)
		}
	}
}

func TestThreeDisksLostNeedAForcedRestart(t *testing.T) {
	c := startCluster(t, retainLittle)
	nodes := c.Nodes()
	best, behind := nodes[0], nodes[1]
	c.appendLines(1, 50).done()
	c.hasLines(50)
	behind.Kill()
	c.appendLines(51, 52).done()
	c.hasLines(52)
	for _, node := range nodes[2:] {
		must(t, node.Wipe())
	}
	must(t, c.Start())
	if got := c.command("x\n", "append", "--stream", "other", "--timeout", "3s"); got.code != 3 {
		t.Fatalf("with three disks lost an append should be refused, but: %+v", got)
	}
	force := []string{"force-restart", "--config", best.ConfigPath, "--seed", os.DevNull}
	run(t, "", force...).fails(2, risk)
	run(t, "", append(force, risk)...).fails(1, "another process is using")
	c.Kill()

	forced := c.salvage(best, "force-restart", risk)
	if forced.kept != 52 {
		t.Fatalf("the best survivor has 52 entries, and %d are kept", forced.kept)
	}
	c.refound(forced, best, nodes[2], nodes[3], nodes[4])
	run(t, "", "serve", "--config", behind.ConfigPath).fails(1, replica.ErrSuperseded.Error(), forced.cluster.String())
	c.appendLines(53, 80).done()
	c.refound(forced, behind)
	c.hasLines(80)
}

// The replica that was thought lost is still running, and has entries at indexes that the new cluster gives to others.
func TestAReplicaThatOutlivesItsClusterStops(t *testing.T) {
	c := startCluster(t)
	nodes := c.Nodes()
	survivor, frozen, lost := nodes[0], nodes[1], nodes[2:]
	c.appendLines(1, 2).done()
	c.hasLines(2)
	survivor.Kill()
	c.command("lost\n", "append", "--stream", "s").done()
	until(t, frozen, "has the entry that will be lost", func(s *wire.Status) bool { return s.Entries == 3 })
	must(t, frozen.Pause())
	for _, node := range lost {
		must(t, node.Wipe())
	}
	c.refound(c.salvage(survivor, "force-restart", risk), append(lost, survivor)...)
	run(t, lines(3, 3), "append", "--addr", survivor.Config.Addr, "--stream", "s").done()

	must(t, frozen.Resume())
	if err := frozen.Wait(patient(t)); err == nil || !strings.Contains(err.Error(), replica.ErrSuperseded.Error()) {
		t.Fatalf("the replica should stop and say why, but: %v", err)
	}
	got := run(t, "", "read", "--addr", frozen.Config.Addr+","+survivor.Config.Addr, "--stream", "s", "--from", "2").done()
	if got != lines(3, 3) {
		t.Fatalf("a new client read %.20q at index 2", got)
	}
}

// The majority lives on, and two new clusters in turn take over a member's address. Each is a sole voter, and so has a leader.
func TestASuccessorStopsALiveMajorityAndARehearsalDoesNot(t *testing.T) {
	c := startCluster(t)
	c.appendLines(1, 2).done()
	c.hasLines(2)
	nodes := c.Nodes()
	live := nodes[2:]
	carryOn := func(node *local.Node, flags ...string) {
		node.Kill()
		node.Config.Members = slices.DeleteFunc(slices.Clone(node.Config.Members), func(m config.Member) bool { return m.ID != node.ID() })
		must(t, node.Config.Save(node.ConfigPath))
		var silent []*local.Node
		if flags == nil { // No successor's seed is made while the majority answers.
			seed := filepath.Join(t.TempDir(), "refused.seed")
			run(t, "", "force-restart", risk, "--config", node.ConfigPath, "--seed", seed).fails(1, "is running", "--rehearsal")
			silent = live
		}
		all := func(do func(*local.Node) error) {
			for _, other := range silent {
				must(t, do(other))
			}
		}
		all((*local.Node).Pause)
		forced := c.salvage(node, append([]string{"force-restart", risk}, flags...)...)
		if all((*local.Node).Resume); flags == nil { // Nor is one founded once it is back.
			seeded, path := node.Config, filepath.Join(filepath.Dir(node.ConfigPath), "seeded.toml")
			seeded.Cluster = forced.cluster
			must(t, seeded.Save(path))
			run(t, "", "found", "--config", path, "--seed", forced.seed).fails(1, "is running", "--rehearsal")
		}
		all((*local.Node).Pause)
		c.refound(forced, node)
		all((*local.Node).Resume)
		until(t, node, "leads", func(s *wire.Status) bool { return s.Role == wire.Leader })
	}

	carryOn(nodes[0], "--rehearsal")
	time.Sleep(time.Second) // The others dial its address many times.
	for _, node := range nodes[1:] {
		if !node.Running() {
			t.Fatalf("the rehearsal has stopped %v", node)
		}
	}

	carryOn(nodes[1])
	for _, node := range live {
		if err := node.Wait(patient(t)); err == nil || !strings.Contains(err.Error(), replica.ErrSuperseded.Error()) {
			t.Fatalf("%v should stop and say why, but: %v", node, err)
		}
	}
}

// The machine has lost its anchor and all that it saved for the new cluster, and still has the seed.
func TestASeedFoundsEachReplicaOnlyOnce(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	node := c.Node(1)
	c.appendLines(1, 1).done()
	c.Kill()
	forced := c.salvage(node, "force-restart", risk)
	old := filepath.Join(t.TempDir(), "old")
	must(t, os.CopyFS(old, os.DirFS(node.Config.DataDir)))
	c.refound(forced, node)
	c.appendLines(2, 2).done()
	c.Kill()

	node.Config.DataDir, node.Config.AnchorFile = old, old+".anchor"
	must(t, node.Config.Save(node.ConfigPath))
	run(t, "", "found", "--config", node.ConfigPath, "--seed", forced.seed).fails(1, "founded from this seed already")
}

// breakLog destroys a stopped replica's checkpoints, wherever they had come to, and the frame that holds an entry.
func (c cluster) breakLog(node *local.Node, entry wire.Index) {
	c.t.Helper()
	var slot wire.Position
	_, err := host.Inspect(node.Config.DataDir, func(frame wire.Frame, _ bool) error {
		if frame.FirstIndex() <= entry {
			slot = frame.Start()
		}
		return nil
	})
	must(c.t, err)
	c.scribble(segmentPath(node, slot.Segment()), slot.Within())
	checkpoints, err := filepath.Glob(filepath.Join(node.Config.DataDir, "checkpoint-*"))
	must(c.t, err)
	for _, path := range checkpoints {
		must(c.t, os.Truncate(path, 0))
	}
}

// damagedSurvivors leaves two replicas of a log of six lines. One has lost the third line, and the other the fifth.
func damagedSurvivors(t *testing.T) (c cluster, first, second *local.Node) {
	c = startCluster(t)
	for line := 1; line <= 6; line++ {
		c.appendLines(line, line).done()
	}
	c.hasLines(6)
	first, second = c.Node(1), c.Node(2)
	for _, node := range []*local.Node{first, second} {
		until(t, node, "has synced the lines", func(s *wire.Status) bool { return s.Durable >= s.Commit })
	}
	c.Kill()
	for _, node := range c.Nodes()[2:] {
		must(t, node.Wipe())
	}
	c.breakLog(first, 2)
	c.breakLog(second, 4)
	return c, first, second
}

func TestForcedRestartPiecesTogetherTwoDamagedSurvivors(t *testing.T) {
	c, first, second := damagedSurvivors(t)
	c.refound(c.salvage(first, "force-restart", risk, "--with", second.Config.DataDir), c.Nodes()...)
	c.appendLines(7, 8).done()
	c.hasLines(8)
}

func TestForcedRestartGivesUpWholeEntriesOnlyIntoAFile(t *testing.T) {
	c, first, second := damagedSurvivors(t)
	c.start(first) // As a supervisor would. It ends its log at the damage.
	c.notices(first, notice.DiskDamaged)
	c.status(first)
	first.Kill()
	seed, aside := filepath.Join(t.TempDir(), "new.seed"), filepath.Join(t.TempDir(), "aside.jsonl")
	force := []string{"force-restart", risk, "--config", first.ConfigPath, "--seed", seed}
	run(t, "", force...).fails(1, "--with", "--set-aside")
	run(t, "", append(force, "--despite-damage")...).fails(1, "--with", "--set-aside")
	run(t, "", append(force, "--set-aside", aside)...).fails(2, "--despite-damage")
	if _, err := os.Stat(seed); err == nil {
		t.Fatal("a seed was written")
	}

	forced := c.salvage(first, "force-restart", risk, "--despite-damage", "--set-aside", aside)
	saved, err := os.ReadFile(aside)
	must(t, err)
	if got := regexp.MustCompile(`"index":\d+`).FindAllString(string(saved), -1); forced.kept != 2 ||
		fmt.Sprint(got) != `["index":3 "index":4 "index":5]` || !strings.Contains(string(saved), strings.TrimSpace(lines(6, 6))) {
		t.Fatalf("%d entries are kept, and %v set aside", forced.kept, got)
	}
	second.Config.Cluster = forced.cluster
	must(t, second.Config.Save(second.ConfigPath))
	run(t, "", "found", "--config", second.ConfigPath, "--seed", forced.seed).fails(1, rescue.ErrStranded.Error())
	c.refound(forced, append(c.Nodes()[2:], first)...)
	c.appendLines(3, 4).done()
	c.hasLines(4)
}

// L65. The second cluster is taken for dead before it has archived anything, so the third is restored from the first's log.
func TestASecondRestoreStopsAClusterThatArchivedNothing(t *testing.T) {
	c := startCluster(t, retainLittle)
	c.appendLines(1, 30).done()
	// The successor would finish an upload that the kill had cut short, and then it would have archived something.
	until(t, c.leader(), "has archived all it can", func(s *wire.Status) bool { return s.Archived > 0 && s.Archived == s.Commit.Segment() })
	c.Kill()
	nodes := c.Nodes()
	for _, node := range nodes {
		must(t, node.Wipe())
	}
	taker := nodes[0]
	first := taker.Config.Cluster
	c.refound(c.salvage(taker, "restore"), nodes...)
	c.leader()

	taker.Kill()
	must(t, taker.Wipe())
	taker.Config.Cluster = first
	taker.Config.Members = slices.DeleteFunc(slices.Clone(taker.Config.Members), func(m config.Member) bool { return m.ID != taker.ID() })
	must(t, taker.Config.Save(taker.ConfigPath))
	c.tryRestore(taker).fails(1, nodes[1].Config.Cluster.String()+" is running")
	for _, node := range nodes[1:] {
		must(t, node.Pause())
	}
	c.refound(c.salvage(taker, "restore"), taker)
	for _, node := range nodes[1:] {
		must(t, node.Resume())
	}
	for _, node := range nodes[1:] {
		if err := node.Wait(patient(t)); err == nil || !strings.Contains(err.Error(), replica.ErrSuperseded.Error()) {
			t.Fatalf("%v should stop and say why, but: %v", node, err)
		}
	}
}
