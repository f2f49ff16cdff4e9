package releases

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/disk"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// written is what a release itself said of the cluster that it left.
type written struct {
	Receipts []receipts // For each round.
	Contents contents
	Archived contents // Without the last round, which is only on the disks, and without the whole log.
	// ArchivedLog is the whole log before the last round, if that round removed entries from it.
	ArchivedLog []string
}

const writtenName = "written.json"

func (r release) fixture() string { return filepath.Join("testdata", r.commit+".tar.zst") }

// claimPorts waits for any other run of these tests to be done with the release's ports.
func (r release) claimPorts(t *testing.T) {
	for deadline := time.Now().Add(localtest.Patience); ; time.Sleep(50 * time.Millisecond) {
		claim, err := net.Listen("tcp", r.address(local.PortCount-1, 0))
		if err == nil {
			t.Cleanup(func() { local.Unlisten(claim) })
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// unpack gives the release's cluster, stopped, with today's program installed.
func (r release) unpack(t *testing.T) (*local.Cluster, written) {
	r.claimPorts(t)
	dir := t.TempDir()
	expanded := localtest.Get(zstd.NewReader(bytes.NewReader(localtest.Get(os.ReadFile(r.fixture()))(t))))(t)
	defer expanded.Close()
	for files := tar.NewReader(expanded); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		localtest.Must(t, err)
		if path := filepath.Join(dir, header.Name); header.FileInfo().IsDir() {
			localtest.Must(t, os.Mkdir(path, header.FileInfo().Mode()))
		} else {
			localtest.Must(t, os.WriteFile(path, localtest.Get(io.ReadAll(files))(t), header.FileInfo().Mode()))
		}
	}
	for id := 1; id <= replicas && !r.hasAnchors; id++ { // A step of that upgrade.
		path := filepath.Join(dir, fmt.Sprintf("node-%d.toml", id))
		settings := fmt.Appendf(nil, "anchor_file = 'node-%d.anchor'\n%s", id, localtest.Get(os.ReadFile(path))(t))
		localtest.Must(t, os.WriteFile(path, settings, 0o600))
	}
	var w written
	localtest.Must(t, json.Unmarshal(localtest.Get(os.ReadFile(filepath.Join(dir, writtenName)))(t), &w))
	c := localtest.Get(local.Open(local.Options{Dir: dir, Binary: localtest.Binary(t)}))(t)
	t.Cleanup(func() {
		c.Close()
		localtest.CheckLogs(t, c)
	})
	return c, w
}

// moveDisk makes an unpacked directory what it would be on its own disk. A manifest records the identities of two files, which no
// archive of files can keep, so the program would rightly take it for a copy. This puts the new identities in the place of the
// old, and leaves the manifest's version, its other fields and every other file as the release wrote them.
func moveDisk(t *testing.T, node *local.Node) {
	const checksumAt, versionAt, lengthAt = 8, 12, 16
	dir := node.Config.DataDir
	files := localtest.Get(disk.OpenToRead(dir))(t)
	defer files.Close()
	survey := localtest.Get(store.TakeSurvey(files))(t)
	if m := survey.Manifest; survey.Damage != nil || m.First == 0 || m.Checkpoint.LogID.End == 0 || len(survey.Frames) == 0 {
		t.Fatalf("%v should have dropped segments, a checkpoint and frames after it: %+v, %v", node, m, survey.Damage)
	}
	recorded := map[string]uint64{"manifest": survey.Manifest.Identity}
	for _, path := range localtest.Get(filepath.Glob(filepath.Join(dir, "generation-*")))(t) {
		recorded[filepath.Base(path)] = survey.Manifest.GenerationFile
	}
	path := filepath.Join(dir, "manifest")
	manifest := localtest.Get(os.ReadFile(path))(t)
	for block := range slices.Chunk(manifest, wire.BlockBytes) {
		moved := block[:binary.LittleEndian.Uint32(block[lengthAt:])]
		for name, old := range recorded {
			moved = bytes.Replace(moved, binary.AppendUvarint(nil, old), binary.AppendUvarint(nil, localtest.Get(files.Identity(name))(t)), 1)
		}
		binary.LittleEndian.PutUint32(moved[lengthAt:], uint32(len(moved)))
		binary.LittleEndian.PutUint32(moved[checksumAt:], wire.Checksum(moved[versionAt:]))
		clear(block)
		copy(block, moved)
	}
	localtest.Must(t, os.WriteFile(path, manifest, 0o600))
}
