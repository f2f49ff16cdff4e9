package releases

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// One replica that is upgraded by mistake used to convert its directory, and then no release could run there.
func TestNothingIsConvertedUntilAMajorityRunsThisRelease(t *testing.T) {
	t.Parallel()
	r := releases[len(releases)-1]
	c, written := r.unpack(t)
	for _, node := range c.Nodes() {
		moveDisk(t, node)
	}
	first := c.Node(1)
	before := filesOf(t, first)
	vouch := exec.Command(localtest.Binary(t), "vouch", "--config", first.ConfigPath, "--may-lose-acknowledged-appends")
	if output, err := vouch.CombinedOutput(); err == nil || !strings.Contains(string(output), "an earlier release") {
		t.Errorf("vouch did not refuse: %s", output)
	}
	started := make(chan error, 1)
	go func() { started <- first.Start() }()
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	defer cancel()
	for !strings.Contains(first.Log(), "Nothing is converted until a majority") {
		if time.Sleep(10 * time.Millisecond); ctx.Err() != nil || len(started) > 0 {
			t.Fatalf("it does not wait:\n%s", first.Log())
		}
	}
	if !maps.Equal(filesOf(t, first), before) {
		t.Error("its directory or its anchor has changed")
	}
	localtest.Must(t, c.Node(2).Start())
	localtest.Must(t, <-started)
	localtest.Must(t, c.Node(3).Start()) // It finds the others running.
	r.start(t, c).expect(written.Contents)
}

func filesOf(t *testing.T, node *local.Node) map[string]wire.Hash {
	hashes := map[string]wire.Hash{}
	for _, root := range []string{node.Config.DataDir, node.Config.AnchorFile} {
		localtest.Must(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				hashes[path] = wire.HashOf(localtest.Get(os.ReadFile(path))(t))
			}
			return err
		}))
	}
	return hashes
}
