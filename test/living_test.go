package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func startArchivedCluster(t *testing.T, replicas int) cluster {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: replicas, Configure: func(s *config.Config) { s.SegmentMB = 1 }}), t}
	c.appendLines(1, 12).done()
	until(t, c.leader(), "has archived", func(s *wire.Status) bool { return s.Archived > 0 })
	return c
}

func (c cluster) tryRestore(node *local.Node) outcome {
	return run(c.t, "", "restore", "--config", node.ConfigPath, "--seed", filepath.Join(c.t.TempDir(), "new.seed"),
		"--replace", node.Config.Cluster.String(), risk)
}

// Nothing tells a paused cluster from a dead one, so only the operator's word may replace it.
func TestARestoreReplacesOnlyTheClusterThatItNames(t *testing.T) {
	c := startArchivedCluster(t, 1)
	live, seed := c.Node(1), filepath.Join(t.TempDir(), "new.seed")
	must(t, live.Pause())
	restore := func(flags ...string) outcome {
		return run(t, "", append([]string{"restore", "--config", live.ConfigPath, "--seed", seed}, flags...)...)
	}
	id, other := live.Config.Cluster.String(), (live.Config.Cluster ^ 1).String()
	restore("--replace", id).fails(2, risk)
	restore(risk).fails(2, "--replace")
	restore("--replace-running").fails(2, "--replace")
	restore("--replace", other, risk).fails(2, other, id)
	restore("--replace", id, risk, "--rehearsal").fails(2, "either")

	said := restore().done()
	if made := localtest.Get(rescue.DecodeSeed(localtest.Get(os.ReadFile(seed))(t)))(t); !made.Cluster.IsRehearsal() {
		t.Errorf("the shortest command made a seed for %v, which would stop the live cluster", made.Cluster)
	}
	if !strings.Contains(said, "--replace "+id+" "+risk) {
		t.Errorf("it does not say how to take over:\n%s", said)
	}
	if _, err := os.Stat(filepath.Join(live.Config.Archive.Dir, store.SuccessionName(1))); err == nil {
		t.Error("a succession was recorded, so the live cluster would purge nothing")
	}
	must(t, live.Resume())
	c.appendLines(13, 13).done()
}

func (c cluster) replaceAndKill(nodes ...*local.Node) {
	for _, old := range nodes {
		c.join("replace", idOf(old))
		old.Kill()
	}
}

func TestNoSeedIsMadeBesideAClusterWhoseMajorityTheArchiveDoesNotKnow(t *testing.T) {
	c := startArchivedCluster(t, 3)
	c.replaceAndKill(c.Node(1), c.Node(2))
	c.tryRestore(c.Node(1)).fails(1, "is running")
}

func TestNoSeedIsMadeBesideAClusterOfWhichTheArchiveKnowsNoVoter(t *testing.T) {
	c := startArchivedCluster(t, 3)
	c.replaceAndKill(c.Node(1), c.Node(2), c.Node(3))
	c.tryRestore(c.Node(1)).fails(1, "is running")
}

func TestNoSeedIsMadeBesideASuccessorThatHasArchivedNothing(t *testing.T) {
	c := startArchivedCluster(t, 1)
	c.Kill()
	moved := localtest.Get(c.AddNode())(t)
	moved.Config.Members = []config.Member{moved.Config.Member}
	must(t, moved.Config.Save(moved.ConfigPath))
	c.refound(c.salvage(moved, "restore"), moved)
	until(t, moved, "leads", func(s *wire.Status) bool { return s.Role == wire.Leader })
	c.tryRestore(c.Node(1)).fails(1, moved.Config.Cluster.String()+" is running")
}

func TestEmptyReplicasDoNotHoldUpARestore(t *testing.T) {
	c := startArchivedCluster(t, 3)
	c.Kill()
	for _, node := range c.Nodes() {
		must(t, node.Wipe())
	}
	must(t, c.Start())
	c.tryRestore(c.Node(1)).done()
}

// A supervisor starts it again, and the archive may be slower than an election.
func TestAReplicaThatAPulseHasStoppedHearsTheArchiveBeforeItServesAgain(t *testing.T) {
	c := startArchivedCluster(t, 1)
	old, shared := c.Node(1), c.Node(1).Config.Archive.Dir
	c.Kill()
	heir := localtest.Get(c.AddNode())(t)
	heir.Config.Members = []config.Member{heir.Config.Member}
	must(t, heir.Config.Save(heir.ConfigPath))
	c.refound(c.salvage(heir, "restore"), heir)
	run(t, "", "serve", "--config", old.ConfigPath).fails(1, "given up for dead")
	heir.Kill()

	must(t, os.Rename(shared, shared+".away"))
	run(t, "", "serve", "--config", old.ConfigPath).fails(1, "given up for dead")
	must(t, os.Rename(shared+".away", shared))
	run(t, "", "serve", "--config", old.ConfigPath).fails(1, "given up for dead", heir.Config.Cluster.String())

	must(t, os.Remove(filepath.Join(shared, store.SuccessionName(1)))) // It is to live on after all.
	must(t, old.Start())
	until(t, old, "leads", func(s *wire.Status) bool { return s.Role == wire.Leader })
	old.Kill()
	must(t, os.Rename(shared, shared+".away"))
	must(t, old.Start())
	until(t, old, "leads without the archive", func(s *wire.Status) bool { return s.Role == wire.Leader })
}

func TestASeedThatWasMadeWithoutTheArchiveIsFoundedWithoutIt(t *testing.T) {
	c := startArchivedCluster(t, 1)
	node := c.Node(1)
	c.Kill()
	must(t, os.Rename(node.Config.Archive.Dir, node.Config.Archive.Dir+".away"))
	without := node.Config
	without.Archive = config.Archive{}
	must(t, without.Save(node.ConfigPath))
	c.refound(c.salvage(node, "force-restart", "--may-lose-acknowledged-appends", "--despite-damage"), node)
	c.appendLines(13, 13).done()
}

func TestAReaderMissesNothingAfterARestoreAndTheToolsCountTruly(t *testing.T) {
	c := startArchivedCluster(t, 3)
	c.command("lost\nlost\n", "append", "--stream", "born").done()
	c.Kill()
	for _, node := range c.Nodes() {
		must(t, node.Wipe())
	}
	restored := c.salvage(c.Node(1), "restore")
	if restored.kept > 12 {
		t.Fatalf("%d entries are kept, so this tests nothing", restored.kept)
	}
	c.refound(restored, c.Nodes()...)
	const fresh = "a\nb\nc\nd\n"
	c.command(fresh, "append", "--stream", "born").done()
	if got := c.command("", "read", "--from", "14", "--linearizable").done(); got != fresh {
		t.Errorf("a reader that had 14 entries gets %q", got)
	}
	c.api().call(c.leader(), "GET /v1/read?stream=born&linearizable=true&text=true&from=14", "").is(200, fresh)
	if got := strings.Fields(c.command("", "topics", "born").done()); !slices.Contains(got, "4") {
		t.Errorf("the topic has 4 entries, and is listed as %q", got)
	}
	if got := c.command("", "verify").done(); !strings.Contains(got, "agree") {
		t.Errorf("verify says %q", got)
	}
}

// The read is heavy enough to be cut into stripes.
func TestAHeavyReadAndAKafkaConsumerOfTheWholeLogCrossALeap(t *testing.T) {
	t.Parallel()
	const each = 1200
	c := cluster{localtest.Start(t, local.Options{Replicas: 3}), t}
	c.appendLines(1, each).done()
	until(t, c.Node(1), "has them all", func(s *wire.Status) bool { return s.Entries == each })
	c.Kill()
	c.refound(c.salvage(c.Node(1), "force-restart", risk), c.Nodes()...)

	consumer := localtest.Get(kgo.NewClient(kgo.SeedBrokers(c.Node(1).Config.Kafka),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{wire.WholeLogTopic: {0: kgo.NoResetOffset().At(each - 1)}})))(t)
	defer consumer.Close()
	poll := func() int64 {
		fetches := consumer.PollRecords(patient(t), 1)
		must(t, fetches.Err())
		return fetches.Records()[0].Offset
	}
	last := poll()
	c.appendLines(each+1, 2*each).done()
	if next := poll(); last != each-1 || next < wire.LeapUnit || next%wire.LeapUnit != each {
		t.Errorf("the consumer got the indexes %d and %d", last, next)
	}

	count := uint64(0)
	for entry, err := range c.client(client.Config{}).Read(patient(t), client.Query{Linearizable: true}) {
		if must(t, err); wire.Distance(0, entry.Index) != count {
			t.Fatalf("entry %d has the index %d", count, entry.Index)
		}
		count++
	}
	if count != 2*each {
		t.Errorf("the read ended after %d entries", count)
	}
}
