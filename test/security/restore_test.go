package security

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

// Without its signatures the archive is as an earlier release wrote it, and as a forger would.
func TestARestoreKeepsUnsignedObjectsOnlyOnTheOperatorsWord(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.SegmentMB = 1 })
	node := c.Node(1)
	folder := filepath.Join(node.Config.Archive.Dir, node.Config.Cluster.String())
	alice := c.as("alice", "")
	for range 4 {
		localtest.Get(alice.Append(c.ctx, client.Record{Stream: "a.x", Value: make([]byte, 900_000)}))(t)
	}
	c.eventually("a segment is archived", func() bool { return errorOf(os.Stat(filepath.Join(folder, store.SegmentName(0)))) == nil })
	c.Kill()
	restore := func(seed string, flags ...string) []string {
		return takeOver(node.Config.Cluster, node.ConfigPath, filepath.Join(c.dir, seed), flags...)
	}
	kept, _, _ := strings.Cut(succeed(t, nil, restore("signed.seed")...), "LOST")

	for _, signature := range localtest.Get(filepath.Glob(filepath.Join(folder, "*"+store.SignatureSuffix)))(t) {
		localtest.Must(t, os.Remove(signature))
	}
	code, out, complaints := run(t, nil, "", restore("unsigned.seed", "--despite-damage")...)
	if code != 1 || !strings.Contains(out, "UNSIGNED") || !strings.Contains(complaints, "--trust-unsigned") {
		t.Fatalf("with no signatures, restore ended with %d:\n%s\n%s", code, out, complaints)
	}
	if out := succeed(t, nil, restore("unsigned.seed", "--trust-unsigned")...); !strings.HasPrefix(out, kept) {
		t.Errorf("with signatures it said\n%s\nand without them\n%s", kept, out)
	}
}

// takeOver is the command of a restore that replaces a cluster.
func takeOver(cluster wire.ClusterID, config, seed string, flags ...string) []string {
	words := []string{"restore", "--config", config, "--seed", seed, "--replace", cluster.String(), "--may-lose-acknowledged-appends"}
	return append(words, flags...)
}

func TestARestoredClusterHasTheUsers(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.SegmentMB = 1 })
	c.user("remove", "bob")
	for alice, count := c.as("alice", ""), 0; count < 4; count++ {
		localtest.Get(alice.Append(c.ctx, client.Record{Stream: "a.x", Value: make([]byte, 900_000)}))(t)
	}
	c.eventually("a segment is archived", func() bool { return localtest.Get(c.Node(1).Status(c.ctx))(t).Archived > 0 })
	c.Kill()
	path := filepath.Join(c.dir, "restored.seed")
	succeed(t, nil, takeOver(c.Node(1).Config.Cluster, c.Node(1).ConfigPath, path)...)
	seed := localtest.Get(rescue.DecodeSeed(localtest.Get(os.ReadFile(path))(t)))(t)
	for _, node := range c.Nodes() {
		localtest.Must(t, node.Wipe())
		node.Config.Cluster, node.Config.Security.Forebears = seed.Cluster, []wire.ClusterID{seed.Dead}
		localtest.Must(t, node.Config.Save(node.ConfigPath))
		succeed(t, nil, "certify", "--config", node.ConfigPath)
		succeed(t, nil, "found", "--config", node.ConfigPath, "--seed", path)
	}
	localtest.Must(t, c.Start())
	c.expect("her append", errorOf(c.as("alice", "").Append(c.ctx, record("a.1", "v"))), nil)
	c.expect("his login", errorOf(c.as("bob", "").End(c.ctx)), client.ErrUnauthenticated)
}

func TestNoSuccessorIsSeededBesideARunningCluster(t *testing.T) {
	c := startCluster(t)
	survivor := c.Node(1)
	survivor.Kill()
	code, _, complaints := run(t, nil, "", "force-restart", "--config", survivor.ConfigPath, "--seed", filepath.Join(c.dir, "new.seed"),
		"--may-lose-acknowledged-appends")
	if code != 1 || !strings.Contains(complaints, "is running") {
		t.Errorf("it exited with %d: %s", code, complaints)
	}
}

func TestEmptyReplicasDoNotHoldUpARestore(t *testing.T) {
	for name, lost := range map[string]int{"most": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, func(settings *config.Config) { settings.SegmentMB = 1 })
			for alice, count := c.as("alice", ""), 0; count < 4; count++ {
				localtest.Get(alice.Append(c.ctx, client.Record{Stream: "a.x", Value: make([]byte, 900_000)}))(t)
			}
			c.eventually("a segment is archived", func() bool { return localtest.Get(c.Node(1).Status(c.ctx))(t).Archived > 0 })
			c.Kill()
			for _, node := range c.Nodes()[:lost] {
				localtest.Must(t, node.Wipe())
			}
			localtest.Must(t, c.Start())
			succeed(t, nil, takeOver(c.Node(1).Config.Cluster, c.Node(1).ConfigPath, filepath.Join(c.dir, "new.seed"))...)
		})
	}
}

// Nothing listens at the addresses that a rescue finds in the archive, so the two share only that.
func TestAClusterThatIsOutOfReachIsReplacedOnlyOnRequestAndThenStops(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) {
		away := strings.NewReplacer("127.0.0.1", "127.0.0.2").Replace
		settings.SegmentMB, settings.Bind, settings.Addr = 1, "127.0.0.1", away(settings.Addr)
		for i, member := range settings.Members {
			settings.Members[i].Addr = away(member.Addr)
		}
	})
	for alice, count := c.as("alice", ""), 0; count < 4; count++ {
		localtest.Get(alice.Append(c.ctx, client.Record{Stream: "a.x", Value: make([]byte, 900_000)}))(t)
	}
	c.eventually("a segment is archived", func() bool { return localtest.Get(c.Node(1).Status(c.ctx))(t).Archived > 0 })
	old := c.Nodes()
	for _, node := range old { // So nothing answers at the addresses that the archive lists.
		localtest.Must(t, node.Stop())
		moved := &node.Config
		moved.Bind, moved.Addr = "127.0.0.1", strings.Replace(moved.Addr, "127.0.0.1", "[::1]", 1)
		moved.Members = slices.Clone(moved.Members)
		moved.Members[node.ID()-1] = moved.Member
		localtest.Must(t, moved.Save(node.ConfigPath))
		localtest.Must(t, node.Start())
	}
	browser := c.browser(c.Admin().TLS)
	c.eventually("the cluster serves again", func() bool {
		response, err := c.call(browser, "alice", c.passwords["alice"], "POST /v1/append/a.1")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	heir := localtest.Get(c.AddNode())(t)
	heir.Config.Members = []config.Member{heir.Config.Member}
	distant, distantPath, path := heir.Config, filepath.Join(c.dir, "distant.toml"), filepath.Join(c.dir, "new.seed")
	distant.Security = nil
	localtest.Must(t, distant.Save(distantPath))
	restore := takeOver(distant.Cluster, distantPath, path, "--trust-unsigned")
	if code, _, complaints := run(t, nil, "", restore...); code != 1 || !strings.Contains(complaints, "still writes to the archive") {
		t.Fatalf("beside the live cluster, restore exited with %d: %s", code, complaints)
	}
	succeed(t, nil, append(restore, "--replace-running")...)

	seed := localtest.Get(rescue.DecodeSeed(localtest.Get(os.ReadFile(path))(t)))(t)
	heir.Config.Cluster, heir.Config.Security.Forebears = seed.Cluster, []wire.ClusterID{seed.Dead}
	localtest.Must(t, heir.Config.Save(heir.ConfigPath))
	succeed(t, nil, "certify", "--config", heir.ConfigPath)
	distant.Cluster = seed.Cluster
	localtest.Must(t, distant.Save(distantPath))
	succeed(t, nil, "found", "--config", distantPath, "--seed", path)

	forged := store.WithChecksum(&store.Pulse{Beat: 1})
	localtest.Must(t, os.WriteFile(filepath.Join(heir.Config.Archive.Dir, store.PulseName(seed.Cluster)), forged, 0o600))
	c.eventually("the forged pulse is seen", func() bool { return strings.Contains(old[0].Log(), "has a successor") })
	c.answers(browser, "alice", c.passwords["alice"], "POST /v1/append/a.1", http.StatusOK)

	localtest.Must(t, heir.Start())
	for _, node := range old {
		if err := node.Wait(c.ctx); err == nil || !strings.Contains(err.Error(), "given up for dead") {
			t.Errorf("%v ended with %v", node, err)
		}
	}
}
