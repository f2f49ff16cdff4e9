package test

// These tests follow the table "Coming back" in the design, row by row.

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/upkeep"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func strictly(strict bool) func(*config.Config) {
	return func(settings *config.Config) { settings.StrictRecovery = strict }
}

// inBothModes runs a test with strict recovery off, and its twin under the default.
func inBothModes(t *testing.T, test func(t *testing.T, c cluster)) {
	t.Parallel()
	for name, strict := range map[string]bool{"betting": false, "by default": true} {
		t.Run(name, func(t *testing.T) { test(t, startCluster(t, strictly(strict))) })
	}
}

// crash kills replicas. Without strict recovery it drops their memory marks too, so that they resume as after a power cut.
// By default they come back as heirs, and need nobody's word.
func (c cluster) crash(nodes ...*local.Node) {
	for _, node := range nodes {
		if node.Kill(); !node.Config.StrictRecovery {
			must(c.t, node.PowerOff())
		}
	}
}

// giveWord is the resume that a majority needs by default, and makes by itself without strict recovery.
func (c cluster) giveWord() {
	if c.Node(1).Config.StrictRecovery {
		eventually(c.t, "a resume is taken", func() bool { return c.command("", "resume", operatorsWord).code == 0 })
	}
}

// The replica must count again after its torn tail is cut off, because two others are down.
func TestOwnDiskRejoins(t *testing.T) { inBothModes(t, ownDiskRejoins) }

func ownDiskRejoins(t *testing.T, c cluster) {
	load := c.startLoad()
	nodes := load.roles()
	victim := nodes[1]
	c.crash(victim)
	end := load.inspect(victim).Last.End
	load.scribble(segmentPath(victim, end.Segment()), end.Within())
	run(t, "", "inspect", victim.Config.DataDir).done()
	load.flows()
	kill(nodes[3:]...)
	load.start(victim)
	load.resumes()
	load.audit()
}

// A disk that is known to have forgotten something is made the third of a bare majority, which must not be enough.
func TestSpoiledDiskCountsOnlyOnceRebuilt(t *testing.T) {
	for name, row := range map[string]struct {
		spoil func(c cluster, victim *local.Node, image string)
		seen  notice.Name
	}{
		"empty": {func(c cluster, victim *local.Node, _ string) { must(c.t, victim.Wipe()) }, notice.DiskEmpty},
		"file-level copy": {
			func(c cluster, victim *local.Node, image string) { must(c.t, victim.RestoreData(image)) }, notice.DiskCopied,
		},
		"witnessed rollback": {cluster.rollBack, notice.DiskRolledBack},
		"damaged frame": {func(c cluster, victim *local.Node, _ string) {
			at := c.inspect(victim).Manifest.Checkpoint.LogID.End
			c.scribble(segmentPath(victim, at.Segment()), at.Within())
			run(c.t, "", "inspect", victim.Config.DataDir).fails(1, "is damaged")
		}, notice.DiskDamaged},
		"damaged checkpoint": {func(c cluster, victim *local.Node, _ string) {
			files, _ := filepath.Glob(filepath.Join(victim.Config.DataDir, "checkpoint-*"))
			for _, file := range files {
				c.scribble(file, 0)
			}
			run(c.t, "", "inspect", victim.Config.DataDir).fails(1, "is damaged")
		}, notice.DiskDamaged},
	} {
		t.Run(name, func(t *testing.T) {
			inBothModes(t, func(t *testing.T, c cluster) {
				load := c.startLoad()
				nodes := load.roles()
				victim, image := nodes[1], load.image(nodes[1])
				load.flows()
				c.crash(nodes[3:]...)
				load.flows() // Which needs the victim, so its peers see its disk go beyond the image.
				c.crash(victim)
				row.spoil(load.cluster, victim, image)
				load.start(victim)
				load.stalls()
				load.notices(victim, row.seen)
				if got := load.command("", "read", "--node", idOf(victim), "--timeout", "1s"); got.code == 0 || got.out != "" {
					t.Fatalf("the replica answered a reader with exit code %d and %d bytes", got.code, len(got.out))
				}
				load.start(nodes[3])
				load.resumes()
				load.whole(victim)
				nodes[2].Kill() // Now it has to count.
				load.resumes()
				load.audit()
			})
		})
	}
}

// loseTheHolders has replicas 1, 2 and 3 commit while 4 and 5 are down, and then kills them. It returns an image of
// replica 3 from before those commits, which neither 4 nor 5 can tell is old.
func (c cluster) loseTheHolders(commit func()) (image string) {
	nodes := c.Nodes()
	kill(nodes[3:]...)
	commit()
	image = c.image(nodes[2])
	commit()
	must(c.t, c.PowerOff())
	return image
}

func TestForgetfulHolderCannotLoseAnEntry(t *testing.T) {
	for name, spoil := range map[string]func(*local.Node, string) error{
		"file-level copy": (*local.Node).RestoreData,
		"empty":           func(node *local.Node, _ string) error { return node.Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			inBothModes(t, func(t *testing.T, c cluster) {
				load := c.startLoad()
				nodes := load.Nodes()
				must(t, spoil(nodes[2], load.loseTheHolders(load.flows)))
				load.start(nodes[2:]...)
				load.stalls()
				load.start(nodes[1])
				c.giveWord()
				load.resumes()
				load.whole(nodes[1:]...)
				load.audit()
			})
		})
	}
}

func TestRollbackLosesNothingWhileAHolderIsConnected(t *testing.T) {
	inBothModes(t, func(t *testing.T, c cluster) {
		load := c.startLoad()
		nodes := load.Nodes()
		load.rollBack(nodes[2], load.loseTheHolders(load.flows))
		load.start(nodes[0], nodes[2], nodes[3], nodes[4])
		c.giveWord()
		load.resumes()
		load.audit()
	})
}

func TestStrictRecoveryWaitsOutAnUnwitnessedRollback(t *testing.T) {
	load := startCluster(t).startLoad()
	nodes := load.Nodes()
	load.rollBack(nodes[2], load.loseTheHolders(load.flows))
	load.start(nodes[2:]...)
	load.stalls()
	load.start(nodes[:2]...)
	load.resumes()
	load.audit()
	if unconfirmed := load.status(load.leader()).Unconfirmed; unconfirmed != 0 {
		t.Errorf("the cluster resumed unconfirmed %d times", unconfirmed)
	}
}

// This is the loss that turning strict recovery off allows. It must be on record, and a holder must keep what it has.
func TestUnwitnessedRollbackIsRecordedAndItsEntriesCanBeSaved(t *testing.T) {
	c := startCluster(t, strictly(false))
	nodes, values := c.Nodes(), []string{"kept\n", "lost\n"}
	image := c.loseTheHolders(func() {
		c.command(values[0], "append", "--stream", "s").done()
		c.command("later\n", "append", "--stream", "other").done() // Its frame says that the first is committed.
		values = values[1:]
	})
	c.rollBack(nodes[2], image)
	c.start(nodes[2:]...)
	c.command("new\n", "append", "--stream", "s").done()
	if got := c.command("", "read", "--stream", "s", "--linearizable").done(); got != "kept\nnew\n" {
		t.Errorf("read %q", got)
	}
	if c.status(c.leader()).Unconfirmed == 0 {
		t.Error("the log does not record an unconfirmed resume")
	}

	holder := nodes[0]
	holder.Start() // It may be gone again before it has answered.
	if err := holder.Wait(patient(t)); err == nil || !strings.Contains(err.Error(), replica.ErrForked.Error()) {
		t.Fatalf("the holder should stop and say why, but: %v", err)
	}
	saved := run(t, "", "inspect", holder.Config.DataDir, "--entries", "--from", "2").done()
	if !strings.Contains(saved, `"value":"lost","headers":[],"committed":true`) || strings.Contains(saved, "kept") {
		t.Errorf("inspect printed:\n%s", saved)
	}
	must(t, holder.Wipe())
	c.start(holder)
	c.whole(holder)
}

func TestForeignDirectoryIsRefused(t *testing.T) {
	c := startCluster(t)
	c.Kill()
	for _, change := range []func(*config.Config){
		func(settings *config.Config) { settings.DataDir = c.Node(2).Config.DataDir },
		func(settings *config.Config) { settings.Cluster++ },
	} {
		settings, path := c.Node(1).Config, filepath.Join(t.TempDir(), "node.toml")
		change(&settings)
		must(t, settings.Save(path))
		run(t, "", "serve", "--config", path).fails(1, "belongs to replica", "of cluster "+c.Node(1).Config.Cluster.String())
	}
	must(t, c.Start())
	c.whole(c.Nodes()...)
}

func TestAllCrashAndThreeReturn(t *testing.T) {
	t.Run("without strict recovery they resume", func(t *testing.T) {
		load := startCluster(t, strictly(false)).startLoad()
		followers := load.roles()[2:]
		must(t, load.PowerOff())
		load.start(followers...)
		load.resumes()
		load.audit()
	})
	t.Run("by default they wait for all", func(t *testing.T) {
		load := startCluster(t).startLoad()
		must(t, load.PowerOff())
		load.start(load.Nodes()[:3]...)
		load.stalls()
		must(t, load.Start())
		load.resumes()
		load.audit()
	})
}

func TestScrubRepairsWhatNobodyReads(t *testing.T) {
	load := startCluster(t).startLoad()
	load.grow(4)
	nodes := load.roles()
	for i, node := range nodes[:2] {
		until(t, node, "has synced two segments", func(s *wire.Status) bool { return s.Durable.Segment() >= 2 })
		load.scribble(segmentPath(node, wire.Segment(i)), 0)
	}
	for i, node := range nodes[:2] {
		load.notices(node, notice.DamageFound)
		eventually(t, "the damage is gone", func() bool { return !scribbled(segmentPath(node, wire.Segment(i))) })
	}
	load.audit()
	run(t, "", "inspect", nodes[1].Config.DataDir).fails(1, "another process is using")
	must(t, nodes[1].Stop())
	run(t, "", "inspect", nodes[1].Config.DataDir).done()
}

// beyondTheCache is enough megabytes of log that a replica which missed them has to join by snapshot.
func beyondTheCache(t *testing.T) int {
	if testing.Short() {
		t.Skip("this much log takes minutes under the race detector; the run without -short has this test")
	}
	return upkeep.CacheStretch*replica.DefaultLimits().CacheBytes>>20 + 8
}

// The straggler is needed at once, and must then lead with what the snapshot told it of the client IDs.
func TestSurvivorFarBehind(t *testing.T) {
	for name, strict := range map[string]bool{"betting": false, "by default": true} {
		t.Run(name, func(t *testing.T) { survivorFarBehind(t, strict) })
	}
}

func survivorFarBehind(t *testing.T, strict bool) {
	lag := beyondTheCache(t)
	load := startCluster(t, strictly(strict)).startLoad()
	straggler := load.roles()[4]
	load.crash(straggler)
	named := load.bystander("named", client.Config{ClientID: "billing"})
	batch, first, err := named.try(1, 10)
	must(t, err)
	must(t, named.Retire(t.Context(), "gone"))
	load.grow(lag)
	kill(load.roles()[:2]...)
	load.start(straggler)
	load.resumes()
	load.notices(straggler, notice.SnapshotInstalled)
	load.whole(straggler)

	localtest.HandOver(t, load.Cluster, straggler, func(to *local.Node) bool { return load.command("", "handover", "--to", idOf(to)).code == 0 })
	again, err := load.client(client.Config{ClientID: "billing"}).AppendBatch(t.Context(), batch)
	repeat := first
	repeat.Repeat = true
	if err != nil || again != repeat {
		t.Errorf("the first try gave %+v, and the retry %+v and %v", first, again, err)
	}
	_, _, err = load.bystander("retired", client.Config{ClientID: "gone"}).try(1, 10)
	if !errors.Is(err, client.ErrClientRetired) {
		t.Errorf("an append under a retired ID gave %v", err)
	}
	load.audit()
}
