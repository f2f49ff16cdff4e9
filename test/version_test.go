package test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tideline/internal/core/wire"
)

// Taking such a directory for a damaged one would empty it, and a downgrade of three replicas would end the cluster.
func TestADirectoryFromANewerVersionIsRefusedAndLeftAlone(t *testing.T) {
	c := startCluster(t)
	c.Kill()
	path := filepath.Join(c.Node(1).Config.DataDir, "manifest")
	manifest, err := os.ReadFile(path)
	must(t, err)
	const checksumAt, versionAt, lengthAt = 8, 12, 16
	const copies = 4 // Floor records follow them.
	for block := range slices.Chunk(manifest[:copies*wire.BlockBytes], wire.BlockBytes) {
		length := binary.LittleEndian.Uint32(block[lengthAt:])
		binary.LittleEndian.PutUint32(block[versionAt:], uint32(wire.NewestFormat)+1)
		binary.LittleEndian.PutUint32(block[checksumAt:], wire.Checksum(block[versionAt:length]))
	}
	must(t, os.WriteFile(path, manifest, 0o600))

	run(t, "", "serve", "--config", c.Node(1).ConfigPath).fails(1, "use the release of tideline that wrote it")
	if after, _ := os.ReadFile(path); !bytes.Equal(after, manifest) {
		t.Error("the manifest was changed")
	}
}
