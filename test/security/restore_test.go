package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/storage/store"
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
		return append([]string{"restore", "--config", node.ConfigPath, "--seed", filepath.Join(c.dir, seed)}, flags...)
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
