package releases

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tideline/internal/core/base/timing"
	"tideline/internal/tools/local/localtest"
)

var program = flag.String("program", "", "the program of the release whose fixture TestRemake is to write")

// Two rounds end up in the archive and the checkpoints, and the third in frames after those. A state goes up with every 16th
// segment, so a restore finds the first round in a state, and replays the second.
func TestRemake(t *testing.T) {
	if *program == "" {
		t.Skip("the script remake runs this")
	}
	forEachRelease(t, func(t *testing.T, r release) {
		r.claimPorts(t)
		dir := t.TempDir()
		servers := r.found(t, dir)
		u := r.connect(t)
		u.await("there is a leader", func() bool { return u.status(0).Leader != 0 })
		var w written
		for round, segments := range []int{17, 3} {
			w.Receipts = append(w.Receipts, u.writeRound(round))
			u.fill(segments)
		}
		w.Archived = u.contents(0)
		w.ArchivedLog = w.Archived[wholeLog]
		delete(w.Archived, wholeLog)
		// A removal has its segment archived at once, so only an outage keeps the last round to the disks.
		archive := filepath.Join(dir, "archive")
		localtest.Must(t, os.Rename(archive, archive+".away"))
		w.Receipts = append(w.Receipts, u.writeRound(2))
		w.Contents = u.contents(0)
		u.expect(w.Contents)
		time.Sleep(2 * timing.AnchorArchivePause)
		for _, server := range servers {
			localtest.Must(t, errors.Join(server.Process.Signal(syscall.SIGTERM), server.Wait()))
		}
		localtest.Must(t, os.Rename(archive+".away", archive))
		localtest.Must(t, os.WriteFile(filepath.Join(dir, writtenName), localtest.Get(json.Marshal(w))(t), 0o600))

		file := localtest.Get(os.Create(r.fixture()))(t)
		packed := localtest.Get(zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(32<<20)))(t)
		files := tar.NewWriter(packed)
		localtest.Must(t, errors.Join(files.AddFS(os.DirFS(dir)), files.Close(), packed.Close(), file.Close()))
	})
}

// found starts a new cluster of the release's own program.
func (r release) found(t *testing.T, dir string) (servers []*exec.Cmd) {
	member := func(i int) string {
		return fmt.Sprintf("id = %d\naddr = %q\npeer = %q\nkafka = %q\nhttp = %q\n",
			i+1, r.address(nativePorts, i), r.address(peerPorts, i), r.address(kafkaPorts, i), r.address(httpPorts, i))
	}
	localtest.Must(t, os.Mkdir(filepath.Join(dir, "archive"), 0o750))
	for i := range replicas {
		name := fmt.Sprint("node-", i+1)
		settings := fmt.Sprintf("cluster = '%s'\ndata_dir = %q\nsegment_mb = 1\nretain_mb = 2\n%s", r.commit, name, member(i))
		if r.hasAnchors {
			settings += fmt.Sprintf("anchor_file = '%s.anchor'\n", name)
		}
		settings += "[archive]\ndir = 'archive'\n"
		for other := range replicas {
			settings += "[[members]]\n" + member(other)
		}
		path := filepath.Join(dir, name+".toml")
		localtest.Must(t, os.WriteFile(path, []byte(settings), 0o600))
		if output, err := exec.Command(*program, "found", "--config", path).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		servers = append(servers, exec.CommandContext(t.Context(), *program, "serve", "--config", path))
	}
	for _, server := range servers {
		localtest.Must(t, server.Start())
	}
	return servers
}
